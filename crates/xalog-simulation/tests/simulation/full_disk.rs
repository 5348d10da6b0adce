//! A volume that stays full. In the crash schedules it is full for seconds only.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use xalog_proto::{Completion, ErrorCode, Operation, Response};
use xalog_simulation::{Process, clients::run_clients, requests::*};

use crate::script::{create_used_world, get_seed_count};

/// Retries a one-phase commit, with a new XID if a refusal has used up the last one.
async fn commit_within_seconds(
    process: &Process<'_>,
    branch_indexes: impl Iterator<Item = usize>,
    operations: Vec<Operation>,
) -> Result<()> {
    for index in branch_indexes {
        let request =
            build_execute(process.model.borrow().get_xid(index), operations.clone(), Completion::Commit);
        if !matches!(process.send_request(request).await?, Response::Error(_)) {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    bail!("the node keeps refusing: {:?}", process.engine.get_status())
}

fn check_full_volume(seed: u64) -> Result<()> {
    let mut world = create_used_world(seed);
    world.model.tolerated_codes = vec![ErrorCode::StorageFull, ErrorCode::Overloaded];
    world.disk.set_capacity(world.disk.get_used_bytes() + seed % 4 * (20 << 10));
    for process_index in 0..3 {
        world
            .run_process(async |process, workload| {
                run_clients(process, workload, 60, seed + process_index).await
            })
            .with_context(|| format!("process {process_index}"))?;
        world.disk.lose_power();
    }
    world.run_process(async |process, workload| {
        process.drain_branches(workload).await.context("deciding")?;
        let deletes = workload.keys.iter().map(|key| build_delete(key)).collect();
        commit_within_seconds(process, (0..10).map(|index| workload.get_probe_index(index)), deletes)
            .await
            .context("deleting")?;
        process.disk.set_capacity(1 << 30);
        let puts = vec![build_put(&workload.keys[0], b"value")];
        commit_within_seconds(process, (10..13).map(|index| workload.get_probe_index(index)), puts)
            .await
            .context("writing")
    })
}

#[test]
fn full_volume_serves_restarts_decisions_and_deletes_and_recovers_when_space_is_freed() {
    for seed in 0..get_seed_count(120) {
        check_full_volume(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
