//! What clients and operators see of a group's member.

use std::path::Path;

use xalog_engine::Environment;
use xalog_log::{LogError, get_epoch_counter};
use xalog_proto::{Error, ErrorCode, NodeState, Response};
use xalog_replication::{
    MirrorError, MirroredNode,
    group::{GroupMember, LeaderHint, MemberReport, MemberRole},
    protocol::MirrorPhase,
    state::{ReplicaState, Role},
};

use crate::{
    metrics::{Metric, list_metrics},
    status_code::create_error,
};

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
        MemberReport { is_admitted: false, .. }
        | MemberReport { has_caught_up: false, leader: Some(_), .. } => NodeState::Joining,
        MemberReport { role: MemberRole::Follower, leader: Some(_), .. } => NodeState::Following,
        _ => NodeState::Electing,
    }
}

pub(crate) fn add_member_addresses(member: Option<&GroupMember>, response: &mut Response) {
    if let (Some(member), Response::GetStoreInfo(info)) = (member, response) {
        info.member_addresses = member.list_member_addresses();
    }
}

pub(crate) fn list_member_metrics(member: &GroupMember) -> Vec<Metric> {
    let report = member.get_report();
    list_metrics! {
        member_leader = u8::from(report.role == MemberRole::Leader), "1 if this member leads its group";
        member_admitted = u8::from(report.is_admitted), "1 if this member counts in elections and confirms records";
        member_epoch = get_epoch_counter(report.promised_epoch), "Counter of the epoch that this member leads or follows";
        member_last_record = report.last_sequence, "Sequence number of the last synced record";
        elections_total = report.election_count, "Elections that this process has started";
    }
}

pub(crate) fn list_node_metrics(node: &MirroredNode) -> Vec<Metric> {
    let mirrors = node.list_mirrors();
    let counting_count = mirrors.iter().filter(|mirror| mirror.phase == MirrorPhase::Counting).count();
    let progress = &node.progress;
    let max_lag = mirrors.iter().map(|mirror| mirror.lag_record_count).max().unwrap_or(0);
    list_metrics! {
        mirrors = mirrors.len(), "Followers that this leader has";
        counting_mirrors = counting_count, "Followers that are connected and can confirm records";
        failing_mirrors = mirrors.iter().filter(|mirror| mirror.last_error.is_some()).count(), "Followers that are unreachable or refuse checkpoints";
        mirror_lag_records = max_lag, "Records that the slowest follower has not confirmed";
        catch_up_remaining_bytes = progress.get_total_bytes().saturating_sub(progress.get_completed_bytes()), "Bytes left of a file transfer to or from another member";
    }
}

/// Refuses a directory of mirror mode that starts without `--peer`, because another copy may have later records.
/// Opening the store reports state files that are damaged. Blocks.
pub(crate) fn check_no_mirrors(data_directory: &Path) -> Result<(), MirrorError> {
    let state = match ReplicaState::read(&Environment::from_os(), data_directory) {
        Ok(Some(state)) => state,
        Ok(None) | Err(LogError::Corrupted { .. }) => return Ok(()),
        Err(error) => return Err(error.into()),
    };
    let has_mirrors = state.role == Role::Node && !state.list_remaining_addresses().is_empty();
    if has_mirrors || matches!(state.role, Role::Mirror | Role::Promoted) {
        return Err(MirrorError::Refused(format!(
            "{data_directory:?} is a copy of a store with mirrors, and mirror mode was removed; restart the node and \
             each mirror with `xalog serve --peer` and the addresses of the others, or see \"Converting mirrors\" in \
             docs/replication.md"
        )));
    }
    Ok(())
}
