//! Which store belongs at each endpoint that a coordinator has used.

use serde::{Deserialize, Serialize};
use xalog_client::split_endpoint;

use crate::StoreKey;

/// A store keeps its pin when its endpoint gains or loses members.
pub(crate) fn shares_address(left: &str, right: &str) -> bool {
    split_endpoint(left).any(|address| split_endpoint(right).any(|other| other == address))
}

/// Encoded with postcard in the decision log.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PinTable {
    /// A store keeps its earlier endpoints, which may be other names of the same node.
    pins: Vec<(String, StoreKey)>,
    /// Of the latest epoch. They may serve a participant that an old or replaced log does not know.
    pub unanswered_endpoints: Vec<String>,
}

impl PinTable {
    pub fn new(pins: Vec<(String, StoreKey)>) -> Self {
        Self { pins, unanswered_endpoints: Vec::new() }
    }

    fn list_pinned_stores(&self, endpoint: &str) -> impl Iterator<Item = StoreKey> {
        self.pins.iter().filter(|(pinned, _)| shares_address(pinned, endpoint)).map(|&(_, key)| key)
    }

    /// `None` if `endpoint` has no pin, or has addresses of several stores.
    pub fn find_only_store(&self, endpoint: &str) -> Option<StoreKey> {
        let mut keys = self.list_pinned_stores(endpoint);
        keys.next().filter(|&first_key| keys.all(|key| key == first_key))
    }

    pub fn start_epoch(&mut self, endpoints: &[&str], retired_keys: &[StoreKey]) {
        self.pins.retain(|(_, key)| !retired_keys.contains(key));
        let new_endpoints =
            endpoints.iter().filter(|endpoint| self.list_pinned_stores(endpoint).next().is_none());
        self.unanswered_endpoints = new_endpoints.map(ToString::to_string).collect();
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
        self.unanswered_endpoints.retain(|unanswered| unanswered != endpoint);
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
