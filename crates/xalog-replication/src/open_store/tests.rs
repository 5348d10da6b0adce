use std::path::Path;

use xalog_engine::{EngineOptions, RecoveryProgress, create_store};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{Completion, ExecuteRequest, Operation, Put, Xid, operation::Kind};

use super::*;

/// Adds one run to the index.
async fn overwrite_row(engine: &Engine, number: u8) {
    let request = ExecuteRequest {
        xid: Some(Xid { format_id: 1, global_transaction_id: vec![number], branch_qualifier: Vec::new() }),
        operations: vec![Operation { kind: Some(Kind::Put(Put { key: "key".into(), value: vec![number] })) }],
        completion: Completion::Commit.into(),
        ..Default::default()
    };
    let response = engine.handle_durably(xalog_proto::Request::Execute(request), &"test".into()).await;
    assert!(matches!(response, Ok(xalog_proto::Response::Execute(_))));
    engine.write_checkpoint().await.unwrap();
    sleep(2 * TABLE_BUDGET_INTERVAL).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_keeps_only_index_tables_expires_and_releases_them() {
    let (disk, path) = (SimulatedDisk::new(1), Path::new("/data"));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    create_store(&environment, path).unwrap();
    let engine =
        Engine::open(environment.clone(), path, EngineOptions::default(), &RecoveryProgress::default())
            .unwrap();
    overwrite_row(&engine, 0).await;
    let store = OpenStore::new(engine.clone(), StoreFiles::new(&environment, path));
    let Ok(Response::FileSet { file_set, lease }) = store.open_lease(PinHolder::Backup).await else {
        panic!("no lease")
    };
    let table = file_set.files.iter().find(|file| is_table_file_name(&file.name)).unwrap();
    let has_table = || disk.list_files("/data/index").iter().any(|path| path.ends_with(&table.name));
    for number in 1..10 {
        overwrite_row(&engine, number).await;
    }
    assert!(has_table() && store.renew_lease(lease).is_ok());
    assert_eq!(engine.get_log().get_retained_bytes(), 0);

    engine.get_log().expire_lowest_holder(PinHolder::Backup).unwrap();
    assert!(store.renew_lease(lease).unwrap_err().to_string().contains("the volume is nearly full"));
    for number in 10..12 {
        overwrite_row(&engine, number).await;
    }
    assert!(!has_table());
}

#[tokio::test(start_paused = true)]
async fn a_base_expires_before_a_write_is_refused_and_a_backup_does_not() {
    let (disk, path) = (SimulatedDisk::new(1), Path::new("/data"));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    create_store(&environment, path).unwrap();
    let options = EngineOptions { segment_size: 64 << 10, ..EngineOptions::default() };
    let engine = Engine::open(environment.clone(), path, options, &RecoveryProgress::default()).unwrap();
    overwrite_row(&engine, 0).await;
    let (store, mut leases) =
        (OpenStore::new(engine.clone(), StoreFiles::new(&environment, path)), Vec::new());
    for data in [ARCHIVE_BASE_DATA, b""] {
        let call = Call { epoch: 0, request: Request::OpenFileSet, data: data.into() };
        let Ok((Response::FileSet { lease, .. }, _)) = store.clone().answer_call(call).await else {
            panic!("no lease")
        };
        leases.push(lease);
    }
    for number in 1..10 {
        overwrite_row(&engine, number).await;
        leases.iter().for_each(|lease| store.renew_lease(*lease).unwrap());
    }
    let (used_bytes, mut free_bytes) = (disk.get_used_bytes(), 1 << 30);
    while store.renew_lease(leases[0]).is_ok() {
        free_bytes -= free_bytes / 100;
        disk.set_capacity(used_bytes + free_bytes);
        sleep(Duration::from_secs(2)).await;
        store.renew_lease(leases[1]).unwrap();
    }
    overwrite_row(&engine, 10).await;
}
