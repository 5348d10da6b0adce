use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use clap::Args;
use serde_json::{Value, json};
use tracing::Level;
use xalog_cli::store_selection::FleetFlag;
use xalog_client::FleetFile;
use xalog_coordinator::{
    Coordinator, CoordinatorId, CoordinatorOptions, Decision, OpenError, RecoveryReport, StoreKey,
    UnreachableNode,
    resolver::{watch_fleet, watch_nodes},
};
use xalog_proto::Xid;

use crate::{
    arguments::{TlsArguments, parse_duration, split_endpoint_list},
    commands::accepted_loss::check_accepted_losses,
    commands::daemon::{LogFormat, start_logging},
    exit_status::ExitStatus,
    log_writer::STANDARD_OUTPUT,
    output::{escape_bytes, format_state, print_line, print_table},
};

/// Longer lists are cut off in the table; `--json` has them whole.
const MAX_UNRESOLVED_ROW_COUNT: usize = 20;

/// Run a stopped coordinator's recovery from its directory
///
/// Commits what the decision log or a participant says is committed, and rolls back the
/// coordinator's other branches. Branches of other transaction managers are left alone, and so are
/// those whose decision is lost with a store's data or with the log.
/// With --watch, keeps finishing the one-sync transactions that any coordinator has left in doubt.
#[derive(Args)]
pub struct Arguments {
    /// The coordinator's directory
    #[arg(long, env = "XALOG_COORDINATOR_DIRECTORY", value_name = "DIRECTORY")]
    #[arg(required_unless_present = "watch")]
    directory: Option<PathBuf>,
    /// Run until killed, and resolve every one-sync transaction that is in doubt for 1.5 s on --fleet or --endpoints
    #[arg(long)]
    #[arg(conflicts_with_all = ["coordinator_id", "retire_store", "accept_data_loss", "repin_endpoints"])]
    watch: bool,
    #[command(flatten)]
    fleet_flag: FleetFlag,
    /// Instead of --fleet: every node that the coordinator has used, in any order [default: those in the log]
    #[arg(long, env = "XALOG_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    endpoints: Vec<String>,
    /// Longest wait for nodes that are down
    #[arg(long, env = "XALOG_TIMEOUT", value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = parse_duration)]
    timeout: Duration,
    /// If the log is lost: create one with this ID, the first 16 hexadecimal digits of the
    /// coordinator's global transaction IDs
    #[arg(long, value_name = "HEX")]
    coordinator_id: Option<CoordinatorId>,
    /// Record that this store is gone for good, and stop waiting for it. Cannot be undone
    #[arg(long, value_name = "HEX")]
    retire_store: Vec<StoreKey>,
    /// Work with these stores again after their loss of data was accepted
    #[arg(long, value_name = "HEX,...", value_delimiter = ',')]
    accept_data_loss: Vec<StoreKey>,
    /// Accept endpoints that serve other stores than the log has for them
    #[arg(long)]
    repin_endpoints: bool,
    /// Print one JSON object; with --watch, one for each transaction
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    tls: TlsArguments,
}

fn convert_open_error(error: OpenError) -> anyhow::Error {
    match error {
        OpenError::InvalidArgument(message) => ExitStatus::InvalidArgument.with_message(message),
        OpenError::Log(_) => error.into(),
    }
}

async fn run_watcher(arguments: &Arguments, fleet_file: Option<&FleetFile>) -> anyhow::Result<()> {
    let (endpoints, is_json) = (split_endpoint_list::<String>(&arguments.endpoints), arguments.json);
    if endpoints.is_empty() && fleet_file.is_none() {
        return Err(ExitStatus::InvalidArgument
            .with_message("--endpoints is empty or missing; --watch needs it or --fleet, with every store"));
    }
    let options =
        CoordinatorOptions { tls_context: arguments.tls.start_reloading()?, ..CoordinatorOptions::default() };
    // Nothing else reports a node that is down, or a transaction that needs an operator.
    start_logging(Level::WARN, LogFormat::Text);
    // A closed or unread standard output is no reason to leave keys locked.
    STANDARD_OUTPUT.start_thread();
    let print_decision = |xid: &Xid, decision: Decision| {
        let line = match is_json {
            true => json!({ "xid": xid.to_string(), "decision": decision.to_string() }).to_string(),
            false => format!("{decision} {xid}"),
        };
        STANDARD_OUTPUT.queue_line((line + "\n").as_bytes());
    };
    let result = match fleet_file {
        Some(fleet_file) => watch_fleet(fleet_file, &options, &print_decision).await,
        None => watch_nodes(&endpoints, &options, &print_decision).await,
    };
    match result.map_err(convert_open_error)? {}
}

async fn choose_endpoints(
    arguments: &Arguments,
    directory: &Path,
    fleet_file: Option<&FleetFile>,
) -> anyhow::Result<Vec<String>> {
    let listed_endpoints: Vec<String> = match fleet_file {
        Some(fleet_file) => {
            fleet_file.list_endpoints().iter().map(|store| store.get_endpoint().into()).collect()
        }
        None => split_endpoint_list(&arguments.endpoints),
    };
    let logged_endpoints = Coordinator::list_logged_endpoints(directory, &arguments.retire_store).await;
    match logged_endpoints.map_err(convert_open_error)? {
        Some(logged_endpoints) if listed_endpoints.is_empty() => Ok(logged_endpoints),
        None if arguments.coordinator_id.is_none() || listed_endpoints.is_empty() => {
            Err(ExitStatus::NotFound.with_message(format!(
                "{directory:?} has no decision log; if it is lost, pass --coordinator-id and --endpoints or --fleet"
            )))
        }
        _ => Ok(listed_endpoints),
    }
}

fn format_json(coordinator_id: CoordinatorId, report: &RecoveryReport) -> Value {
    let unresolved = report.unresolved.iter().map(|transaction| {
        json!({
            "xid": transaction.xid.to_string(),
            "decision": transaction.decision.map(|decision| decision.to_string()),
            "pending_stores": Value::from_iter(transaction.pending_stores.iter().map(StoreKey::to_string)),
            "is_unprovable": transaction.is_unprovable,
        })
    });
    let format_node = |node: &UnreachableNode| json!({ "endpoint": node.endpoint, "store": node.store.map(|key| key.to_string()), "reason": node.reason });
    let conflicts = report.conflicts.iter().map(|conflict| {
        json!({
            "xid": conflict.xid.to_string(),
            "endpoint": conflict.endpoint,
            "store": conflict.store.to_string(),
            "decision": conflict.decision.to_string(),
            "branch_state": format_state(conflict.branch_state),
            "is_heuristic": conflict.is_heuristic,
        })
    });
    json!({
        "coordinator_id": coordinator_id.to_string(),
        "committed_branch_count": report.committed_branch_count,
        "rolled_back_branch_count": report.rolled_back_branch_count,
        "forgotten_heuristic_count": report.forgotten_heuristic_count,
        "unresolved": Value::from_iter(unresolved),
        "unreachable": Value::from_iter(report.unreachable.iter().map(format_node)),
        "refusing": Value::from_iter(report.refusing.iter().map(format_node)),
        "discarded_xids": Value::from_iter(report.discarded_xids.iter().map(Xid::to_string)),
        "conflicts": Value::from_iter(conflicts),
    })
}

fn print_section<const N: usize>(
    title: &str,
    header: [&str; N],
    rows: Vec<[String; N]>,
) -> std::io::Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    print_line(format_args!("\n{title}:"))?;
    print_table(header, &rows)
}

fn print_report(coordinator_id: CoordinatorId, report: &RecoveryReport) -> std::io::Result<()> {
    print_line(format_args!(
        "Coordinator {coordinator_id}: branches committed {}, rolled back {}, matching heuristic decisions {}",
        report.committed_branch_count, report.rolled_back_branch_count, report.forgotten_heuristic_count
    ))?;
    for (title, nodes) in [
        ("Nodes that were not scanned", &report.unreachable),
        ("Nodes that refused a request", &report.refusing),
    ] {
        let rows = nodes.iter().map(|node| {
            let store = node.store.map(|key| key.to_string()).unwrap_or_default();
            [node.endpoint.clone().unwrap_or_default(), store, escape_bytes(node.reason.as_bytes())]
        });
        print_section(title, ["ENDPOINT", "STORE", "REASON"], rows.collect())?;
    }
    let rows = report.unresolved.iter().take(MAX_UNRESOLVED_ROW_COUNT).map(|transaction| {
        let decision = transaction.decision.map_or("unknown".into(), |decision| decision.to_string());
        let stores: Vec<String> = transaction.pending_stores.iter().map(StoreKey::to_string).collect();
        let cause = match (transaction.is_unprovable, stores.join(",")) {
            (true, stores) if stores.is_empty() => "an operator: the decision log lacks its epoch".into(),
            (true, stores) => format!("an operator: no evidence is left on {stores}"),
            (false, stores) if stores.is_empty() => "nothing: left alone, of a later epoch".into(),
            (false, stores) => stores,
        };
        [transaction.xid.to_string(), decision, cause]
    });
    let rows: Vec<_> = rows.collect();
    let title = format!("Unresolved transactions ({} of {})", rows.len(), report.unresolved.len());
    print_section(&title, ["XID", "DECISION", "WAITING_FOR"], rows)?;
    let rows = report.discarded_xids.iter().map(|xid| [xid.to_string()]);
    print_section("Commits that the accepted loss has discarded on every store", ["XID"], rows.collect())?;
    let rows = report.conflicts.iter().map(|conflict| {
        let prefix = if conflict.is_heuristic { "heuristically_" } else { "" };
        let state = format!("{prefix}{}", format_state(conflict.branch_state));
        [conflict.xid.to_string(), conflict.decision.to_string(), conflict.endpoint.clone(), state]
    });
    print_section(
        "Transactions that are NOT ATOMIC",
        ["XID", "DECISION", "ENDPOINT", "STATE"],
        rows.collect(),
    )
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let fleet_file = arguments.fleet_flag.open_file()?;
    let Some(directory) = arguments.directory.as_ref().filter(|_| !arguments.watch) else {
        return run_watcher(&arguments, fleet_file.as_ref()).await;
    };
    let endpoints = choose_endpoints(&arguments, directory, fleet_file.as_ref()).await?;
    let mut options = CoordinatorOptions {
        tls_context: arguments.tls.start_reloading()?,
        coordinator_id: arguments.coordinator_id,
        retired_stores: arguments.retire_store,
        accepted_loss_stores: arguments.accept_data_loss,
        repin_endpoints: arguments.repin_endpoints,
        takeover_timeout: None,
        ..CoordinatorOptions::default()
    };
    if !options.accepted_loss_stores.is_empty() {
        let client_options = arguments.tls.build_client_options()?;
        check_accepted_losses(directory, &endpoints, &mut options, &client_options, arguments.timeout)
            .await?;
    }
    if options.coordinator_id.is_some() {
        Coordinator::create_compatible_log(directory).await.map_err(convert_open_error)?;
    }
    let coordinator = match &fleet_file {
        Some(fleet_file) => Coordinator::open_fleet(directory, fleet_file, options).await,
        None => Coordinator::open(directory, &endpoints, options).await,
    };
    let coordinator = coordinator.map_err(convert_open_error)?;
    let report = coordinator.recover(arguments.timeout).await;
    coordinator.close().await;
    if arguments.json {
        print_line(format_json(coordinator.get_id(), &report))?;
    } else {
        print_report(coordinator.get_id(), &report)?;
    }
    if !report.conflicts.is_empty() {
        return Err(ExitStatus::NotAtomic.with_message(format!(
            "branches that contradict their transaction's decision: {}; repair their rows, then run `xalog forget` for each that is heuristic",
            report.conflicts.len()
        )));
    }
    let unprovable_count = report.unresolved.iter().filter(|transaction| transaction.is_unprovable).count();
    if unprovable_count > 0 {
        return Err(ExitStatus::NotAtomic.with_message(format!(
            "transactions whose decision is lost: {unprovable_count}; look each up in the application's records, run \
             `xalog commit` or `xalog rollback` for its branches in doubt, and then `xalog forget`"
        )));
    }
    if !report.is_complete() {
        let remedy = match report.refusing.first() {
            Some(node) => format!("after this is resolved: {}", escape_bytes(node.reason.as_bytes())),
            None => "when every node is up".into(),
        };
        return Err(
            ExitStatus::Unreachable.with_message(format!("recovery is incomplete; run this again {remedy}"))
        );
    }
    Ok(())
}
