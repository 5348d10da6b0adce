//! Concurrent clients that send the workload's requests.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    task::Poll,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{future::try_join_all, poll};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};
use xalog_engine::{HeldReplies, Reply};
use xalog_log::SyncMode;
use xalog_proto::Response;

use crate::{
    process::{Process, ProcessStopped},
    workload::{Action, Workload, choose_one},
};

/// One client's replies, which are held as those of a `Multiplex` stream are.
struct Connection<'a, 'b> {
    process: &'a Process<'b>,
    replies: HeldReplies<()>,
    /// The highest `durable_at` of the replies that need a sync at once.
    due_sequence: u64,
}

impl Connection<'_, '_> {
    /// Sends the replies that are sendable, and fails if a remaining one waits for a sync that nothing has requested.
    async fn hold_reply(&mut self, reply: Reply) -> Result<()> {
        if reply.sync_mode == SyncMode::Immediate {
            self.due_sequence = self.due_sequence.max(reply.durable_at);
        }
        // As if the request had `defers_response`.
        if matches!(reply.response, Response::Commit(_)) && reply.durable_at.is_multiple_of(2) {
            self.replies.add_deferred_reply(reply, ());
        } else {
            self.replies.add_reply(reply, ());
        }
        while let Poll::Ready(result) = poll!(pin!(self.replies.wait_for_sendable_reply())) {
            self.process.check_sendable(result.map_err(|_| ProcessStopped)?.0)?;
        }
        let log = self.process.engine.get_log();
        ensure!(
            self.due_sequence <= log.get_due_sequence().max(log.get_durable_sequence()),
            "a held reply waits for record {}, whose sync nothing has requested",
            self.due_sequence
        );
        Ok(())
    }

    async fn wait_for_replies(&mut self) -> Result<()> {
        while self.replies.get_reply_count() > 0 {
            let result =
                self.process.wait_for("a held reply", self.replies.wait_for_sendable_reply()).await?;
            self.process.check_sendable(result.map_err(|_| ProcessStopped)?.0)?;
        }
        Ok(())
    }
}

async fn run_action(connection: &mut Connection<'_, '_>, action: Action, waits_for_sync: bool) -> Result<()> {
    let process = connection.process;
    match action {
        Action::Send { request, drop_after } => {
            let submission = process.submit_request(request);
            let reply = match drop_after {
                Some(duration) => timeout(duration, submission).await.ok().transpose()?,
                None => Some(submission.await?),
            };
            if let Some(reply) = reply {
                connection.hold_reply(reply).await?;
            }
            // A client that pipelines goes on before the reply is durable.
            if waits_for_sync {
                connection.wait_for_replies().await?;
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
        let mut connection =
            Connection { process, replies: HeldReplies::new(&process.engine), due_sequence: 0 };
        while remaining_count.get() > 0 {
            remaining_count.set(remaining_count.get() - 1);
            let action = workload.borrow_mut().generate_action(&process.model.borrow());
            run_action(&mut connection, action, random.random_bool(wait_probability)).await?;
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
