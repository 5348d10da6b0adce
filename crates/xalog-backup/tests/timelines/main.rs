//! Seeded models of restores, which run real engines on simulated disks. Every process has another clock.

mod ancestry;
mod fleet_check;

use std::path::Path;

use rand::{Rng, rngs::StdRng};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_log::{Cut, MIN_SEGMENT_SIZE};
use xalog_platform::{Environment, simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{Completion, ExecuteRequest, Request, Response, Xid};

const DATA_DIRECTORY: &str = "/data";
const MAX_CLOCK_OFFSET_MS: i64 = 86_400_000;

fn create_environment(disk: &SimulatedDisk, random: &mut StdRng) -> Environment {
    let scheduler = SimulatedScheduler::new(random.random());
    scheduler.adjust_unix_time(random.random_range(-MAX_CLOCK_OFFSET_MS..MAX_CLOCK_OFFSET_MS));
    scheduler.create_environment(disk)
}

fn create_disk(random: &mut StdRng) -> SimulatedDisk {
    let disk = SimulatedDisk::new(random.random());
    create_store(&create_environment(&disk, random), Path::new(DATA_DIRECTORY)).unwrap();
    disk
}

fn start_timeline(disk: &SimulatedDisk, cut: Option<Cut>, random: &mut StdRng) {
    xalog_replication::start_timeline(&create_environment(disk, random), Path::new(DATA_DIRECTORY), cut)
        .unwrap();
}

fn open_engine(disk: &SimulatedDisk, random: &mut StdRng) -> Engine {
    let options =
        EngineOptions { segment_size: MIN_SEGMENT_SIZE, cache_size: 1 << 20, ..EngineOptions::default() };
    let environment = create_environment(disk, random);
    Engine::open(environment, Path::new(DATA_DIRECTORY), options, &RecoveryProgress::default()).unwrap()
}

async fn send_request(engine: &Engine, request: Request) -> Response {
    engine.handle_durably(request, &"test".into()).await.unwrap()
}

fn create_xid(number: usize) -> Option<Xid> {
    Some(Xid { global_transaction_id: number.to_be_bytes().into(), ..Xid::default() })
}

/// Returns whether the branch of transaction `number` has reached `completion`.
async fn execute_branch(engine: &Engine, number: usize, completion: Completion) -> bool {
    let operations = vec![xalog_client::operation::put(number.to_string(), "value")];
    let request = ExecuteRequest {
        xid: create_xid(number),
        operations,
        completion: completion.into(),
        ..Default::default()
    };
    matches!(send_request(engine, Request::Execute(request)).await, Response::Execute(_))
}
