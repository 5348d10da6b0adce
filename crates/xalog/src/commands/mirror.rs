//! Running a mirror, and changing a store's mirrors.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use xalog_client::{AdminClient, ClientOptions};
use xalog_engine::{Environment, LOG_DIRECTORY_NAME};
use xalog_log::{IDENTITY_FILE_NAME, Identity, StoreId, metadata_file};
use xalog_replication::{
    MirrorError, drop_mirrors_offline,
    grpc::GrpcTransport,
    promote_mirror,
    protocol::{Link, MirrorPhase, MirrorSummary, Request, Transport},
};
use xalog_server::{MirrorOptions, run_mirror};

use super::daemon::{DaemonArguments, ListenAddress, ListenOptions};
use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    file_system_check::{FileSystemArguments, check_file_systems},
    linked_directories::claim_linked_directories,
    output::{escape_bytes, print_line, print_table},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// With a shorter timeout, the interval between two polls or two sessions would pass for a recovery.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(1);

/// Keeps the host's name, which the store records and a TLS certificate must match.
pub fn parse_mirror_address(text: &str) -> Result<String, String> {
    let address = text.trim();
    ClientOptions::default()
        .build_transport(address)
        .map(|_| address.into())
        .map_err(|_| "expected HOST:PORT".into())
}

/// Keep a synchronous copy of one node's log, until SIGTERM or SIGINT
#[derive(Args)]
pub struct Arguments {
    /// A mirror's directory; a missing or empty one becomes a new mirror
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Address for gRPC; port 0 takes a free one
    #[arg(long, env = "XALOG_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7430")]
    listen: ListenAddress,
    #[command(flatten)]
    file_system: FileSystemArguments,
    #[command(flatten)]
    daemon: DaemonArguments,
}

pub fn run(Arguments { data_directory, listen, file_system, daemon }: Arguments) -> Result<()> {
    daemon.run(async |announce, shutdown| {
        let ListenOptions { listen_address, metrics_address, tls } = daemon.build_listen_options(&listen)?;
        check_file_systems(&data_directory, listen_address, &file_system)?;
        claim_linked_directories(&data_directory)?;
        let options = MirrorOptions { data_directory, listen_address, metrics_address, tls };
        Ok(run_mirror(options, announce, shutdown).await?)
    })
}

fn describe_remaining(addresses: &[String]) -> String {
    match addresses {
        [] => "the store has no mirror now; `xalog serve --mirror` or `xalog add-mirror` adds one".into(),
        _ => format!("`xalog serve` starts once it has heard from {}", addresses.join(" and ")),
    }
}

/// Make a stopped mirror's directory the node's data directory, for `xalog serve`
///
/// The node that it replaces can acknowledge nothing more, unless it reaches a mirror that is dropped
/// here. Do not start a copy of this directory as a mirror again.
#[derive(Args)]
pub struct PromoteArguments {
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Go on without this other mirror; records that only it confirmed are lost
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_mirror_address)]
    drop_mirror: Vec<String>,
    /// Required with --drop-mirror: confirms that the old node is stopped and cannot start again
    #[arg(long, requires = "drop_mirror")]
    accept_split_brain_risk: bool,
}

pub async fn run_promote(arguments: PromoteArguments) -> Result<()> {
    let PromoteArguments { data_directory, drop_mirror, accept_split_brain_risk } = arguments;
    claim_linked_directories(&data_directory)?;
    let (store_id, tip, remaining) =
        promote_mirror(&Environment::from_os(), &data_directory, &drop_mirror, accept_split_brain_risk)?;
    let (sequence, remaining) = (tip.sequence, describe_remaining(&remaining));
    Ok(print_line(format_args!("promoted the mirror of store {store_id} at record {sequence}; {remaining}"))?)
}

pub(super) struct NodeLink {
    link: Link,
    pub endpoint: String,
    timeout: Duration,
    /// Set with `--store-id`. An address may be another store's even if the endpoint's others are not.
    pinned_client: Option<AdminClient>,
}

impl NodeLink {
    pub fn connect_to(connection: &ConnectionArguments, endpoint: &str) -> Result<Self> {
        let options = connection.build_client_options()?;
        let pinned_client =
            connection.store_id.map(|_| AdminClient::new(endpoint, options.clone())).transpose()?;
        let link = Link::new(GrpcTransport(options).connect(endpoint)?, 0);
        Ok(Self { link, endpoint: endpoint.into(), timeout: connection.timeout, pinned_client })
    }

    pub fn connect(connection: &ConnectionArguments) -> Result<Self> {
        Self::connect_to(connection, &connection.endpoint)
    }

    pub async fn call(&self, request: Request) -> Result<Vec<MirrorSummary>> {
        let Self { link, endpoint, timeout: limit, pinned_client } = self;
        // The replication service has no store ID of its own.
        if let Some(client) = pinned_client {
            client.get_status().await.map_err(|error| match error.is_retryable() {
                true => MirrorError::Unreachable(error.to_string()).into(),
                false => anyhow::Error::from(error),
            })?;
        }
        let result = timeout(*limit, link.call_for_mirrors(request)).await;
        let result = result.map_err(|_| {
            ExitStatus::OutcomeUnknown.with_message(format!("{endpoint} did not answer within {limit:?}"))
        })?;
        result.with_context(|| format!("node {endpoint}"))
    }

    async fn find_mirror(&self, address: &str) -> Result<Option<MirrorSummary>> {
        Ok(self.call(Request::ListMirrors).await?.into_iter().find(|mirror| mirror.address == address))
    }
}

/// The replication service has no store ID of its own, so `--store-id` is checked beforehand.
pub async fn check_store_id(connection: &ConnectionArguments) -> Result<()> {
    if connection.store_id.is_some() {
        connection.create_admin_client()?.get_status().await?;
    }
    Ok(())
}

fn format_phase(phase: MirrorPhase) -> &'static str {
    match phase {
        MirrorPhase::Awaited => "awaited",
        MirrorPhase::Unreachable => "unreachable",
        MirrorPhase::CatchingUp => "catching_up",
        MirrorPhase::Counting => "counting",
        MirrorPhase::Dropping => "dropping",
        MirrorPhase::Leading => "leading",
        MirrorPhase::Starting => "starting",
    }
}

/// Asks every address of `endpoint`, and returns the first list that has entries. A joining member may fail.
pub(super) async fn list_mirrors(
    connection: &ConnectionArguments,
    endpoint: &str,
) -> Result<Vec<MirrorSummary>> {
    let ask_node =
        async |address: &str| NodeLink::connect_to(connection, address)?.call(Request::ListMirrors).await;
    let mut answers = FuturesUnordered::from_iter(xalog_client::split_endpoint(endpoint).map(ask_node));
    let mut fallback = None;
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(mirrors) if !mirrors.is_empty() => return Ok(mirrors),
            Err(_) if fallback.is_some() => {}
            answer => fallback = Some(answer),
        }
    }
    fallback.expect("split_endpoint returns at least one address")
}

pub(super) fn find_leader(members: &[MirrorSummary]) -> Option<&str> {
    members.iter().find(|member| member.phase == MirrorPhase::Leading).map(|member| &*member.address)
}

/// List a node's mirrors, or the members of a group
#[derive(Args)]
pub struct ListArguments {
    /// Print one JSON object for each mirror
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_list(ListArguments { json, connection }: ListArguments) -> Result<()> {
    let mut rows = Vec::new();
    let mut mirrors = list_mirrors(&connection, &connection.endpoint).await?;
    // Only the leader knows why a member does not count.
    if let Some(leader) = find_leader(&mirrors)
        && let Ok(members) = list_mirrors(&connection, leader).await
    {
        mirrors = members;
    }
    for mirror in mirrors {
        let MirrorSummary { address, phase, lag_record_count, last_error } = mirror;
        let state = format_phase(phase);
        if json {
            print_line(
                json!({ "address": address, "state": state, "lag_records": lag_record_count, "error": last_error }),
            )?;
        }
        let error = escape_bytes(last_error.unwrap_or_default().as_bytes());
        rows.push([address, state.into(), lag_record_count.to_string(), error]);
    }
    match (json, rows.is_empty()) {
        (true, _) => Ok(()),
        (false, true) => Ok(print_line("no mirrors")?),
        (false, false) => Ok(print_table(["MIRROR", "STATE", "LAG", "ERROR"], &rows)?),
    }
}

/// Limits the wait for a copy that keeps failing, but not for a large one. A failed session starts again at once, and its
/// handshake clears the error. So only a whole `timeout` without an error ends a series of failures.
pub(super) struct FailureTimer {
    timeout: Duration,
    /// Of the first and the latest error of the series.
    error_times: Option<(Instant, Instant)>,
}

impl FailureTimer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, error_times: None }
    }

    /// Returns whether the series of failures has lasted longer than `timeout`.
    pub fn record_error(&mut self) -> bool {
        let now = Instant::now();
        let series = self
            .error_times
            .filter(|(_, latest_time)| now - *latest_time <= self.timeout.max(MIN_RECOVERY_TIME));
        let first_time = series.map_or(now, |(first_time, _)| first_time);
        self.error_times = Some((first_time, now));
        now - first_time > self.timeout
    }
}

/// Add a mirror to a running node, and wait until it counts
///
/// The node keeps serving while the mirror catches up, and remembers it from then on. Add it to
/// `xalog serve --mirror` as well: a disk that is rolled back to before this command does not know of it.
#[derive(Args)]
pub struct AddArguments {
    /// Where `xalog mirror` listens, as the node reaches it
    #[arg(value_name = "HOST:PORT", value_parser = parse_mirror_address)]
    address: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_add(AddArguments { address, connection }: AddArguments) -> Result<()> {
    let node = NodeLink::connect(&connection)?;
    node.call(Request::AddMirror { address: address.clone() }).await?;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let mut failure_timer = FailureTimer::new(connection.timeout);
    loop {
        let mirrors = node.call(Request::ListMirrors).await?;
        let mirror = mirrors.iter().find(|mirror| mirror.address == address);
        let mirror = mirror
            .with_context(|| format!("the node restarted or dropped {address} before it had caught up"))?;
        if mirror.phase == MirrorPhase::Counting {
            spinner.finish_and_clear();
            return Ok(print_line(format_args!("mirror {address} has caught up and counts"))?);
        }
        // Every other mirror must record the new one first.
        if let Some(MirrorSummary { address: other, last_error, .. }) =
            mirrors.iter().find(|mirror| mirror.phase == MirrorPhase::Unreachable)
            && failure_timer.record_error()
        {
            let reason = last_error.as_deref().unwrap_or_default();
            let message =
                format!("{address} cannot count yet, but the node keeps trying; mirror {other}: {reason}");
            return Err(ExitStatus::Retryable.with_message(message));
        }
        spinner.set_message(format!("catching up; {} records behind", mirror.lag_record_count));
        spinner.tick();
        sleep(POLL_INTERVAL).await;
    }
}

/// Go on without a mirror
///
/// Works on a running node, on one that waits for the mirror at startup, and with --data-directory
/// on a stopped one. If the node's own disk was lost too, records that only this mirror confirmed
/// are lost. Remove the mirror from `xalog serve --mirror` as well, and empty its directory.
#[derive(Args)]
pub struct DropArguments {
    /// As `xalog mirrors` prints them
    #[arg(value_name = "HOST:PORT", required = true, value_parser = parse_mirror_address)]
    addresses: Vec<String>,
    /// The directory of a stopped node, in place of --endpoint
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Required for the last mirror, and while this node replaces another: confirms that no mirror was
    /// promoted, and that no other node serves this store or can start again. Otherwise both would
    /// acknowledge writes
    #[arg(long)]
    accept_split_brain_risk: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Fails if `data_directory` holds another store. A directory without one belongs to any, as it does online.
fn check_directory_store_id(data_directory: &Path, expected_id: StoreId) -> Result<()> {
    let path = data_directory.join(LOG_DIRECTORY_NAME).join(IDENTITY_FILE_NAME);
    match metadata_file::read::<Identity>(&*Environment::from_os().file_system, &path)? {
        Some(Identity { store_id, .. }) if store_id != expected_id => Err(ExitStatus::DamagedStore
            .with_message(format!(
                "{data_directory:?} holds store {store_id}, but --store-id is {expected_id}"
            ))),
        _ => Ok(()),
    }
}

pub async fn run_drop(arguments: DropArguments) -> Result<()> {
    let DropArguments { addresses, data_directory, accept_split_brain_risk, connection } = arguments;
    let dropped = addresses.join(" and ");
    if let Some(directory) = data_directory {
        connection
            .store_id
            .iter()
            .try_for_each(|store_id| check_directory_store_id(&directory, StoreId(*store_id)))?;
        claim_linked_directories(&directory)?;
        let remaining =
            drop_mirrors_offline(&Environment::from_os(), &directory, &addresses, accept_split_brain_risk)?;
        let remaining =
            remaining.map_or(String::new(), |remaining| format!("; {}", describe_remaining(&remaining)));
        return Ok(print_line(format_args!("dropped {dropped}{remaining}"))?);
    }
    let node = NodeLink::connect(&connection)?;
    for address in &addresses {
        let request = Request::DropMirror {
            address: address.clone(),
            accepts_split_brain_risk: accept_split_brain_risk,
        };
        node.call(request).await?;
    }
    let deadline = Instant::now() + connection.timeout;
    for address in &addresses {
        while node.find_mirror(address).await?.is_some() {
            if Instant::now() > deadline {
                let message = format!(
                    "{address} no longer counts, but stays listed until another mirror has caught up"
                );
                return Err(ExitStatus::Retryable.with_message(message));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(print_line(format_args!("dropped {dropped}"))?)
}
