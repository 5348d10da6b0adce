//! Keeps the copy of a member that may become the leader replayed in memory.

use std::sync::Arc;

use xalog_engine::{EngineOptions, Promotion, Standby};
use xalog_platform::Environment;

use super::{Content, Replica};
use crate::protocol::Request;

impl Replica {
    /// Only the first call has an effect. The standby adds its own reserve to `environment`. Blocks.
    pub fn start_standby(&self, environment: &Environment, options: EngineOptions) {
        let retention = *self.files.history_retention.get_or_init(|| options.history_retention);
        self.get_log().inspect(|(directory, _)| directory.set_history_retention(retention));
        self.standby.get_or_init(|| Standby::start(environment.clone(), &self.files.data_directory, options));
        self.report_installation();
    }

    pub(super) fn report_installation(&self) {
        if let Some(standby) = self.standby.get()
            && let Content::Intact(log) = &*self.content.lock()
        {
            standby.report_installation(log);
            *self.reported_log.lock() = Arc::downgrade(log.get_directory());
        }
    }

    /// 0 for a copy without a standby. Does not block.
    pub fn get_history_bytes(&self) -> u64 {
        let directory = self.reported_log.lock().upgrade();
        directory.map_or(0, |directory| directory.get_history_bytes())
    }

    pub(super) fn close_standby_files(&self) {
        self.standby.get().inspect(|standby| standby.discard_replays());
    }

    /// Precedes [`Self::execute`]. It may replay a long tail, so the caller holds no lock that a vote needs.
    pub fn prepare_standby(&self, request: &Request) {
        if let (Some(standby), Request::Install { file_set, .. }) = (self.standby.get(), request)
            && let (Some(checkpoint), Some(_)) = (&file_set.checkpoint, self.get_covering_log(file_set.tip))
        {
            standby.stage_checkpoint(checkpoint);
        }
    }

    /// [`Self::close`], which keeps an intact log open for the engine if there is a standby.
    pub fn close_for_promotion(&self) -> Option<Promotion> {
        self.standby.get().inspect(|standby| standby.stop_replay());
        let mut lock = self.lock.write();
        let promotion = match std::mem::replace(&mut *self.content.lock(), Content::Empty) {
            Content::Intact(log) => self.standby.get().map(|standby| standby.stop_for_promotion(log)),
            _ => None,
        };
        *lock = None;
        promotion
    }
}
