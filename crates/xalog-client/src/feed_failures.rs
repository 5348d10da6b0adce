//! Combines the members' failures to continue a change feed from one position.
//!
//! A consumer discards its copy after `HISTORY_EXPIRED`, so that needs the answer of every member that may have the
//! records.

use std::collections::BTreeMap;

use xalog_proto::{ErrorCode, GroupAddresses};

use crate::ClientError;

#[derive(Default)]
pub(crate) struct FeedFailures {
    /// By address, `HISTORY_EXPIRED` or `DATA_CORRUPTED`.
    refusals: BTreeMap<String, ClientError>,
    /// By address, the latest other failure.
    other_failures: BTreeMap<String, ClientError>,
    last_address: String,
}

/// `None` from a member of 0.3.0, and for an endpoint with one address, whose feed reads from no other member.
fn get_members<'a>(error: &'a ClientError, configured: &[String]) -> Option<&'a GroupAddresses> {
    let members = error.get_node_error()?.members.as_deref();
    members.filter(|members| configured.len() > 1 && !members.voter_addresses.is_empty())
}

impl FeedFailures {
    /// Returns `error` if no other member can answer differently.
    pub fn record_failure(&mut self, address: String, error: ClientError) -> Result<(), ClientError> {
        let failures = match error.get_code() {
            Some(ErrorCode::HistoryExpired | ErrorCode::DataCorrupted) => &mut self.refusals,
            code if code == Some(ErrorCode::StaleStore) || error.is_retryable() => &mut self.other_failures,
            _ => return Err(error),
        };
        self.last_address.clone_from(&address);
        failures.insert(address, error);
        Ok(())
    }

    pub fn has_refusal(&self) -> bool {
        !self.refusals.is_empty()
    }

    fn find_stale_store_error(&self, address: &str) -> Option<&ClientError> {
        self.other_failures.get(address).filter(|error| error.get_code() == Some(ErrorCode::StaleStore))
    }

    /// A configured address may be an alias of the one that its member advertises.
    fn has_refused(&self, address: &str, configured: &[String]) -> bool {
        let mut members = self.refusals.values().filter_map(|error| get_members(error, configured));
        self.refusals.contains_key(address) || members.any(|members| members.own_address == address)
    }

    fn may_have_history(&self, address: &str, configured: &[String]) -> bool {
        !self.has_refused(address, configured) && self.find_stale_store_error(address).is_none()
    }

    /// A configured address that fails may be a learner's alias or a former member's. The learners' refusals show that
    /// it does not matter which.
    pub fn list_learners_to_query(&self, configured: &[String]) -> Vec<&String> {
        let has_failed_address = configured.iter().any(|address| {
            self.other_failures.contains_key(address) && self.may_have_history(address, configured)
        });
        let members = self.refusals.values().filter_map(|error| get_members(error, configured));
        members.filter(|_| has_failed_address).flat_map(|members| &members.learner_addresses).collect()
    }

    /// The refusal of every voter and configured learner, or `STALE_STORE` of every address.
    pub fn find_final_refusal(&self, configured: &[String], reported: &[String]) -> Option<ClientError> {
        if configured.iter().chain(reported).all(|address| self.find_stale_store_error(address).is_some()) {
            return self.find_stale_store_error(&configured[0]).cloned();
        }
        let has_refused = |address: &String| self.has_refused(address, configured);
        let has_open_address = configured.iter().any(|address| self.may_have_history(address, configured));
        let is_confirmed = |error| match get_members(error, configured) {
            Some(members) => {
                let may_be_configured = |address: &&String| has_open_address || configured.contains(address);
                let learners = members.learner_addresses.iter().filter(may_be_configured);
                members.voter_addresses.iter().chain(learners).all(has_refused)
            }
            // Any configured address may be a learner's.
            None => {
                !has_open_address
                    && if reported.is_empty() { configured } else { reported }.iter().all(has_refused)
            }
        };
        // A repair can restore damaged records.
        let refusal =
            self.refusals.values().min_by_key(|error| error.get_code() != Some(ErrorCode::DataCorrupted));
        refusal.filter(|_| self.refusals.values().all(is_confirmed)).cloned()
    }

    /// Retryable, unless most of the `configured` addresses have answered `STALE_STORE`.
    pub fn into_timeout_error(mut self, configured: &[String]) -> ClientError {
        let stale_store_errors =
            Vec::from_iter(configured.iter().filter_map(|address| self.find_stale_store_error(address)));
        if 2 * stale_store_errors.len() > configured.len() {
            return stale_store_errors[0].clone();
        }
        self.other_failures.extend(self.refusals);
        let last_error = &self.other_failures[&self.last_address];
        if self.other_failures.values().all(ClientError::is_retryable)
            && last_error.get_code() != Some(ErrorCode::NotLeader)
        {
            return last_error.clone();
        }
        let reasons =
            Vec::from_iter(self.other_failures.iter().map(|(address, error)| format!("{address}: {error}")));
        let reason = format!("no member serves the change feed ({})", reasons.join("; "));
        ClientError::NotSent { endpoint: configured.join("+").into(), reason: reason.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_node_error(code: ErrorCode, retryable: bool) -> ClientError {
        ClientError::Node(xalog_proto::Error { code: code.into(), retryable, ..Default::default() }.into())
    }

    #[test]
    fn expiry_without_a_member_list_needs_the_refusal_of_every_configured_address() {
        let (configured, mut failures) = (["voter", "learner"].map(String::from), FeedFailures::default());
        for (address, code, is_final) in [
            ("voter", ErrorCode::HistoryExpired, false),
            ("learner", ErrorCode::Unavailable, false),
            ("learner", ErrorCode::HistoryExpired, true),
        ] {
            let error = create_node_error(code, code == ErrorCode::Unavailable);
            failures.record_failure(address.into(), error).unwrap();
            assert_eq!(failures.find_final_refusal(&configured, &configured[..1]).is_some(), is_final);
        }
    }

    #[test]
    fn not_leader_at_the_timeout_is_reported_as_not_sent() {
        let mut failures = FeedFailures::default();
        failures.record_failure("voter".into(), create_node_error(ErrorCode::NotLeader, true)).unwrap();
        assert!(matches!(failures.into_timeout_error(&["voter".into()]), ClientError::NotSent { .. }));
    }
}
