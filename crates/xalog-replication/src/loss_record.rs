//! The manifest properties that describe a store's last accepted loss.
//!
//! Batches do not carry them, and the latest log may be a part of the lost history. So a node that adopts a log
//! keeps the latest record of any copy. Without it, a vote whose decision is lost would count as evidence.

use serde::{Deserialize, Serialize};
use xalog_engine::mirroring::FIRST_VOTE_TIME_PROPERTY;
use xalog_log::{ACCEPTED_LOSS_PROPERTY, LogDirectory, LogError, Manifest};

use crate::restore_record::{EARLIER_RESTORES_PROPERTY, RESTORE_TIME_PROPERTY, RESTORED_CUT_PROPERTY};

/// The bound is last, so that an interrupted [`LossRecord::save_if_later`] is repeated.
const PROPERTY_NAMES: [&str; 5] = [
    EARLIER_RESTORES_PROPERTY,
    RESTORE_TIME_PROPERTY,
    RESTORED_CUT_PROPERTY,
    FIRST_VOTE_TIME_PROPERTY,
    ACCEPTED_LOSS_PROPERTY,
];

/// A later loss is greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LossRecord {
    bound: u64,
    values: [Option<String>; PROPERTY_NAMES.len()],
}

impl LossRecord {
    pub(crate) fn from_manifest(manifest: &Manifest) -> Self {
        let values = PROPERTY_NAMES.map(|name| manifest.properties.get(name).cloned());
        Self { bound: manifest.get_accepted_loss_bound(), values }
    }

    /// The properties to replace in `manifest`. None, unless it has an earlier loss.
    fn list_changes(&self, manifest: &Manifest) -> Vec<(&'static str, &Option<String>)> {
        let is_later = self.bound > manifest.get_accepted_loss_bound();
        PROPERTY_NAMES.into_iter().zip(&self.values).filter(|_| is_later).collect()
    }

    pub(crate) fn apply_if_later(&self, manifest: &mut Manifest) {
        for (name, value) in self.list_changes(manifest) {
            manifest.properties.remove(name);
            manifest.properties.extend(value.clone().map(|value| (name.into(), value)));
        }
    }

    /// Blocks.
    pub(crate) fn save_if_later(&self, directory: &LogDirectory) -> Result<(), LogError> {
        let changes = self.list_changes(&directory.get_manifest());
        changes.into_iter().try_for_each(|(name, value)| directory.set_property(name, value.as_deref()))
    }
}
