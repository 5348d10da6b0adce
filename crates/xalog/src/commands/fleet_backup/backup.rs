//! `backup --endpoints`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{TryFutureExt, TryStreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::json;
use xalog_backup::{KeptFileCheck, StoreBackup, open_indexed_file_set};
use xalog_client::{AdminClient, Client, ClientOptions, find_leader_address};
use xalog_engine::Environment;
use xalog_replication::{FileSetSummary, TransferProgress, grpc::GrpcTransport};

use super::{
    ages::{FleetAges, query_vote_ages},
    check_restored_cuts, describe_store,
    directory::{FleetDirectory, FleetManifest, StoreEntry},
    earlier_votes::wait_for_earlier_votes,
    in_doubt::assess_in_doubt_transactions,
    later_commits::{LeaderClient, LiveStores},
};
use crate::{
    commands::backup::{print_backup_warnings, run_with_progress_bar},
    exit_status::ExitStatus,
    fleet::FleetArguments,
    output::print_line,
};

struct SourceStore<'a> {
    endpoint: &'a str,
    leader_address: String,
    member_addresses: Vec<String>,
    store_id: String,
}

async fn identify_stores<'a>(
    fleet: &'a FleetArguments,
    expected_ids: &BTreeMap<&str, [u8; 16]>,
) -> Result<Vec<SourceStore<'a>>> {
    let identify_store = async |endpoint: &str, options: ClientOptions| {
        let expected_store_id = expected_ids.get(endpoint).map(Vec::from).or(options.expected_store_id);
        let options = ClientOptions { expected_store_id, ..options };
        let leader_address = find_leader_address(endpoint, &options).await?;
        let response = Client::new(&leader_address, options)?.get_store_info(Default::default()).await?;
        Ok((leader_address, response))
    };
    let results = fleet.query_stores(identify_store).await?;
    results.check_complete()?;
    let mut stores: Vec<SourceStore> = Vec::new();
    for (endpoint, result) in results.0 {
        let (leader_address, response) = result?;
        let store_id = hex::encode(response.point.unwrap_or_default().store_id);
        if let Some(other) = stores.iter().find(|other| other.store_id == store_id) {
            let message = format!("{} and {endpoint} both serve store {store_id}", other.endpoint);
            return Err(ExitStatus::DamagedStore.with_message(message));
        }
        stores.push(SourceStore {
            endpoint,
            leader_address,
            member_addresses: response.member_addresses,
            store_id,
        });
    }
    Ok(stores)
}

/// A cut of fewer stores must not replace the only backup of the others.
fn check_no_store_omitted(previous: &FleetManifest, store_ids: &[String]) -> Result<()> {
    let Some(store) = previous.stores.iter().find(|store| !store_ids.contains(&store.store_id)) else {
        return Ok(());
    };
    Err(ExitStatus::Refused.with_message(format!(
        "--fleet or --endpoints lacks store {}, which the previous backup found at {:?}; list it, or use another directory",
        store.store_id, store.endpoint
    )))
}

fn check_has_index(summary: &FileSetSummary) -> Result<()> {
    let message = "its index is damaged or being rebuilt, so its branches in doubt could not be read from the backup; try \
                   again once the node has repaired it";
    if summary.has_checkpoint { Ok(()) } else { Err(ExitStatus::Refused.with_message(message.to_string())) }
}

/// Runs one future for each of `stores` concurrently, until the first failure.
async fn run_on_stores<T, E: Into<anyhow::Error>>(
    stores: &[SourceStore<'_>],
    futures: impl Iterator<Item = impl Future<Output = Result<T, E>>>,
) -> Result<Vec<T>> {
    let futures = stores.iter().zip(futures).map(|(store, future)| {
        future.map_err(|error| error.into().context(format!("cannot back up {}", store.endpoint)))
    });
    // `try_join_all` would report a failure only after the futures before it have ended, if there are over 30.
    let indexed_futures =
        futures.enumerate().map(|(index, future)| future.map_ok(move |value| (index, value)));
    let values: BTreeMap<usize, T> = FuturesUnordered::from_iter(indexed_futures).try_collect().await?;
    Ok(values.into_values().collect())
}

/// Fails for a fleet that is restored in part, whose cut would replace the one that can complete the restore.
async fn inspect_fleet(stores: &[SourceStore<'_>], options: &ClientOptions) -> Result<FleetAges> {
    let query_store = async |store: &SourceStore<'_>| {
        describe_store(&AdminClient::new(&store.leader_address, options.clone())?).await
    };
    let responses = run_on_stores(stores, stores.iter().map(query_store)).await?;
    let nodes = stores.iter().zip(&responses).map(|(store, (status, _))| (store.endpoint, status));
    let unchecked_node = nodes.clone().find(|(_, status)| status.timeline.is_none());
    check_restored_cuts(nodes, unchecked_node.map(|(endpoint, _)| endpoint), &[], options).await?;
    let retained_ages_ms: Vec<_> = responses.iter().map(|(_, response)| response.retained_age_ms).collect();
    let mut vote_ages_ms = Vec::new();
    if retained_ages_ms.iter().any(Option::is_some) {
        let queries = stores.iter().map(|store| query_vote_ages(&store.leader_address, options));
        vote_ages_ms = run_on_stores(stores, queries).await?;
    }
    let times_unix_ms = responses.iter().map(|(_, response)| response.time_unix_ms).collect();
    Ok(FleetAges { retained_ages_ms, times_unix_ms, vote_ages_ms, expiry_timestamps: Vec::new() })
}

async fn query_expiry_timestamps(
    stores: &[SourceStore<'_>],
    options: &ClientOptions,
) -> Result<Vec<Option<u32>>> {
    let query_store = async |store: &SourceStore<'_>| {
        let client = AdminClient::new(&store.leader_address, options.clone())?;
        describe_store(&client).await.map(|(_, response)| response.expiry_timestamp)
    };
    run_on_stores(stores, stores.iter().map(query_store)).await
}

/// Returns the longest time for which a node held commits.
async fn take_consistent_cut(
    stores: &[SourceStore<'_>],
    backups: &mut [StoreBackup<'_>],
    hold_timeout: Duration,
) -> Result<Duration> {
    run_on_stores(stores, backups.iter().map(|backup| backup.hold_commits(hold_timeout))).await?;
    // Every node holds commits at this instant, unless its `take_cut` fails.
    let hold_durations = run_on_stores(stores, backups.iter_mut().map(StoreBackup::take_cut)).await?;
    Ok(hold_durations.into_iter().max().unwrap_or_default())
}

/// `expected_ids` has the store of each endpoint that an earlier attempt has identified.
pub async fn back_up_fleet(
    fleet: &FleetArguments,
    expected_ids: &BTreeMap<&str, [u8; 16]>,
    directory: FleetDirectory<'_>,
    hold_timeout: Duration,
    kept_file_check: KeptFileCheck,
    json: bool,
) -> Result<()> {
    let stores = identify_stores(fleet, expected_ids).await?;
    let store_ids: Vec<String> = stores.iter().map(|store| store.store_id.clone()).collect();
    let _lock = directory.lock_for_backup()?;
    let previous_manifest = directory.read_manifest()?;
    previous_manifest.iter().try_for_each(|previous| check_no_store_omitted(previous, &store_ids))?;
    let cut_number = previous_manifest.map_or(1, |previous| previous.cut_number + 1);
    directory
        .prepare_cut(cut_number, &store_ids)
        .with_context(|| format!("cannot start a cut in {:?}", directory.0))?;
    let paths: Vec<_> =
        store_ids.iter().map(|store_id| directory.get_store_path(cut_number, store_id)).collect();

    let (environment, transport) = (Environment::from_os(), GrpcTransport(fleet.build_client_options()?));
    let waits = stores.iter().map(|store| wait_for_earlier_votes(&store.leader_address, &transport.0));
    let earlier_xids = run_on_stores(&stores, waits).await?;
    let mut backups = Vec::new();
    for (store, path) in stores.iter().zip(&paths) {
        let mut backup = StoreBackup::new(
            &environment,
            &transport,
            &store.leader_address,
            fleet.connection.timeout,
            path,
        )?;
        backup.kept_file_check = kept_file_check;
        backups.push(backup);
    }
    let progress: Vec<TransferProgress> = stores.iter().map(|_| TransferProgress::default()).collect();
    let result = async {
        let open_file_set = async |(backup, store): (&mut StoreBackup<'_>, &SourceStore<'_>)| {
            let summary = open_indexed_file_set(backup, &store.leader_address, &transport.0).await?;
            ensure!(
                summary.store_id.to_string() == store.store_id,
                "it now serves store {}",
                summary.store_id
            );
            check_has_index(&summary)
        };
        run_on_stores(&stores, backups.iter_mut().zip(&stores).map(open_file_set)).await?;
        // A node that is replaced after this check loses its file set, which fails the cut.
        let inspection_time = Instant::now();
        let mut ages = inspect_fleet(&stores, &transport.0).await?;
        let pause = take_consistent_cut(&stores, &mut backups, hold_timeout).await?;
        let time_until_cut = inspection_time.elapsed();
        let cut_time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        if ages.retained_ages_ms.iter().any(Option::is_some) {
            ages.expiry_timestamps = query_expiry_timestamps(&stores, &transport.0).await?;
        }
        let copies = backups.iter().zip(&progress).map(async |(backup, progress)| {
            let report = backup.copy_file_set(progress).await?;
            check_has_index(&report.summary).map(|()| report)
        });
        anyhow::Ok((
            pause,
            cut_time,
            (ages, inspection_time, time_until_cut),
            run_with_progress_bar(&progress, run_on_stores(&stores, copies)).await?,
        ))
    }
    .await;
    join_all(backups.into_iter().map(StoreBackup::close)).await;
    let (pause, cut_time, (ages, inspection_time, time_until_cut), reports) = result?;
    paths.iter().zip(&reports).for_each(|(path, report)| print_backup_warnings(path, report));
    let summaries: Vec<_> = reports.iter().map(|report| report.summary).collect();

    let connect_store = |store: &SourceStore| {
        let options =
            ClientOptions { expected_store_id: Some(hex::decode(&store.store_id)?), ..transport.0.clone() };
        let addresses = store.member_addresses.iter().map(String::as_str).chain([store.endpoint]);
        anyhow::Ok(LeaderClient::new(&store.leader_address, Vec::from_iter(addresses).join("+"), options)?)
    };
    let live_stores = LiveStores {
        clients: stores.iter().map(connect_store).collect::<Result<_>>()?,
        inspection_time,
        deadline: inspection_time + time_until_cut + fleet.connection.timeout,
    };
    let entries = stores.into_iter().zip(&summaries).map(|(store, summary)| StoreEntry {
        endpoint: store.endpoint.into(),
        store_id: store.store_id,
        incarnation: summary.incarnation,
        last_record: summary.last_sequence,
    });
    let stores: Vec<_> = entries.collect();
    let in_doubt_transactions =
        assess_in_doubt_transactions(&stores, &paths, &earlier_xids, &ages, time_until_cut, &live_stores)
            .await?;
    let manifest = FleetManifest { cut_number, cut_time, stores, in_doubt_transactions, archive: None };
    directory.publish_cut(&manifest)?;
    let copied_bytes = progress.iter().map(TransferProgress::get_completed_bytes).sum();
    print_summary(
        &manifest,
        pause,
        copied_bytes,
        summaries.iter().map(|summary| summary.total_bytes).sum(),
        json,
    )
}

fn print_summary(
    manifest: &FleetManifest,
    pause: Duration,
    copied_bytes: u64,
    total_bytes: u64,
    json: bool,
) -> Result<()> {
    let FleetManifest { cut_time, stores, in_doubt_transactions: transactions, .. } = manifest;
    let undecided_count = manifest.warn_of_undecided_transactions();
    Ok(print_line(if json {
        json!({
            "cut_time": cut_time,
            "stores": stores,
            "pause_us": pause.as_micros(),
            "in_doubt_transaction_count": transactions.len(),
            "undecided_transaction_count": undecided_count,
            "copied_bytes": copied_bytes,
            "total_bytes": total_bytes,
        })
        .to_string()
    } else {
        format!(
            "{} stores at {cut_time}, with {} transactions in doubt: paused commits for {pause:.1?}, copied {} of {}",
            stores.len(),
            transactions.len(),
            ByteSize(copied_bytes),
            ByteSize(total_bytes)
        )
    })?)
}
