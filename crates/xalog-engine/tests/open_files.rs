//! A test binary of its own, because the limit on open files applies to the whole process.

mod support;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{get, put, to_xid};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_log::{Environment, MIN_SEGMENT_SIZE};
use xalog_proto::*;

const OPEN_FILE_LIMIT: u64 = 128;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_with_more_segments_than_file_descriptors_serves_every_row() {
    let limit = Rlimit { current: Some(OPEN_FILE_LIMIT), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let (directory, client) = (tempfile::tempdir().unwrap(), "test".into());
    create_store(&Environment::from_os(), directory.path()).unwrap();
    // The server leaves half of the descriptors to connections.
    let _connections: Vec<_> =
        (0..OPEN_FILE_LIMIT / 2).map(|_| std::fs::File::open(directory.path()).unwrap()).collect();
    let options = EngineOptions { segment_size: MIN_SEGMENT_SIZE, ..EngineOptions::default() };
    let engine =
        Engine::open(Environment::from_os(), directory.path(), options, &RecoveryProgress::default())
            .unwrap();
    for index in 0..OPEN_FILE_LIMIT {
        let (key, value) = (index.to_string(), vec![index as u8; 16_000]);
        let (operations, completion) = (vec![put(&key, value.clone())], Completion::Commit.into());
        let request = ExecuteRequest { xid: to_xid(&key), operations, completion, ..Default::default() };
        let response = engine.handle_durably(Request::Execute(request), &client).await.unwrap();
        assert!(matches!(response, Response::Execute(_)), "{response:?}");
        let request = ReadRequest { operations: vec![get(&key)], lock_timeout_ms: None };
        match engine.handle_durably(Request::Read(request), &client).await.unwrap() {
            Response::Read(response) => assert!(response.results[0].value == Some(value)),
            response => panic!("the read of key {key} got {response:?}"),
        }
    }
    assert!(engine.get_status().segment_count >= OPEN_FILE_LIMIT);
    engine.write_checkpoint().await.unwrap();
    engine.close().await;
}
