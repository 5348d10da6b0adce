//! The tuning constants of groups and backups.

use std::{ops::Mul, time::Duration};

use xalog_log::MAX_UNCONFIRMED_BYTES;

/// A timeout doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 5;

/// For a step that starts from the beginning after each timeout, and so would never end on a slow disk.
pub fn extend_timeout<T: Mul<u32>>(timeout: T, failure_count: u32) -> T::Output {
    timeout * (1 << failure_count.min(MAX_DOUBLING_COUNT))
}

// Startup

/// How long a backup waits for a node that is starting.
pub const STARTUP_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

// Sessions

/// The usual time between two checkpoints that a follower gets. Its promotion replays about this much.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// A leader that gets no confirmation learns this soon that a follower is gone, has lost data, or follows another.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A follower answers a heartbeat only between appends, so this also limits one sync.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(6);
/// Further behind than this, parallel copies of whole files are faster than the stream of batches.
pub const MAX_STREAMED_SEGMENT_COUNT: u64 = 4;
/// A follower that lags further is sent batches from the disk.
pub const MAX_QUEUE_BYTES: usize = 2 * MAX_UNCONFIRMED_BYTES;
/// Before a session starts again, or repeats one of its steps.
pub const SESSION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A follower's scrub waits for the repair of its copy, which it then reads on.
pub const SCRUB_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The file transfers for one request of a repair: one that makes the leader repair its own file, one beside the
/// appends, and one without them.
pub const REPAIR_ATTEMPT_COUNT: u32 = 3;
/// While damage remains, a follower repeats its request after a delay that doubles within these bounds.
pub const MIN_REPAIR_RETRY_DELAY: Duration = Duration::from_secs(10);
pub const MAX_REPAIR_RETRY_DELAY: Duration = Duration::from_secs(3600);

// Connections

/// The kernel probes a silent connection this often, and closes one that acknowledges nothing for the
/// timeout. That detects a machine that has restarted or is cut off.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
pub const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(6);
/// The initial size of each buffer. One read takes all batches that usually arrive during a sync.
pub const APPEND_BUFFER_SIZE: usize = 256 << 10;
/// Of HTTP/2, whose default of 16 KiB would split each file chunk into hundreds of frames.
pub const MAX_FRAME_SIZE: u32 = 1 << 20;

// File sets and backups

/// Chunks grow beyond their minimum size to keep a transfer at about this many, so a follower whose
/// checkpoint falls behind gets more bandwidth.
pub const TARGET_CHUNK_COUNT: u64 = 512;
/// The cleaner's output may take one byte in this many of a follower's free space. An only follower's batches may take half
/// (see `space_guard`), and the rest is for the passes in progress, new head segments and the index.
pub const FREE_BYTES_PER_OUTPUT_BYTE: u64 = 8;
/// A follower that every commit needs reserves that space, up to twice the usual reserve or this, whichever is more. It
/// bounds the cleaner's output for each file set.
pub const MIN_OUTPUT_RESERVE_LIMIT: u64 = 64 << 20;
/// A backup that reads nothing for this long loses its file set.
pub const LEASE_DURATION: Duration = Duration::from_secs(60);
/// Bounds the time for which a fleet backup that has crashed delays commits.
pub const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(30);
/// After `Engine::pin_store` has returned `None`.
pub const PIN_RETRY_DELAY: Duration = Duration::from_millis(2);
/// As long as the log waits for a file descriptor.
pub const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(60);
pub const EXHAUSTION_RETRY_INTERVAL: Duration = Duration::from_millis(100);

// Groups

/// A connection that answers nothing for this long is replaced.
pub const MEMBER_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// For which a forced admission waits for the first answer of each other member.
pub const CLAIM_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
/// Each attempt of a damaged member without a leader reads its log from the checkpoint on.
pub const TAIL_REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// Between the lookups of a name at which an unexpected directory answers. Each costs a TLS handshake.
pub const RECONNECTION_INTERVAL: Duration = Duration::from_millis(500);
pub const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// For each of the successor's session, its catch-up while the leader still serves, and its election.
pub const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// For the successor to confirm the last batch. It may be megabytes behind, and giving up costs a file set.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

// Elections

/// Also the interval of heartbeats.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A member that is unresponsive for this long has failed.
pub const ELECTION_TIMEOUT_TICKS: u32 = 8;
/// A returning member is reported as caught up once its log is at most this far behind the leader's.
pub const MAX_LAG_TICKS: u32 = 3;
/// It no longer is once its log is this far behind, so that a rolling restart does not rely on it.
pub const STALLED_FOLLOWER_TICKS: u32 = 40;
/// A member waits this long for each better candidate, which avoids split votes.
pub const CANDIDATE_DELAY_TICKS: u32 = 3;
/// After this many failed elections in a row, a member lets the others go first. The first failure may be
/// a split vote, but a full volume fails every election.
pub const MAX_FAILED_ELECTION_COUNT: u32 = 2;
/// A leader steps down if no follower has answered for this long, so that its clients look for another.
pub const QUORUM_TIMEOUT_TICKS: u32 = 12;
/// The same if its log stays in `LogPhase::Syncing`, `LogPhase::Preparing` or `LogPhase::Recovering`.
pub const SYNC_TIMEOUT_TICKS: u32 = 20;
pub const PREPARATION_TIMEOUT_TICKS: u32 = 100;
pub const RECOVERY_TIMEOUT_TICKS: u32 = 200;
/// One step of a segment's allocation may take as long as this many syncs of a batch, beyond [`SYNC_TIMEOUT_TICKS`].
pub const SYNCS_PER_ALLOCATION_STEP: u32 = 20;
/// The same if it admits no branch, because a checkpoint is overdue. Doubles each time, in one process.
pub const CHECKPOINT_TIMEOUT_TICKS: u32 = 200;
/// The same if no write quorum has confirmed a batch for this long, and its sessions fail after that.
pub const REPLICATION_TIMEOUT_TICKS: u32 = 60;
/// The same if only an election could recover a follower. It exceeds [`MEMBER_HEARTBEAT_TIMEOUT`].
pub const UNRECOVERED_FOLLOWER_TICKS: u32 = 40;
/// A leader that could not serve leaves the next election to the others for this long.
pub const ABSTENTION_TICKS: u32 = 60;
/// Covers two slow writes of a state file. The other members start no election meanwhile. See [`extend_timeout`].
pub const VOTE_TIMEOUT_TICKS: u32 = 60;
/// A follower whose log has been busy for longer does not become a candidate.
pub const MAX_UNOBSERVED_TICKS: u32 = 2;
/// After a write of the state file has found the volume full.
pub const STORE_RETRY_TICKS: u32 = 10;
/// A sole voter that the leader of a larger group has called waits this long for the next call, which covers an election.
pub const RIVAL_TIMEOUT_TICKS: u32 = 200;

// Leadership transfers. Each timeout doubles while the leadership keeps returning.

pub const LEAVING_LEADER_TICKS: u32 = 4;
/// A voter with a higher priority must have kept up for this long.
pub const OUTRANKED_LEADER_TICKS: u32 = 40;
/// Longer than a cleaning pass and its checkpoint usually take, which may free enough.
pub const FULL_LEADER_TICKS: u32 = 100;
/// Members that pass the leadership around have similar timeouts, so it returns to each within far fewer than this many.
pub const TRANSFER_BACKOFF_RESET_FACTOR: u32 = 32;

// Degraded members. See `journal/degraded-leaders.md`.

/// Twice TCP's shortest retransmission timeout, so that nearly every period of a lossy link has a retransmission.
pub const DELAY_PERIOD: Duration = Duration::from_millis(400);
pub const DELAY_PERIOD_COUNT: usize = 5;
/// A member is slow if its delay exceeds this multiple of the others' by the difference.
pub const SLOW_DELAY_FACTOR: u32 = 3;
pub const MIN_DELAY_DIFFERENCE: Duration = Duration::from_millis(5);
/// Sending a catch-up can delay a healthy leader by this much, so no smaller delay moves the leadership meanwhile.
pub const MAX_CATCH_UP_DELAY: Duration = Duration::from_millis(50);
/// A handover ends an export's snapshot and a backup's lease, so no smaller delay moves the leadership during either.
pub const MAX_BULK_READ_DELAY: Duration = Duration::from_millis(50);
/// A backup counts as running for this long after its last read.
pub const BACKUP_IDLE_TIME: Duration = Duration::from_secs(5);
/// After a heartbeat that took as long as a retransmission, a member sends more of them for a while.
pub const PROBED_ROUND_TRIP: Duration = Duration::from_millis(190);
pub const PROBING_DURATION: Duration = Duration::from_secs(1);
pub const PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// Twice the interval at which an idle client refreshes its list of members.
pub const CLIENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that searches for the leader asks each member at least every 150 ms.
pub const CLIENT_SEARCH_GAP: Duration = Duration::from_millis(500);
pub const MIN_CLIENT_SEARCH_TIME: Duration = Duration::from_secs(1);
/// A follower must have more clients than the leader for this long, which exceeds [`CLIENT_SEARCH_GAP`].
pub const CLIENT_MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
pub const MAX_CLIENT_HOST_COUNT: usize = 8192;
/// After a transfer for a degradation, a member's `--leader-priority` counts as 0 for this long. See [`extend_timeout`].
pub const PRIORITY_SUSPENSION: Duration = Duration::from_secs(120);
/// The cause of its next such transfer must last this much longer. See [`extend_timeout`].
pub const REPEATED_TRANSFER_DELAY: Duration = Duration::from_secs(1);
/// It forgets those transfers this long after the suspension.
pub const DEGRADATION_MEMORY: Duration = Duration::from_secs(1800);

// Memberships

/// Until the demotion, a restart of another voter stops a group of three. See `journal/control-plane.md`.
pub const DEMOTION_TIMEOUT_TICKS: u32 = 60;
/// For which a stopping member waits for a demotion: [`DEMOTION_TIMEOUT_TICKS`], and two writes of the membership.
pub const SHUTDOWN_DEMOTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A member that is asked whether it may stop requests writes for this long, and a voter makes one if its last write is older.
pub const DISK_PROBE_TICKS: u32 = 20;
/// For which that member waits for the writes. One has four syncs, and counts only for [`STALLED_FOLLOWER_TICKS`].
pub const DISK_PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// Every member sends the whole membership to every other at each tick.
pub const MAX_MEMBER_COUNT: usize = 16;

/// A follower refuses a client's token whose record it has not synced within this time.
pub const TOKEN_TIMEOUT: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::MAX_VOTER_COUNT;

    /// A leader that is killed during its handover cannot vote for its successor.
    #[test]
    fn the_systemd_unit_waits_for_the_longest_handover() {
        let unit = include_str!("../../../deploy/xalog.service");
        let seconds = unit.lines().find_map(|line| line.strip_prefix("TimeoutStopSec=")).unwrap();
        // The waits of `GroupMember::prepare_shutdown`, in their order.
        let longest_duration = SHUTDOWN_DEMOTION_TIMEOUT
            + 3 * LEADERSHIP_TRANSFER_TIMEOUT
            + DRAIN_TIMEOUT
            + LEADERSHIP_TRANSFER_TIMEOUT
            + TICK_INTERVAL * VOTE_TIMEOUT_TICKS * (MAX_VOTER_COUNT as u32 / 2)
            + MEMBER_HEARTBEAT_TIMEOUT;
        assert!(Duration::from_secs(seconds.parse().unwrap()) > longest_duration, "{longest_duration:?}");
    }
}
