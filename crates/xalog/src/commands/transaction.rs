use std::collections::HashSet;

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};
use xalog_client::AdminClient;
use xalog_coordinator::assessment::{Assessment, assess_transaction};
use xalog_proto::{GetTransactionResponse, TransactionBranch, Xid};

use crate::{
    exit_status::ExitStatus,
    fleet::{FleetArguments, FleetResults},
    output::{format_age, format_state, print_line, print_table},
    transaction_xid::parse_transaction_xid,
};

/// Show one transaction's branches on every store, and the decision that they support
///
/// Changes nothing. --fleet or --endpoints must list every store that the transaction may have used.
#[derive(Args)]
pub struct Arguments {
    /// Any branch's XID, as xalog, Narayana's log or PostgreSQL's pg_prepared_xacts.gid shows it
    #[arg(allow_hyphen_values = true, value_parser = parse_transaction_xid)]
    xid: Xid,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

type Results<'a> = FleetResults<'a, GetTransactionResponse>;

fn format_branch_state(branch: &TransactionBranch) -> String {
    let prefix = if branch.is_heuristic { "heuristically_" } else { "" };
    let suffix = if branch.was_unknown { "_unknown" } else { "" };
    format!("{prefix}{}{suffix}", format_state(branch.state()))
}

fn format_json(xid: &Xid, results: &Results<'_>, assessment: &Assessment) -> Value {
    let format_branch = |branch: &TransactionBranch| {
        json!({
            "xid": branch.xid.as_ref().map(Xid::to_string),
            "state": format_branch_state(branch),
            "prepare_time_unix_ms": branch.in_doubt.as_ref().map(|vote| vote.prepare_time_unix_ms),
        })
    };
    let stores = results.list_responses().map(|(endpoint, response)| {
        json!({
            "endpoint": endpoint,
            "store_id": hex::encode(&response.store_id),
            "is_released": response.is_released,
            "is_expired": response.is_expired,
            "branches": Value::from_iter(response.branches.iter().map(format_branch)),
        })
    });
    json!({
        "xid": xid.to_string(),
        "stores": Value::from_iter(stores),
        "unreachable": results.format_errors_json(),
        "decision": assessment.decision.map(|decision| decision.to_string()),
        "is_proven": assessment.is_proven,
        "is_split": assessment.is_split,
        "reason": assessment.reason,
    })
}

fn print_report(results: &Results<'_>, assessment: &Assessment) -> std::io::Result<()> {
    let mut rows = Vec::new();
    for (endpoint, result) in &results.0 {
        let create_row = |state: &str| [endpoint, state, "", ""].map(String::from);
        match result {
            Err(error) if error.get_node_error().is_some() => rows.push(create_row("refused")),
            Err(_) => rows.push(create_row("unreachable")),
            Ok(response) if response.branches.is_empty() && response.is_expired => {
                rows.push(create_row("expired"))
            }
            Ok(response) if response.branches.is_empty() => {
                rows.push(create_row(if response.is_released { "released" } else { "no_record" }))
            }
            Ok(response) => rows.extend(response.branches.iter().map(|branch| {
                let age = branch.in_doubt.as_ref().map(|vote| format_age(vote.prepare_time_unix_ms));
                let xid = branch.xid.clone().unwrap_or_default().to_string();
                [endpoint.to_string(), format_branch_state(branch), age.unwrap_or_default(), xid]
            })),
        }
    }
    print_table(["ENDPOINT", "STATE", "AGE", "XID"], &rows)?;
    let Assessment { decision, is_proven, reason, .. } = assessment;
    print_line(match decision {
        None => format!("\nDecision: unknown, because {reason}."),
        Some(decision) if *is_proven => format!("\nDecision: {decision}, because {reason}."),
        Some(decision) => format!(
            "\nDecision: {decision} (not proven), because {reason}.\nIt holds only if the transaction manager is \
             stopped, and neither its log nor another participant contradicts it."
        ),
    })
}

pub async fn run(Arguments { xid, json, fleet }: Arguments) -> Result<()> {
    let query = async |endpoint: &str, options| {
        AdminClient::new(endpoint, options)?.get_transaction(xid.clone()).await
    };
    // A branch may have been in doubt when its store answered, and committed before another store's release. So a
    // release counts only if an earlier round has seen it on the same store, which need not be a participant.
    let mut released_store_ids = HashSet::new();
    let results = loop {
        let results = fleet.query_stores(&query).await?;
        let known_count = released_store_ids.len();
        let releases = results.list_responses().filter(|(_, response)| response.is_released);
        released_store_ids.extend(releases.map(|(_, response)| response.store_id.clone()));
        if released_store_ids.len() == known_count {
            break results;
        }
    };
    let is_absent = |response: &GetTransactionResponse| {
        response.branches.is_empty() && !response.is_released && !response.is_expired
    };
    if results.0.iter().all(|(_, result)| result.as_ref().is_ok_and(is_absent)) {
        let message = format!(
            "no store has a record of {xid}: it never voted there, or its outcomes have expired or been lost"
        );
        return Err(ExitStatus::NotFound.with_message(message));
    }
    let answers: Vec<_> =
        results.0.iter().map(|(endpoint, result)| (*endpoint, result.as_ref().ok())).collect();
    let assessment = assess_transaction(&xid, &answers);
    if json {
        print_line(format_json(&xid, &results, &assessment))?;
    } else {
        print_report(&results, &assessment)?;
    }
    if assessment.is_split {
        return Err(ExitStatus::NotAtomic.with_message("a branch contradicts the decision; repair its rows"));
    }
    results.check_complete()
}
