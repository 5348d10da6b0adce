//! A mirror whose snapshots arrive more slowly than its volume fills.

use std::{path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};
use xalog_engine::{EngineOptions, create_store};
use xalog_log::{
    MIN_SEGMENT_SIZE,
    scheduler::Scheduler,
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};
use xalog_mirror::{
    Mirror, MirrorError, MirroredNode,
    protocol::{Call, Peer, Reply, Transport},
};
use xalog_proto::{Completion, Response, Xid};
use xalog_simulation::{DATA_DIRECTORY, requests::*};

struct SlowPeer(Arc<dyn Peer>);

impl Peer for SlowPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let peer = self.0.clone();
        Box::pin(async move {
            sleep(Duration::from_secs(1)).await;
            peer.call(call).await
        })
    }
}

/// Delays the files of snapshots, and not the batches.
struct SlowFileTransport(Arc<Mirror>, Arc<SimulatedScheduler>);

impl Transport for SlowFileTransport {
    fn connect(&self, _address: &str) -> Result<Arc<dyn Peer>, MirrorError> {
        Ok(self.0.connect())
    }

    fn connect_for_files(&self, _address: &str) -> Result<Arc<dyn Peer>, MirrorError> {
        Ok(Arc::new(SlowPeer(self.0.connect())))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.1.spawn_worker("mirror", task);
    }
}

#[test]
fn a_mirror_with_late_snapshots_delays_the_node_and_never_fills_its_volume() {
    build_runtime().block_on(async {
        let (scheduler, path) = (SimulatedScheduler::new(1), Path::new(DATA_DIRECTORY));
        scheduler.set_delays(Delays::NONE);
        let mirror_disk = SimulatedDisk::new(1);
        mirror_disk.set_capacity(1 << 20);
        let mirror = Mirror::open(&scheduler.create_environment(&mirror_disk), path).unwrap();
        let environment = scheduler.create_environment(&SimulatedDisk::new(2));
        create_store(&environment, path).unwrap();
        let transport = Arc::new(SlowFileTransport(mirror, scheduler));
        let node = MirroredNode::new(environment, transport, path, vec!["mirror".into()], None);
        let options = EngineOptions { segment_size: 2 * MIN_SEGMENT_SIZE, ..EngineOptions::default() };
        let engine = node.open_engine(options, Arc::default()).await.unwrap();

        // Four times the mirror's capacity, of which 70 KB stay live.
        let client = "client".into();
        for number in 0..600_u32 {
            let xid = Xid { global_transaction_id: number.to_be_bytes().into(), ..Xid::default() };
            let put = build_put(&[number as u8 % 10], &[7; 7000]);
            let write = engine.handle_durably(build_execute(xid, vec![put], Completion::Commit), &client);
            let Ok(response) = timeout(Duration::from_secs(600), write).await else {
                panic!("write {number} has no response: {:?}", node.list_mirrors());
            };
            assert!(matches!(response, Ok(Response::Execute(_))), "{response:?}");
            if number % 10 == 0 {
                engine.clean_log().await.unwrap();
            }
        }
    });
}
