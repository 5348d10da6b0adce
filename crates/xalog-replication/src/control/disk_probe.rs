//! An idle voter keeps up although its disk has stalled. So it stores its state again when a member asks whether it may stop.

use super::{Action, Heartbeat, Machine, Phase, Tip};
use crate::tuning::{DISK_PROBE_TICKS, STALLED_FOLLOWER_TICKS};

#[derive(Default)]
pub(super) struct DiskProbe {
    /// Until this member's heartbeats no longer request a probe.
    pub request_tick_count: u32,
    /// Since the last write that it has completed.
    pub idle_tick_count: u32,
    /// Since the end of the last [`Action::ProbeIndexVolume`].
    index_idle_tick_count: u32,
    is_probing_index: bool,
    /// At the last tick.
    tip: Option<Tip>,
}

impl DiskProbe {
    pub fn advance_tick(&mut self, tip: Option<Tip>) {
        self.request_tick_count = self.request_tick_count.saturating_sub(1);
        self.index_idle_tick_count = self.index_idle_tick_count.saturating_add(1);
        let has_new_batch = std::mem::replace(&mut self.tip, tip) != tip;
        self.idle_tick_count = if has_new_batch { 0 } else { self.idle_tick_count.saturating_add(1) };
    }

    /// A voter under load counts for as long after its disk has stalled.
    pub fn has_recent_write(&self) -> bool {
        self.idle_tick_count.max(self.index_idle_tick_count) <= STALLED_FOLLOWER_TICKS
    }

    pub fn finish_index_probe(&mut self) {
        (self.index_idle_tick_count, self.is_probing_index) = (0, false);
    }
}

impl Machine {
    pub(super) fn request_disk_probe(&mut self) {
        (self.disk_probe.request_tick_count, self.needs_broadcast) = (DISK_PROBE_TICKS, true);
    }

    pub(super) fn probe_disk_if_requested(&mut self, peer: &Heartbeat) {
        // Batches show nothing of that volume.
        if peer.requests_disk_probe
            && self.disk_probe.index_idle_tick_count > DISK_PROBE_TICKS
            && self.has_own_view(peer)
            && !std::mem::replace(&mut self.disk_probe.is_probing_index, true)
        {
            self.actions.push(Action::ProbeIndexVolume);
        }
        if peer.requests_disk_probe
            && self.disk_probe.idle_tick_count > DISK_PROBE_TICKS
            && (matches!(self.phase, Phase::Follower) || self.get_engine_report().is_some())
            && self.has_caught_up()
            && self.has_own_view(peer)
            && self.stored.membership.is_voter(self.stored.id)
            && self.can_store_state()
        {
            self.store_state(self.stored.clone());
        }
    }
}
