//! Listing the members of a group, and what the commands that change them share.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tokio::time::{Instant, timeout};
use xalog_client::{AdminClient, ClientOptions};
use xalog_replication::{
    MirrorError,
    grpc::GrpcTransport,
    protocol::{Link, MirrorPhase, MirrorSummary, Request, Transport},
};

use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    output::{escape_bytes, print_line, print_table},
};

/// With a shorter timeout, the interval between two polls or two sessions would pass for a recovery.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(1);

/// Keeps the host's name, which the store records and a TLS certificate must match.
pub fn parse_member_address(text: &str) -> Result<String, String> {
    let address = text.trim();
    ClientOptions::default()
        .build_transport(address)
        .map(|_| address.into())
        .map_err(|_| "expected HOST:PORT".into())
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

/// List the members of a group
#[derive(Args)]
pub struct ListArguments {
    /// Print one JSON object for each member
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
