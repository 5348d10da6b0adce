//! What the commands that list and change the members of a group share.

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};
use xalog_client::{AdminClient, ClientOptions};
use xalog_replication::{
    ReplicationError,
    control::{MemberList, MemberPhase},
    grpc::GrpcTransport,
    protocol::{ControlRequest, Link, Transport},
};

use crate::{arguments::ConnectionArguments, exit_status::ExitStatus};

/// With a shorter timeout, the interval between two polls or two sessions would pass for a recovery.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(1);
/// After the answer of a member that does not lead. A dead machine must not delay the result by the whole `--timeout`.
const LEADER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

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
    endpoint: String,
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

    pub async fn call(&self, request: ControlRequest) -> Result<MemberList> {
        let Self { link, endpoint, timeout: limit, pinned_client } = self;
        // The replication service has no store ID of its own.
        if let Some(client) = pinned_client {
            client.get_status().await.map_err(|error| match error.is_retryable() {
                true => ReplicationError::Unreachable(error.to_string()).into(),
                false => anyhow::Error::from(error),
            })?;
        }
        let result = timeout(*limit, link.run_command(request)).await;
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

/// For a command that concerns one member.
pub(super) fn require_one_address<'a>(connection: &'a ConnectionArguments, flag: &str) -> Result<&'a str> {
    let endpoint = &connection.endpoint;
    if xalog_client::split_endpoint(endpoint).count() > 1 {
        let message = format!("--endpoint is {endpoint}, but {flag} needs the address of one member");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    Ok(endpoint)
}

pub(super) fn find_leader(list: &MemberList) -> Option<&str> {
    list.members.iter().find(|member| member.phase() == MemberPhase::Leading).map(|member| &*member.address)
}

/// The store of `--endpoint`. Another store may have taken the address of a replaced member.
pub(super) struct GroupEndpoint<'a> {
    pub connection: &'a ConnectionArguments,
    /// The latest list from that store, which identifies it while its members change.
    known_list: Mutex<Option<MemberList>>,
}

impl<'a> GroupEndpoint<'a> {
    pub fn new(connection: &'a ConnectionArguments) -> Self {
        Self { connection, known_list: Mutex::default() }
    }

    /// As for a client, most addresses of `--endpoint` must belong to the store of `list`. `answers` are by address.
    fn is_own_list(&self, list: &MemberList, answers: &[(String, MemberList)]) -> bool {
        if let Some(known_list) = &*self.known_list.lock().expect("no holder panics") {
            return known_list.has_same_store(list) == Some(true);
        }
        let is_of_store = |address: &&str| {
            let answer = answers.iter().find(|(source, _)| source == address);
            answer
                .and_then(|(_, answer)| answer.has_same_store(list))
                .unwrap_or(list.contains_address(address))
        };
        let addresses = BTreeSet::from_iter(xalog_client::split_endpoint(&self.connection.endpoint));
        self.connection.store_id.is_some()
            || 2 * addresses.iter().copied().filter(is_of_store).count() > addresses.len()
    }

    /// Asks every address of `--endpoint`, and the leaders that they name. Returns the leader's address and list, or
    /// another member's if no leader answers.
    pub async fn list_members(&self) -> Result<(String, MemberList)> {
        let ask_member = async |address: String| {
            let list = NodeLink::connect_to(self.connection, &address)?
                .call(ControlRequest::ListMembers(()))
                .await?;
            anyhow::Ok((address, list))
        };
        let mut addresses =
            BTreeSet::from_iter(xalog_client::split_endpoint(&self.connection.endpoint).map(String::from));
        let mut calls = FuturesUnordered::from_iter(addresses.iter().cloned().map(ask_member));
        let (mut answers, mut errors) = (Vec::new(), Vec::new());
        let find_best_answer = |answers: &[(String, MemberList)]| {
            let own_answers = answers.iter().filter(|(_, list)| self.is_own_list(list, answers));
            own_answers.max_by_key(|(_, list)| (list.is_from_leader, list.members.len())).cloned()
        };
        while !find_best_answer(&answers).is_some_and(|(_, list)| list.is_from_leader) {
            let answer_timeout = if answers.is_empty() { Duration::MAX } else { LEADER_ANSWER_TIMEOUT };
            match timeout(answer_timeout, calls.next()).await.ok().flatten() {
                None => break,
                Some(Err(error)) => errors.push(error),
                Some(Ok((address, list))) => {
                    let new_leader = find_leader(&list)
                        .map(String::from)
                        .filter(|leader| !list.is_from_leader && addresses.insert(leader.clone()));
                    calls.extend(new_leader.map(ask_member));
                    answers.push((address, list));
                }
            }
        }
        if let Some((address, list)) = find_best_answer(&answers) {
            if !list.members.is_empty() {
                *self.known_list.lock().expect("no holder panics") = Some(list.clone());
            }
            return Ok((address, list));
        }
        match answers.into_iter().max_by_key(|(_, list)| list.members.len()) {
            None => Err(errors.swap_remove(0)),
            Some(answer) if answer.1.members.is_empty() => Ok(answer),
            Some((address, _)) => Err(ReplicationError::Unreachable(format!(
                "{address} answers, but at least half of the addresses of --endpoint {} are not members of its store; list \
                 only its current members, without one that is yet to be added, or pass --store-id",
                self.connection.endpoint
            ))
            .into()),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/membership-changes-have-gaps.md`
    #[test]
    #[should_panic(expected = "the command waits for ever")]
    fn a_series_of_failures_ends_the_wait_if_each_attempt_outlasts_the_timeout() {
        let (mut timer, attempt_duration) = (FailureTimer::new(MIN_RECOVERY_TIME), 2 * MIN_RECOVERY_TIME);
        let has_ended = (0..100).any(|_| {
            timer.error_times = timer
                .error_times
                .map(|(first, latest)| (first - attempt_duration, latest - attempt_duration));
            timer.record_error()
        });
        assert!(has_ended, "the command waits for ever");
    }
}
