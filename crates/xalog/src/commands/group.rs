//! Changing the leader and the members of a group.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish};
use tokio::time::{Instant, sleep};
use xalog_replication::{
    ReplicationError,
    control::{MemberList, MemberPhase, MemberSummary, VotingRole},
    protocol::{ControlRequest, Replacement},
};

use super::fleet_file::AddressChange;
use super::members::{
    FailureTimer, GroupEndpoint, NodeLink, find_leader, parse_member_address, require_one_address,
};
use crate::{arguments::ConnectionArguments, exit_status::ExitStatus, output::print_line};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The other members wait only one candidate delay for a successor that is starved of CPU time.
const MAX_TRANSFER_ATTEMPT_COUNT: usize = 2;

fn is_unavailable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ReplicationError::Unreachable(_)))
}

/// Repeats `attempt` for up to `--timeout` while a member cannot be reached, or is not ready for the request.
async fn retry_while_unavailable<T>(
    connection: &ConnectionArguments,
    attempt: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + connection.timeout;
    loop {
        match attempt().await {
            Err(error) if is_unavailable(&error) && Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// Sends `request` to the leader, once a member of `--endpoint` knows one that answers. Returns the
/// leader's address and its list of members.
pub(super) async fn call_leader(
    group: &GroupEndpoint<'_>,
    request: ControlRequest,
) -> Result<(String, MemberList)> {
    let connection = group.connection;
    let attempt = async || {
        let (address, list) = group.list_members().await?;
        let Some(leader) = find_leader(&list).filter(|_| list.is_from_leader) else {
            return Err(
                ReplicationError::Unreachable("the group has no leader; see `xalog members`".into()).into()
            );
        };
        Ok((leader.into(), NodeLink::connect_to(connection, &address)?.call(request.clone()).await?))
    };
    retry_while_unavailable(connection, attempt).await
}

/// Returns the address of the new leader.
async fn transfer_leadership(group: &GroupEndpoint<'_>, address: Option<String>) -> Result<String> {
    let request = ControlRequest::TransferLeadership(address.clone().unwrap_or_default());
    let mut leader = String::new();
    for attempt_index in 0..MAX_TRANSFER_ATTEMPT_COUNT {
        let (old_leader, members) = match call_leader(group, request.clone()).await {
            // A refusal would hide that the previous attempt has caused an election.
            Err(error)
                if attempt_index > 0
                    && matches!(error.downcast_ref(), Some(ReplicationError::Refused(_))) =>
            {
                let message = format!("the members elected {leader} instead; {error:#}");
                return Err(ExitStatus::Retryable.with_message(message));
            }
            result => result?,
        };
        leader = match find_leader(&members) {
            Some(leader) => leader.into(),
            None => call_leader(group, ControlRequest::ListMembers(())).await?.0,
        };
        if address.as_ref().map_or(leader != old_leader, |address| *address == leader) {
            return Ok(leader);
        }
    }
    Err(ExitStatus::Retryable.with_message(format!("the members elected {leader} instead")))
}

/// Make another member the leader of its group
///
/// --store is the group, or --endpoint is any member. SIGTERM makes a leader do the same before it exits.
#[derive(Args)]
pub struct TransferArguments {
    /// As `xalog members` prints it [default: a voter with the highest priority]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_member_address)]
    to: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_transfer(TransferArguments { to, connection }: TransferArguments) -> Result<()> {
    let leader = transfer_leadership(&GroupEndpoint::new(&connection), to).await?;
    Ok(print_line(format_args!("{leader} is the leader"))?)
}

fn find_member<'a>(list: &'a MemberList, address: Option<&str>) -> Option<&'a MemberSummary> {
    list.members.iter().find(|member| Some(&*member.address) == address)
}

/// Whether the leader lists the member at `address`.
async fn is_listed(group: &GroupEndpoint<'_>, address: &str) -> Result<bool> {
    let (_, list) = call_leader(group, ControlRequest::ListMembers(())).await?;
    Ok(list.contains_address(address))
}

/// For a command that was repeated, or whose `address` is misspelled.
fn describe_unlisted_address(address: &str, list: &MemberList) -> String {
    let addresses = Vec::from_iter(list.members.iter().map(|member| member.address.as_str()));
    format!(
        "{address} is not a member, and this command has removed none; the members are {}",
        addresses.join(", ")
    )
}

/// Whether the membership that lists `old_member` and `new_member` follows from `request`.
fn is_request_stored(
    request: &ControlRequest,
    old_member: Option<&MemberSummary>,
    new_member: Option<&MemberSummary>,
) -> bool {
    let is_stored = match request {
        ControlRequest::RemoveMember(_) => {
            old_member.is_none_or(|member| member.role() == VotingRole::Leaving)
        }
        ControlRequest::AddVoter(_) => new_member.is_some_and(|member| member.role() != VotingRole::Learner),
        // A learner is listed before it is to replace a voter.
        ControlRequest::ReplaceMember(_) => new_member.is_some_and(|member| {
            member.role() != VotingRole::Learner
                || old_member
                    .is_none_or(|old| matches!(old.role(), VotingRole::Learner | VotingRole::Leaving))
        }),
        _ => new_member.is_some(),
    };
    is_stored && new_member.is_none_or(|member| member.role() != VotingRole::Leaving)
}

/// Sends `request`, and waits until `old_address` is not listed and `new_address` keeps up. Returns the members then.
async fn change_members(
    group: &GroupEndpoint<'_>,
    request: ControlRequest,
    old_address: Option<&str>,
    new_address: Option<&str>,
) -> Result<MemberList> {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let (mut failure_timer, mut is_stored, mut is_final) =
        (FailureTimer::new(group.connection.timeout), false, false);
    let mut final_version = None;
    loop {
        let next_request = if is_stored { ControlRequest::ListMembers(()) } else { request.clone() };
        let (leader, list) = call_leader(group, next_request).await?;
        if list.is_older_than(final_version) {
            if failure_timer.record_error() {
                let message = format!(
                    "the change is stored, but {leader} answers as the leader with an older membership"
                );
                return Err(ExitStatus::Retryable.with_message(message));
            }
            sleep(POLL_INTERVAL).await;
            continue;
        }
        let (old_member, new_member) = (find_member(&list, old_address), find_member(&list, new_address));
        // A leader may fail before another member has learned of the request.
        is_stored = is_request_stored(&request, old_member, new_member);
        // No later leader lacks a request that a quorum has stored, so repeating it would undo another command.
        if is_final && !is_stored {
            let message = "another command has cancelled this change; see `xalog members`";
            return Err(ReplicationError::Refused(message.into()).into());
        }
        if is_stored && list.is_on_quorum == Some(true) {
            (is_final, final_version) = (true, list.version);
        }
        let is_behind = |member: &MemberSummary| {
            matches!(member.phase(), MemberPhase::Unreachable | MemberPhase::CatchingUp)
        };
        // A leader of release 0.3.0 does not tell.
        let lacks_quorum = list.is_on_quorum == Some(false);
        if is_stored && !lacks_quorum && old_member.is_none() && !new_member.is_some_and(is_behind) {
            return Ok(list);
        }
        let subject = new_member.or(old_member);
        if let Some(MemberSummary { address, lag_record_count, .. }) = subject {
            spinner.set_message(format!("waiting for {address}, which is {lag_record_count} records behind"));
        }
        // The old member may be down, which matters only once the new one keeps up.
        let blocker = new_member.filter(|member| is_behind(member)).or(old_member).or(subject);
        let reason = blocker
            .and_then(|member| Some(format!("{}: {}", member.address, member.last_error.as_ref()?)))
            .or(lacks_quorum.then(|| "too few voters have stored it; see `xalog members`".into()));
        if let Some(reason) = reason
            && failure_timer.record_error()
        {
            let message = format!("the change cannot end yet, but the leader keeps trying; {reason}");
            return Err(ExitStatus::Retryable.with_message(message));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Add a member to a group or a single node, and wait until it has caught up
///
/// --store is the group, or --endpoint is any member. The store keeps serving. Afterwards add a voter's address to every other voter's
/// --peer, for its next start: a disk from the time of a single node would otherwise serve alone.
#[derive(Args)]
pub struct AddArguments {
    /// Where `xalog serve --peer` runs on an empty directory, or a learner that is to vote
    #[arg(value_name = "HOST:PORT", value_parser = parse_member_address)]
    address: String,
    /// It copies the log, but never votes or leads, and no commit waits for it
    #[arg(long)]
    learner: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_add(AddArguments { address, learner, connection }: AddArguments) -> Result<()> {
    let (request, result) = match learner {
        true => (ControlRequest::AddLearner(address.clone()), "a learner and has caught up"),
        false => (
            ControlRequest::AddVoter(address.clone()),
            "a voter and counts; give each voter all others in --peer before its next start",
        ),
    };
    let change = AddressChange::prepare(&connection, None, Some(&address))?;
    let list = change_members(&GroupEndpoint::new(&connection), request, None, Some(&address)).await?;
    change.record_in_fleet_file(&list)?;
    Ok(print_line(format_args!("{address} is {result}"))?)
}

/// Remove a member from a group
///
/// --store is the group, or --endpoint is any member. Afterwards stop the removed one, empty its directory, and take its address out of --peer.
#[derive(Args)]
pub struct RemoveArguments {
    /// As `xalog members` prints it; it may be down
    #[arg(value_name = "HOST:PORT", value_parser = parse_member_address)]
    address: String,
    /// If the group cannot go on without it, make the member at --endpoint the only voter. Confirms that the removed
    /// member is gone for good, and that the survivor's disk was not rolled back. Otherwise acknowledged commits may be lost
    #[arg(long)]
    accept_split_brain_risk: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Removes `address` in the ordinary way for as long as a leader can. Returns whether it was listed.
async fn force_removal(group: &GroupEndpoint<'_>, address: &str) -> Result<bool> {
    let connection = group.connection;
    let survivor =
        NodeLink::connect_to(connection, require_one_address(connection, "--accept-split-brain-risk")?)?;
    let (_, first_list) = retry_while_unavailable(connection, async || group.list_members().await).await?;
    let attempt = async || {
        let (leader_address, list) = group.list_members().await?;
        if list.is_from_leader {
            let leader = NodeLink::connect_to(connection, &leader_address)?;
            match leader.call(ControlRequest::RemoveMember(address.into())).await {
                Ok(list) if !list.contains_address(address) && list.is_on_quorum != Some(false) => {
                    return Ok(());
                }
                // The leader may not have noticed yet that it needs that member to end the change.
                Ok(_) => {
                    let message =
                        format!("the leader has not finished the removal of {address}; see `xalog members`");
                    return Err(ReplicationError::Unreachable(message).into());
                }
                // A leader of release 0.3.0 does not know this request, and must be `--endpoint` itself.
                Err(error) if is_unavailable(&error) => {
                    let _ = leader.call(ControlRequest::StepDownWithoutQuorum(())).await;
                }
                Err(error) => return Err(error),
            }
        }
        survivor.call(ControlRequest::ForceRemoval(address.into())).await.map(drop)
    };
    retry_while_unavailable(connection, attempt).await?;
    // A member that is starting lists nobody.
    Ok(first_list.members.is_empty() || first_list.contains_address(address))
}

pub async fn run_remove(
    RemoveArguments { address, accept_split_brain_risk, connection }: RemoveArguments,
) -> Result<()> {
    let request = ControlRequest::RemoveMember(address.clone());
    let group = GroupEndpoint::new(&connection);
    let change = AddressChange::prepare(&connection, Some(&address), None)?;
    let was_listed = match accept_split_brain_risk {
        true => force_removal(&group, &address).await?,
        false => is_listed(&group, &address).await?,
    };
    let list = change_members(&group, request, Some(&address), None).await?;
    change.record_in_fleet_file(&list)?;
    if !was_listed {
        return Ok(print_line(format_args!("{}", describe_unlisted_address(&address, &list)))?);
    }
    Ok(print_line(format_args!("{address} is not a member"))?)
}

/// Replace a member of a group, and wait until the new one counts
///
/// --store is the group, or --endpoint is any member. The group keeps serving, and the old member counts until the new one
/// has caught up. Afterwards stop the old member, and empty its directory. An empty directory at a
/// member's own address needs no command.
#[derive(Args)]
pub struct ReplaceArguments {
    /// As `xalog members` prints it; it may be down
    #[arg(value_name = "OLD_HOST:PORT", value_parser = parse_member_address)]
    old_address: String,
    /// Where `xalog serve --peer` runs on an empty directory
    #[arg(value_name = "NEW_HOST:PORT", value_parser = parse_member_address)]
    new_address: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_replace(arguments: ReplaceArguments) -> Result<()> {
    let ReplaceArguments { old_address, new_address, connection } = arguments;
    let replacement = Replacement { old_address: old_address.clone(), new_address: new_address.clone() };
    let group = GroupEndpoint::new(&connection);
    let change = AddressChange::prepare(&connection, Some(&old_address), Some(&new_address))?;
    let was_listed = is_listed(&group, &old_address).await?;
    let list = change_members(
        &group,
        ControlRequest::ReplaceMember(replacement),
        Some(&old_address),
        Some(&new_address),
    )
    .await?;
    let is_learner =
        find_member(&list, Some(&new_address)).is_some_and(|member| member.role() == VotingRole::Learner);
    let new_state = if is_learner { "a learner and has caught up" } else { "a member and counts" };
    let old_state = match (was_listed, is_learner) {
        (true, _) => format!("{old_address} is not a member"),
        // A leader of release 0.3.0 does not refuse this.
        (false, true) if list.is_on_quorum.is_none() => {
            return Err(ReplicationError::Refused(describe_unlisted_address(&old_address, &list)).into());
        }
        (false, _) => describe_unlisted_address(&old_address, &list),
    };
    change.record_in_fleet_file(&list)?;
    Ok(print_line(format_args!("{new_address} is {new_state}; {old_state}"))?)
}

/// Let the restarted member at --endpoint count, although another member is gone for good
///
/// A member cannot tell whether its disk was rolled back, so it normally waits for the other voters.
#[derive(Args)]
pub struct AdmitArguments {
    /// Confirms that this member's disk was not rolled back or restored. Otherwise acknowledged commits
    /// may be lost
    #[arg(long, required = true)]
    accept_data_loss_risk: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_admit(AdmitArguments { connection, .. }: AdmitArguments) -> Result<()> {
    let address = require_one_address(&connection, "admit-member")?;
    NodeLink::connect_to(&connection, address)?.call(ControlRequest::ForceAdmission(())).await?;
    Ok(print_line(format_args!("admitted {}", connection.endpoint))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_learner_does_not_show_that_it_replaces_a_voter() {
        let request = ControlRequest::ReplaceMember(Replacement::default());
        let is_stored = |old_role: VotingRole, new_role: VotingRole| {
            let [old_member, new_member] = [old_role, new_role]
                .map(|role| MemberSummary { role: role.into(), ..MemberSummary::default() });
            is_request_stored(&request, Some(&old_member), Some(&new_member))
        };
        assert!(!is_stored(VotingRole::Voter, VotingRole::Learner));
        assert!(is_stored(VotingRole::Voter, VotingRole::Joining));
        assert!(is_stored(VotingRole::Learner, VotingRole::Learner));
    }
}
