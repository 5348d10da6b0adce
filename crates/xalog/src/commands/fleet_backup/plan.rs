//! `plan-restore` and `restore --plan`.

use std::{
    collections::BTreeMap,
    fs,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use xalog_archive::{
    Archive, ArchiveError, ArchivedStore, CutFindings, PlannedTransaction, PointSearchMiss, RestorePlan,
    RestorePoint, Round, is_vote_missing,
};
use xalog_backup::{RestoreProgress, StoreCut, restore_cut};
use xalog_engine::{Environment, StoreId};
use xalog_log::HistoryPosition;
use xalog_proto::Xid;

use super::{
    directory::{ArchiveEntry, BranchEntry, FleetManifest, InDoubtTransaction, StoreEntry},
    restore::{RestoreOptions, describe_decisions, restore_stores},
};
use crate::{
    arguments::parse_store_id,
    commands::archive::{describe_gap, format_unix_time, verify_objects},
    exit_status::ExitStatus,
    output::{escape_bytes, print_line, print_table},
    private_files::replace_private_file,
    restore_time::{RestoreTime, parse_restore_time},
};

const STAGING_VARIABLE_NAME: &str = "XALOG_STAGING_DIRECTORY";
const DEFAULT_STAGING_DIRECTORY: &str = "/var/tmp";

/// Choose a consistent cut of a fleet at one time in its archive
///
/// It only reads the archive. Give the plan to `xalog restore --plan` on every machine.
#[derive(Args)]
pub struct PlanArguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables
    #[arg(long, env = "XALOG_ARCHIVE", value_name = "URL")]
    archive: String,
    /// Nothing later is restored: latest, 2027-01-09T17:00:00Z, "10 minutes ago", or in local time "2027-01-09 18:00"
    /// or 18:00
    #[arg(long, value_name = "TIME", value_parser = parse_restore_time, allow_hyphen_values = true)]
    until: RestoreTime,
    /// Holds one store's index, if a branch has been in doubt since before a base
    #[arg(long, env = STAGING_VARIABLE_NAME, value_name = "DIRECTORY", default_value = DEFAULT_STAGING_DIRECTORY)]
    staging_directory: PathBuf,
    /// For a time that release 0.3.0 has archived: accept that this store is not from the others' fleet restore
    #[arg(long, value_name = "HEX", value_delimiter = ',', value_parser = parse_store_id)]
    waive_store: Vec<[u8; 16]>,
    /// The plan to write. It must not exist, or be an earlier plan
    #[arg(value_name = "FILE")]
    plan: PathBuf,
}

fn describe_alternatives(miss: &PointSearchMiss) -> String {
    let format_point = |point: RestorePoint| format_unix_time(point.round.unix_time_ms);
    match (miss.previous_point.map(format_point), miss.next_point.map(format_point)) {
        (Some(previous), Some(next)) => format!("the nearest restorable times are {previous} and {next}"),
        (Some(previous), None) => format!("the latest restorable time is {previous}"),
        (None, Some(next)) => format!("the earliest restorable time is {next}"),
        (None, None) => "no time is restorable".into(),
    }
}

fn describe_miss(unix_time_ms: u64, miss: PointSearchMiss) -> String {
    let alternatives = describe_alternatives(&miss);
    let causes = String::from_iter(miss.gaps.iter().map(|gap| describe_gap(gap) + "; "));
    format!("--until {} is not restorable: {causes}{alternatives}", format_unix_time(unix_time_ms))
}

async fn find_point(archive: &Archive, until: RestoreTime) -> Result<RestorePoint> {
    let point = match until {
        RestoreTime::Latest => {
            archive.find_latest_point().await?.ok_or_else(|| "no time is restorable".to_owned())
        }
        RestoreTime::UnixTimeMs(time_ms) => {
            archive.find_restore_point(time_ms).await?.map_err(|miss| describe_miss(time_ms, miss))
        }
    };
    let point = point.map_err(|message| ExitStatus::NotFound.with_message(message))?;
    if let RestoreTime::UnixTimeMs(time_ms) = until
        && matches!(archive.has_earlier_occasion(point.round.number, time_ms).await, Ok(true))
    {
        eprintln!(
            "warning: an archiver's clock has stepped back, and has shown that time before; the plan takes the later \
             occasion, and has the writes between the two"
        );
    }
    // The search passes over damaged rounds, whose times are unknown.
    let next_number = point.round.number + 1;
    if archive.find_round_numbers().await?.contains(&next_number)
        && let Err(error @ ArchiveError::Damaged { .. }) = archive.read_round(next_number).await
    {
        eprintln!(
            "warning: the next round may have had a later time: {}",
            escape_bytes(error.to_string().as_bytes())
        );
    }
    Ok(point)
}

/// Refuses a `url` that no archiver has written to, because a wrong path would otherwise look like a lost archive.
async fn open_archive(url: &str) -> Result<Archive> {
    let archive = Archive::open(url)?;
    if archive.find_round_numbers().await?.is_empty() {
        return Err(ExitStatus::NotFound.with_message(format!(
            "no time is restorable, because {url:?} has no rounds; expected the --archive of `xalog archive`"
        )));
    }
    Ok(archive)
}

/// Returns an error if pruning has begun to delete what the point of round `round_number` needs.
async fn find_pruning_error(archive: &Archive, round_number: u64) -> Option<anyhow::Error> {
    let point = archive.read_round(round_number).await.ok().and_then(|round| round.restore_point);
    let first_number = *archive.find_round_numbers().await.ok()?.start();
    if point.map_or(round_number, |point| point.base_round_number) >= first_number {
        return None;
    }
    let alternatives = describe_alternatives(&archive.find_restore_point(0).await.ok()?.err()?);
    let message = format!("the plan's time is outside --retention, and has been pruned; {alternatives}");
    Some(ExitStatus::NotFound.with_message(message))
}

/// If `error` is a damaged or pruned object of round `round_number`'s point, adds the times that remain restorable.
async fn add_restorable_times(archive: &Archive, round_number: u64, error: anyhow::Error) -> anyhow::Error {
    if !error.chain().any(|cause| matches!(cause.downcast_ref(), Some(ArchiveError::Damaged { .. }))) {
        return error;
    }
    if let Some(error) = find_pruning_error(archive, round_number).await {
        return error;
    }
    eprintln!("note: {error:#}; reading the whole archive to find the times that remain restorable");
    let Ok(report) = verify_objects(archive).await else { return error };
    let ranges = report.restorable_times.iter().map(|times| {
        format!("from {} until {}", format_unix_time(*times.start()), format_unix_time(*times.end()))
    });
    ExitStatus::DamagedStore.with_message(match Vec::from_iter(ranges).join(", ") {
        ranges if ranges.is_empty() => format!("{error:#}; no time is restorable"),
        ranges => format!("{error:#}; the restorable times are {ranges}"),
    })
}

fn build_manifest(
    url: String,
    round: &Round,
    RestorePlan { cuts, transactions }: RestorePlan,
    feed_positions: Vec<HistoryPosition>,
    findings: &CutFindings,
) -> FleetManifest {
    let feed_positions = round.stores.iter().zip(feed_positions);
    let feed_positions =
        feed_positions.map(|(store, position)| (store.store_id.to_string(), position.to_string()));
    let stores = round.stores.iter().zip(cuts).map(|(store, cut)| StoreEntry {
        endpoint: store.endpoint.clone(),
        store_id: store.store_id.to_string(),
        incarnation: cut.incarnation,
        last_record: cut.sequence,
    });
    let transactions = transactions.into_iter().map(|transaction| InDoubtTransaction {
        xid: transaction.xid.to_string(),
        assessment: transaction.assessment,
        has_only_recent_votes: transaction.has_only_recent_votes,
        branches: Vec::from_iter(
            transaction
                .branches
                .iter()
                .map(|(store_id, xid)| BranchEntry { store_id: store_id.to_string(), xid: xid.to_string() }),
        ),
    });
    FleetManifest {
        cut_number: round.number,
        cut_time: format_unix_time(round.unix_time_ms),
        stores: stores.collect(),
        in_doubt_transactions: transactions.collect(),
        archive: Some(ArchiveEntry {
            url,
            round_id: format!("{:016x}", round.id),
            later_store_ids: findings.later_stores.iter().map(|store| store.store_id.to_string()).collect(),
            feed_positions: feed_positions.collect(),
        }),
    }
}

fn read_plan(path: &Path) -> Result<(ArchiveEntry, FleetManifest)> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let plan = FleetManifest::decode(&bytes)
        .and_then(|manifest| Ok((manifest.archive.clone().context("it names no archive")?, manifest)));
    plan.map_err(|error| {
        ExitStatus::InvalidArgument
            .with_message(format!("{path:?} is not an intact result of `xalog plan-restore`: {error}"))
    })
}

/// By store ID.
fn list_sources(archive: &Archive, round: &Round) -> BTreeMap<String, ArchivedStore> {
    let stores = round.stores.iter();
    stores
        .filter_map(|store| Some((store.store_id.to_string(), ArchivedStore::new(archive, round, store)?)))
        .collect()
}

fn print_plan(manifest: &FleetManifest, sources: &BTreeMap<String, ArchivedStore>) -> Result<()> {
    let rows = manifest.stores.iter().map(|StoreEntry { endpoint, store_id, last_record, .. }| {
        let size = ByteSize(sources[store_id].get_total_bytes());
        let position = manifest.archive.as_ref().map(|entry| entry.feed_positions[store_id].clone());
        [
            escape_bytes(endpoint.as_bytes()),
            store_id.clone(),
            last_record.to_string(),
            size.to_string(),
            position.unwrap_or_default(),
        ]
    });
    print_table(["ENDPOINT", "STORE_ID", "LAST_RECORD", "SIZE", "FEED_POSITION"], &Vec::from_iter(rows))?;
    // A wrong time zone shows in the age.
    let age = humantime::parse_rfc3339(&manifest.cut_time)?.elapsed().unwrap_or_default();
    let age = humantime::format_duration(Duration::from_secs(age.as_secs()));
    print_line(format_args!(
        "The plan restores to {}, {age} ago. {}",
        manifest.cut_time,
        describe_decisions(manifest)
    ))?;
    for InDoubtTransaction { xid, assessment, .. } in &manifest.in_doubt_transactions {
        let warning = match assessment.decision {
            None => format!("a restore needs --commit or --rollback for {xid}: {}", assessment.reason),
            Some(decision) if !assessment.heuristic_decisions.is_empty() => {
                format!(
                    "an operator has decided a branch of {xid}, and the plan's decision for the others is {decision}"
                )
            }
            Some(_) => continue,
        };
        eprintln!("warning: {}", escape_bytes(warning.as_bytes()));
    }
    manifest.warn_of_unproven_rollbacks();
    Ok(())
}

/// Fails if the stores of `round` do not belong together.
async fn check_round(archive: &Archive, round: &Round, waived_ids: &[[u8; 16]]) -> Result<CutFindings> {
    let findings = archive.check_cut(round, &Vec::from_iter(waived_ids.iter().copied().map(StoreId))).await?;
    if let Some(difference) = &findings.difference {
        let message = format!(
            "at {}, {difference}, so their transactions may be split; choose a time before that restore, or pass \
             --waive-store if you had accepted that store's loss",
            format_unix_time(round.unix_time_ms)
        );
        return Err(ExitStatus::DamagedStore.with_message(escape_bytes(message.as_bytes())));
    }
    for (store_id, position) in &findings.lost_positions {
        eprintln!(
            "warning: by that time, store {store_id} had lost its archived position {position}, so its transactions may \
             be split; a time before that gap has the lost records"
        );
    }
    for store in &findings.later_stores {
        let (store_id, endpoint) = (store.store_id, escape_bytes(store.endpoint.as_bytes()));
        eprintln!(
            "warning: store {store_id} at {endpoint} joined the archive after that time, and keeps its branches of the \
             discarded transactions; to replace the fleet, remove that store, and pass --waive-store {store_id} to \
             `xalog status`"
        );
    }
    Ok(findings)
}

/// Keeps an earlier plan after a failure, because other machines may have restored it already.
pub async fn run_plan(arguments: PlanArguments) -> Result<()> {
    let path = arguments.plan.clone();
    if path.try_exists()? {
        read_plan(&path).context("refusing to overwrite a file")?;
    }
    write_plan(arguments).await.map_err(|error| match read_plan(&path) {
        Ok((_, manifest)) => error.context(format!("{path:?} still has a plan for {}", manifest.cut_time)),
        Err(_) => error,
    })
}

async fn write_plan(
    PlanArguments { archive: url, until, staging_directory, waive_store, plan }: PlanArguments,
) -> Result<()> {
    let archive = open_archive(&url).await?;
    let point = find_point(&archive, until).await?;
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template("{spinner} {bytes} {bytes_per_sec}")?);
    let planning = async {
        let round = archive.read_round(point.round.number).await?;
        let findings = check_round(&archive, &round, &waive_store).await?;
        let report_progress = |byte_count| bar.inc(byte_count);
        let mut plan = archive.plan_restore(&round, &[], &staging_directory, &report_progress).await?;
        // With an earlier read-only vote of that participant, the manager may have logged a commit.
        let lacks_vote = |planned: &&PlannedTransaction| {
            !planned.has_only_recent_votes && is_vote_missing(&planned.assessment)
        };
        let xids =
            Vec::from_iter(plan.transactions.iter().filter(lacks_vote).map(|planned| planned.xid.clone()));
        if !xids.is_empty() {
            plan = archive.plan_restore(&round, &xids, &staging_directory, &report_progress).await?;
        }
        anyhow::Ok((findings, plan, round))
    };
    let result = planning.await;
    bar.finish_and_clear();
    let (findings, restore_plan, round) = match result {
        Ok(result) => result,
        Err(error) => return Err(add_restorable_times(&archive, point.round.number, error).await),
    };
    // `restore` may run in another directory.
    let url = if url.contains("://") { url } else { path::absolute(url)?.display().to_string() };
    let feed_positions = archive.list_feed_positions(&round, &restore_plan.cuts).await?;
    let manifest = build_manifest(url, &round, restore_plan, feed_positions, &findings);
    replace_private_file(&plan, &manifest.encode()?).with_context(|| format!("cannot write {plan:?}"))?;
    print_plan(&manifest, &list_sources(&archive, &round))?;
    print_complete_time(&archive, &round).await
}

/// A complete round has read its starts after the previous round was written, and before its own time.
async fn print_complete_time(archive: &Archive, round: &Round) -> Result<()> {
    let previous_round = archive.read_round(round.number - 1).await.ok();
    let time = match previous_round.filter(|previous| previous.unix_time_ms <= round.unix_time_ms) {
        Some(previous) => format_unix_time(previous.unix_time_ms),
        None => "the previous round, whose time is unknown".into(),
    };
    Ok(print_line(format_args!(
        "It has every transaction that was acknowledged before {time}, and may lack later ones."
    ))?)
}

/// Before a missing vote refuses one of `committed_xids`, searches the whole log since the bases for it.
async fn search_missing_votes(
    archive: &Archive,
    round: &Round,
    committed_xids: &[Xid],
    transactions: &mut [InDoubtTransaction],
) -> Result<()> {
    let lacks_vote = |xid: &&Xid| {
        transactions
            .iter()
            .any(|planned| planned.xid == xid.to_string() && is_vote_missing(&planned.assessment))
    };
    let xids = Vec::from_iter(committed_xids.iter().filter(lacks_vote).cloned());
    if xids.is_empty() {
        return Ok(());
    }
    let staging_directory =
        std::env::var_os(STAGING_VARIABLE_NAME).unwrap_or(DEFAULT_STAGING_DIRECTORY.into());
    let plan = archive.plan_restore(round, &xids, staging_directory.as_ref(), &drop).await?;
    for examined in plan.transactions.into_iter().filter(|examined| xids.contains(&examined.xid)) {
        let xid = examined.xid.to_string();
        if let Some(planned) = transactions.iter_mut().find(|planned| planned.xid == xid) {
            planned.assessment = examined.assessment;
        }
    }
    Ok(())
}

/// `url` replaces the plan's.
pub async fn restore_plan(plan_path: &Path, url: Option<&str>, options: RestoreOptions<'_>) -> Result<()> {
    let (entry, mut manifest) = read_plan(plan_path)?;
    if !options.accepts_data_loss {
        return Err(ExitStatus::Refused.with_message(format!(
            "a restore of {plan_path:?} discards everything after {}, and needs --accept-data-loss. For a copy beside the \
             running fleet, pass --rehearsal",
            manifest.cut_time
        )));
    }
    let url = url.unwrap_or(&entry.url);
    let (archive, round_number) = (open_archive(url).await?, manifest.cut_number);
    let restore = async {
        let round = archive.read_round(round_number).await?;
        if format!("{:016x}", round.id) != entry.round_id {
            return Err(ExitStatus::Refused
                .with_message(format!("{plan_path:?} is a plan of another archive than {url:?}")));
        }
        search_missing_votes(&archive, &round, &options.fleet.commit, &mut manifest.in_doubt_transactions)
            .await?;
        let sources = list_sources(&archive, &round);
        // The rebuild of the index reads every byte again.
        let get_total_bytes = |store: &StoreEntry, _: &RestoreProgress| {
            sources.get(&store.store_id).map_or(0, |source| 2 * source.get_total_bytes())
        };
        let restore_store = async |path: &Path, cut: StoreCut, progress: &RestoreProgress| {
            let source =
                sources.get(&cut.store_id.to_string()).context("the plan's round has no base of it")?;
            let result = restore_cut(&Environment::from_os(), source, path, cut, progress).await;
            Ok(result.map_err(|error| source.find_cause(error))?)
        };
        restore_stores(plan_path, manifest, options, get_total_bytes, restore_store).await
    };
    match restore.await {
        Err(error) => Err(add_restorable_times(&archive, round_number, error).await),
        result => result,
    }
}
