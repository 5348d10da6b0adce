//! Repeats a resumable command that a change of leader has interrupted.
//!
//! A member that steps down fails calls with several errors, which other faults cause too. So the stores are asked
//! whether they have started a new incarnation.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::timeout;
use xalog_client::{Client, ClientOptions, split_endpoint};
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};

use crate::exit_status::{ExitStatus, find_exit_status};

const MAX_ATTEMPT_COUNT: usize = 5;

/// What a store's leader has last reported.
struct KnownStore {
    point: HistoryPoint,
    /// The configured addresses and those of the members, because the configured ones may all stop.
    endpoint: String,
}

/// One of the endpoints, as an attempt must use it.
pub struct AttemptStore {
    pub endpoint: String,
    /// Set from the second attempt on, whose `endpoint` may have more addresses than the store has members.
    pub store_id: Option<[u8; 16]>,
}

/// `None` unless a member serves within `connect_timeout`, and has the point of `previous`.
async fn find_store(
    endpoint: &str,
    options: &ClientOptions,
    previous: Option<&KnownStore>,
) -> Option<KnownStore> {
    let mut options = options.clone();
    if let Some(KnownStore { point, .. }) = previous {
        (options.expected_store_id, options.known_point) =
            (Some(point.store_id.clone()), Some(point.clone()));
        // A single node refuses connections while it restarts.
        options.wait_for_ready = true;
    }
    let connect_timeout = options.connect_timeout;
    let client = Client::new(previous.map_or(endpoint, |store| &store.endpoint), options).ok()?;
    let response = timeout(connect_timeout, client.get_store_info(GetStoreInfoRequest::default()));
    let info = response.await.ok()?.ok()?;
    let addresses: BTreeSet<&str> =
        split_endpoint(endpoint).chain(info.member_addresses.iter().map(String::as_str)).collect();
    Some(KnownStore { point: info.point?, endpoint: Vec::from_iter(addresses).join("+") })
}

/// Calls `run_attempt`, and again if it fails while one of `endpoints` gets a new leader. Its arguments are the
/// attempt's index and `endpoints`, which have the addresses of all members from the second attempt on.
pub async fn repeat_after_leader_change(
    endpoints: &[(&str, ClientOptions)],
    run_attempt: impl AsyncFn(usize, Vec<AttemptStore>) -> Result<()>,
) -> Result<()> {
    let mut stores =
        join_all(endpoints.iter().map(|(endpoint, options)| find_store(endpoint, options, None))).await;
    let mut attempt_index = 0;
    loop {
        let choose_endpoint = |((endpoint, _), store): (&(&str, _), &Option<KnownStore>)| match store {
            Some(store) if attempt_index > 0 => AttemptStore {
                endpoint: store.endpoint.clone(),
                store_id: store.point.store_id[..].try_into().ok(),
            },
            _ => AttemptStore { endpoint: endpoint.to_string(), store_id: None },
        };
        let attempt_endpoints = endpoints.iter().zip(&stores).map(choose_endpoint).collect();
        let Err(error) = run_attempt(attempt_index, attempt_endpoints).await else { return Ok(()) };
        if !matches!(
            find_exit_status(&error),
            ExitStatus::Refused
                | ExitStatus::Retryable
                | ExitStatus::Unreachable
                | ExitStatus::OutcomeUnknown
        ) {
            return Err(error);
        }
        let check_store = async |((endpoint, options), store): (&(&str, _), &mut Option<KnownStore>)| {
            let store = store.as_mut()?;
            let current_store = find_store(endpoint, options, Some(store)).await?;
            let has_changed = current_store.point.incarnation != store.point.incarnation;
            *store = current_store;
            has_changed.then(|| endpoint.to_string())
        };
        let results = join_all(endpoints.iter().zip(&mut stores).map(check_store)).await;
        let Some(endpoint) = results.into_iter().flatten().next() else { return Err(error) };
        attempt_index += 1;
        if attempt_index == MAX_ATTEMPT_COUNT {
            return Err(ExitStatus::Retryable.with_message(format!(
                "a change of leader has interrupted each of {MAX_ATTEMPT_COUNT} attempts, last at {endpoint}; repeating \
                 the command resumes it: {error:#}"
            )));
        }
        eprintln!("note: resuming, because {endpoint} has changed its leader or restarted");
    }
}
