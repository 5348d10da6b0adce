use clap::Args;
use serde_json::{Value, json};
use xalog_client::AdminClient;
use xalog_proto::{BranchSummary, ListBranchesRequest, LockSummary, lock_summary::Target};

use crate::{
    fleet::{FleetArguments, ListedBranch},
    narayana,
    output::{escape_bytes, format_duration_ms, format_state, insert_json_bytes, print_line, print_table},
};

const HEADER: [&str; 14] = [
    "TRANSACTION",
    "ENDPOINT",
    "XID",
    "STATE",
    "AGE",
    "CLIENT",
    "WRITES",
    "LOCKS",
    "WAITERS",
    "WAITS_FOR",
    "KEYS",
    "REASON",
    "NARAYANA_XID",
    "CLIENT_NAME",
];

/// List active and in-doubt branches, oldest first, with their locks and waiters
#[derive(Args)]
pub struct Arguments {
    /// List at most this many branches of each store
    #[arg(long, value_name = "COUNT", default_value = "1000", value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// List at most this many locks of each branch
    #[arg(long, value_name = "COUNT", default_value = "4")]
    lock_limit: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

fn format_lock_json(lock: &LockSummary) -> Value {
    let mut object = json!({ "access": lock.access, "waiter_count": lock.waiter_count });
    match &lock.target {
        Some(Target::Key(key)) => insert_json_bytes(&mut object, "key", key),
        Some(Target::Range(range)) => {
            insert_json_bytes(&mut object, "start_key", &range.start_key);
            insert_json_bytes(&mut object, "end_key", &range.end_key);
        }
        None => {}
    }
    object
}

fn format_branch_json(branch: &BranchSummary) -> Value {
    let mut object = json!({
        "xid": branch.xid.as_ref().map(ToString::to_string),
        "narayana_xid": branch.xid.as_ref().and_then(narayana::format_xid),
        "state": format_state(branch.state()),
        "age_ms": branch.age_ms,
        "client": Some(&branch.client).filter(|client| !client.is_empty()),
        "client_name": Some(&branch.client_name).filter(|name| !name.is_empty()),
        "heuristic_reason": branch.heuristic_reason,
        "lock_count": branch.lock_count,
        "write_count": branch.write_count,
        "waiter_count": branch.waiter_count,
        "locks": Value::from_iter(branch.locks.iter().map(format_lock_json)),
    });
    if let Some(key) = &branch.awaited_key {
        insert_json_bytes(&mut object, "awaited_key", key);
    }
    object
}

fn format_lock(lock: &LockSummary) -> String {
    let target = match &lock.target {
        Some(Target::Key(key)) => escape_bytes(key),
        Some(Target::Range(range)) => {
            format!("[{}..{})", escape_bytes(&range.start_key), escape_bytes(&range.end_key))
        }
        None => String::new(),
    };
    format!("{} {target}", lock.access)
}

fn format_row(branch: &BranchSummary) -> [String; 14] {
    let mut locks: Vec<String> = branch.locks.iter().map(format_lock).collect();
    if branch.lock_count > locks.len() as u64 {
        locks.push(format!("{} more", branch.lock_count - locks.len() as u64));
    }
    let state_prefix = if branch.heuristic_reason.is_some() { "heuristically_" } else { "" };
    [
        String::new(),
        String::new(),
        branch.xid.as_ref().map(ToString::to_string).unwrap_or_default(),
        format!("{state_prefix}{}", format_state(branch.state())),
        format_duration_ms(branch.age_ms),
        branch.client.clone(),
        branch.write_count.to_string(),
        branch.lock_count.to_string(),
        branch.waiter_count.to_string(),
        escape_bytes(branch.awaited_key()),
        locks.join(", "),
        escape_bytes(branch.heuristic_reason().as_bytes()),
        branch.xid.as_ref().and_then(narayana::format_xid).unwrap_or_default(),
        escape_bytes(branch.client_name.as_bytes()),
    ]
}

fn convert_branch(branch: &BranchSummary) -> ListedBranch<14> {
    ListedBranch {
        xid: branch.xid.clone().unwrap_or_default(),
        sort_key: 0i64.saturating_sub_unsigned(branch.age_ms),
        row: format_row(branch),
        object: format_branch_json(branch),
    }
}

pub async fn run(Arguments { limit, lock_limit, json, fleet }: Arguments) -> anyhow::Result<()> {
    let request = ListBranchesRequest { branch_limit: limit, lock_limit };
    let report_truncation = |is_truncated: bool| {
        if is_truncated && !json {
            eprintln!("Only the oldest {limit} branches of a store are listed; --limit lists more.");
        }
    };
    if fleet.is_fleet() {
        let query =
            async |endpoint: &str, options| AdminClient::new(endpoint, options)?.list_branches(request).await;
        let results = fleet.query_stores(query).await?;
        let is_truncated = results.list_responses().any(|(_, listing)| listing.is_truncated);
        report_truncation(is_truncated);
        let object = json.then(|| json!({ "is_truncated": is_truncated }));
        return results.print_transactions(&fleet, object, HEADER, |listing| {
            listing.branches.iter().map(convert_branch).collect()
        });
    }
    let listing = fleet.connection.create_admin_client()?.list_branches(request).await?;
    if json {
        let branches = Value::from_iter(listing.branches.iter().map(format_branch_json));
        return Ok(print_line(json!({ "branches": branches, "is_truncated": listing.is_truncated }))?);
    }
    if listing.branches.is_empty() {
        eprintln!("No branch is active or in doubt.");
        return Ok(());
    }
    print_table(HEADER, &listing.branches.iter().map(format_row).collect::<Vec<_>>())?;
    report_truncation(listing.is_truncated);
    Ok(())
}
