//! Polls the diagnostics of a fleet's stores.

mod report;

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use tokio::time::{MissedTickBehavior, interval, timeout};
use xalog_client::{AdminClient, ClientError, ClientOptions, split_endpoint};
use xalog_proto::{Diagnostics, GetDiagnosticsRequest, NodeState};

use self::report::Report;
use crate::{
    arguments::parse_duration,
    fleet::{FleetArguments, FleetResults},
};

/// A member that is down must not delay the other stores' rows for the whole `--timeout`.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// Show the slowest members and the most contended keys of the last 5 to 10 seconds
///
/// On a terminal it refreshes until it is interrupted; otherwise it prints one report. If a store has not answered
/// for the last report, the others are still shown, and the exit status is not 0.
#[derive(Args)]
pub struct Arguments {
    /// Show at most this many members, and this many keys
    #[arg(long, value_name = "COUNT", default_value = "15", value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Print this many reports; 0 repeats until an interrupt
    #[arg(long, value_name = "COUNT")]
    count: Option<u64>,
    /// Time between two reports
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_interval)]
    interval: Duration,
    /// Print the keys of typed records as their tuples, such as sailing/(7)
    #[arg(long)]
    records: bool,
    /// Print each report as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

fn parse_interval(text: &str) -> Result<Duration, String> {
    let interval = parse_duration(text).map_err(|error| error.to_string())?;
    (interval >= MIN_INTERVAL)
        .then_some(interval)
        .ok_or_else(|| format!("expected at least {MIN_INTERVAL:?}"))
}

/// Keeps its connections between reports.
struct StorePoller<'a> {
    endpoint: &'a str,
    options: ClientOptions,
    /// By address: those of `endpoint`, and the latest leader.
    clients: BTreeMap<String, AdminClient>,
}

impl<'a> StorePoller<'a> {
    fn new(endpoint: &'a str, options: ClientOptions) -> Result<Self, ClientError> {
        let connect = |address: &str| Ok((address.into(), AdminClient::new(address, options.clone())?));
        Ok(Self {
            endpoint,
            clients: split_endpoint(endpoint).map(connect).collect::<Result<_, ClientError>>()?,
            options,
        })
    }

    /// Returns the leader's answer, or else that of a member that knows the leader, or else any.
    async fn ask_members(&self, request: GetDiagnosticsRequest) -> Result<Diagnostics, ClientError> {
        let time_limit = self.options.request_timeout.min(ANSWER_TIMEOUT);
        let calls = self.clients.iter().map(async |(address, client)| {
            timeout(time_limit, client.get_diagnostics(request)).await.unwrap_or_else(|_| {
                let reason = format!("no answer within {time_limit:?}").into();
                Err(ClientError::NotSent { endpoint: address.as_str().into(), reason })
            })
        });
        let get_rank = |result: &Result<Diagnostics, ClientError>| match result {
            Ok(answer) => Some((
                answer.state() == NodeState::Serving,
                answer.is_from_leader,
                !answer.leader_address.is_empty(),
            )),
            Err(_) => None,
        };
        // A refusal says more than a member that is down.
        let has_refused =
            |result: &Result<_, ClientError>| result.as_ref().is_err_and(|error| !error.is_retryable());
        let results = join_all(calls).await.into_iter();
        results
            .max_by_key(|result| (get_rank(result), has_refused(result)))
            .expect("an endpoint has an address")
    }

    async fn poll_store(&mut self, request: GetDiagnosticsRequest) -> Result<Diagnostics, ClientError> {
        let answer = self.ask_members(request).await?;
        if answer.leader_address.is_empty() || self.clients.contains_key(&answer.leader_address) {
            return Ok(answer);
        }
        self.clients
            .retain(|address, _| split_endpoint(self.endpoint).any(|configured| configured == address));
        let client = AdminClient::new(&answer.leader_address, self.options.clone())?;
        self.clients.insert(answer.leader_address, client);
        self.ask_members(request).await
    }
}

pub async fn run(
    Arguments { limit, count, interval: period, records, json, fleet }: Arguments,
) -> Result<()> {
    let pollers =
        fleet.list_stores()?.into_iter().map(|(endpoint, options)| StorePoller::new(endpoint, options));
    let mut pollers = pollers.collect::<Result<Vec<_>, _>>()?;
    let is_live = io::stdout().is_terminal() && !json && count.is_none();
    let (mut ticker, mut report_count) = (interval(period), 0);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticker.tick().await;
        let request = GetDiagnosticsRequest { key_limit: limit };
        let polls =
            pollers.iter_mut().map(async |poller| (poller.endpoint, poller.poll_store(request).await));
        let results = FleetResults(join_all(polls).await);
        let report = Report::new(&results, limit as usize, records);
        if json { report.print_json() } else { report.print_tables(is_live) }?;
        report_count += 1;
        if !is_live && report_count == count.unwrap_or(1) {
            return results.check_complete();
        }
    }
}
