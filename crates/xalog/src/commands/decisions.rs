//! `commit`, `rollback` and `forget`: an operator's decisions.

use clap::Args;
use serde_json::json;
use xalog_client::Client;
use xalog_coordinator::{ONE_SYNC_FORMAT_IDS, one_sync::OneSyncTransaction};
use xalog_proto::{
    BranchState, CommitRequest, ForgetRequest, GetBranchRequest, ListBranchesRequest, RollbackCondition,
    RollbackRequest, Xid,
};

use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    output::{format_state, print_line},
};

#[derive(Args)]
pub struct DecisionArguments {
    /// The branch, as `xalog recover` prints it: FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER
    #[arg(allow_hyphen_values = true)]
    xid: Xid,
    /// Recorded with the decision and shown by `xalog recover`
    #[arg(long, env = "XALOG_REASON", default_value = "decided on the command line; no reason given")]
    reason: String,
    /// Also decide a prepared branch of a one-sync transaction, whose other branches may end the other way
    #[arg(long)]
    accept_split_risk: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl DecisionArguments {
    fn print_outcome(&self, state: BranchState, is_heuristic: bool, was_unknown: bool) -> anyhow::Result<()> {
        let (xid, state) = (self.xid.to_string(), format_state(state));
        if self.json {
            print_line(
                json!({ "xid": xid, "state": state, "heuristic": is_heuristic, "was_unknown": was_unknown }),
            )?;
        } else {
            print_line(format_args!("{} {xid}", state.replace('_', " ")))?;
        }
        if is_heuristic {
            eprintln!(
                "This is a heuristic decision, on this node only. The transaction's other branches are \
                 unchanged;\nif any of them ends the other way, the transaction is split. The transaction \
                 manager sees this\ndecision, and `xalog recover` lists it, until the manager or `xalog forget` \
                 acknowledges it."
            );
        }
        if was_unknown {
            eprintln!(
                "warning: the node had no record of this XID. It now refuses it, but nothing was undone."
            );
        }
        Ok(())
    }
}

pub async fn run_commit(arguments: DecisionArguments) -> anyhow::Result<()> {
    let request = CommitRequest {
        xid: Some(arguments.xid.clone()),
        heuristic_reason: Some(arguments.reason.clone()),
        ..Default::default()
    };
    let client = arguments.connection.create_client()?;
    // A commit has no condition, so it could reach a vote that is cast after this check.
    if let Some(state) = protect_marked_vote(&client, &arguments).await? {
        let (status, description) = match state {
            BranchState::Active => (ExitStatus::Refused, "is active and has not voted"),
            _ => (ExitStatus::NotFound, "is unknown to the node"),
        };
        return Err(status.with_message(format!("{} {description}, so it cannot commit", arguments.xid)));
    }
    let response = client.resend_after_failover(|| client.commit(request.clone())).await?;
    arguments.print_outcome(response.state(), response.heuristic, false)
}

/// Returns the state of a branch that may still cast the vote of a one-sync transaction. Fails if
/// the branch has cast one: the votes decide it, and its caller may have been told of either outcome.
async fn protect_marked_vote(
    client: &Client,
    arguments: &DecisionArguments,
) -> anyhow::Result<Option<BranchState>> {
    let xid = &arguments.xid;
    if arguments.accept_split_risk || !ONE_SYNC_FORMAT_IDS.contains(&xid.format_id) {
        return Ok(None);
    }
    let request = GetBranchRequest { xid: Some(xid.clone()) };
    let branch = client.resend_after_failover(|| client.get_branch(request.clone())).await?;
    match &branch.in_doubt {
        Some(vote) if OneSyncTransaction::from_branch(xid, &vote.coordinator_context).is_some() => {
            Err(ExitStatus::Refused.with_message(format!(
                "{xid} has voted in a one-sync transaction, which is committed only if all of its branches have. \
                 `xalog resolve --watch --fleet FILE` decides it on every store; pass --accept-split-risk \
                 only if that cannot"
            )))
        }
        None if matches!(branch.state(), BranchState::Active | BranchState::Unspecified) => {
            Ok(Some(branch.state()))
        }
        _ => Ok(None),
    }
}

pub async fn run_rollback(arguments: DecisionArguments) -> anyhow::Result<()> {
    let client = arguments.connection.create_client()?;
    let condition = match protect_marked_vote(&client, &arguments).await? {
        Some(_) => RollbackCondition::UnlessVoted,
        None => RollbackCondition::Unspecified,
    };
    let request = RollbackRequest {
        xid: Some(arguments.xid.clone()),
        heuristic_reason: Some(arguments.reason.clone()),
        condition: condition.into(),
        ..Default::default()
    };
    let response = client.resend_after_failover(|| client.rollback(request.clone())).await?;
    if let Some(retained_age_ms) = response.retained_age_ms {
        return Err(ExitStatus::OutcomeUnknown.with_message(format!(
            "the node has no record of {}, and now refuses it. It is rolled back if it began in the last {} s; \
             an earlier commit may have expired",
            arguments.xid,
            retained_age_ms / 1000
        )));
    }
    arguments.print_outcome(response.state(), response.heuristic, response.was_unknown)
}

/// Acknowledge a heuristic decision, so that `recover` stops listing it
///
/// The outcome is kept, but the transaction manager can no longer tell that an operator decided it.
#[derive(Args)]
pub struct ForgetArguments {
    /// The branch, as `xalog recover` prints it
    #[arg(allow_hyphen_values = true)]
    xid: Xid,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_forget(ForgetArguments { xid, json, connection }: ForgetArguments) -> anyhow::Result<()> {
    // `Forget` needs no role, because transaction managers call it. This call needs the operator's.
    connection
        .create_admin_client()?
        .list_branches(ListBranchesRequest { branch_limit: 1, lock_limit: 1 })
        .await?;
    let client = connection.create_client()?;
    let was_heuristic =
        client.get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await?.heuristic.is_some();
    client.forget(ForgetRequest { xid: Some(xid.clone()) }).await?;
    Ok(print_line(match was_heuristic {
        _ if json => json!({ "xid": xid.to_string(), "was_heuristic": was_heuristic }).to_string(),
        true => format!("forgot {xid}"),
        false => format!("{xid} has no heuristic decision to forget"),
    })?)
}
