use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use xalog_backup::{check_backup, check_replica};
use xalog_engine::{
    Environment, StoreError,
    offline::{Fault, Impact, OfflineStore, Verification, create_overlay},
};
use xalog_log::LogError;
use xalog_proto::Xid;
use xalog_replication::ReplicationError;

use super::fleet_backup::{FleetDirectory, FleetManifest, StoreEntry};
use crate::{
    arguments::ExplicitFlags,
    exit_status::{ExitStatus, find_exit_status},
    output::{create_byte_progress_bar, escape_bytes, insert_json_bytes, print_line},
    sort_directory::SortDirectory,
};

const MAX_DEFAULT_THREAD_COUNT: usize = 16;
const MAX_MEMORY_SORT_BYTES: u64 = 1 << 30;

/// Check every checksum of a stopped node, a follower or a backup, and its index against its log
///
/// It changes nothing. It exits with 8 if data is or may be damaged, and with 10 if only the index
/// or dead values are. A backup must also be one that `xalog restore` accepts.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    /// A directory that no process has open
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    #[arg(required_unless_present_any = ["backup_directory", "archive"])]
    data_directory: Option<PathBuf>,
    /// A backup of one store or of a fleet, instead of --data-directory
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: Option<PathBuf>,
    /// An archive, instead of --data-directory. Prints the restorable times, and exits with 10 for a gap
    #[arg(long, value_name = "URL", conflicts_with_all = ["backup_directory", "threads"])]
    archive: Option<String>,
    /// Files to read at once [default: one for each core, at most 16]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Print one JSON object for each fault, then one for the summary
    #[arg(long)]
    json: bool,
}

/// What a directory must be.
#[derive(Clone, Copy)]
pub enum ExpectedContent<'a> {
    AnyStore,
    Backup,
    FleetStore(&'a FleetManifest, &'a StoreEntry),
}

/// Opens the store as its next process would see it. Also returns why that process would refuse it.
pub fn open_offline_store(
    data_directory: &Path,
    expected: ExpectedContent<'_>,
) -> Result<(OfflineStore, Option<ReplicationError>)> {
    open_overlaid_store(&create_overlay(&Environment::from_os()), data_directory, expected)
}

/// [`open_offline_store`] through the caller's overlay.
pub fn open_overlaid_store(
    overlay: &Environment,
    data_directory: &Path,
    expected: ExpectedContent<'_>,
) -> Result<(OfflineStore, Option<ReplicationError>)> {
    let refusal = match expected {
        ExpectedContent::AnyStore => check_replica(overlay, data_directory),
        ExpectedContent::Backup => check_backup(overlay, data_directory, None),
        ExpectedContent::FleetStore(_, store) => {
            let tip = (store.store_id.parse()?, store.incarnation, store.last_record);
            check_backup(overlay, data_directory, Some(tip))
        }
    };
    let result = match refusal.err() {
        Some(ReplicationError::Store(error @ StoreError::Log(LogError::InUse(_)))) => Err(error),
        refusal => OfflineStore::open(overlay, data_directory).map(|store| (store, refusal)),
    };
    result.map_err(|error| match error {
        StoreError::Log(LogError::InUse(_)) => {
            anyhow::anyhow!("{error}; stop that process, or run this on a copy from `xalog backup`")
        }
        StoreError::Log(LogError::NoStore(_)) if FleetDirectory(data_directory).is_fleet_backup() => {
            anyhow::anyhow!("{data_directory:?} holds a fleet backup; name one of its stores, cut-N/STORE_ID")
        }
        StoreError::Log(LogError::NoStore(_)) => anyhow::anyhow!("{data_directory:?} holds no store"),
        error => error.into(),
    })
}

pub fn format_fault(Fault { impact, path, offset, key, reason }: Fault, json: bool) -> String {
    let impact = match impact {
        Impact::Log => "log",
        Impact::LiveValue => "live_value",
        Impact::InDoubtValue => "in_doubt_value",
        Impact::UnknownValue => "unknown_value",
        Impact::DeadValue => "dead_value",
        Impact::Index => "index",
    };
    let path = path.to_string_lossy();
    if json {
        let mut object = json!({ "fault": impact, "file": path, "offset": offset, "reason": reason });
        key.inspect(|key| insert_json_bytes(&mut object, "key", key));
        return object.to_string();
    }
    let key = key.map(|key| format!(", key {}", escape_bytes(&key))).unwrap_or_default();
    format!("{impact}: {} at offset {offset}{key}: {reason}", escape_bytes(path.as_bytes()))
}

pub fn choose_thread_count(threads: Option<NonZeroUsize>, store: &OfflineStore) -> Result<usize> {
    Ok(match threads {
        Some(count) => count.get().min(store.list_segments().len().max(1)),
        None => thread::available_parallelism()?.get().min(MAX_DEFAULT_THREAD_COUNT),
    })
}

/// Fails at once if the sort of a large store would fill the temporary directory after hours.
fn create_sort_directory(sort_bytes: u64) -> Result<SortDirectory> {
    let advice =
        format!("set TMPDIR to a directory with {} free, in which the keys are sorted", ByteSize(sort_bytes));
    let directory = SortDirectory::create().context(advice.clone())?;
    let available_bytes = Environment::from_os().file_system.get_available_bytes(directory.get_path())?;
    ensure!(
        available_bytes >= sort_bytes,
        "{:?} has {} free; {advice}",
        std::env::temp_dir(),
        ByteSize(available_bytes)
    );
    Ok(directory)
}

/// A small store is sorted in memory if the temporary directory is not writable, as in a container with a read-only
/// root, or fills up.
fn verify_files(
    store: &OfflineStore,
    thread_count: usize,
    on_progress: &(dyn Fn(u64) + Sync),
    on_fault: &(dyn Fn(Fault) + Sync),
) -> Result<Verification> {
    let on_fault = &|fault| {
        SortDirectory::block_if_interrupted();
        on_fault(fault);
    };
    let (environment, sort_bytes) = (Environment::from_os(), store.estimate_sort_bytes());
    if sort_bytes > MAX_MEMORY_SORT_BYTES {
        let directory = create_sort_directory(sort_bytes)?;
        return Ok(store.verify_with_sort_directory(
            &environment,
            directory.get_path(),
            thread_count,
            on_progress,
            on_fault,
        )?);
    }
    let reported_faults = Mutex::new(BTreeSet::new());
    let on_new_fault = |fault: Fault| {
        if reported_faults.lock().expect("no holder panics").insert((fault.path.clone(), fault.offset)) {
            on_fault(fault);
        }
    };
    if let Ok(directory) = SortDirectory::create() {
        let path = directory.get_path();
        match store.verify_with_sort_directory(&environment, path, thread_count, on_progress, &on_new_fault) {
            Err(error) if error.is_storage_full() => {
                eprintln!(
                    "note: TMPDIR is too small, so the check starts again, and sorts in memory: {error}"
                );
            }
            result => return Ok(result?),
        }
    }
    Ok(store.verify(thread_count, on_progress, &on_new_fault)?)
}

/// Lists the faults of a restored store that has `damaged_segments`, and fails if they may affect a row.
pub fn check_restored_store(data_directory: &Path, damaged_segments: &[String]) -> Result<()> {
    if damaged_segments.is_empty() {
        return Ok(());
    }
    let (store, _) = open_offline_store(data_directory, ExpectedContent::AnyStore)?;
    let data_fault_count = AtomicU64::new(0);
    verify_files(&store, choose_thread_count(None, &store)?, &|_| {}, &|fault| {
        data_fault_count.fetch_add(fault.impact.may_lose_data().into(), Ordering::Relaxed);
        eprintln!("warning: {}", format_fault(fault, false));
    })?;
    let message = format!(
        "{data_directory:?} is restored with damage in {}, where the backup was damaged or unreadable; if `xalog verify` finds none in the backup, restore it again into an empty directory. Otherwise start the store without mirrors or peers, and see \"Corruption\" in docs/runbook.md",
        damaged_segments.join(", ")
    );
    if data_fault_count.into_inner() > 0 {
        return Err(ExitStatus::DamagedStore.with_message(message));
    }
    eprintln!("warning: no data is lost, but {message}");
    Ok(())
}

/// A restore has a decision for the listed branches only, and the store refuses one for any other.
fn check_listed_branches(store: &OfflineStore, manifest: &FleetManifest, entry: &StoreEntry) -> Result<()> {
    let listed_xids: BTreeSet<String> =
        manifest.list_branches(entry).map(|(_, branch)| branch.xid.clone()).collect();
    let xids = store.list_in_doubt_xids()?.iter().map(Xid::to_string).collect();
    let Some(xid) = listed_xids.symmetric_difference(&xids).next() else { return Ok(()) };
    let message = format!(
        "the store and fleet.json disagree on whether branch {} is in doubt",
        escape_bytes(xid.as_bytes())
    );
    Err(ExitStatus::DamagedStore.with_message(message))
}

pub async fn run(
    Arguments { explicit_flags, data_directory, backup_directory, archive, threads, json }: Arguments,
) -> Result<()> {
    if backup_directory.is_some() || archive.is_some() {
        explicit_flags
            .refuse_flag("data_directory", "--backup-directory or --archive names what is verified")?;
    }
    if let Some(url) = archive {
        return super::archive::verify_archive(&url, json).await;
    }
    let expected =
        if backup_directory.is_some() { ExpectedContent::Backup } else { ExpectedContent::AnyStore };
    let data_directory = backup_directory.or(data_directory).expect("clap requires one of them");
    let fleet = FleetDirectory(&data_directory);
    if !fleet.is_fleet_backup() {
        return verify_store(&data_directory, expected, threads, json);
    }
    let (manifest, _lock) = fleet.lock_complete_cut()?;
    manifest.warn_of_undecided_transactions();
    let mut failures = Vec::new();
    for store in &manifest.stores {
        let path = fleet.get_store_path(manifest.cut_number, &store.store_id);
        if let Err(error) = verify_store(&path, ExpectedContent::FleetStore(&manifest, store), threads, json)
            .with_context(|| format!("{path:?}"))
        {
            eprintln!("{error:#}");
            failures.push(find_exit_status(&error));
        }
    }
    let message = format!("{} of {} stores failed verification", failures.len(), manifest.stores.len());
    let worst_status = failures.into_iter().max_by_key(|status| match status {
        ExitStatus::HarmlessDamage => 0,
        ExitStatus::DamagedStore => 2,
        _ => 1,
    });
    worst_status.map_or(Ok(()), |status| Err(status.with_message(message)))
}

fn verify_store(
    data_directory: &Path,
    expected: ExpectedContent<'_>,
    threads: Option<NonZeroUsize>,
    json: bool,
) -> Result<()> {
    let (store, refusal) = open_offline_store(data_directory, expected).inspect_err(|error| {
        if let Some(StoreError::Log(error)) = error.downcast_ref() {
            Fault::from_corruption(error).map(|fault| print_line(format_fault(fault, json)));
        }
    })?;
    let segments = store.list_segments();
    let log_bytes: u64 = segments.iter().map(|(_, length)| u64::from(*length)).sum();
    let thread_count = choose_thread_count(threads, &store)?;
    let bar = create_byte_progress_bar(log_bytes);
    let (fault_count, data_fault_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let result = verify_files(&store, thread_count, &|byte_count| bar.inc(byte_count), &|fault| {
        fault_count.fetch_add(1, Ordering::Relaxed);
        data_fault_count.fetch_add(fault.impact.may_lose_data().into(), Ordering::Relaxed);
        // If standard output is closed, printing the summary fails too.
        let _ = bar.suspend(|| print_line(format_fault(fault, json)));
    })?;
    bar.finish_and_clear();

    let (fault_count, data_fault_count) = (fault_count.into_inner(), data_fault_count.into_inner());
    let torn_tail = store.get_torn_tail();
    if let Some(tail) = torn_tail {
        eprintln!(
            "note: {} ends with an incomplete batch at offset {}, as after a power loss; the next start cuts it off",
            tail.location.segment, tail.location.offset
        );
    }
    if result.live_value_count.is_none() {
        eprintln!(
            "note: no usable index, so it was not compared with the log and no value is known to be dead"
        );
    }
    print_line(if json {
        json!({
            "store_id": store.get_store_id().to_string(),
            "fault_count": fault_count,
            "data_fault_count": data_fault_count,
            "segment_count": segments.len(),
            "log_bytes": log_bytes,
            "batch_count": result.batch_count,
            "record_count": result.record_count,
            "value_count": result.value_count,
            "live_value_count": result.live_value_count,
            "in_doubt_count": result.in_doubt_count,
            "table_count": result.table_count,
            "has_torn_tail": torn_tail.is_some(),
        })
        .to_string()
    } else {
        let live_count = result.live_value_count.map(|count| format!(" ({count} live)")).unwrap_or_default();
        format!(
            "store {}: {} segments of {} in all, {} records, {} values{live_count}, {} index tables; faults: {fault_count}",
            store.get_store_id(),
            segments.len(),
            ByteSize(log_bytes),
            result.record_count,
            result.value_count,
            result.table_count,
        )
    })?;
    if data_fault_count == 0 {
        refusal.map_or(Ok(()), Err)?;
        if let (ExpectedContent::FleetStore(manifest, entry), Some(_)) = (expected, result.in_doubt_count) {
            check_listed_branches(&store, manifest, entry)?;
        }
    }
    match (fault_count, data_fault_count) {
        (0, _) => Ok(()),
        (_, 0) => Err(ExitStatus::HarmlessDamage.with_message(
            "only the index or dead values are damaged, so no data is lost; see \"Corruption\" in docs/runbook.md",
        )),
        _ => Err(ExitStatus::DamagedStore.with_message("the log is damaged; see \"Corruption\" in docs/runbook.md")),
    }
}
