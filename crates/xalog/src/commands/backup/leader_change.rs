//! Repeats a resumable command that a change of leader has interrupted.
//!
//! A member that steps down fails calls with several errors, which other faults cause too. So the stores are asked
//! whether they have started a new incarnation.

use anyhow::Result;
use futures::future::join_all;
use tokio::time::timeout;
use xalog_client::{Client, ClientOptions};
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};

use crate::exit_status::{ExitStatus, find_exit_status};

const MAX_ATTEMPT_COUNT: usize = 5;

/// `None` unless a member serves within `connect_timeout`, and has `known_point`.
async fn find_point(
    endpoint: &str,
    options: &ClientOptions,
    known_point: Option<HistoryPoint>,
) -> Option<HistoryPoint> {
    let client = Client::new(endpoint, ClientOptions { known_point, ..options.clone() }).ok()?;
    let response = timeout(options.connect_timeout, client.get_store_info(GetStoreInfoRequest::default()));
    response.await.ok()?.ok()?.point
}

/// Calls `run_attempt` with the attempt's index, and again if it fails while one of `endpoints` gets a new leader.
pub async fn repeat_after_leader_change(
    endpoints: &[&str],
    options: &ClientOptions,
    run_attempt: impl AsyncFn(usize) -> Result<()>,
) -> Result<()> {
    let mut points = join_all(endpoints.iter().map(|endpoint| find_point(endpoint, options, None))).await;
    let mut attempt_index = 0;
    loop {
        let Err(error) = run_attempt(attempt_index).await else { return Ok(()) };
        if !matches!(
            find_exit_status(&error),
            ExitStatus::Refused
                | ExitStatus::Retryable
                | ExitStatus::Unreachable
                | ExitStatus::OutcomeUnknown
        ) {
            return Err(error);
        }
        let check_store = async |(endpoint, point): (&&str, &mut Option<HistoryPoint>)| {
            let point = point.as_mut()?;
            let current_point = find_point(endpoint, options, Some(point.clone())).await?;
            let has_changed = current_point.incarnation != point.incarnation;
            *point = current_point;
            has_changed.then(|| endpoint.to_string())
        };
        let results = join_all(endpoints.iter().zip(&mut points).map(check_store)).await;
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
