mod summary;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use futures::future::{join_all, try_join_all};
use serde_json::{Value, json};
use xalog_cli::store_selection::SelectionFlags;
use xalog_client::{AdminClient, ClientError, ClientOptions, find_leader_address, split_endpoint};
use xalog_log::format::MIN_ACTIVE_FORMAT;
use xalog_proto::{NodeState, NodeStatus, RestorePhase};

use super::{fleet_backup::check_restored_cuts, safe_stop::check_safe_to_stop};
use crate::{
    arguments::{ExplicitFlags, parse_store_id, split_endpoint_list},
    exit_status::{self, ExitStatus},
    output::{escape_bytes, format_duration_ms, print_line, print_table},
};

/// Show the state of a fleet, or of some nodes
///
/// A large fleet gets a summary, with the members that need attention.
/// The exit status is 0 only if every node, or one member of each group, is serving, no two addresses
/// serve the same store, and the stores of a restored fleet are from one cut. Those refuse votes and
/// commits until this command has passed for all of them.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    /// Several nodes, instead of --fleet or --endpoint
    #[arg(long, env = "XALOG_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    endpoints: Vec<String>,
    /// Let a restored fleet vote although this store is lost or not from its cut, which splits its transactions
    #[arg(long, value_name = "HEX", value_delimiter = ',', value_parser = parse_store_id)]
    waive_store: Vec<[u8; 16]>,
    /// Exit with 0 only if the stores serve this cut, which `restore` prints, and have not voted since
    #[arg(long, value_name = "CUT", value_parser = parse_cut_name, conflicts_with = "safe_to_stop")]
    restored_cut: Option<String>,
    /// Exit with 0 only if the stores would keep serving without the members on --hosts, the one at --endpoint, or
    /// else any one member of each store
    #[arg(long, conflicts_with_all = ["json", "waive_store"])]
    safe_to_stop: bool,
    /// With --safe-to-stop: the machines that are to stop together
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',', requires_all = ["safe_to_stop", "fleet"])]
    hosts: Vec<String>,
    /// List every member of a large fleet
    #[arg(long)]
    all: bool,
    /// Print a JSON array with every metric of each node
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    selection: SelectionFlags,
}

/// The timeline of an accepted loss has an empty cut name, which an unset variable must not match.
fn parse_cut_name(text: &str) -> Result<String, &'static str> {
    let is_checksum = |checksum: &str| checksum.len() == 8 && hex::decode(checksum).is_ok();
    match text.split_once('/') {
        Some((time, checksum)) if !time.is_empty() && is_checksum(checksum) => Ok(text.into()),
        _ => Err("expected TIME/CHECKSUM, as `xalog restore` prints it"),
    }
}

pub fn get_metric(status: &NodeStatus, name: &str) -> f64 {
    status.metrics.get(name).copied().unwrap_or_default()
}

pub fn format_bytes(byte_count: f64) -> String {
    ByteSize(byte_count as u64).to_string().replace(' ', "")
}

fn format_node_state(status: &NodeStatus) -> String {
    format!("{:?}", status.state()).to_lowercase()
}

pub fn format_json(endpoint: &str, status: &NodeStatus) -> Value {
    let point = status.point.as_ref();
    let mut object = json!({
        "endpoint": endpoint,
        "state": format_node_state(status),
        "version": status.version,
        "store_id": point.map(|point| hex::encode(&point.store_id)),
        "timeline_id": status.timeline.as_ref().map(|timeline| format!("{:016x}", timeline.get_current_id())),
        "incarnation": point.map(|point| point.incarnation),
        "synced_position": point.map(|point| point.synced_position),
        "stale_reason": (status.state() == NodeState::Stale).then_some(&status.stale_reason),
    });
    for (name, &value) in &status.metrics {
        object[name] = if name.contains("_seconds") { value.into() } else { (value as u64).into() };
    }
    object
}

/// What needs an operator's attention.
fn list_problems(status: &NodeStatus) -> Vec<String> {
    let get_value = |name| get_metric(status, name);
    let rebuilt_percent =
        100.0 * get_value("rebuild_completed_bytes") / get_value("rebuild_size_bytes").max(1.0);
    let notes = [
        ("rebuilding", format!("{rebuilt_percent:.0}% of the log read")),
        ("stale", escape_bytes(status.stale_reason.as_bytes())),
        ("restore_unconfirmed", "awaits the check of its fleet restore".into()),
        ("storage_full", "storage is full".into()),
        (
            "failing_mirrors",
            format!("failing followers: {} (see `xalog members`)", get_value("failing_mirrors")),
        ),
        ("member_slow", "slower than the other voters (see `xalog members`)".into()),
        ("throttled", "throttled".into()),
        ("heuristic_branches", format!("heuristic decisions: {}", get_value("heuristic_branches"))),
        ("damaged_segments", format!("damaged segments: {}", get_value("damaged_segments"))),
        ("damaged_index_tables", format!("index tables under repair: {}", get_value("damaged_index_tables"))),
        ("damaged_reads_total", format!("damaged reads: {}", get_value("damaged_reads_total"))),
    ];
    let mut notes: Vec<String> =
        notes.into_iter().filter(|(name, _)| get_value(name) > 0.0).map(|(_, note)| note).collect();
    if status.state() == NodeState::Blocked {
        notes.insert(0, "requests wait for the disk or a recovered follower".into());
    }
    notes
}

fn describe_old_format(status: &NodeStatus) -> Option<String> {
    let [active_format, max_format] = ["active_format", "max_format"].map(|name| get_metric(status, name));
    (active_format > 0.0 && active_format < max_format)
        .then(|| format!("format {active_format}, which `xalog finalize-upgrade` raises to {max_format}"))
}

fn format_row(endpoint: &str, result: &Result<NodeStatus, ClientError>) -> [String; 10] {
    let (state, notes) = match result {
        Ok(status) => (
            format_node_state(status),
            Vec::from_iter(list_problems(status).into_iter().chain(describe_old_format(status))).join("; "),
        ),
        Err(error) => (format_error_state(error).into(), error.to_string()),
    };
    let status = result.as_ref().ok();
    let format_metric = |name: &str, format: fn(f64) -> String| {
        status.and_then(|status| status.metrics.get(name)).map(|&value| format(value)).unwrap_or_default()
    };
    [
        endpoint.into(),
        state,
        status
            .and_then(|status| status.point.as_ref())
            .map(|point| hex::encode(&point.store_id))
            .unwrap_or_default(),
        format_metric("active_branches", |count| count.to_string()),
        format_metric("in_doubt_branches", |count| count.to_string()),
        format_metric("oldest_in_doubt_age_seconds", |seconds| format_duration_ms((seconds * 1000.0) as u64)),
        format_metric("log_bytes", format_bytes),
        format_metric("live_bytes", format_bytes),
        format_metric("volume_available_bytes", format_bytes),
        notes,
    ]
}

fn format_error_state(error: &ClientError) -> &'static str {
    if matches!(error, ClientError::InvalidArgument(_)) || error.get_node_error().is_some() {
        "refused"
    } else {
        "unreachable"
    }
}

fn find_exit_status(result: &Result<NodeStatus, ClientError>) -> Option<ExitStatus> {
    match result.as_ref().map(NodeStatus::state) {
        Ok(NodeState::Serving | NodeState::Following) => None,
        Ok(NodeState::Stale) => Some(ExitStatus::DamagedStore),
        Ok(_) => Some(ExitStatus::Retryable),
        Err(error @ ClientError::Node(_)) => Some(error.into()),
        Err(_) => Some(ExitStatus::Unreachable),
    }
}

/// Several members need a leader, whereas a follower that is named alone does not.
fn find_store_exit_status(member_results: &[Result<NodeStatus, ClientError>]) -> Option<ExitStatus> {
    let is_serving = |status: &NodeStatus| status.state() == NodeState::Serving;
    match member_results {
        [result] => find_exit_status(result),
        _ if member_results.iter().flatten().any(is_serving) => None,
        _ => {
            let statuses =
                member_results.iter().map(|result| find_exit_status(result).unwrap_or(ExitStatus::Retryable));
            statuses.max_by_key(|&status| status as u8)
        }
    }
}

/// Fails if several endpoints serve one store, which is a split brain unless they reach the same process.
fn check_unique_stores(
    endpoints: &[String],
    results: &[Result<NodeStatus, ClientError>],
) -> anyhow::Result<()> {
    let mut endpoints_by_store: BTreeMap<&[u8], BTreeSet<&str>> = BTreeMap::new();
    for (endpoint, result) in endpoints.iter().zip(results) {
        if let Ok(status @ NodeStatus { point: Some(point), .. }) = result
            && status.state() == NodeState::Serving
        {
            endpoints_by_store.entry(&point.store_id).or_default().insert(endpoint.trim());
        }
    }
    endpoints_by_store.retain(|_, endpoints| endpoints.len() > 1);
    let describe_store = |(store_id, endpoints)| {
        format!("store {} is served by {}", hex::encode(store_id), Vec::from_iter(endpoints).join(" and "))
    };
    let duplicates: Vec<String> = endpoints_by_store.into_iter().map(describe_store).collect();
    if duplicates.is_empty() {
        return Ok(());
    }
    let message = format!("{}; see \"Two histories of one store\" in docs/runbook.md", duplicates.join("; "));
    Err(ExitStatus::DamagedStore.with_message(message))
}

/// Fails if a store is served without a restore or an accepted loss that one of its listed members has.
fn check_member_timelines(nodes: &[(&str, &NodeStatus)]) -> anyhow::Result<()> {
    let list_points = |state| {
        let nodes = nodes.iter().filter(move |(_, status)| status.state() == state);
        nodes.filter_map(|(endpoint, status)| Some((endpoint, status.point.as_ref()?)))
    };
    for (member, point) in list_points(NodeState::Joining) {
        let mut leaders = list_points(NodeState::Serving).filter(|(_, own)| own.store_id == point.store_id);
        if let Some((leader, _)) = leaders.find(|(_, own)| !own.timeline_ids.starts_with(&point.timeline_ids))
        {
            return Err(ExitStatus::DamagedStore.with_message(format!(
                "{member} was restored or has accepted a loss, but {leader} serves store {} without that; start the \
                 members of the history to discard on empty directories, as \"Two histories of one store\" in \
                 docs/runbook.md describes",
                hex::encode(&point.store_id)
            )));
        }
    }
    Ok(())
}

/// Detects an ignored restore whose members are down, which [`check_member_timelines`] cannot. The fleet check compares
/// the cut's other stores. A store that has voted may serve an earlier restore of the same cut.
///
/// `unreachable_address` is a listed member that has not answered, or whose history is unknown.
fn check_expected_cut(
    nodes: &[(&str, &NodeStatus)],
    unreachable_address: Option<&str>,
    cut_id: &str,
) -> anyhow::Result<()> {
    let stores = Vec::from_iter(nodes.iter().filter_map(|(endpoint, status)| {
        let timeline = status.timeline.as_ref()?;
        (timeline.ancestry.last()?.cut_id == cut_id).then_some((endpoint, timeline.phase(), status))
    }));
    // A node of release 0.3.0, which may have led such a store, commits in one phase without recording a vote.
    let may_hide_commit =
        stores.iter().any(|(.., status)| get_metric(status, "active_format") <= f64::from(MIN_ACTIVE_FORMAT));
    let voted_store = stores.iter().find(|(_, phase, _)| *phase == RestorePhase::Voted);
    let reason = match (voted_store, unreachable_address.filter(|_| may_hide_commit)) {
        (Some((endpoint, ..)), _) => {
            format!("{endpoint} has voted since a restore of it, which may be an earlier one")
        }
        (None, Some(address)) => format!(
            "{address} has not caught up or does not answer, and may have a later restore of it, which a store before \
             `xalog finalize-upgrade` cannot exclude. Omit that address only if it was not restored"
        ),
        (None, None) if stores.is_empty() => "no listed store serves it".into(),
        (None, None) => return Ok(()),
    };
    Err(ExitStatus::Refused.with_message(format!(
        "--restored-cut {cut_id}: {reason}; start each group's restored member, and the others on empty directories, \
         before any application"
    )))
}

/// [`check_member_timelines`] for the members of `endpoint` that answer. Returns the address of one that does not.
pub(super) async fn check_group_timelines(
    endpoint: &str,
    options: &ClientOptions,
) -> anyhow::Result<Option<String>> {
    let (addresses, results) = query_members(endpoint, options).await?;
    let nodes = addresses
        .iter()
        .zip(&results)
        .filter_map(|(address, result)| Some((address.trim(), result.as_ref().ok()?)));
    check_member_timelines(&Vec::from_iter(nodes))?;
    Ok(addresses.into_iter().zip(results).find_map(|(address, result)| result.is_err().then_some(address)))
}

/// Returns the addresses of `endpoint` and their results. Adds a leader that has replaced a listed member.
async fn query_members(
    endpoint: &str,
    options: &ClientOptions,
) -> Result<(Vec<String>, Vec<Result<NodeStatus, ClientError>>), ClientError> {
    let mut addresses: Vec<String> = split_endpoint(endpoint).map(String::from).collect();
    let clients = addresses.iter().map(|address| AdminClient::new(address, options.clone()));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let mut results = join_all(clients.iter().map(AdminClient::get_status)).await;
    let has_state = |state| results.iter().flatten().any(|status| status.state() == state);
    if addresses.len() == 1 || !(has_state(NodeState::Following) || has_state(NodeState::Serving)) {
        return Ok((addresses, results));
    }
    // Another store may serve at the address of a replaced member, so only the leader that a client would use counts.
    let leader_index = match find_leader_address(endpoint, options).await {
        Ok(leader_address) => Some(match addresses.iter().position(|address| *address == leader_address) {
            Some(index) => index,
            None => {
                results.push(AdminClient::new(&leader_address, options.clone())?.get_status().await);
                addresses.push(leader_address);
                addresses.len() - 1
            }
        }),
        Err(_) if options.expected_store_id.is_some() => return Ok((addresses, results)),
        Err(_) => None,
    };
    let get_store_id =
        |result: &Result<NodeStatus, _>| Some(result.as_ref().ok()?.point.as_ref()?.store_id.clone());
    let own_store_id = leader_index.and_then(|index| get_store_id(&results[index]));
    for result in results
        .iter_mut()
        .filter(|result| result.as_ref().is_ok_and(|status| status.state() == NodeState::Serving))
    {
        if let Some(store_id) =
            get_store_id(result).filter(|store_id| Some(store_id) != own_store_id.as_ref())
        {
            let reason = format!(
                "it serves store {}, which a client of {endpoint} would not use",
                hex::encode(store_id)
            );
            *result = Err(ClientError::InvalidArgument(reason));
        }
    }
    Ok((addresses, results))
}

fn get_served_store_id(status: &NodeStatus) -> Option<&[u8]> {
    status.point.as_ref().filter(|_| status.state() == NodeState::Serving).map(|point| &point.store_id[..])
}

/// A follower reports no timeline, so the fleet check needs the leader of each store that is listed only by one.
async fn query_leader(
    endpoint: &str,
    results: &[Result<NodeStatus, ClientError>],
    options: &ClientOptions,
) -> anyhow::Result<Option<(String, NodeStatus)>> {
    if !matches!(results, [Ok(status)] if status.state() == NodeState::Following) {
        return Ok(None);
    }
    let query = async {
        let address = find_leader_address(endpoint, options).await?;
        AdminClient::new(&address, options.clone())?.get_status().await.map(|status| (address, status))
    };
    let (address, status) =
        query.await.with_context(|| format!("the fleet check needs the leader of {endpoint}"))?;
    match status.timeline {
        Some(_) => Ok(Some((address, status))),
        None => {
            Err(ExitStatus::Retryable.with_message(format!("the leader of {endpoint} does not serve yet")))
        }
    }
}

fn format_result_json(endpoint: &str, result: &Result<NodeStatus, ClientError>) -> Value {
    match result {
        Ok(status) => format_json(endpoint, status),
        Err(error) => {
            json!({ "endpoint": endpoint, "state": format_error_state(error), "error": error.to_string() })
        }
    }
}

fn print_statuses(
    endpoints: &[String],
    results: &[Result<NodeStatus, ClientError>],
    json: bool,
) -> anyhow::Result<()> {
    let nodes = endpoints.iter().map(|endpoint| endpoint.trim()).zip(results);
    if json {
        print_line(Value::from_iter(nodes.map(|(endpoint, result)| format_result_json(endpoint, result))))?;
    } else {
        let header =
            ["ENDPOINT", "STATE", "STORE_ID", "ACTIVE", "IN_DOUBT", "OLDEST", "LOG", "LIVE", "FREE", "NOTES"];
        print_table(
            header,
            &nodes.map(|(endpoint, result)| format_row(endpoint, result)).collect::<Vec<_>>(),
        )?;
    }
    Ok(())
}

type MemberStatuses = (Vec<String>, Vec<Result<NodeStatus, ClientError>>);

/// Returns the stores of format 3 that can take part in the fleet check, if an upgraded store waits for that.
async fn query_format_3_nodes(
    stores: &[MemberStatuses],
    options: &ClientOptions,
) -> Vec<(String, NodeStatus)> {
    let mut statuses = stores.iter().flat_map(|(_, results)| results).flatten();
    if !statuses.any(|status| get_metric(status, "restore_unconfirmed") > 0.0) {
        return Vec::new();
    }
    let queries = stores.iter().map(async |(addresses, results)| {
        let ([address], [Err(_)]) = (&addresses[..], &results[..]) else { return None };
        Some((address.clone(), AdminClient::new(address, options.clone()).ok()?.get_format_3_status().await?))
    });
    join_all(queries).await.into_iter().flatten().collect()
}

/// Queries the nodes again whose restore the fleet check may have confirmed.
async fn refresh_unconfirmed_statuses(
    endpoints: &[String],
    results: &mut [Result<NodeStatus, ClientError>],
    options: &ClientOptions,
) {
    let refreshes = endpoints.iter().zip(results).map(async |(endpoint, result)| {
        if result.as_ref().is_ok_and(|status| get_metric(status, "restore_unconfirmed") > 0.0)
            && let Ok(client) = AdminClient::new(endpoint, options.clone())
            && let Ok(status) = client.get_status().await
        {
            *result = Ok(status);
        }
    });
    join_all(refreshes).await;
}

pub async fn run(
    Arguments {
        explicit_flags,
        mut endpoints,
        waive_store,
        restored_cut,
        safe_to_stop,
        hosts,
        all,
        json,
        selection,
    }: Arguments,
) -> anyhow::Result<()> {
    let selection = selection.select_stores(explicit_flags.contains("endpoints"))?;
    let mut named_stores = selection.list_connections();
    named_stores.retain(|store| store.fleet_endpoint.is_some() && !explicit_flags.contains("endpoint"));
    if safe_to_stop {
        explicit_flags
            .refuse_flag("endpoints", "--safe-to-stop checks --fleet, or the one member at --endpoint")?;
        if !hosts.is_empty() {
            explicit_flags.refuse_flag("endpoint", "--hosts chooses the members")?;
        }
        return check_safe_to_stop(&selection, named_stores.is_empty(), &hosts).await;
    }
    let connection = &selection.connection;
    endpoints = split_endpoint_list(&endpoints);
    if endpoints.is_empty() || (explicit_flags.contains("endpoint") && !explicit_flags.contains("endpoints"))
    {
        endpoints = connection.endpoint.split(',').map(String::from).collect();
    }
    let mut options = connection.build_client_options()?;
    let mut store_options = vec![options.clone(); endpoints.len()];
    if !named_stores.is_empty() {
        endpoints = named_stores.iter().map(|store| store.endpoint.clone()).collect();
        store_options =
            named_stores.iter().map(|store| store.build_client_options()).collect::<Result<_, _>>()?;
        options.expected_store_id = None;
    }
    let queries =
        endpoints.iter().zip(&store_options).map(|(endpoint, options)| query_members(endpoint, options));
    let stores = try_join_all(queries).await?;
    let member_counts = Vec::from_iter(stores.iter().map(|(addresses, _)| addresses.len()));
    let store_count = stores.len();
    let failures: Vec<ExitStatus> =
        stores.iter().filter_map(|(_, results)| find_store_exit_status(results)).collect();
    let leader_queries =
        endpoints.iter().zip(&stores).zip(&store_options).map(async |((endpoint, (_, results)), options)| {
            match store_count {
                1 => Ok(None),
                _ => query_leader(endpoint.trim(), results, options).await,
            }
        });
    let leaders = join_all(leader_queries).await;
    let format_3_nodes = query_format_3_nodes(&stores, &options).await;
    let unchecked_endpoint =
        endpoints.iter().zip(&stores).zip(&leaders).find_map(|((endpoint, (addresses, results)), leader)| {
            if format_3_nodes.iter().any(|(address, _)| addresses.contains(address)) {
                return None;
            }
            let has_timeline = matches!(leader, Ok(Some(_)))
                || results.iter().flatten().any(|status| status.timeline.is_some());
            (!has_timeline || find_store_exit_status(results).is_some()).then(|| endpoint.trim())
        });
    let (endpoints, mut results): (Vec<_>, Vec<_>) =
        stores.into_iter().flat_map(|(addresses, results)| addresses.into_iter().zip(results)).unzip();
    let nodes = endpoints.iter().zip(&results);
    let mut nodes =
        Vec::from_iter(nodes.filter_map(|(endpoint, result)| Some((endpoint.trim(), result.as_ref().ok()?))));
    for (address, leader) in leaders.iter().flatten().flatten() {
        if nodes.iter().all(|(_, status)| get_served_store_id(status) != get_served_store_id(leader)) {
            nodes.push((address, leader));
        }
    }
    nodes.extend(format_3_nodes.iter().map(|(address, status)| (address.trim(), status)));
    let check = async {
        check_unique_stores(&endpoints, &results)?;
        check_member_timelines(&nodes)?;
        if let Some(cut_id) = &restored_cut {
            // A restored member reports no point while it starts, nor while it joins with release 0.3.0.
            let has_known_history = |status: &NodeStatus| {
                status.point.is_some() || matches!(status.state(), NodeState::Following | NodeState::Electing)
            };
            let unreachable_address = endpoints.iter().zip(&results).find_map(|(address, result)| {
                (!result.as_ref().is_ok_and(has_known_history)).then(|| address.trim())
            });
            check_expected_cut(&nodes, unreachable_address, cut_id)?;
        }
        check_restored_cuts(nodes.into_iter(), unchecked_endpoint, &waive_store, &options).await
    }
    .await;
    refresh_unconfirmed_statuses(&endpoints, &mut results, &options).await;
    if named_stores.is_empty() {
        print_statuses(&endpoints, &results, json)?;
    } else {
        summary::print_fleet(
            &summary::group_by_store(&named_stores, &member_counts, &endpoints, &results),
            json,
            all,
        )?;
    }
    // A store that does not serve yet must not get the advice for one that is lost.
    let advice = match check.as_ref().map_err(exit_status::find_exit_status) {
        Err(ExitStatus::DamagedStore) => return check,
        Err(ExitStatus::Refused) => {
            "; a restored store refuses votes and commits until every store answers this check, so start each, and \
             upgrade any of a release before 0.3.0"
        }
        _ => "",
    };
    let unit = if named_stores.is_empty() { "nodes" } else { "stores" };
    match failures.iter().max_by_key(|&&status| status as u8) {
        Some(status) => {
            Err(status
                .with_message(format!("not serving: {} of {store_count} {unit}{advice}", failures.len())))
        }
        None => check.and(leaders.into_iter().try_for_each(|leader| leader.map(drop))),
    }
}
