//! Combines the members' failures to continue a change feed from one position.
//!
//! A consumer discards its copy after `HISTORY_EXPIRED`, so that needs the answer of every member that may have the
//! records.

use std::collections::{BTreeMap, BTreeSet};

use xalog_proto::ErrorCode;

use crate::ClientError;

#[derive(Default)]
pub(crate) struct FeedFailures {
    /// By address, `HISTORY_EXPIRED` or `DATA_CORRUPTED`.
    refusals: BTreeMap<String, ClientError>,
    /// By address, the latest other failure.
    other_failures: BTreeMap<String, ClientError>,
    last_address: String,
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

    fn find_stale_store_error(&self, address: &str) -> Option<&ClientError> {
        self.other_failures.get(address).filter(|error| error.get_code() == Some(ErrorCode::StaleStore))
    }

    /// The refusal of every voter and configured learner, or `STALE_STORE` of every address.
    pub fn find_final_refusal(&self, configured: &[String], reported: &[String]) -> Option<ClientError> {
        if configured.iter().chain(reported).all(|address| self.find_stale_store_error(address).is_some()) {
            return self.find_stale_store_error(&configured[0]).cloned();
        }
        let (mut required, mut refused) = (BTreeSet::new(), BTreeSet::from_iter(self.refusals.keys()));
        for error in self.refusals.values() {
            let members = error.get_node_error().and_then(|error| error.members.as_ref());
            match members.filter(|members| configured.len() > 1 && !members.voter_addresses.is_empty()) {
                Some(members) => {
                    // The configured address may be an alias of the one that the member advertises.
                    refused.insert(&members.own_address);
                    required.extend(&members.voter_addresses);
                    required.extend(
                        members.learner_addresses.iter().filter(|address| configured.contains(address)),
                    );
                }
                None => required.extend(if reported.is_empty() { configured } else { reported }),
            }
        }
        // A repair can restore damaged records.
        let refusal =
            self.refusals.values().min_by_key(|error| error.get_code() != Some(ErrorCode::DataCorrupted));
        refusal.filter(|_| required.is_subset(&refused)).cloned()
    }

    /// Retryable, unless most of the `configured` addresses have answered `STALE_STORE`.
    pub fn into_timeout_error(mut self, configured: &[String]) -> ClientError {
        let stale_store_errors =
            Vec::from_iter(configured.iter().filter_map(|address| self.find_stale_store_error(address)));
        if 2 * stale_store_errors.len() > configured.len() {
            return stale_store_errors[0].clone();
        }
        self.other_failures.extend(self.refusals);
        if self.other_failures.values().all(ClientError::is_retryable) {
            return self.other_failures[&self.last_address].clone();
        }
        let reasons =
            Vec::from_iter(self.other_failures.iter().map(|(address, error)| format!("{address}: {error}")));
        let reason = format!("no member serves the change feed ({})", reasons.join("; "));
        ClientError::NotSent { endpoint: configured.join("+").into(), reason: reason.into() }
    }
}
