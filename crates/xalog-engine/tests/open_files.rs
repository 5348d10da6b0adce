//! A test binary of its own, because the limit on open files applies to the whole process.

mod support;

use std::{fs::File, panic::AssertUnwindSafe, path::Path, time::Duration};

use futures::FutureExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{get, put, to_xid};
use tokio::{sync::Mutex, time::timeout};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_log::MIN_SEGMENT_SIZE;
use xalog_platform::{
    Environment,
    file_system::{FileSystem, OsFileSystem},
};
use xalog_proto::*;

const OPEN_FILE_LIMIT: u64 = 128;
/// Held by the test that is using up descriptors.
static DESCRIPTOR_LOCK: Mutex<()> = Mutex::const_new(());

fn open_limited_engine(directory: &Path) -> Engine {
    let limit = Rlimit { current: Some(OPEN_FILE_LIMIT), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let options = EngineOptions { segment_size: MIN_SEGMENT_SIZE, ..EngineOptions::default() };
    Engine::open(Environment::from_os(), directory, options, &RecoveryProgress::default()).unwrap()
}

/// Each row fills a segment.
async fn commit_row(engine: &Engine, index: u64) {
    let key = index.to_string();
    let (operations, completion) = (vec![put(&key, vec![index as u8; 16_000])], Completion::Commit.into());
    let request = ExecuteRequest { xid: to_xid(&key), operations, completion, ..Default::default() };
    let response = engine.handle_durably(Request::Execute(request), &"test".into()).await.unwrap();
    assert!(matches!(response, Response::Execute(_)), "{response:?}");
}

async fn check_row(engine: &Engine, index: u64) {
    let request = ReadRequest { operations: vec![get(&index.to_string())], lock_timeout_ms: None };
    match engine.handle_durably(Request::Read(request), &"test".into()).await.unwrap() {
        Response::Read(response) => assert!(response.results[0].value == Some(vec![index as u8; 16_000])),
        response => panic!("the read of key {index} got {response:?}"),
    }
}

/// The runtime needs descriptors too, so it exists only while the lock is held.
fn run_with_store(test: impl AsyncFnOnce(&Path)) {
    let _guard = DESCRIPTOR_LOCK.blocking_lock();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    runtime.block_on(async {
        create_store(&Environment::from_os(), directory.path()).unwrap();
        test(directory.path()).await;
    });
}

#[test]
fn a_store_with_more_segments_than_file_descriptors_serves_every_row() {
    run_with_store(async |directory| {
        // The server leaves half of the descriptors to connections.
        let _connections: Vec<_> = (0..OPEN_FILE_LIMIT / 2).map(|_| File::open(directory).unwrap()).collect();
        let engine = open_limited_engine(directory);
        for index in 0..OPEN_FILE_LIMIT {
            commit_row(&engine, index).await;
            check_row(&engine, index).await;
        }
        assert!(engine.get_status().segment_count >= OPEN_FILE_LIMIT);
        // A read whose bytes are cached needs no other thread, whether or not its descriptor is.
        let is_read_inline = |index: &u64| {
            let request = ReadRequest { operations: vec![get(&index.to_string())], lock_timeout_ms: None };
            engine.handle_request(Request::Read(request), &"test".into()).now_or_never().is_some()
        };
        let inline_count = (0..OPEN_FILE_LIMIT).filter(is_read_inline).count();
        assert!(inline_count > 2 * OsFileSystem.get_max_cached_file_count(), "{inline_count}");
        engine.write_checkpoint().await.unwrap();
        engine.close().await;
    });
}

#[test]
fn segment_rolls_and_checkpoints_wait_for_a_free_file_descriptor() {
    const ROW_COUNT: u64 = 10;
    run_with_store(async |directory| {
        let engine = open_limited_engine(directory);
        // No open succeeds under this limit, however many files the engine closes meanwhile.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        let commit_rows = async {
            for index in 0..ROW_COUNT {
                commit_row(&engine, index).await;
            }
        };
        let mut work = Box::pin(async { tokio::join!(commit_rows, engine.write_checkpoint()).1 });
        let early_result = timeout(Duration::from_millis(500), &mut work).await;
        setrlimit(Resource::Nofile, limit).unwrap();
        assert!(early_result.is_err(), "{early_result:?}");
        work.await.unwrap();
        engine.close().await;

        let engine = open_limited_engine(directory);
        for index in 0..ROW_COUNT {
            check_row(&engine, index).await;
        }
        engine.close().await;
    });
}

#[test]
fn the_copy_of_a_hard_linked_head_waits_for_a_free_file_descriptor() {
    run_with_store(async |directory| {
        let engine = open_limited_engine(directory);
        let links_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        for segment in engine.get_log().list_segments() {
            let link_path = links_directory.path().join(segment.to_string());
            std::fs::hard_link(engine.get_log().get_segment_path(segment), link_path).unwrap();
        }
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        let restore_limit = std::thread::spawn(move || {
            // A slow machine only makes the test weaker.
            std::thread::sleep(Duration::from_millis(500));
            setrlimit(Resource::Nofile, limit).unwrap();
        });
        // Catches the panic, so that the limit is restored before the next test starts.
        let result = AssertUnwindSafe(commit_row(&engine, 0)).catch_unwind().await;
        restore_limit.join().unwrap();
        result.unwrap();
        check_row(&engine, 0).await;
        engine.close().await;
    });
}

/// The cleaner truncates a recycled output, and a write on a full volume truncates the reserve.
#[test]
fn a_truncation_waits_for_a_free_file_descriptor() {
    run_with_store(async |directory| {
        let path = directory.join("file");
        std::fs::write(&path, "content").unwrap();
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        std::thread::scope(|scope| {
            let truncation = scope.spawn(|| OsFileSystem.truncate_file(&path, 3));
            // A slow machine only makes the test weaker.
            std::thread::sleep(Duration::from_millis(200));
            setrlimit(Resource::Nofile, limit).unwrap();
            truncation.join().unwrap().unwrap();
        });
        assert_eq!(std::fs::read(&path).unwrap(), b"con");
    });
}
