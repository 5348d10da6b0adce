//! Concurrent clients that send the workload's requests.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};

use crate::{
    process::Process,
    workload::{Action, Workload, choose_one},
};

async fn run_action(process: &Process<'_>, action: Action, waits_for_sync: bool) -> Result<()> {
    match action {
        Action::Send { request, drop_after } => {
            let submission = process.submit_request(request);
            let reply = match drop_after {
                Some(duration) => timeout(duration, submission).await.ok().transpose()?,
                None => Some(submission.await?),
            };
            // A client that pipelines goes on before the reply is durable.
            if let Some(reply) = reply.filter(|_| waits_for_sync) {
                process.wait_until_sendable(&reply).await?;
            }
        }
        Action::Sleep(duration) => process.wait_for("a sleep", sleep(duration)).await?,
        // Their errors are either a full disk or a failure of the engine, which is checked elsewhere.
        Action::WriteCheckpoint => {
            process.print_trace(|| "write_checkpoint".into());
            drop(process.wait_for("a checkpoint", process.engine.write_checkpoint()).await?);
        }
        Action::CleanLog => {
            process.print_trace(|| "clean_log".into());
            drop(process.wait_for("a cleaning pass", process.engine.clean_log()).await?);
        }
    }
    Ok(())
}

/// Returns as soon as one client finds all `action_count` actions taken, or, in other runs, once
/// all have finished. So requests may still be waiting or unsynced.
pub async fn run_clients(
    process: &Process<'_>,
    workload: &mut Workload,
    action_count: usize,
    seed: u64,
) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    let (workload, remaining_count) = (&RefCell::new(workload), &Cell::new(action_count));
    let (client_count, waits_for_all) = (choose_one(&mut random, &[1, 2, 4, 8]), random.random());
    let sleep_probability = choose_one(&mut random, &[0.0, 0.1, 0.6]);
    let wait_probability = choose_one(&mut random, &[0.0, 0.2, 0.6, 1.0]);
    let run_client = async |mut random: SmallRng| {
        while remaining_count.get() > 0 {
            remaining_count.set(remaining_count.get() - 1);
            let action = workload.borrow_mut().generate_action(&process.model.borrow());
            run_action(process, action, random.random_bool(wait_probability)).await?;
            if random.random_bool(sleep_probability) {
                sleep(Duration::from_millis(random.random_range(1..30))).await;
            } else if random.random() {
                tokio::task::yield_now().await;
            }
        }
        if random.random_bool(0.3) { process.check_history_point().await } else { Ok(()) }
    };
    let clients = (0..client_count).map(|_| Box::pin(run_client(SmallRng::from_rng(&mut random))));
    if waits_for_all {
        try_join_all(clients).await.map(drop)
    } else {
        futures::future::select_all(clients).await.0
    }
}
