//! Whether another voter would serve the clients better. No promise depends on it. See `journal/degraded-leaders.md`.

use std::time::Duration;

use prost::Message;

use super::{
    Delay, HealthSample, Heartbeat, Machine, Successor, delays::DelayMonitor, leader_health::TransferCause,
};
use crate::tuning::{
    CLIENT_MAJORITY_TIMEOUT, DEGRADATION_MEMORY, DELAY_PERIOD, DELAY_PERIOD_COUNT, DEMOTION_TIMEOUT_TICKS,
    MAX_BULK_READ_DELAY, MAX_CATCH_UP_DELAY, MIN_DELAY_DIFFERENCE, PRIORITY_SUSPENSION,
    REPEATED_TRANSFER_DELAY, SLOW_DELAY_FACTOR, extend_timeout,
};

#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct HealthReport {
    /// All but one of the last periods had at least this delay.
    #[prost(message, required, tag = 1)]
    pub sustained_delay: Delay,
    /// All but one had at most this.
    #[prost(message, required, tag = 2)]
    pub peak_delay: Delay,
    /// Its sustained delay far exceeds the peak delay of most other voters.
    #[prost(bool, tag = 3)]
    pub is_slow: bool,
    /// Of a leader, the hosts whose requests arrive. Of a follower, those that keep asking it for the leader.
    #[prost(uint32, tag = 4)]
    pub client_host_count: u32,
    /// The peak delay of its last leadership, if it gave that up for being slow, and no leader has been faster since.
    #[prost(message, optional, tag = 5)]
    pub leader_delay: Option<Delay>,
}

impl HealthReport {
    pub fn describe_slowness(&self) -> Option<String> {
        self.is_slow.then(|| format!("slow, with {}", self.sustained_delay))
    }
}

#[derive(Default)]
pub(super) struct HealthMonitor {
    pub delays: DelayMonitor,
    pub report: HealthReport,
    /// For how long this leader has been slow, and a follower has had more clients.
    slow_time: Duration,
    outnumbered_time: Duration,
    /// For this long, the measured periods include one in which another member was catching up.
    remaining_catch_up_time: Duration,
    /// This member's transfers for either cause, each within [`DEGRADATION_MEMORY`] of the one before.
    recent_transfer_count: u32,
    time_since_transfer: Duration,
    /// The consecutive periods in which another leader has been far below [`HealthReport::leader_delay`].
    faster_period_count: usize,
    /// Of the leader, at the end of the last period. A period without a new record shows nothing of its speed.
    leader_sequence: Option<u64>,
    /// Of this process.
    pub slow_transfer_count: u64,
    pub unreachable_transfer_count: u64,
}

fn is_far_above(delay: Delay, reference: Delay) -> bool {
    delay.get_total() > SLOW_DELAY_FACTOR * reference.get_total() + MIN_DELAY_DIFFERENCE
}

impl HealthMonitor {
    pub fn record_transfer(&mut self, cause: TransferCause) {
        match cause {
            TransferCause::Slow(_) => {
                self.slow_transfer_count += 1;
                self.report.leader_delay = Some(self.report.peak_delay);
            }
            TransferCause::Unreachable => self.unreachable_transfer_count += 1,
            // The successor's file transfer must replace the segment before the priority brings the leadership back.
            TransferCause::Damage => {}
            _ => return,
        }
        self.suspend_priority();
    }

    pub fn suspend_priority(&mut self) {
        self.recent_transfer_count += 1;
        self.time_since_transfer = Duration::ZERO;
    }

    /// A successor would have to send the same catch-up, or is compared with work that has ended.
    fn is_explained_by_catch_up(&self) -> bool {
        !self.remaining_catch_up_time.is_zero()
            && self.report.sustained_delay.get_total() < MAX_CATCH_UP_DELAY
    }

    fn get_suspension_time(&self) -> Duration {
        let repeat_count = self.recent_transfer_count.checked_sub(1);
        repeat_count.map_or(Duration::ZERO, |count| extend_timeout(PRIORITY_SUSPENSION, count))
    }

    /// Bursts of load make each leader slow in turn, so the time that a cause must last grows beyond their length.
    fn get_transfer_delay(&self) -> Duration {
        extend_timeout(REPEATED_TRANSFER_DELAY, self.recent_transfer_count) - REPEATED_TRANSFER_DELAY
    }
}

impl Machine {
    pub(super) fn observe_health(&mut self, sample: HealthSample) {
        self.health.report.client_host_count = sample.client_host_count;
        if self.health.delays.record_sample(sample) {
            self.end_delay_period();
        }
        let is_serving = self.get_engine_report().is_some();
        let advance_time = |time, has_cause| match is_serving && has_cause {
            true => time + sample.elapsed,
            false => Duration::ZERO,
        };
        // After a pause of this process, the clients have had no time to return.
        self.health.outnumbered_time =
            advance_time(self.health.outnumbered_time, self.find_more_reachable_successor().is_some())
                .saturating_sub(sample.tick_lateness);
        let has_catch_up = self.list_followers().any(|peer| !peer.has_caught_up);
        let health = &mut self.health;
        health.remaining_catch_up_time = match has_catch_up {
            true => DELAY_PERIOD * DELAY_PERIOD_COUNT as u32,
            false => health.remaining_catch_up_time.saturating_sub(sample.elapsed),
        };
        let is_tolerated = health.is_explained_by_catch_up()
            || (sample.has_bulk_reader && health.report.sustained_delay.get_total() < MAX_BULK_READ_DELAY);
        health.slow_time = advance_time(health.slow_time, health.report.is_slow && !is_tolerated);
        health.time_since_transfer += sample.elapsed;
        if health.time_since_transfer > health.get_suspension_time() + DEGRADATION_MEMORY {
            (health.recent_transfer_count, health.report.leader_delay) = (0, None);
        }
    }

    fn end_delay_period(&mut self) {
        let membership = &self.stored.membership;
        let voters = self.list_other_members().filter(|member| {
            membership.is_voter(member.id) && !self.peers.is_silent_for(member, DEMOTION_TIMEOUT_TICKS)
        });
        let addresses = Vec::from_iter(voters.clone().map(|member| member.address.clone()));
        // A log that has stalled or is being copied has no syncs to report.
        let peers =
            voters.filter_map(|member| self.peers.find_latest(member)).filter(|peer| peer.has_caught_up);
        let mut peer_delays = Vec::from_iter(peers.map(|peer| peer.health.peak_delay));
        peer_delays.sort_by_key(Delay::get_total);
        let leader = self.list_responsive_peers().find(|peer| self.is_current_leader(peer));
        let leader_delay = leader.map(|leader: &Heartbeat| leader.health.peak_delay);

        let sequence = leader.and_then(|leader| Some(leader.tip?.sequence));
        let has_new_record = std::mem::replace(&mut self.health.leader_sequence, sequence) != sequence;

        let HealthMonitor { delays, report, faster_period_count, .. } = &mut self.health;
        delays.end_period(&addresses, (membership.voters.write_quorum as usize).saturating_sub(1));
        (report.sustained_delay, report.peak_delay) = delays.compute_range();
        let reference = peer_delays.get(peer_delays.len() / 2);
        report.is_slow = reference.is_some_and(|reference| is_far_above(report.sustained_delay, *reference));
        let is_faster =
            report.leader_delay.zip(leader_delay).is_some_and(|(own, delay)| is_far_above(own, delay));
        *faster_period_count = if is_faster { *faster_period_count + usize::from(has_new_record) } else { 0 };
        // Fewer may be a short drop of the load, or periods in which the successor was a follower.
        if *faster_period_count >= 2 * DELAY_PERIOD_COUNT {
            report.leader_delay = None;
        }
    }

    pub fn needs_probes(&self) -> bool {
        self.health.delays.needs_probes()
    }

    /// A follower cannot know whether it would be slow or unreachable again, so it tries ever more rarely.
    pub(super) fn get_announced_priority(&self) -> u32 {
        let is_suspended = self.health.time_since_transfer < self.health.get_suspension_time();
        if is_suspended || self.is_unready { 0 } else { self.config.leader_priority }
    }

    /// Whether `successor` has recently been so much slower that it might give the leadership back.
    pub(super) fn is_much_slower(&self, successor: &Successor) -> bool {
        is_far_above(successor.health.peak_delay, self.health.report.peak_delay)
    }

    /// Whether an earlier leader was about as slow as this one, and has recovered as a follower. The load is then the
    /// cause, and would make the next leader slow too.
    fn is_slow_from_load(&self) -> bool {
        let own_delay = self.health.report.sustained_delay;
        self.list_followers().any(|Heartbeat { health, .. }| {
            health.leader_delay.is_some_and(|delay| {
                !is_far_above(own_delay, delay) && is_far_above(delay, health.sustained_delay)
            })
        })
    }

    fn find_faster_successor(&self) -> Option<Successor> {
        let is_due = self.health.slow_time > self.health.get_transfer_delay();
        // A commit that needs this member as a follower would be as slow.
        if !is_due || self.is_slow_from_load() || self.find_stop_blocker().is_some() {
            return None;
        }
        self.list_current_successors()
            .filter(|successor| is_far_above(self.health.report.sustained_delay, successor.health.peak_delay))
            .max_by_key(|successor| {
                (successor.leader_priority, std::cmp::Reverse(successor.health.peak_delay.get_total()))
            })
    }

    /// A client asks the followers for the leader only while it gets no response from that.
    fn find_more_reachable_successor(&self) -> Option<Successor> {
        self.list_current_successors()
            .filter(|successor| successor.health.client_host_count > self.health.report.client_host_count)
            .max_by_key(|successor| (successor.health.client_host_count, successor.get_preference()))
    }

    pub(super) fn plan_transfer_for_degradation(&self) -> Option<(Successor, TransferCause)> {
        self.get_engine_report()?;
        if let Some(successor) = self.find_faster_successor() {
            return Some((successor, TransferCause::Slow(self.health.report.sustained_delay)));
        }
        let is_due =
            self.health.outnumbered_time > CLIENT_MAJORITY_TIMEOUT + self.health.get_transfer_delay();
        Some((self.find_more_reachable_successor().filter(|_| is_due)?, TransferCause::Unreachable))
    }
}
