//! A candidate's steps: it collects a quorum of promises, and adopts its voters' latest log.

use std::sync::Arc;

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::timeout;
use xalog_log::Incarnation;

use super::{
    election::{Election, has_quorum},
    member::GroupMember,
};
use crate::{
    adoption::adopt_latest_log,
    error::{Result, fail},
    mirror::Mirror,
    protocol::{Link, LocalPeer, ReplicaStatus, Request},
    startup::Statuses,
    state::Member,
};

impl GroupMember {
    /// Returns this member's own vote, once its directory has every acknowledged record. `status` is that
    /// of `follower`, and no member is known to have a later promise than `latest_promise`.
    pub(super) async fn run_campaign(
        &self,
        follower: &Arc<Mirror>,
        status: &ReplicaStatus,
        latest_promise: u64,
    ) -> Result<ReplicaStatus> {
        let environment = &self.node.environment;
        let epoch = Incarnation::generate_id(latest_promise, environment.scheduler.generate_random());
        tracing::info!(epoch, "starting an election");
        let mirror = follower.clone();
        let own_link = Link::new(LocalPeer::create(environment, move |call| mirror.handle_call(call)), epoch);
        let vote_timeout = self.election.lock().get_vote_timeout();
        let Ok(votes) = timeout(vote_timeout, self.collect_votes(&own_link, status)).await else {
            self.election.modify(Election::record_vote_timeout);
            fail!(Unreachable, "no quorum has voted within {vote_timeout:?}")
        };
        let (own_vote, votes) = votes?;
        self.election.modify(|election| election.become_leader(own_vote.clone()));
        tokio::select! {
            biased;
            error = self.wait_for_step_down() => Err(error.into()),
            result = adopt_latest_log(&self.node, follower.get_replica(), &own_link, &votes) => result.map(|()| own_vote),
        }
    }

    async fn call_voter(&self, voter: &Member, epoch: u64, request: Request) -> Result<ReplicaStatus> {
        let link = Link::new(self.node.transport.connect_for_election(&voter.address)?, epoch);
        match link.call_for_status(request).await {
            Ok(status) if (status.id, status.promised_epoch) == (voter.id, epoch) => Ok(status),
            Ok(ReplicaStatus { id, promised_epoch, .. }) => fail!(
                Refused,
                "member {} has directory {id} and promised epoch {promised_epoch}; expected {} and {epoch}",
                voter.address,
                voter.id
            ),
            Err(error) => fail!(Unreachable, "member {}: {error}", voter.address),
        }
    }

    async fn collect_votes(
        &self,
        own_link: &Link,
        status: &ReplicaStatus,
    ) -> Result<(ReplicaStatus, Statuses)> {
        let (epoch, membership) = (own_link.epoch, &status.membership);
        let store_id = status.store_id.expect("a member has made a promise");
        let request = Request::Vote { store_id, membership: membership.clone() };
        // `OWN_PROMISE_FIRST`: from here on this member is no witness for an earlier leader.
        let own_vote = own_link.call_for_status(request.clone()).await?;
        let peers: Vec<&Member> = membership.members.iter().filter(|member| member.id != status.id).collect();
        let mut replies = FuturesUnordered::new();
        for voter in &peers {
            let reply = self.call_voter(voter, epoch, request.clone());
            replies.push(async move { (voter.address.clone(), reply.await) });
        }
        let (mut votes, mut errors) = (Statuses::new(), Vec::new());
        while let Some((address, reply)) = replies.next().await {
            match reply {
                Ok(vote) if has_quorum([&own_vote, &vote].into_iter()) => {
                    return Ok((own_vote, [(address, vote)].into()));
                }
                Ok(vote) => drop(votes.insert(address, vote)),
                Err(error) => errors.push(error.to_string()),
            }
        }
        if !has_quorum(votes.values().chain([&own_vote])) {
            fail!(
                Unreachable,
                "neither two admitted members nor all three have voted; {}",
                errors.join("; ")
            );
        }
        // `VOTE_CONFIRMATION`: the three promises must have been in force at one time.
        let confirmations: Vec<_> =
            peers.iter().map(|voter| self.call_voter(voter, epoch, Request::GetStatus)).collect();
        try_join_all(confirmations).await?;
        Ok((own_vote, votes))
    }
}
