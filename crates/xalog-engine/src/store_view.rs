//! The parts of an open store that checkpoints and cleaning use. They see no lock, workspace or request.

use std::sync::Arc;

use xalog_log::{Log, LogError};
use xalog_platform::Environment;

use crate::{
    admission::FlowControl,
    lifetime::Lifetime,
    options::EngineOptions,
    space::DiskSpace,
    state::{
        State,
        released::{OutcomeFilter, ReleasedRanges},
        retention::RetentionClock,
    },
    status::counters::Counters,
};

#[derive(Clone, Copy)]
pub struct StoreView<'a> {
    pub environment: &'a Environment,
    pub options: &'a EngineOptions,
    pub log: &'a Log,
    pub state: &'a State,
    pub flow_control: &'a FlowControl,
    pub space: &'a DiskSpace,
    pub retention_clock: &'a RetentionClock,
    pub counters: &'a Counters,
    pub lifetime: &'a Lifetime,
}

impl StoreView<'_> {
    /// A worker is dropped only at an await that is pending, so its long loops call this.
    pub fn check_running(&self) -> Result<(), LogError> {
        if self.lifetime.is_stopped() { Err(LogError::Closed) } else { Ok(()) }
    }

    pub fn create_outcome_filter(&self, released: Arc<ReleasedRanges>) -> OutcomeFilter {
        OutcomeFilter { released, expiry_unix_s: self.retention_clock.get_expiry_timestamp() }
    }
}
