use clap::Args;
use serde_json::{Value, json};
use xalog_proto::{BranchState, RecoverResponse, Xid};

use crate::{
    arguments::ConnectionArguments,
    narayana,
    output::{escape_bytes, format_age, format_state, insert_json_bytes, print_line, print_table},
};

/// List the branches that are in doubt, and heuristic decisions that are not forgotten
#[derive(Args)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn format_json(listing: &RecoverResponse) -> Value {
    let add_common_fields = |mut object: Value, xid: &Option<Xid>, coordinator_context: &[u8]| {
        object["xid"] = xid.as_ref().map(Xid::to_string).into();
        object["narayana_xid"] = xid.as_ref().and_then(narayana::format_xid).into();
        insert_json_bytes(&mut object, "coordinator_context", coordinator_context);
        object
    };
    let branches = listing.branches.iter().map(|branch| {
        let object = json!({ "prepare_time_unix_ms": branch.prepare_time_unix_ms });
        add_common_fields(object, &branch.xid, &branch.coordinator_context)
    });
    let heuristic_branches = listing.heuristic_branches.iter().map(|branch| {
        let object = json!({
            "state": format_state(branch.state()),
            "reason": branch.reason,
            "decision_time_unix_ms": branch.decision_time_unix_ms,
        });
        add_common_fields(object, &branch.xid, &branch.coordinator_context)
    });
    json!({ "branches": Value::from_iter(branches), "heuristic_branches": Value::from_iter(heuristic_branches) })
}

fn format_row(
    xid: Option<Xid>,
    state: String,
    unix_time_ms: i64,
    context: &[u8],
    reason: &str,
) -> [String; 6] {
    let xid = xid.unwrap_or_default();
    [
        xid.to_string(),
        state,
        format_age(unix_time_ms),
        escape_bytes(reason.as_bytes()),
        escape_bytes(context),
        narayana::format_xid(&xid).unwrap_or_default(),
    ]
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let listing = arguments.connection.create_client()?.recover_all().await?;
    if arguments.json {
        return Ok(print_line(format_json(&listing))?);
    }
    let in_doubt_rows = listing.branches.into_iter().map(|branch| {
        let state = format_state(BranchState::Prepared).into();
        format_row(branch.xid, state, branch.prepare_time_unix_ms, &branch.coordinator_context, "")
    });
    let heuristic_rows = listing.heuristic_branches.into_iter().map(|branch| {
        let state = format!("heuristically_{}", format_state(branch.state()));
        format_row(
            branch.xid,
            state,
            branch.decision_time_unix_ms,
            &branch.coordinator_context,
            &branch.reason,
        )
    });
    let rows: Vec<_> = in_doubt_rows.chain(heuristic_rows).collect();
    if rows.is_empty() {
        eprintln!("No branch is in doubt.");
        return Ok(());
    }
    Ok(print_table(["XID", "STATE", "AGE", "REASON", "CONTEXT", "NARAYANA_XID"], &rows)?)
}
