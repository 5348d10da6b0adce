use clap::Args;
use serde_json::{Value, json};
use xalog_client::Client;
use xalog_proto::{BranchState, RecoverResponse, Xid};

use crate::{
    fleet::{FleetArguments, ListedBranch},
    narayana,
    output::{escape_bytes, format_age, format_state, insert_json_bytes, print_line, print_table},
};

const HEADER: [&str; 8] =
    ["TRANSACTION", "ENDPOINT", "XID", "STATE", "AGE", "REASON", "CONTEXT", "NARAYANA_XID"];

/// List the branches that are in doubt, and heuristic decisions that are not forgotten
#[derive(Args)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

fn convert_branch(
    xid: &Option<Xid>,
    state: String,
    unix_time_ms: i64,
    context: &[u8],
    reason: &str,
    mut object: Value,
) -> ListedBranch<8> {
    let xid = xid.clone().unwrap_or_default();
    object["xid"] = xid.to_string().into();
    object["narayana_xid"] = narayana::format_xid(&xid).into();
    insert_json_bytes(&mut object, "coordinator_context", context);
    let row = [
        String::new(),
        String::new(),
        xid.to_string(),
        state,
        format_age(unix_time_ms),
        escape_bytes(reason.as_bytes()),
        escape_bytes(context),
        narayana::format_xid(&xid).unwrap_or_default(),
    ];
    ListedBranch { xid, sort_key: unix_time_ms, row, object }
}

/// The branches in doubt, and then the heuristic decisions.
fn list_branches(listing: &RecoverResponse) -> Vec<ListedBranch<8>> {
    let in_doubt_branches = listing.branches.iter().map(|branch| {
        let (state, time) = (format_state(BranchState::Prepared), branch.prepare_time_unix_ms);
        let object = json!({ "state": state, "prepare_time_unix_ms": time });
        convert_branch(&branch.xid, state.into(), time, &branch.coordinator_context, "", object)
    });
    let heuristic_branches = listing.heuristic_branches.iter().map(|branch| {
        let (state, time) = (format_state(branch.state()), branch.decision_time_unix_ms);
        let object = json!({ "state": state, "reason": branch.reason, "decision_time_unix_ms": time });
        convert_branch(
            &branch.xid,
            format!("heuristically_{state}"),
            time,
            &branch.coordinator_context,
            &branch.reason,
            object,
        )
    });
    in_doubt_branches.chain(heuristic_branches).collect()
}

pub async fn run(Arguments { json, fleet }: Arguments) -> anyhow::Result<()> {
    if fleet.is_fleet() {
        let query = async |endpoint: &str, options| Client::new(endpoint, options)?.recover_all().await;
        return fleet.query_stores(query).await?.print_transactions(
            &fleet,
            json.then(|| json!({})),
            HEADER,
            list_branches,
        );
    }
    let listing = fleet.connection.create_client()?.recover_all().await?;
    let (rows, objects): (Vec<_>, Vec<_>) =
        list_branches(&listing).into_iter().map(|branch| (branch.row, branch.object)).unzip();
    if json {
        let (branches, heuristic_branches) = objects.split_at(listing.branches.len());
        return Ok(print_line(json!({ "branches": branches, "heuristic_branches": heuristic_branches }))?);
    }
    if rows.is_empty() {
        eprintln!("No branch is in doubt.");
        return Ok(());
    }
    Ok(print_table(HEADER, &rows)?)
}
