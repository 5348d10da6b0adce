//! What clients and operators see of a group's member.

use std::{net::IpAddr, sync::atomic::Ordering::Relaxed, time::Instant};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use xalog_log::get_epoch_counter;
use xalog_proto::{Error, ErrorCode, MultiplexResponse, NodeState, Response};
use xalog_replication::{
    control::{LeaderHint, MemberPhase, MemberReport, MemberRole},
    group::GroupMember,
};

use crate::{
    metrics::{Metric, list_metrics},
    node::OpenEngine,
    status_code::create_error,
    tuning::HOST_RECORD_INTERVAL,
};

/// Tells the member that a stream's requests arrive, without taking its lock for each.
pub(crate) struct HostRecorder {
    host: IpAddr,
    next_time: Option<Instant>,
}

impl HostRecorder {
    pub fn new(host: IpAddr) -> Self {
        Self { host, next_time: None }
    }

    pub fn record_request(&mut self, member: &GroupMember, arrival_time: Instant) {
        if self.next_time <= Some(arrival_time) {
            self.next_time = Some(arrival_time + HOST_RECORD_INTERVAL);
            member.record_client_request(self.host);
        }
    }
}

pub(crate) fn create_not_leader_error(report: MemberReport) -> Error {
    let store_id = report.store_id.map_or_else(Vec::new, |store_id| store_id.0.into());
    let Some(LeaderHint { address, epoch }) = report.leader else {
        let message = "this member does not lead its group, and knows no leader";
        return Error { store_id, ..create_error(ErrorCode::NotLeader, message) };
    };
    let error = create_error(ErrorCode::NotLeader, format!("the leader of this group is {address}"));
    Error { leader_address: address, leader_epoch: epoch, store_id, ..error }
}

pub(crate) fn get_follower_state(report: &MemberReport) -> NodeState {
    match report {
        MemberReport { is_recovered: false, .. }
        | MemberReport { has_caught_up: false, leader: Some(_), .. } => NodeState::Joining,
        MemberReport { role: MemberRole::Follower, leader: Some(_), .. } => NodeState::Following,
        _ => NodeState::Electing,
    }
}

pub(crate) fn add_member_addresses(member: &GroupMember, response: &mut Response) {
    if let Response::GetStoreInfo(info) = response {
        info.member_addresses = member.list_voter_addresses();
        info.learner_addresses = member.list_nonvoting_addresses();
    }
}

/// Sets `has_old_votes` in `response`, and repeats it after each later change of that or of its `member_addresses`.
/// Never repeats an error.
pub(crate) fn watch_members(
    member: &GroupMember,
    engine: &OpenEngine,
    request_id: u64,
    response: &mut Response,
) -> BoxStream<'static, MultiplexResponse> {
    let Response::GetStoreInfo(info) = response else { return stream::empty().boxed() };
    let (addresses, mut has_old_votes) = (member.watch_voter_addresses(), engine.has_old_votes.subscribe());
    info.has_old_votes = Some(*has_old_votes.borrow_and_update());
    let synced_position = engine.get_log().get_durable_sequence();
    let state = (addresses, has_old_votes, info.clone());
    stream::unfold(state, move |(mut addresses, mut has_old_votes, mut info)| async move {
        tokio::select! {
            change = addresses.changed() => change.ok()?,
            change = has_old_votes.changed() => change.ok()?,
        }
        info.member_addresses = addresses.borrow_and_update().clone();
        info.has_old_votes = Some(*has_old_votes.borrow_and_update());
        let response = Some(Response::GetStoreInfo(info.clone()));
        Some((
            MultiplexResponse { request_id, response, synced_position, token: None },
            (addresses, has_old_votes, info),
        ))
    })
    .boxed()
}

pub(crate) fn list_member_metrics(member: &GroupMember) -> Vec<Metric> {
    let (report, followers, progress) = (member.get_report(), member.list_followers(), &member.progress);
    let count_followers = |phase| followers.iter().filter(|follower| follower.phase() == phase).count();
    let max_lag = followers.iter().map(|follower| follower.lag_record_count).max().unwrap_or(0);
    let mut metrics = list_metrics! {
        active_format = report.active_format, "Format in which this copy of the store is written";
        max_format = report.max_format, "Newest format that this binary supports";
        mirrors = followers.len(), "Followers that this leader has";
        counting_mirrors = count_followers(MemberPhase::Counting), "Other voters that keep up and can confirm records";
        following_learners = count_followers(MemberPhase::Following), "Learners that keep up";
        failing_mirrors = followers.iter().filter(|follower| follower.last_error.is_some()).count(), "Followers that are unreachable, have damaged segments or refuse checkpoints";
        mirror_lag_records = max_lag, "Records that the slowest follower has not confirmed";
        catch_up_remaining_bytes = progress.get_total_bytes().saturating_sub(progress.get_completed_bytes()), "Bytes left of a file transfer to or from another member";
    };
    if !member.is_standalone() {
        let (delay, convert_to_seconds) =
            (report.health.sustained_delay, |delay_us| f64::from(delay_us) / 1e6);
        metrics.extend(list_metrics! {
            member_leader = u8::from(report.role == MemberRole::Leader), "1 if this member leads its group";
            member_admitted = u8::from(report.is_recovered), "1 if this member counts in elections and confirms records";
            member_epoch = get_epoch_counter(report.promised_epoch), "Counter of the epoch that this member leads or follows";
            member_last_record = report.last_sequence, "Sequence number of the last synced record";
            member_voters = report.voter_count, "Voters in this member's group, without the demoted ones";
            elections_total = report.election_count, "Elections that this process has started";
            confirmed_tokens_total = member.confirmed_token_count.load(Relaxed), "Provisional responses of a leader that this member has confirmed to clients";
            member_slow = u8::from(report.health.is_slow), "1 while this member's delay far exceeds that of most other voters";
            member_sync_delay_seconds = convert_to_seconds(delay.sync_us), "Sustained delay from the writes and syncs of the log";
            member_network_delay_seconds = convert_to_seconds(delay.network_us), "Sustained delay of round trips to a write quorum, beyond the shortest";
            member_scheduling_delay_seconds = convert_to_seconds(delay.scheduling_us), "Sustained delay from waiting for a CPU";
            member_client_hosts = report.health.client_host_count, "Hosts that send requests to this leader, or keep asking this follower for the leader";
            slow_leader_transfers_total = report.slow_transfer_count, "Leaderships given up because this member was slow";
            unreachable_leader_transfers_total = report.unreachable_transfer_count, "Leaderships given up because most client hosts could not reach this member";
        });
    }
    metrics
}
