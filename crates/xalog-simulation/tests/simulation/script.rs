//! Helpers for tests that send chosen requests. The model still checks every reply.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail};
use xalog_log::MIN_SEGMENT_SIZE;
use xalog_platform::simulated_scheduler::Delays;
use xalog_proto::{Completion, Operation, ReleaseOutcomesRequest, Request, Response};
use xalog_simulation::{Process, World, clients::run_clients, requests::*};

/// `XALOG_SEED_FACTOR=100` makes a longer run.
pub fn get_seed_count(default_count: u64) -> u64 {
    default_count * std::env::var("XALOG_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

/// A store in which only `clean_log` cleans, whose keys are the bytes of `keys`.
pub fn create_scripted_world(seed: u64, keys: &[u8]) -> World {
    let mut world = World::new(seed);
    world.workload.keys = keys.iter().map(|key| vec![*key]).collect();
    world.options.segment_size = MIN_SEGMENT_SIZE;
    world.options.is_cleaner_enabled = false;
    world.delays = Delays::NONE;
    world.create_store().unwrap();
    world
}

/// A store after random work without faults, whose last batch is followed by a marker.
pub fn create_used_world(seed: u64) -> World {
    let mut world = World::new(seed);
    world.create_store().unwrap();
    for process_index in 0..2 {
        let result = world.run_process(async |process, workload| {
            run_clients(process, workload, 100, seed * 2 + process_index).await?;
            tokio::time::sleep(Duration::from_secs(3)).await;
            process.send_request(build_recover(0)).await
        });
        result.unwrap();
    }
    world
}

/// Gives each branch a global transaction of its own, so that it can be released by itself.
#[derive(Clone, Default)]
pub struct Script {
    transaction_count: Cell<usize>,
}

impl Script {
    pub async fn send_successfully(&self, process: &Process<'_>, request: Request) -> Result<()> {
        match process.send_request(request).await? {
            Response::Error(error) => bail!("{error:?}"),
            _ => Ok(()),
        }
    }

    /// Returns the branch's index.
    pub async fn execute(
        &self,
        process: &Process<'_>,
        operations: Vec<Operation>,
        completion: Completion,
    ) -> Result<usize> {
        let branch_index = 4 * self.transaction_count.replace(self.transaction_count.get() + 1);
        let xid = process.model.borrow().get_xid(branch_index);
        self.send_successfully(process, build_execute(xid, operations, completion))
            .await
            .map(|()| branch_index)
    }

    pub async fn commit_operations(
        &self,
        process: &Process<'_>,
        operations: Vec<Operation>,
    ) -> Result<usize> {
        self.execute(process, operations, Completion::Commit).await
    }

    pub async fn decide(&self, process: &Process<'_>, branch_index: usize, is_commit: bool) -> Result<()> {
        let xid = process.model.borrow().get_xid(branch_index);
        self.send_successfully(process, build_decision(xid, is_commit, None)).await
    }

    /// Releases the transactions from the one of `first_index` to the one of `last_index`.
    pub async fn release(&self, process: &Process<'_>, first_index: usize, last_index: usize) -> Result<()> {
        let [first, end] = [first_index, last_index + 4].map(|index| process.model.borrow().get_xid(index));
        let request = ReleaseOutcomesRequest {
            format_id: first.format_id,
            start_id: first.global_transaction_id,
            end_id: end.global_transaction_id,
            ..Default::default()
        };
        self.send_successfully(process, Request::ReleaseOutcomes(request)).await
    }

    /// Overwrites the key `z` until all earlier records are in full segments. Returns the last index.
    pub async fn fill_segment(&self, process: &Process<'_>) -> Result<usize> {
        let mut branch_index = 0;
        for _ in 0..3 {
            branch_index = self.commit_operations(process, vec![build_put(b"z", &[0; 5000])]).await?;
        }
        Ok(branch_index)
    }

    pub async fn clean_log(&self, process: &Process<'_>) -> Result<()> {
        Ok(process.wait_for("cleaning", process.engine.clean_log()).await??)
    }
}
