//! Changing the leader and the members of a group.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish};
use tokio::time::{Instant, sleep};
use xalog_replication::{
    MirrorError,
    protocol::{MirrorPhase, MirrorSummary, Request},
};

use super::members::{FailureTimer, NodeLink, find_leader, list_mirrors, parse_member_address};
use crate::{arguments::ConnectionArguments, exit_status::ExitStatus, output::print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The other members wait only one candidate delay for a successor that is starved of CPU time.
const MAX_TRANSFER_ATTEMPT_COUNT: usize = 2;

/// Sends `request` to the leader, once a member of `--endpoint` knows one that answers. Returns the
/// leader's address and its list of members.
async fn call_leader(
    connection: &ConnectionArguments,
    request: Request,
) -> Result<(String, Vec<MirrorSummary>)> {
    let deadline = Instant::now() + connection.timeout;
    loop {
        let members = list_mirrors(connection, &connection.endpoint).await?;
        let error = match find_leader(&members) {
            None if members.is_empty() => {
                let message = format!("{} is not a member of a group", connection.endpoint);
                return Err(ExitStatus::Refused.with_message(message));
            }
            None => ExitStatus::Retryable
                .with_message("the group has no leader, or the store is not a group; see `xalog mirrors`"),
            Some(address) => match NodeLink::connect_to(connection, address)?.call(request.clone()).await {
                Err(error) if matches!(error.downcast_ref(), Some(MirrorError::Unreachable(_))) => error,
                result => return Ok((address.into(), result?)),
            },
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the address of the new leader.
async fn transfer_leadership(connection: &ConnectionArguments, address: Option<String>) -> Result<String> {
    let request = Request::TransferLeadership { address: address.clone() };
    let mut leader = String::new();
    for attempt_index in 0..MAX_TRANSFER_ATTEMPT_COUNT {
        let (old_leader, members) = match call_leader(connection, request.clone()).await {
            // A refusal would hide that the previous attempt has caused an election.
            Err(error)
                if attempt_index > 0 && matches!(error.downcast_ref(), Some(MirrorError::Refused(_))) =>
            {
                let message = format!("the members elected {leader} instead; {error:#}");
                return Err(ExitStatus::Retryable.with_message(message));
            }
            result => result?,
        };
        leader = match find_leader(&members) {
            Some(leader) => leader.into(),
            None => call_leader(connection, Request::ListMirrors).await?.0,
        };
        if address.as_ref().map_or(leader != old_leader, |address| *address == leader) {
            return Ok(leader);
        }
    }
    Err(ExitStatus::Retryable.with_message(format!("the members elected {leader} instead")))
}

/// Make another member the leader of its group
///
/// --endpoint is any member. SIGTERM makes a leader do the same before it exits.
#[derive(Args)]
pub struct TransferArguments {
    /// As `xalog mirrors` prints it [default: the follower with the latest log]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_member_address)]
    to: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_transfer(TransferArguments { to, connection }: TransferArguments) -> Result<()> {
    let leader = transfer_leadership(&connection, to).await?;
    Ok(print_line(format_args!("{leader} is the leader"))?)
}

/// Replace a member of a group, and wait until the new one counts
///
/// --endpoint is any other member. The group keeps serving, and the old member counts until the new one
/// has caught up. Afterwards stop the old member, and empty its directory. An empty directory at a
/// member's own address needs no command.
#[derive(Args)]
pub struct ReplaceArguments {
    /// As `xalog mirrors` prints it; it may be down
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
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let (mut failure_timer, mut is_requested) = (FailureTimer::new(connection.timeout), false);
    loop {
        let (leader, members) = call_leader(&connection, Request::ListMirrors).await?;
        let find_member = |address: &str| members.iter().find(|member| member.address == address);
        match (find_member(&old_address), find_member(&new_address)) {
            (None, Some(MirrorSummary { phase: MirrorPhase::Counting | MirrorPhase::Leading, .. })) => break,
            _ if leader == old_address => drop(transfer_leadership(&connection, None).await?),
            (old_member, Some(new_member)) if is_requested || old_member.is_none() => {
                spinner.set_message(format!("catching up; {} records behind", new_member.lag_record_count));
            }
            // A new leader does not know of a replacement that had not finished.
            _ => {
                let (old_address, new_address) = (old_address.clone(), new_address.clone());
                call_leader(&connection, Request::ReplaceMember { old_address, new_address }).await?;
                is_requested = true;
            }
        }
        let mut required_members = members.iter().filter(|member| member.address != old_address);
        if let Some((address, reason)) =
            required_members.find_map(|member| Some((&member.address, member.last_error.as_ref()?)))
            && failure_timer.record_error()
        {
            let message =
                format!("{new_address} cannot count yet, but the leader keeps trying; {address}: {reason}");
            return Err(ExitStatus::Retryable.with_message(message));
        }
        spinner.tick();
        sleep(POLL_INTERVAL).await;
    }
    spinner.finish_and_clear();
    Ok(print_line(format_args!("{new_address} is a member and counts; {old_address} is not a member"))?)
}

/// Let the restarted member at --endpoint count, although another member is gone for good
///
/// A member cannot tell whether its disk was rolled back, so it normally waits for both others.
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
    NodeLink::connect(&connection)?.call(Request::ForceAdmission).await?;
    Ok(print_line(format_args!("admitted {}", connection.endpoint))?)
}
