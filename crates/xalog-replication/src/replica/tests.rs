use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{Completion, ExecuteRequest, Operation, Put, Xid, operation::Kind};

use super::*;
use crate::{
    ReplicationError,
    file_set::InstalledSegments,
    transfer::{Pace, Transfer, TransferProgress},
};

async fn copy_store(source: &Arc<Replica>, destination: &Arc<Replica>) -> Result<()> {
    let transfer = Transfer::new(Pace::BACKGROUND, || Ok((source.connect(), destination.connect())))?;
    transfer.copy_file_set(source.describe_store()?, &TransferProgress::default()).await
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_accepts_only_a_file_set_that_reaches_its_former_tip() {
    let (disk, path) = (Arc::new(SimulatedDisk::new(1)), Path::new("/data"));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    create_store(&environment, path).unwrap();
    let mut copies = Vec::new();
    for copy_path in ["/earlier", "/later"] {
        let progress = RecoveryProgress::default();
        Engine::open(environment.clone(), path, EngineOptions::default(), &progress).unwrap().close().await;
        let copy = Replica::create(&environment, Path::new(copy_path)).unwrap();
        copy_store(&Replica::open(&environment, path).unwrap(), &copy).await.unwrap();
        copies.push(copy);
    }
    let replica = Replica::open(&environment, path).unwrap();
    let (directory, tip) = replica.require_log().unwrap();
    disk.write_file(directory.get_segment_path(tip.last_batch.segment), &[0; 4096]);
    drop(directory);
    replica.check_segment(tip.last_batch.segment).unwrap();
    assert_eq!(replica.get_tip(), None);

    let error = copy_store(&copies[0], &replica).await.unwrap_err();
    assert!(error.to_string().contains("ahead of the file set"), "{error}");
    copy_store(&copies[1], &replica).await.unwrap();
    assert_eq!(replica.get_tip(), Some(tip));
}

/// A store of many segments with a copy, and the file set that the copy has installed.
async fn create_copied_store() -> (SimulatedDisk, Arc<Replica>, Arc<Replica>, FileSet) {
    let (disk, path) = (SimulatedDisk::new(1), Path::new("/data"));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    create_store(&environment, path).unwrap();
    let options = EngineOptions { segment_size: xalog_log::MIN_SEGMENT_SIZE, ..EngineOptions::default() };
    let engine = Engine::open(environment.clone(), path, options, &RecoveryProgress::default()).unwrap();
    for number in 0..20 {
        let put = Put { key: vec![number], value: vec![number; 15_000] };
        let request = ExecuteRequest {
            xid: Some(Xid {
                format_id: 1,
                global_transaction_id: vec![number],
                branch_qualifier: Vec::new(),
            }),
            operations: vec![Operation { kind: Some(Kind::Put(put)) }],
            completion: Completion::Commit.into(),
            ..Default::default()
        };
        engine.handle_durably(xalog_proto::Request::Execute(request), &"test".into()).await.unwrap();
    }
    engine.close().await;
    drop(engine);
    let source = Replica::open(&environment, path).unwrap();
    let copy = Replica::create(&environment, Path::new("/copy")).unwrap();
    copy_store(&source, &copy).await.unwrap();
    let file_set = source.describe_store().unwrap();
    (disk, source, copy, file_set)
}

async fn copy_increment(source: &Arc<Replica>, copy: &Arc<Replica>, installed: &FileSet) -> Result<()> {
    let FileSet { identity, tip, manifest, checkpoint, .. } = source.describe_store()?;
    let installed = InstalledSegments::from_file_set(installed);
    let increment = source.files.describe_increment(identity, manifest, tip, checkpoint, Some(&installed))?;
    assert_eq!(increment.files.iter().filter_map(FileEntry::get_segment).count(), 1);
    let transfer = Transfer::new(Pace::BACKGROUND, || Ok((source.connect(), copy.connect())))?;
    transfer.copy_file_set(increment, &TransferProgress::default()).await
}

#[tokio::test(start_paused = true)]
async fn an_incremental_file_set_keeps_the_omitted_segments_and_deletes_abandoned_files() {
    let (disk, source, copy, file_set) = create_copied_store().await;
    let (paths, salt) = (disk.list_files("/copy"), file_set.identity.salt);
    let abandoned_file =
        FileEntry { name: SegmentId::from_sealed_number(99).to_string(), length: 9, version: (1, 9) };
    copy.staging.write_chunk(salt, &abandoned_file, 0, &[0], &Default::default()).unwrap();
    copy_increment(&source, &copy, &file_set).await.unwrap();
    assert_eq!(disk.list_files("/copy"), paths);
    assert_eq!(copy.describe_store().unwrap().files, file_set.files);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_a_file_or_space_or_has_damage_refuses_an_incremental_file_set() {
    let faults: [fn(&SimulatedDisk, &Replica); 4] = [
        |disk, copy| {
            disk.delete_file(format!("/copy/log/{}", SegmentId::from_head_number(3)));
            copy.files.forget_headers();
        },
        |disk, _| disk.take_free_space(),
        |_, copy| copy.repair_requests.lock().request_repair(SegmentId::from_head_number(3)),
        |_, copy| copy.report_damage(LogError::from_corruption(Path::new("file"), 0u64, "damage")),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let (disk, source, copy, file_set) = create_copied_store().await;
        inject_fault(&disk, &copy);
        let paths = disk.list_files("/copy");
        let result = copy_increment(&source, &copy, &file_set).await;
        assert!(matches!(result, Err(ReplicationError::Incomplete(_))), "fault {index}: {result:?}");
        assert_eq!(disk.list_files("/copy"), paths, "fault {index}");
    }
}
