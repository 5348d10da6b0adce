//! When a leader steps down, or transfers its leadership. No promise depends on it.

use std::{fmt, time::Duration};

use super::{Action, Delay, EngineReport, Machine, MemberKind, Phase, Successor};
use crate::tuning::{
    CHECKPOINT_TIMEOUT_TICKS, FULL_LEADER_TICKS, LEAVING_LEADER_TICKS, OUTRANKED_LEADER_TICKS,
    PREPARATION_TIMEOUT_TICKS, QUORUM_TIMEOUT_TICKS, RECOVERY_TIMEOUT_TICKS, SYNC_TIMEOUT_TICKS,
    SYNCS_PER_ALLOCATION_STEP, TICK_INTERVAL, TRANSFER_BACKOFF_RESET_FACTOR, extend_timeout,
};

/// What a leader's log does on the local disk, while its followers wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPhase {
    /// The log is idle, or waits for a follower.
    Waiting,
    /// It has records but has sent no batch of them, as while it extends a segment.
    Preparing,
    /// The same, because their segment does not exist yet. `step_count` grows while the allocator makes progress.
    Allocating { step_count: u64 },
    /// The followers have confirmed a batch that it has not synced.
    Syncing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferCause {
    Command,
    Shutdown,
    Leaving,
    FullVolume,
    Damage,
    Outranked,
    Slow(Delay),
    Unreachable,
}

impl fmt::Display for TransferCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Command => "an operator has requested a transfer",
            Self::Shutdown => "it is stopping",
            Self::Leaving => "it leaves the voters",
            Self::FullVolume => "its volume is full and the followers have space",
            Self::Damage => "no follower has supplied a damaged batch",
            Self::Outranked => "another voter has a higher --leader-priority",
            Self::Slow(delay) => return write!(formatter, "it is slow, with {delay}"),
            Self::Unreachable => "most client hosts cannot reach it",
        })
    }
}

/// Every member may be as slow or as full as this one, so the timeouts grow until one is allowed to finish.
#[derive(Default)]
pub(super) struct LeaderTimeouts {
    /// Since the election, or since the tip or the log's phase changed.
    stalled_tick_count: u32,
    overdue_tick_count: u32,
    checkpoint_timeout_count: u32,
    /// See [`Heartbeat::slow_recovery_tick_count`].
    pub slow_recovery_tick_count: u32,
    /// For how long there has been a reason for a transfer.
    transfer_tick_count: u32,
    /// The timeout that preceded the transfer which this leadership has requested.
    requested_timeout: Option<u32>,
    /// The requested transfers in a row, after each of which the leadership returned soon.
    transfer_count: u32,
    /// Until `transfer_count` is reset.
    backoff_tick_count: u32,
}

fn double_timeout(tick_count: u32, doubling_count: u32) -> u32 {
    tick_count.saturating_mul(2u32.saturating_pow(doubling_count))
}

impl LeaderTimeouts {
    pub fn start_leadership(&mut self) {
        (self.stalled_tick_count, self.overdue_tick_count, self.requested_timeout) = (0, 0, None);
    }

    pub fn observe_engine(&mut self, previous: Option<EngineReport>, engine: EngineReport) {
        if previous.is_none_or(|previous| {
            (previous.log_phase, previous.synced_tip) != (engine.log_phase, engine.synced_tip)
        }) {
            self.stalled_tick_count = 0;
        }
        if !engine.is_checkpoint_overdue || previous.is_none() {
            self.overdue_tick_count = 0;
        }
    }

    pub fn record_transfer(&mut self) {
        if let Some(timeout) = self.requested_timeout.take() {
            self.transfer_count += 1;
            self.backoff_tick_count = timeout.saturating_mul(TRANSFER_BACKOFF_RESET_FACTOR);
        }
    }

    /// Returns whether a transfer is due. `base_timeout` is `None` while there is no reason for one.
    fn advance_transfer_timer(&mut self, base_timeout: Option<u32>) -> bool {
        let Some(timeout) = base_timeout.map(|timeout| extend_timeout(timeout, self.transfer_count)) else {
            (self.transfer_tick_count, self.backoff_tick_count) =
                (0, self.backoff_tick_count.saturating_sub(1));
            if self.backoff_tick_count == 0 {
                self.transfer_count = 0;
            }
            return false;
        };
        self.transfer_tick_count += 1;
        let is_due = self.transfer_tick_count >= timeout;
        if is_due {
            (self.transfer_tick_count, self.requested_timeout) = (0, Some(timeout));
        }
        is_due
    }
}

impl Machine {
    /// Runs at every tick.
    pub(super) fn check_leader_health(&mut self) {
        let timeouts = &mut self.leader_timeouts;
        timeouts.stalled_tick_count = timeouts.stalled_tick_count.saturating_add(1);
        timeouts.overdue_tick_count = timeouts.overdue_tick_count.saturating_add(1);
        // A recovery that has timed out still runs to its end.
        if matches!(self.phase, Phase::Closed) && timeouts.slow_recovery_tick_count > 0 {
            timeouts.slow_recovery_tick_count = timeouts.slow_recovery_tick_count.saturating_add(1);
        }
        let (base_timeout, transfer) = self.plan_transfer().unzip();
        if self.leader_timeouts.advance_transfer_timer(base_timeout) {
            self.actions.extend(transfer);
        } else if let Some((successor, cause)) = self.plan_transfer_for_degradation() {
            self.actions.push(Action::TransferLeadership { address: Some(successor.address), cause });
        }
        if !self.is_leader() || self.forced_removal.is_some() {
            return;
        }
        let membership = &self.stored.membership;
        let answers = |id| {
            id == self.stored.id
                || membership
                    .find_by_id(id)
                    .is_some_and(|member| !self.peers.is_silent_for(member, QUORUM_TIMEOUT_TICKS))
        };
        let find_vote =
            |id| self.list_followers().find(|peer| peer.stored.id == id).map(|peer| peer.get_vote(None));
        if self.is_replaceable() && !membership.is_write_quorum(answers) {
            self.step_down("too few voters answer");
        } else if membership.is_election_quorum(find_vote) {
            // Otherwise a slow leader is better than none.
            self.step_down_if_stalled();
        }
    }

    /// A leader that every quorum needs has no successor for its clients to find. Their requests wait instead.
    fn is_replaceable(&self) -> bool {
        let membership = &self.stored.membership;
        membership.old_voters.is_some() || membership.can_spare(self.stored.id)
    }

    /// Whether the members that do not answer may be healthy, and have a leader of their own.
    pub fn may_be_cut_off(&self) -> bool {
        let answers = |id| id == self.stored.id || self.find_responsive_peer(id).is_some();
        self.is_replaceable() && !self.stored.membership.is_write_quorum(answers)
    }

    pub(super) fn get_engine_report(&self) -> Option<EngineReport> {
        let Phase::Leader(leadership) = &self.phase else { return None };
        leadership.engine.map(|(_, engine)| engine)
    }

    fn step_down_if_stalled(&mut self) {
        // Every member may have to rebuild its index, and with a fixed timeout none would ever serve.
        let slow_tick_counts = self.list_followers().map(|peer| peer.slow_recovery_tick_count);
        let slowest_tick_count =
            slow_tick_counts.fold(self.leader_timeouts.slow_recovery_tick_count, u32::max);
        let recovery_timeout = double_timeout(slowest_tick_count, 1).max(RECOVERY_TIMEOUT_TICKS);
        let log_phase = self.get_engine_report().map(|engine| engine.log_phase);
        // No follower has the waiting batch, so none shows that its disk is faster. The leader's own syncs are the scale.
        let sync_latency = self.get_engine_report().map_or(Duration::ZERO, |engine| engine.last_sync_latency);
        let step_tick_count =
            (SYNCS_PER_ALLOCATION_STEP * sync_latency).div_duration_f64(TICK_INTERVAL) as u32;
        let allocation_timeout =
            SYNC_TIMEOUT_TICKS.saturating_add(step_tick_count).min(PREPARATION_TIMEOUT_TICKS);
        let timeouts = &mut self.leader_timeouts;
        let checkpoint_timeout = double_timeout(CHECKPOINT_TIMEOUT_TICKS, timeouts.checkpoint_timeout_count);
        let reason = match (log_phase, timeouts.stalled_tick_count) {
            (None, tick_count) if tick_count >= recovery_timeout => {
                timeouts.slow_recovery_tick_count = tick_count;
                "its recovery takes too long"
            }
            (Some(LogPhase::Syncing), SYNC_TIMEOUT_TICKS..) => "a sync of its log has stalled",
            (Some(LogPhase::Preparing), PREPARATION_TIMEOUT_TICKS..) => "its log cannot grow",
            (Some(LogPhase::Allocating { .. }), tick_count) if tick_count >= allocation_timeout => {
                "the allocation of a segment has stalled"
            }
            (Some(_), _) if timeouts.overdue_tick_count >= checkpoint_timeout => {
                timeouts.checkpoint_timeout_count += 1;
                "its checkpoint has stalled"
            }
            _ => return,
        };
        self.step_down(reason);
    }

    /// Returns a transfer, and for how many ticks its cause must last.
    fn plan_transfer(&self) -> Option<(u32, Action)> {
        let (engine, membership) = (self.get_engine_report()?, &self.stored.membership);
        self.list_current_successors().next()?;
        let is_leaving = membership.find_by_id(self.stored.id)?.kind() == MemberKind::Leaving;
        let (tick_count, address, cause) = if is_leaving {
            (LEAVING_LEADER_TICKS, None, TransferCause::Leaving)
        } else if engine.lacks_space {
            (FULL_LEADER_TICKS, None, TransferCause::FullVolume)
        } else {
            let successors = self.list_current_successors().filter(|successor| {
                successor.leader_priority > self.config.leader_priority && !self.is_much_slower(successor)
            });
            let successor = successors.max_by_key(Successor::get_preference)?;
            (OUTRANKED_LEADER_TICKS, Some(successor.address), TransferCause::Outranked)
        };
        Some((tick_count, Action::TransferLeadership { address, cause }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_of_a_transfer_has_a_limit() {
        let mut timeouts = LeaderTimeouts::default();
        for _ in 0..10 {
            assert!(
                (0..32 * FULL_LEADER_TICKS).any(|_| timeouts.advance_transfer_timer(Some(FULL_LEADER_TICKS)))
            );
            timeouts.record_transfer();
        }
    }
}
