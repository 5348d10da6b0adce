//! A closed loop of requests to one node, without a coordinator.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::task::JoinSet;
use xalog_client::{Branch, Client};
use xalog_launcher::session::{NodeSession, retry_until_admitted};
use xalog_proto::Xid;

use super::{
    figures::Figures,
    fixture::{Fixture, describe_load},
};
use crate::{
    bench::statistics::LoadStatistics,
    workload::{BookingGenerator, BranchPlan, Workload},
};

/// Branches lock their keys in order and so never deadlock; a wait only means that the node is slow.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// Requests in flight on one stream.
const CONCURRENCY_PER_STREAM: usize = 128;

/// What one request of a direct load needs.
pub struct Call {
    pub client: Client,
    pub task_index: usize,
    pub workload: Arc<Workload>,
    pub plan: Arc<BranchPlan>,
}

pub async fn connect_clients(fixture: &Fixture, concurrency: usize) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for _ in 0..concurrency.div_ceil(CONCURRENCY_PER_STREAM) {
        clients.push(
            NodeSession::connect(&fixture.get_node().get_endpoint(), Duration::from_secs(10)).await?.client,
        );
    }
    Ok(clients)
}

/// `run_call` runs one branch of the fixture's workload and commits its writes.
/// Any error but a refusal of the admission queue is fatal.
pub async fn run_direct_load<F: Future<Output = Result<()>> + Send>(
    fixture: &mut Fixture,
    concurrency: usize,
    duration: Duration,
    run_call: impl Fn(Call) -> F + Clone + Send + Sync + 'static,
) -> Result<Figures> {
    fixture.workload.validate()?;
    let (clients, workload) =
        (connect_clients(fixture, concurrency).await?, Arc::new(fixture.workload.clone()));
    let (usage_before, start_time) = (fixture.measure_process()?, Instant::now());
    let mut tasks = JoinSet::new();
    for task_index in 0..concurrency {
        let (client, workload, run_call) =
            (clients[task_index % clients.len()].clone(), workload.clone(), run_call.clone());
        let mut generator = BookingGenerator::new(&workload, fixture.next_stream_number);
        fixture.next_stream_number += 1;
        tasks.spawn(async move {
            let mut statistics = LoadStatistics { ledgers: vec![Default::default()], ..Default::default() };
            while start_time.elapsed() < duration {
                let (plan, call_time) =
                    (Arc::new(generator.generate_booking().branches.remove(0)), Instant::now());
                retry_until_admitted(|| {
                    run_call(Call {
                        client: client.clone(),
                        task_index,
                        workload: workload.clone(),
                        plan: plan.clone(),
                    })
                })
                .await?;
                statistics.ledgers[0].record_committed_branch(&plan);
                let interval = statistics.get_interval(0);
                interval.committed_count += 1;
                interval.latency.record_latency(call_time.elapsed());
            }
            anyhow::Ok(statistics)
        });
    }
    let mut statistics = LoadStatistics::default();
    while let Some(result) = tasks.join_next().await {
        statistics += result??;
    }
    let (elapsed, usage) = (start_time.elapsed(), fixture.measure_process()?.subtract_counters(usage_before));
    fixture.ledger += statistics.ledgers[0];
    Ok(Figures::default().add_value("concurrency", concurrency).add_figures(describe_load(
        &statistics,
        elapsed,
        usage,
    )))
}

/// Prepares the branch with its operations, then commits it.
pub async fn run_two_phases(call: Call, xid: Xid) -> Result<()> {
    let mut branch = Branch::new(&call.client, xid).with_lock_timeout(LOCK_TIMEOUT);
    let results =
        branch.execute_and_prepare(call.plan.build_one_shot_operations(&call.workload), Vec::new()).await?;
    call.plan.verify_one_shot_results(&call.workload, &results)?;
    Ok(branch.commit().await.map(drop)?)
}

pub async fn run_one_phase(call: Call, xid: Xid) -> Result<()> {
    let mut branch = Branch::new(&call.client, xid).with_lock_timeout(LOCK_TIMEOUT);
    let results = branch.execute_and_commit(call.plan.build_one_shot_operations(&call.workload)).await?;
    call.plan.verify_one_shot_results(&call.workload, &results)
}
