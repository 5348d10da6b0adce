//! Clients that take provisional replies from every leader, also a deposed one, and present their tokens to every process,
//! also much later. Each reply stands for a read that shows the leader's last record, so the clients send no request, and
//! change no schedule.

use std::{
    cell::RefCell, collections::BTreeMap, convert::Infallible, future::poll_fn, sync::Arc, time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};
use xalog_engine::{Engine, ProvisionalReplies, Reply};
use xalog_proto::{ConfirmationToken, Response};
use xalog_replication::group::GroupMember;

use super::{cluster::Group, network::Host};

const SYNC_TIMEOUT: Duration = Duration::from_millis(500);
/// A token is presented at once, and again after a delay of up to this.
const MAX_TOKEN_DELAY_MS: u64 = 3000;

/// Does what a `Multiplex` stream does with `reply`. `None` if it gets no provisional copy.
pub async fn wait_for_token(
    member: &Arc<GroupMember>,
    engine: &Engine,
    reply: &Reply,
) -> Option<ConfirmationToken> {
    let mut replies = ProvisionalReplies::new(engine);
    replies.offer_reply(reply, || ());
    let reply = match replies.take_synced_reply() {
        Some(reply) => reply,
        None => {
            timeout(SYNC_TIMEOUT, poll_fn(|context| replies.poll_progress(context))).await.ok()?;
            replies.take_synced_reply()?
        }
    };
    member.issue_token(engine.get_log().get_incarnation(), reply.durable_at)
}

struct Clients<'a> {
    group: &'a RefCell<Group>,
    /// The last record of each epoch that a follower has confirmed.
    confirmed_sequences: RefCell<BTreeMap<u64, u64>>,
}

impl Clients<'_> {
    fn list_processes(&self) -> Vec<(Host, Arc<GroupMember>)> {
        let group = self.group.borrow();
        let processes =
            group.machines.iter().filter_map(|machine| machine.process.as_ref()).chain(&group.copy);
        let live_processes = processes.filter(|process| process.host.is_alive());
        live_processes.map(|process| (process.host.clone(), process.member.clone())).collect()
    }

    /// Fails if the final log of `engine` lacks a record that was confirmed in an earlier epoch.
    fn check_history(&self, engine: &Engine) -> Result<()> {
        let log = engine.get_log();
        for (&epoch, &sequence) in self.confirmed_sequences.borrow().range(..log.get_incarnation()) {
            ensure!(
                log.get_manifest().contains_point(epoch, sequence, log.get_durable_sequence()),
                "a new leader lacks the record {sequence} of epoch {epoch}, which a follower has confirmed"
            );
        }
        Ok(())
    }

    /// `latest_epoch` had begun to serve when the read arrived.
    async fn present_token(
        &self,
        token: &ConfirmationToken,
        latest_epoch: u64,
        event_name: &'static str,
    ) -> Result<()> {
        let present_to_process = async |(host, member): (Host, Arc<GroupMember>)| {
            if !member.confirm_token(token).await.is_confirmed || !host.is_alive() {
                return Ok(());
            }
            ensure!(
                token.epoch == latest_epoch,
                "{} confirms a read after epoch {latest_epoch}: {token:?}",
                host.name
            );
            self.group.borrow_mut().coverage.add_count("group", event_name, 1);
            let sequences = &mut *self.confirmed_sequences.borrow_mut();
            let sequence = sequences.entry(token.epoch).or_default();
            *sequence = token.sequence.max(*sequence);
            Ok(())
        };
        try_join_all(self.list_processes().into_iter().map(present_to_process)).await.map(drop)
    }

    async fn run_read(
        &self,
        leader: (Host, Arc<GroupMember>, Engine),
        latest_epoch: u64,
        delay: Duration,
    ) -> Result<()> {
        let (host, member, engine) = leader;
        let reply = Reply {
            epoch_round: engine.get_log().get_epoch_rounds().get_next_round(),
            ..Reply::new(Response::Read(Default::default()), engine.get_log().get_end_position().sequence)
        };
        let Some(token) = wait_for_token(&member, &engine, &reply).await.filter(|_| host.is_alive()) else {
            return Ok(());
        };
        ensure!(token.sequence <= engine.get_log().get_tip().sequence, "the leader has not synced {token:?}");
        let is_committed = token.sequence <= engine.get_durable_sequence();
        // It would keep the directory of a deposed leader open.
        drop((member, engine));
        let name =
            if is_committed { "a token confirms a read" } else { "a token confirms an uncommitted record" };
        self.present_token(&token, latest_epoch, name).await?;
        sleep(delay).await;
        self.present_token(&token, latest_epoch, "a delayed token is confirmed").await
    }
}

/// The error is a violation.
pub async fn run_confirming_clients(group: &RefCell<Group>) -> Result<Infallible> {
    // From a copy of the generator, so that recorded seeds keep their schedules.
    let mut random = SmallRng::from_rng(&mut group.borrow().random.clone());
    let clients = Clients { group, confirmed_sequences: RefCell::default() };
    let (mut reads, mut latest_epoch) = (FuturesUnordered::new(), 0);
    loop {
        for (host, member) in clients.list_processes() {
            let Some(engine) = member.get_leading_engine() else { continue };
            clients.check_history(&engine)?;
            latest_epoch = engine.get_log().get_incarnation().max(latest_epoch);
            let delay = Duration::from_millis(random.random_range(0..MAX_TOKEN_DELAY_MS));
            reads.push(clients.run_read((host, member, engine), latest_epoch, delay));
        }
        let mut interval = std::pin::pin!(sleep(Duration::from_millis(random.random_range(1..60))));
        loop {
            tokio::select! {
                biased;
                Some(result) = reads.next() => result?,
                () = &mut interval => break,
            }
        }
    }
}
