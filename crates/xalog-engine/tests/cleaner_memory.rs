//! A test binary of its own, because it counts every allocation of the process.

mod support;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use support::{put, to_xid};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_platform::Environment;
use xalog_proto::*;

const RECORD_SIZE: usize = 16 << 20;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both calls are forwarded to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_passes_over_large_prepare_records_hold_two_copies_of_one_at_most() {
    let (directory, client) = (tempfile::tempdir().unwrap(), "test".into());
    create_store(&Environment::from_os(), directory.path()).unwrap();
    let options =
        EngineOptions { segment_size: 1 << 20, is_cleaner_enabled: false, ..EngineOptions::default() };
    let engine =
        Engine::open(Environment::from_os(), directory.path(), options, &RecoveryProgress::default())
            .unwrap();
    // The last, small record moves the head past the large ones.
    for (index, value_length) in [RECORD_SIZE / 4; 4].into_iter().chain([1]).enumerate() {
        let operations = (0..4).map(|row| put(&format!("{index}/{row}"), vec![1; value_length])).collect();
        let (xid, completion) = (to_xid(&index.to_string()), Completion::Prepare.into());
        let request = Request::Execute(ExecuteRequest { xid, operations, completion, ..Default::default() });
        let response = engine.handle_durably(request, &client).await.unwrap();
        assert!(matches!(response, Response::Execute(_)), "{response:?}");
    }
    let manifest = engine.get_log().get_manifest();
    let large_segments = manifest.segments.iter().filter(|(_, length)| **length as usize > RECORD_SIZE);
    let segments: Vec<_> = large_segments.map(|(segment, _)| *segment).collect();
    assert_eq!(segments.len(), 4);

    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    PEAK_BYTES.store(initial_bytes, Relaxed);
    let second_request = async {
        while PEAK_BYTES.load(Relaxed) < initial_bytes + RECORD_SIZE {
            tokio::task::yield_now().await;
        }
        engine.clean_segments(segments[2..].to_vec()).await
    };
    let (first_result, second_result) = tokio::join!(engine.clean_segments(segments.clone()), second_request);
    assert_eq!((first_result.unwrap(), second_result.unwrap()), (vec![], vec![]));
    let peak_bytes = PEAK_BYTES.load(Relaxed) - initial_bytes;
    assert!(peak_bytes < 5 * RECORD_SIZE / 2, "cleaning took {peak_bytes} bytes");
    engine.close().await;
}
