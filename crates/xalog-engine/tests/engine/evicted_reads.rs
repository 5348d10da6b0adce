//! Reads that miss the real page cache, which the simulated disk does not load asynchronously.

use std::{fs, path::Path, time::Duration};

use futures::future::join_all;
use xalog_engine::{Engine, Environment, RecoveryProgress, create_store};
use xalog_proto::{Completion, ExecuteRequest, Operation, OperationResult, ReadRequest, Request, Response};

use crate::support::{get, get_small_options, put, scan, to_xid};

const ROW_COUNT: usize = 600;

fn build_key(index: usize) -> String {
    format!("key{index:03}")
}

/// Every hundredth value is too large for an asynchronous load.
fn build_value(index: usize) -> Vec<u8> {
    vec![index as u8; if index.is_multiple_of(100) { 100_000 } else { 5000 + index }]
}

fn evict_files(environment: &Environment, data_directory: &Path) {
    for entry in ["log", "index"].iter().flat_map(|name| fs::read_dir(data_directory.join(name)).unwrap()) {
        // Background work may have removed the file.
        if let Ok(file) = environment.file_system.open_for_reading(&entry.unwrap().path()) {
            file.drop_cache().unwrap();
        }
    }
}

async fn read_operation(engine: &Engine, operation: Operation) -> OperationResult {
    let request = Request::Read(ReadRequest { operations: vec![operation], lock_timeout_ms: None });
    loop {
        match engine.handle_durably(request.clone(), &"test".into()).await.unwrap() {
            Response::Read(mut response) => return response.results.remove(0),
            // A loaded machine may exceed the admission timeout of cold reads. A refusal can be immediate,
            // so retries without a wait would keep the admitted reads off both worker threads.
            Response::Error(error) if error.retryable => {
                tokio::time::sleep(Duration::from_micros(error.retry_after_us.into())).await
            }
            response => panic!("unexpected response {response:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_reads_and_scans_of_evicted_rows_return_their_values() {
    // The system's temporary directory may be a tmpfs, which evicts nothing.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let environment = Environment::from_os();
    create_store(&environment, directory.path()).unwrap();
    let progress = RecoveryProgress::default();
    let engine = Engine::open(environment.clone(), directory.path(), get_small_options(), &progress).unwrap();
    let request = Request::Execute(ExecuteRequest {
        xid: to_xid("load"),
        operations: (0..ROW_COUNT).map(|index| put(&build_key(index), build_value(index))).collect(),
        completion: Completion::Commit.into(),
        ..Default::default()
    });
    assert!(matches!(engine.handle_durably(request, &"test".into()).await, Ok(Response::Execute(_))));
    engine.write_checkpoint().await.unwrap();

    for _ in 0..3 {
        evict_files(&environment, directory.path());
        let reads = (0..ROW_COUNT).map(|index| {
            let engine = engine.clone();
            tokio::spawn(async move { read_operation(&engine, get(&build_key(index))).await.value })
        });
        for (index, value) in join_all(reads).await.into_iter().enumerate() {
            assert!(value.unwrap() == Some(build_value(index)), "row {index} is wrong");
        }
        evict_files(&environment, directory.path());
        let rows = read_operation(&engine, scan("key", "", 150)).await.rows;
        assert!(rows.into_iter().map(|row| row.value).eq((0..150).map(build_value)));
    }
    engine.close().await;
}
