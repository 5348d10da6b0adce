use futures::future::BoxFuture;
use xalog_engine::{
    Engine, EngineOptions, RecoveryProgress, create_store,
    offline::{OfflineStore, create_overlay},
};
use xalog_log::batch::BLOCK_SIZE;
use xalog_platform::{
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::{Completion, ExecuteRequest, Xid};
use xalog_replication::protocol::{Call, Peer, Reply};

use super::*;

const DATA_DIRECTORY: &str = "/data";
const BACKUP_DIRECTORY: &str = "/backup";

/// Serves the file sets of a stopped store.
struct LocalTransport(Arc<Replica>);

impl Transport for LocalTransport {
    fn connect(&self, _: &str) -> Result<Arc<dyn Peer>> {
        Ok(self.0.connect().peer)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

fn create_environment(disk: &SimulatedDisk) -> Environment {
    SimulatedScheduler::new(1).create_environment(disk)
}

async fn write_rows(disk: &SimulatedDisk, prefix: &str, row_count: u32) {
    execute_branch(disk, prefix, row_count, Completion::Commit).await;
}

/// Puts `row_count` rows in a new incarnation, and writes a checkpoint.
async fn execute_branch(disk: &SimulatedDisk, prefix: &str, row_count: u32, completion: Completion) -> Xid {
    let xid = Xid { format_id: 1, global_transaction_id: prefix.into(), branch_qualifier: Vec::new() };
    let (options, progress) = (EngineOptions::default(), RecoveryProgress::default());
    let engine =
        Engine::open(create_environment(disk), Path::new(DATA_DIRECTORY), options, &progress).unwrap();
    let create_put = |index: u32| {
        xalog_client::operation::put(format!("{prefix}/{:x}", crc32c::crc32c(&index.to_le_bytes())), "value")
    };
    let request = ExecuteRequest {
        xid: Some(xid.clone()),
        operations: (0..row_count).map(create_put).collect(),
        completion: completion.into(),
        ..Default::default()
    };
    let response =
        engine.handle_durably(xalog_proto::Request::Execute(request), &"test".into()).await.unwrap();
    assert!(matches!(response, xalog_proto::Response::Execute(_)), "{response:?}");
    engine.write_checkpoint().await.unwrap();
    engine.close().await;
    xid
}

async fn create_source(row_count: u32) -> SimulatedDisk {
    let disk = SimulatedDisk::new(1);
    create_store(&create_environment(&disk), Path::new(DATA_DIRECTORY)).unwrap();
    write_rows(&disk, "first", row_count).await;
    disk
}

fn open_source(disk: &SimulatedDisk) -> LocalTransport {
    LocalTransport(Replica::open(&create_environment(disk), Path::new(DATA_DIRECTORY)).unwrap())
}

async fn back_up_to_disk(source: &LocalTransport, disk: &SimulatedDisk) -> Result<CopyReport> {
    let (environment, progress) = (create_environment(disk), TransferProgress::default());
    back_up_store(&environment, source, "node", LEASE_DURATION, Path::new(BACKUP_DIRECTORY), &progress).await
}

fn read_backup_files(disk: &SimulatedDisk) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths = ["/backup/log", "/backup/index"].into_iter().flat_map(|path| disk.list_files(path));
    paths.map(|path| (path.clone(), disk.read_file(path))).collect()
}

/// Does what `xalog verify` does, and returns the number of live values.
fn verify_backup(disk: &SimulatedDisk) -> Option<u64> {
    let (overlay, path) = (create_overlay(&create_environment(disk)), Path::new(BACKUP_DIRECTORY));
    check_backup(&overlay, path, None).unwrap();
    let store = OfflineStore::open(&overlay, path).unwrap();
    store.verify(1, &|_| {}, &|fault| panic!("{fault:?}")).unwrap().live_value_count
}

/// Never answers a read of a file.
#[derive(Clone)]
struct StalledSource(Arc<dyn Peer>);

impl Peer for StalledSource {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        match call.request {
            Request::ReadFile { .. } => Box::pin(std::future::pending()),
            _ => self.0.call(call),
        }
    }
}

impl Transport for StalledSource {
    fn connect(&self, _: &str) -> Result<Arc<dyn Peer>> {
        Ok(Arc::new(self.clone()))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_stalled_disk_fails() {
    let source = StalledSource(open_source(&create_source(10).await).0.connect().peer);
    let (environment, progress) = (create_environment(&SimulatedDisk::new(2)), TransferProgress::default());
    let backup =
        back_up_store(&environment, &source, "node", LEASE_DURATION, Path::new(BACKUP_DIRECTORY), &progress);
    let error = timeout(2 * LEASE_DURATION, backup).await.expect("the backup ends").unwrap_err();
    assert!(error.to_string().contains("has answered no read for 60s"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_killed_at_any_step_passes_verification_unchanged() {
    let (source_disk, initial_disk) = (create_source(10).await, SimulatedDisk::new(2));
    back_up_to_disk(&open_source(&source_disk), &initial_disk).await.unwrap();
    write_rows(&source_disk, "second", 10).await;
    let (source, mut unfinished_count) = (open_source(&source_disk), 0);
    for skip_count in 0.. {
        let disk = initial_disk.fork(skip_count);
        disk.schedule_fault(Fault::crash_after(skip_count));
        if back_up_to_disk(&source, &disk).await.is_ok() {
            break;
        }
        let files = read_backup_files(&disk);
        let is_unfinished = files.iter().any(|(path, _)| path.ends_with("install"));
        unfinished_count += usize::from(is_unfinished);
        let live_count = verify_backup(&disk);
        assert!(
            live_count == Some(20) || (live_count == Some(10) && !is_unfinished),
            "{skip_count}: {live_count:?}"
        );
        assert!(read_backup_files(&disk) == files);
    }
    assert!(unfinished_count > 0);
}

/// A backup of release 0.2.0 has no `replica.copy`, and that release cannot read a rewritten `replica`.
#[tokio::test(start_paused = true)]
async fn a_backup_gets_the_copy_of_its_role_file_only_after_a_file_set_is_installed() {
    let (source_disk, disk) = (create_source(10).await, SimulatedDisk::new(2));
    let old_source = open_source(&source_disk.fork(3));
    write_rows(&source_disk, "second", 10).await;
    let source = open_source(&source_disk);
    back_up_to_disk(&source, &disk).await.unwrap();
    let copy_path = Path::new("/backup/log/replica.copy");
    let expected_copy = disk.read_file(copy_path);
    disk.delete_file(copy_path);
    let expected_files = read_backup_files(&disk);

    back_up_to_disk(&old_source, &disk).await.unwrap_err();
    assert!(read_backup_files(&disk) == expected_files, "a refused run has changed the backup");
    back_up_to_disk(&source, &disk).await.unwrap();
    assert_eq!(disk.read_file(copy_path), expected_copy);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_fails_for_lack_of_space_keeps_the_previous_index() {
    let (source_disk, initial_disk) = (create_source(10_000).await, SimulatedDisk::new(2));
    back_up_to_disk(&open_source(&source_disk), &initial_disk).await.unwrap();
    // A rebuild replaces every table.
    source_disk.list_files("/data/index").iter().for_each(|path| source_disk.delete_file(path));
    write_rows(&source_disk, "first/again", 10_000).await;
    let source = open_source(&source_disk);
    for free_bytes in (0..).step_by(32 << 10) {
        let disk = initial_disk.fork(free_bytes);
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        disk.schedule_fault(Fault::fail_next(IoKind::Rename, "log/install"));
        back_up_to_disk(&source, &disk).await.unwrap_err();
        assert_eq!(verify_backup(&disk), Some(10_000), "{free_bytes}");
        if !disk.take_injected_faults().is_empty() {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_memory_on_the_node_is_neither_damage_nor_a_missing_index() {
    let (source_disk, disk) = (create_source(10).await, SimulatedDisk::new(2));
    for skip_count in 0.. {
        let source = open_source(&source_disk);
        let fault =
            Fault { effect: FaultEffect::Exhaustion, skip_count, ..Fault::fail_next(IoKind::Read, "/log/") };
        source_disk.schedule_fault(fault);
        let result = back_up_to_disk(&source, &disk.fork(skip_count)).await;
        source_disk.cancel_faults();
        source.0.close();
        match (result, source_disk.take_injected_faults().is_empty()) {
            (Ok(report), true) => return assert!(report.summary.has_checkpoint && skip_count > 0),
            (Err(ReplicationError::Store(xalog_engine::StoreError::Log(error))), _)
                if error.is_resource_exhausted() => {}
            (result, _) => panic!("{skip_count}: {result:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_does_not_overwrite_a_backup_after_any_failed_read() {
    let (source_disk, initial_disk) = (create_source(10).await, SimulatedDisk::new(2));
    let old_source = open_source(&source_disk.fork(3));
    write_rows(&source_disk, "second", 10).await;
    back_up_to_disk(&open_source(&source_disk), &initial_disk).await.unwrap();
    for skip_count in 0.. {
        let disk = initial_disk.fork(skip_count);
        disk.schedule_fault(Fault { skip_count, ..Fault::fail_next(IoKind::Read, BACKUP_DIRECTORY) });
        back_up_to_disk(&old_source, &disk).await.unwrap_err();
        disk.cancel_faults();
        disk.crash_process();
        assert_eq!(verify_backup(&disk), Some(20));
        if disk.take_injected_faults().is_empty() {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_dump_continues_after_an_unreadable_block() {
    let disk = create_source(1).await;
    write_rows(&disk, "second", 1).await;
    let store = OfflineStore::open(&create_environment(&disk), Path::new(DATA_DIRECTORY)).unwrap();
    // The first read fails, and so does its repetition for the first block alone.
    (0..2).for_each(|_| disk.schedule_fault(Fault::fail_next(IoKind::Read, ".segment")));
    let (mut keys, mut errors) = (Vec::new(), Vec::new());
    let result = store.dump_segment::<xalog_log::LogError>(store.list_segments()[0].0, |record| {
        match record {
            Ok(record) => keys.extend(record.keys.iter().map(|dumped| dumped.key.to_vec())),
            Err(error) => errors.push(error.to_string()),
        }
        Ok(())
    });
    result.unwrap();
    assert!(keys.last().unwrap().starts_with(b"second/"));
    assert!(errors.last().unwrap().contains("cannot be read"), "{errors:?}");
}

#[tokio::test(start_paused = true)]
async fn a_torn_group_of_batches_is_no_damage() {
    let (source_disk, disk) = (create_source(1).await, SimulatedDisk::new(2));
    back_up_to_disk(&open_source(&source_disk), &disk).await.unwrap();
    write_rows(&source_disk, "second", 1).await;
    let (environment, path) = (create_environment(&disk), Path::new(BACKUP_DIRECTORY));
    let replica = Replica::open(&environment, path).unwrap();
    let tip = replica.get_tip().unwrap();
    let batches = open_source(&source_disk).0.connect().call(Request::ReadAfter { tip }).await.unwrap();
    replica.connect().append_batches(tip, xalog_log::MIN_SEGMENT_SIZE, batches).await.unwrap();
    disk.crash_process();
    // A power loss during their sync may keep the later batches only.
    let segment_path = format!("/backup/log/{}", tip.next_batch.segment);
    let mut bytes = disk.read_file(&segment_path);
    bytes[tip.next_batch.offset as usize..][..BLOCK_SIZE].fill(0);
    disk.write_file(segment_path, &bytes);

    let (files, overlay) = (read_backup_files(&disk), create_overlay(&create_environment(&disk)));
    check_replica(&overlay, path).unwrap();
    OfflineStore::open(&overlay, path).unwrap().verify(1, &|_| {}, &|fault| panic!("{fault:?}")).unwrap();
    assert!(read_backup_files(&disk) == files);
}

/// Returns a disk with a backup that has a branch in doubt, and a function that restores it with a commit.
async fn create_fleet_backup() -> (SimulatedDisk, impl AsyncFn(&SimulatedDisk) -> Result<Vec<String>>) {
    let source_disk = create_source(1).await;
    let xid = execute_branch(&source_disk, "in-doubt", 1, Completion::Prepare).await;
    back_up_fleet_store(source_disk, xid).await
}

/// The restore commits `xid`.
async fn back_up_fleet_store(
    source_disk: SimulatedDisk,
    xid: Xid,
) -> (SimulatedDisk, impl AsyncFn(&SimulatedDisk) -> Result<Vec<String>>) {
    let initial_disk = SimulatedDisk::new(2);
    let summary = back_up_to_disk(&open_source(&source_disk), &initial_disk).await.unwrap().summary;
    let path = Path::new(DATA_DIRECTORY);
    let restore_to_disk = async move |disk: &SimulatedDisk| {
        let commit = xalog_proto::CommitRequest { xid: Some(xid.clone()), ..Default::default() };
        let cut = crate::StoreCut {
            cut_id: "cut".into(),
            fleet_store_ids: vec![summary.store_id],
            store_id: summary.store_id,
            incarnation: summary.incarnation,
            last_sequence: summary.last_sequence,
            decisions: vec![xalog_proto::Request::Commit(commit)],
            is_rehearsal: false,
        };
        let (environment, progress) = (create_environment(disk), crate::RestoreProgress::default());
        crate::restore_cut(&environment, Path::new(BACKUP_DIRECTORY), path, cut, &progress).await
    };
    (initial_disk, restore_to_disk)
}

#[tokio::test(start_paused = true)]
async fn a_fleet_restore_that_is_killed_twice_resumes() {
    let (initial_disk, restore_to_disk) = create_fleet_backup().await;
    for skip_counts in (0..4).flat_map(|first| (0..6).map(move |second| [first, second])) {
        let disk = initial_disk.fork(1);
        for (path, skip_count) in ["log/replica", "log/manifest"].into_iter().zip(skip_counts) {
            let fault = Fault::fail_next(IoKind::Rename, path);
            disk.schedule_fault(Fault { skip_count, ..fault });
            drop(restore_to_disk(&disk).await);
            disk.crash_process();
        }
        restore_to_disk(&disk).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_fleet_restore_that_is_killed_at_any_step_cannot_serve_without_its_decisions() {
    let ((initial_disk, restore_to_disk), path) = (create_fleet_backup().await, Path::new(DATA_DIRECTORY));
    for skip_count in 0.. {
        let disk = initial_disk.fork(skip_count);
        disk.schedule_fault(Fault::crash_after(skip_count));
        if restore_to_disk(&disk).await.is_ok() {
            break;
        }
        if xalog_replication::accept_data_loss(&create_environment(&disk), path).is_err() {
            restore_to_disk(&disk).await.unwrap();
        }
        disk.crash_process();
        let store = OfflineStore::open(&create_environment(&disk), path).unwrap();
        assert_eq!(store.list_in_doubt_xids().unwrap(), [], "{skip_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_destination_is_not_reported_as_damage_of_the_source() {
    let (source, disk) = (open_source(&create_source(1).await), SimulatedDisk::new(2));
    (0..100).for_each(|_| disk.schedule_fault(Fault::fail_next(IoKind::Read, ".segment")));
    let error = back_up_to_disk(&source, &disk).await.unwrap_err().to_string();
    assert!(error.starts_with("cannot read /backup/log/"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_that_an_interrupted_run_has_staged_is_copied_again() {
    let (source, disk) = (open_source(&create_source(10).await), SimulatedDisk::new(2));
    disk.schedule_fault(Fault::fail_next(IoKind::Rename, "log/install"));
    back_up_to_disk(&source, &disk).await.unwrap_err();
    disk.crash_process();
    let mut staged_files = read_backup_files(&disk);
    staged_files.retain(|(path, _)| path.extension().is_some_and(|extension| extension == "staged"));
    assert!(staged_files.iter().any(|(path, _)| path.starts_with("/backup/log")));
    for (path, bytes) in staged_files {
        disk.write_file(path, &vec![0; bytes.len()]);
    }
    assert!(back_up_to_disk(&source, &disk).await.unwrap().summary.has_checkpoint);
    assert_eq!(verify_backup(&disk), Some(10));
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_segment_that_an_interrupted_run_has_staged_is_copied_again() {
    let (source, disk) = (open_source(&create_source(10).await), SimulatedDisk::new(2));
    disk.schedule_fault(Fault::fail_next(IoKind::Rename, "log/install"));
    back_up_to_disk(&source, &disk).await.unwrap_err();
    disk.crash_process();
    // A failed read is repeated once.
    (0..2).for_each(|_| disk.schedule_fault(Fault::fail_next(IoKind::Read, ".segment")));
    back_up_to_disk(&source, &disk).await.unwrap();
    assert_eq!(verify_backup(&disk), Some(10));
}

#[tokio::test(start_paused = true)]
async fn a_restore_treats_an_unreadable_block_like_a_block_of_zeros() {
    const SEGMENT_NAME: &str = "log/head-000000000000.segment";
    let (initial_disk, restore_fleet_store) = create_fleet_backup().await;
    let path = Path::new(BACKUP_DIRECTORY).join(SEGMENT_NAME);
    let restore_and_read_segment = async |disk: SimulatedDisk, is_fleet: bool| {
        let (environment, progress) = (create_environment(&disk), TransferProgress::default());
        let (source, destination) = (Path::new(BACKUP_DIRECTORY), Path::new(DATA_DIRECTORY));
        let result = match is_fleet {
            true => restore_fleet_store(&disk).await,
            false => {
                restore_store(&environment, source, destination, &progress).await.map(|report| report.damage)
            }
        };
        result.ok().map(|damage| (damage, disk.read_file(destination.join(SEGMENT_NAME))))
    };
    let (bytes, mut damaged_count) = (initial_disk.read_file(&path), 0);
    for offset in (0..bytes.len()).step_by(BLOCK_SIZE).take(16) {
        for is_fleet in [false, true] {
            let (unreadable_disk, zeroed_disk) = (initial_disk.fork(1), initial_disk.fork(1));
            unreadable_disk.make_block_unreadable(&path, offset as u64);
            let mut zeroed_bytes = bytes.clone();
            zeroed_bytes[offset..][..BLOCK_SIZE].fill(0);
            zeroed_disk.write_file(&path, &zeroed_bytes);
            let expected = restore_and_read_segment(zeroed_disk, is_fleet).await;
            let result = restore_and_read_segment(unreadable_disk, is_fleet).await;
            assert!(
                result == expected,
                "offset {offset}, is_fleet {is_fleet}, is restored: {}",
                result.is_some()
            );
            damaged_count += usize::from(result.is_some_and(|(damage, _)| !damage.is_empty()));
        }
    }
    assert!(damaged_count >= 2);
}

#[tokio::test(start_paused = true)]
async fn two_transient_read_errors_leave_no_damage_in_a_restored_store() {
    let (initial_disk, restore_fleet_store) = create_fleet_backup().await;
    for skip_count in 0..64 {
        let disk = initial_disk.fork(1);
        let fault = Fault { skip_count, ..Fault::fail_next(IoKind::Read, "head-000000000000.segment") };
        disk.schedule_fault(fault.clone());
        disk.schedule_fault(fault);
        let damage = restore_fleet_store(&disk).await.unwrap_or_default();
        assert!(damage.is_empty(), "an intact backup is restored with damage: {damage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn transient_read_errors_do_not_truncate_a_restored_log() {
    let (source_disk, initial_disk) = (create_source(1).await, SimulatedDisk::new(2));
    for prefix in ["second-row", "third-row", "fourth-row"] {
        write_rows(&source_disk, prefix, 1).await;
    }
    back_up_to_disk(&open_source(&source_disk), &initial_disk).await.unwrap();
    // Every record then follows the position at which the scan starts.
    initial_disk.list_files("/backup/index").iter().for_each(|path| initial_disk.delete_file(path));
    let restore_to_disk = async |disk: &SimulatedDisk| {
        let (source, destination) = (Path::new(BACKUP_DIRECTORY), Path::new(DATA_DIRECTORY));
        let result = restore_store(&create_environment(disk), source, destination, &Default::default()).await;
        result.map(|report| (report.summary.last_sequence, report.truncation.is_some()))
    };
    let path = Path::new(BACKUP_DIRECTORY).join("log/head-000000000000.segment");
    for is_damaged in [false, true] {
        if is_damaged {
            let offset = initial_disk.read_file(&path).windows(6).position(|bytes| bytes == b"fourth");
            initial_disk.flip_bit(&path, offset.unwrap() as u64, 0);
        }
        let expected = restore_to_disk(&initial_disk.fork(1)).await.unwrap();
        assert_eq!(expected.1, is_damaged);
        for (skip_count, error_count) in
            (0..16).flat_map(|skip_count| (2..16).map(move |count| (skip_count, count)))
        {
            let disk = initial_disk.fork(1);
            let fault = Fault { skip_count, ..Fault::fail_next(IoKind::Read, "backup/log/head-") };
            (0..error_count).for_each(|_| disk.schedule_fault(fault.clone()));
            if let Ok(result) = restore_to_disk(&disk).await {
                assert_eq!(result, expected, "skip_count {skip_count}, error_count {error_count}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_restore_repairs_a_store_whose_loss_is_accepted_and_accepts_an_intact_one() {
    let (initial_disk, _) = create_fleet_backup().await;
    let (backup_path, data_path) = (Path::new(BACKUP_DIRECTORY), Path::new(DATA_DIRECTORY));
    let path = backup_path.join("log/head-000000000000.segment");
    let (bytes, mut repair_count) = (initial_disk.read_file(&path), 0);
    for offset in (0..bytes.len()).step_by(BLOCK_SIZE).take(8) {
        let disk = initial_disk.fork(1);
        let restore_to_disk = async || {
            restore_store(&create_environment(&disk), backup_path, data_path, &Default::default()).await
        };
        disk.make_block_unreadable(&path, offset as u64);
        if !restore_to_disk()
            .await
            .is_ok_and(|report| report.truncation.is_none() && !report.damage.is_empty())
        {
            continue;
        }
        xalog_replication::accept_data_loss(&create_environment(&disk), data_path).unwrap();
        assert!(!restore_to_disk().await.unwrap().damage.is_empty(), "offset {offset}");
        disk.delete_file(&path);
        disk.write_file(&path, &bytes);
        assert_eq!(restore_to_disk().await.unwrap().damage, [""; 0], "offset {offset}");
        assert_eq!(restore_to_disk().await.unwrap().damage, [""; 0], "offset {offset}");
        repair_count += 1;
    }
    assert!(repair_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_restore_reports_a_missing_segment_and_a_repetition_fills_it() {
    let source_disk = create_source(1).await;
    // The checkpoint must follow the first segment.
    for index in 0..20 {
        write_rows(&source_disk, &format!("{index:0>60}"), 5000).await;
    }
    let xid = execute_branch(&source_disk, "in-doubt", 1, Completion::Prepare).await;
    let (disk, restore_fleet_store) = back_up_fleet_store(source_disk, xid).await;
    let path = Path::new(BACKUP_DIRECTORY).join("log/head-000000000000.segment");
    let bytes = disk.read_file(&path);
    disk.delete_file(&path);
    assert_eq!(restore_fleet_store(&disk).await.unwrap(), ["head-000000000000.segment"]);
    disk.write_file(&path, &bytes);
    assert_eq!(restore_fleet_store(&disk).await.unwrap(), [""; 0]);

    let restored_path = Path::new(DATA_DIRECTORY).join("log/head-000000000000.segment");
    disk.delete_file(&restored_path);
    disk.write_file(&restored_path, &bytes[..1 << 20]);
    let error = restore_fleet_store(&disk).await.unwrap_err().to_string();
    assert!(error.contains(DATA_DIRECTORY) && error.contains("into an empty directory"), "{error}");
}

/// An open bug: see `journal/bugs/transient-read-error-damages-restored-store.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the repeated restore keeps the damage")]
async fn a_repeated_restore_repairs_a_counter_whose_holder_the_first_has_committed() {
    const INITIAL_VALUE: i64 = 0x0123_4567_89ab_cdef;
    let (source_disk, progress) = (create_source(1).await, RecoveryProgress::default());
    let path = Path::new(DATA_DIRECTORY);
    let engine =
        Engine::open(create_environment(&source_disk), path, EngineOptions::default(), &progress).unwrap();
    let create_xid = |name: &str| Xid { global_transaction_id: name.into(), ..Xid::default() };
    let increment = |delta| xalog_client::operation::increment("counter", delta, None, None);
    let fill_segment = |index: u8| xalog_client::operation::put([index], vec![1; 1 << 20]);
    for (name, operations, completion) in [
        ("first increment", vec![increment(INITIAL_VALUE - 1)], Completion::Commit),
        ("holder", vec![increment(5)], Completion::Prepare),
        ("later increment", vec![increment(1)], Completion::Commit),
        ("large rows", (0..5).map(fill_segment).collect(), Completion::Commit),
        ("later row", vec![fill_segment(5)], Completion::Commit),
    ] {
        let request = ExecuteRequest {
            xid: Some(create_xid(name)),
            operations,
            completion: completion.into(),
            ..Default::default()
        };
        engine.handle_durably(xalog_proto::Request::Execute(request), &"test".into()).await.unwrap();
    }
    engine.clean_segments(vec![xalog_log::SegmentId::from_head_number(0)]).await.unwrap();
    engine.write_checkpoint().await.unwrap();
    engine.close().await;
    let (disk, restore_fleet_store) = back_up_fleet_store(source_disk, create_xid("holder")).await;
    disk.list_files("/backup/index").iter().for_each(|path| disk.delete_file(path));
    let find_counter = |path: std::path::PathBuf| {
        let offset =
            disk.read_file(&path).windows(8).position(|bytes| bytes == INITIAL_VALUE.to_be_bytes())?;
        Some((path, offset as u64))
    };
    let (path, offset) = disk.list_files("/backup/log").into_iter().find_map(find_counter).unwrap();
    disk.flip_bit(&path, offset, 0);
    assert!(!restore_fleet_store(&disk).await.unwrap().is_empty());
    disk.flip_bit(&path, offset, 0);
    assert!(restore_fleet_store(&disk).await.unwrap().is_empty(), "the repeated restore keeps the damage");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_restore_replaces_a_block_that_has_become_readable() {
    let (initial_disk, restore_fleet_store) = create_fleet_backup().await;
    let path = Path::new(BACKUP_DIRECTORY).join("log/head-000000000000.segment");
    let bytes = initial_disk.read_file(&path);
    for offset in (0..bytes.len()).step_by(BLOCK_SIZE).take(16) {
        let disk = initial_disk.fork(1);
        disk.make_block_unreadable(&path, offset as u64);
        drop(restore_fleet_store(&disk).await);
        disk.delete_file(&path);
        disk.write_file(&path, &bytes);
        disk.crash_process();
        let damage = restore_fleet_store(&disk).await.unwrap();
        assert!(damage.is_empty(), "the repeated restore keeps the damage: {damage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_accepted_on_a_full_volume_that_has_its_reserve() {
    let (disk, path) = (create_source(1).await, Path::new(DATA_DIRECTORY));
    disk.write_file("/data/reserve", &vec![1; 1 << 20]);
    disk.set_capacity(disk.get_used_bytes());
    xalog_replication::accept_data_loss(&create_environment(&disk), path).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fleet_restore_on_a_nearly_full_volume_succeeds_or_fails_and_resumes() {
    let (initial_disk, restore_fleet_store) = create_fleet_backup().await;
    for free_bytes in [128 << 10, 2 << 20, 5 << 20, 10 << 20, 14 << 20, 20 << 20] {
        let disk = initial_disk.fork(1);
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        let result = timeout(Duration::from_secs(600), restore_fleet_store(&disk)).await;
        let result = result.unwrap_or_else(|_| panic!("the restore hangs with {free_bytes} free bytes"));
        if free_bytes < 4 << 20 {
            let message = result.unwrap_err().to_string();
            assert!(message.contains("no space for the log's next segment"), "{free_bytes}: {message}");
            disk.crash_process();
            disk.set_capacity(1 << 40);
            restore_fleet_store(&disk).await.unwrap();
        } else {
            result.unwrap_or_else(|error| panic!("the restore fails with {free_bytes} free bytes: {error}"));
        }
        let store = OfflineStore::open(&create_environment(&disk), Path::new(DATA_DIRECTORY)).unwrap();
        assert_eq!(store.list_in_doubt_xids().unwrap(), [], "{free_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn successive_runs_check_the_kept_files_in_rotation_and_repair_each_once() {
    let source_disk = SimulatedDisk::new(1);
    create_store(&create_environment(&source_disk), Path::new(DATA_DIRECTORY)).unwrap();
    let options = EngineOptions { segment_size: 64 << 10, ..EngineOptions::default() };
    let engine = Engine::open(
        create_environment(&source_disk),
        Path::new(DATA_DIRECTORY),
        options,
        &Default::default(),
    )
    .unwrap();
    for index in 0..8 {
        let request = ExecuteRequest {
            xid: Some(Xid { format_id: 1, global_transaction_id: vec![index], branch_qualifier: Vec::new() }),
            operations: vec![xalog_client::operation::put(vec![index], vec![1; 64 << 10])],
            completion: Completion::Commit.into(),
            ..Default::default()
        };
        engine.handle_durably(xalog_proto::Request::Execute(request), &"test".into()).await.unwrap();
    }
    engine.write_checkpoint().await.unwrap();
    engine.close().await;
    let (source, disk) = (open_source(&source_disk), SimulatedDisk::new(2));
    back_up_to_disk(&source, &disk).await.unwrap();
    let mut files = source.0.describe_store().unwrap().files;
    files.retain(|file| file.get_segment().is_some());
    let damaged_files = &files[2..6];
    let damage_files = || {
        damaged_files.iter().for_each(|file| disk.flip_bit(format!("/backup/log/{}", file.name), 8192, 0));
    };
    let run_backup = async |kept_file_check| {
        let (environment, directory) = (create_environment(&disk), Path::new(BACKUP_DIRECTORY));
        let mut backup = StoreBackup::new(&environment, &source, "node", LEASE_DURATION, directory).unwrap();
        backup.kept_file_check = kept_file_check;
        backup.open_file_set().await.unwrap();
        let report = backup.copy_file_set(&TransferProgress::default()).await.unwrap();
        backup.close().await;
        report.damage
    };
    let expected_damage =
        Vec::from_iter(damaged_files.iter().map(|file| format!("{} is damaged", file.name)));
    let file_count = source.0.describe_store().unwrap().files.len();
    for _pass in 0..2 {
        damage_files();
        let mut reported_damage = Vec::new();
        for _ in 0..file_count {
            let damage = run_backup(KeptFileCheck::Rotating { min_bytes: 1 }).await;
            assert!(damage.len() <= 1, "{damage:?}");
            reported_damage.extend(damage);
        }
        assert_eq!(reported_damage, expected_damage);
    }
    damage_files();
    assert_eq!(run_backup(KeptFileCheck::All).await, expected_damage);
    assert_eq!(verify_backup(&disk), Some(8));
}
