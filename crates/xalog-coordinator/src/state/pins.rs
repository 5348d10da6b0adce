//! Which store belongs at each endpoint that a coordinator has used.

use serde::{Deserialize, Serialize};
use xalog_client::split_endpoint;

use crate::{StoreKey, state::epochs::EpochHistory};

/// A store keeps its pin when its endpoint gains or loses members.
pub(crate) fn shares_address(left: &str, right: &str) -> bool {
    split_endpoint(left).any(|address| split_endpoint(right).any(|other| other == address))
}

/// A listed endpoint that has not answered. The log may be a copy from before its answer, so the endpoint may serve
/// an unknown participant of the epochs that have listed it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct UnansweredEndpoint {
    endpoint: String,
    first_epoch: u64,
    /// The first epoch that has not listed it.
    end_epoch: Option<u64>,
}

/// Encoded with postcard in the decision log.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PinTable {
    /// A store keeps its earlier endpoints, which may be other names of the same node.
    pins: Vec<(String, StoreKey)>,
    unanswered_endpoints: Vec<UnansweredEndpoint>,
}

impl PinTable {
    pub fn new(pins: Vec<(String, StoreKey)>) -> Self {
        Self { pins, unanswered_endpoints: Vec::new() }
    }

    /// For `epochs` that have not recorded their endpoints, and so may have listed any. The entry never answers.
    pub fn with_unknown_endpoint(mut self, epochs: &EpochHistory) -> Self {
        self.unanswered_endpoints.push(UnansweredEndpoint {
            endpoint: String::new(),
            first_epoch: epochs.get_first_epoch(),
            end_epoch: Some(epochs.get_last_epoch().saturating_add(1)),
        });
        self
    }

    fn list_pinned_stores(&self, endpoint: &str) -> impl Iterator<Item = StoreKey> {
        self.pins.iter().filter(|(pinned, _)| shares_address(pinned, endpoint)).map(|&(_, key)| key)
    }

    /// `None` if `endpoint` has no pin, or has addresses of several stores.
    pub fn find_only_store(&self, endpoint: &str) -> Option<StoreKey> {
        let mut keys = self.list_pinned_stores(endpoint);
        keys.next().filter(|&first_key| keys.all(|key| key == first_key))
    }

    /// Starts the last of `epochs`. If `is_repinning`, a pinned endpoint may serve an unknown store too.
    pub fn start_epoch(
        &mut self,
        epochs: &EpochHistory,
        endpoints: &[&str],
        retired_keys: &[StoreKey],
        is_repinning: bool,
    ) {
        let epoch = epochs.get_last_epoch();
        self.pins.retain(|(_, key)| !retired_keys.contains(key));
        let mut new_endpoints = endpoints.to_vec();
        new_endpoints.retain(|endpoint| is_repinning || self.list_pinned_stores(endpoint).next().is_none());
        for unanswered in self.unanswered_endpoints.iter_mut().filter(|each| each.end_epoch.is_none()) {
            // A start that was interrupted before its epoch was recorded may have had a faster clock.
            unanswered.first_epoch = unanswered.first_epoch.min(epoch);
            match new_endpoints.iter().position(|endpoint| *endpoint == unanswered.endpoint) {
                Some(index) => _ = new_endpoints.remove(index),
                None => unanswered.end_epoch = Some(epoch),
            }
        }
        self.unanswered_endpoints
            .retain(|each| each.end_epoch.is_none_or(|end| end > epochs.get_first_epoch()));
        self.unanswered_endpoints.extend(new_endpoints.into_iter().map(|endpoint| UnansweredEndpoint {
            endpoint: endpoint.into(),
            first_epoch: epoch,
            end_epoch: None,
        }));
    }

    /// The endpoints of the latest epoch that have no pin.
    pub fn list_unpinned_endpoints(&self) -> Vec<String> {
        let listed = self.unanswered_endpoints.iter().filter(|each| each.end_epoch.is_none());
        let unpinned = listed.filter(|each| self.list_pinned_stores(&each.endpoint).next().is_none());
        unpinned.map(|each| each.endpoint.clone()).collect()
    }

    /// Whether `epoch` has listed an endpoint that has not answered, and that the latest epoch may not scan.
    pub fn may_lack_participant(&self, epoch: u64) -> bool {
        let has_listed = |each: &UnansweredEndpoint| {
            each.end_epoch.is_some_and(|end| (each.first_epoch..end).contains(&epoch))
        };
        self.unanswered_endpoints.iter().any(has_listed)
    }

    /// Refuses store `key` at `endpoint` if another store belongs there, or if it belongs at another of
    /// `listed_endpoints` and so may be a copy.
    pub fn check_store(
        &self,
        endpoint: &str,
        key: StoreKey,
        listed_endpoints: &[&str],
    ) -> Result<(), String> {
        let is_pinned_at = |endpoint: &str| self.list_pinned_stores(endpoint).any(|pinned| pinned == key);
        if is_pinned_at(endpoint) {
            Ok(())
        } else if let Some(pinned_key) = self.list_pinned_stores(endpoint).next() {
            Err(format!(
                "{endpoint} serves store {key}, but the decision log has store {pinned_key} there; \
                 restore that store, or retire it, or repin the endpoints"
            ))
        } else if let Some(pinned_endpoint) = listed_endpoints.iter().find(|listed| is_pinned_at(listed)) {
            Err(format!(
                "{endpoint} serves store {key}, but the decision log has that store at {pinned_endpoint}; \
                 list only one of the two, or repin the endpoints"
            ))
        } else {
            Ok(())
        }
    }

    /// Takes the addresses of `endpoint` from any other store.
    pub fn pin_store(&mut self, endpoint: &str, key: StoreKey) {
        self.unanswered_endpoints.retain(|unanswered| unanswered.endpoint != endpoint);
        self.pins.retain_mut(|(pinned, pinned_key)| {
            if *pinned_key == key {
                return !shares_address(pinned, endpoint);
            }
            let other_addresses = split_endpoint(pinned).filter(|address| !shares_address(address, endpoint));
            *pinned = other_addresses.collect::<Vec<_>>().join("+");
            !pinned.is_empty()
        });
        self.pins.push((endpoint.into(), key));
        self.pins.sort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_of_a_replaced_member_can_pass_to_another_store() {
        let [first, second, third] = [1, 2, 3].map(|byte| StoreKey([byte; 8]));
        let mut table = PinTable::new(vec![("a:1+b:1+c:1".into(), first), ("d:1+e:1+f:1".into(), second)]);
        table.check_store("c:1+d:1+e:1", second, &[]).unwrap();
        table.pin_store("c:1+d:1+e:1", second);
        table.check_store("a:1+b:1+g:1", third, &[]).unwrap_err();
        table.check_store("c:1", first, &[]).unwrap_err();
        table.check_store("f:1", third, &[]).unwrap();
    }
}
