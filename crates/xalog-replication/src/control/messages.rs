//! What a member stores, and the one message that it sends. Both are protobuf, so a later release can add fields.

use prost::{Enumeration, Message};
use xalog_log::{LogTip, StoreId};

use super::{
    HealthReport, PeerDirectories,
    membership::{Membership, Version, Vote},
};

#[derive(Clone, PartialEq, Eq, Message)]
pub struct StoredState {
    /// Of the directory. 0 until it is open.
    #[prost(fixed64, tag = 1)]
    pub id: u64,
    /// Empty until a new directory joins a group.
    #[prost(bytes = "vec", tag = 2)]
    pub store_id: Vec<u8>,
    /// It accepts batches and files of this epoch only.
    #[prost(fixed64, tag = 3)]
    pub promised_epoch: u64,
    #[prost(message, required, tag = 4)]
    pub membership: Membership,
}

impl StoredState {
    /// Members with equal views follow the same leader, and know of its same changes.
    pub(super) fn get_view(&self) -> (u64, Version) {
        (self.promised_epoch, self.membership.version)
    }

    pub fn get_store_id(&self) -> Option<StoreId> {
        self.store_id[..].try_into().ok().map(StoreId)
    }

    pub fn is_sole_voter(&self) -> bool {
        self.membership.is_sole_voter(self.id)
    }

    pub(super) fn is_of_other_store(&self, other: &Self) -> bool {
        self.get_store_id().zip(other.get_store_id()).is_some_and(|(own_id, other_id)| own_id != other_id)
    }
}

/// A [`LogTip`], with the same order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Tip {
    #[prost(fixed64, tag = 1)]
    pub epoch: u64,
    #[prost(uint64, tag = 2)]
    pub segment_number: u64,
    #[prost(uint32, tag = 3)]
    pub offset: u32,
    #[prost(uint64, tag = 4)]
    pub sequence: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct RecordId {
    #[prost(fixed64, tag = 1)]
    pub epoch: u64,
    #[prost(uint64, tag = 2)]
    pub sequence: u64,
}

/// A follower's damage that does not hide its tip. No rule of recovery, elections or confirmations reads it.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct DamageReport {
    #[prost(uint32, tag = 1)]
    pub segment_count: u32,
    /// Of this process. The leader starts a file transfer when it changes.
    #[prost(uint64, tag = 2)]
    pub repair_request_count: u64,
}

/// Why the last leadership of a process has ended.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct StepDownReport {
    #[prost(fixed64, tag = 1)]
    pub epoch: u64,
    #[prost(string, tag = 2)]
    pub reason: String,
}

impl From<LogTip> for Tip {
    fn from(LogTip { incarnation, last_batch, sequence, .. }: LogTip) -> Self {
        Self {
            epoch: incarnation,
            segment_number: last_batch.segment.get_number(),
            offset: last_batch.offset,
            sequence,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum MemberRole {
    /// It opens its directory, and cannot vote yet.
    Opening = 0,
    Follower = 1,
    Candidate = 2,
    /// From its quorum on, so also while it adopts a log and opens its engine.
    Leader = 3,
}

/// `RECOVERY_NONCE`: lets one process declare itself recovered, once it has the sender's view and `tip`.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct RecoveryGrant {
    #[prost(fixed64, tag = 1)]
    pub process_id: u64,
    #[prost(message, required, tag = 2)]
    pub tip: Tip,
}

/// `SINGLE_PROCESS`: names the only process that may be recovered under `member_id`. The later claim is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct ProcessIdentity {
    #[prost(uint64, tag = 1)]
    pub epoch_counter: u64,
    /// Exceeds that of every claim for `member_id` of which its author knew.
    #[prost(uint64, tag = 2)]
    pub claim_count: u64,
    #[prost(fixed64, tag = 3)]
    pub process_id: u64,
    #[prost(fixed64, tag = 4)]
    pub member_id: u64,
}

/// What each member sends to the others at every tick, and what they answer. It describes the sender, so it may be
/// lost, repeated or late.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Heartbeat {
    #[prost(message, required, tag = 1)]
    pub stored: StoredState,
    #[prost(fixed64, tag = 2)]
    pub process_id: u64,
    /// Orders the heartbeats of one process.
    #[prost(uint64, tag = 3)]
    pub serial_number: u64,
    #[prost(enumeration = "MemberRole", tag = 4)]
    pub role: i32,
    #[prost(bool, tag = 5)]
    pub is_recovered: bool,
    /// Synced. It may be a tick old, but is not older than the promise.
    #[prost(message, optional, tag = 6)]
    pub tip: Option<Tip>,
    #[prost(fixed64, optional, tag = 7)]
    pub timeline_id: Option<u64>,
    /// `PRE_VOTE`: the sender is a follower that has lost its leader.
    #[prost(bool, tag = 8)]
    pub grants_pre_vote: bool,
    /// `OWN_PROMISE_FIRST`: the sender is the candidate of its promised epoch.
    #[prost(bool, tag = 9)]
    pub requests_votes: bool,
    #[prost(message, repeated, tag = 10)]
    pub recovery_grants: Vec<RecoveryGrant>,
    /// It is recovered, and its log keeps up with the leader's.
    #[prost(bool, tag = 11)]
    pub has_caught_up: bool,
    /// The last record that the sender, a leader, knows to be on a write quorum. Only the change feed reads it.
    #[prost(message, optional, tag = 50)]
    pub confirmed_record: Option<RecordId>,
    /// The members that do not answer the sender.
    #[prost(fixed64, repeated, tag = 12)]
    pub silent_ids: Vec<u64>,
    /// The leader whose step-down the sender would notice without a timeout.
    #[prost(fixed64, optional, tag = 13)]
    pub leader_id: Option<u64>,
    /// The member that the last leader chose when it stepped down.
    #[prost(fixed64, optional, tag = 14)]
    pub successor_id: Option<u64>,
    #[prost(uint32, tag = 15)]
    pub leader_priority: u32,
    /// The duration of the sender's recovery that has timed out. 0 once a leader has recovered.
    #[prost(uint32, tag = 16)]
    pub slow_recovery_tick_count: u32,
    /// The active formats that the sender's binary supports.
    #[prost(uint32, tag = 17)]
    pub min_format: u32,
    #[prost(uint32, tag = 18)]
    pub max_format: u32,
    /// See [`super::LogReport::active_format`].
    #[prost(uint32, tag = 25)]
    pub active_format: u32,
    /// See [`super::LogReport::lost_record`].
    #[prost(message, optional, tag = 19)]
    pub lost_record: Option<RecordId>,
    /// See [`super::LogReport::discarded_tip`].
    #[prost(message, optional, tag = 40)]
    pub discarded_tip: Option<Tip>,
    #[prost(message, required, tag = 30)]
    pub damage: DamageReport,
    #[prost(message, required, tag = 31)]
    pub health: HealthReport,
    #[prost(message, optional, tag = 32)]
    pub last_step_down: Option<StepDownReport>,
    /// See [`super::Config::own_address`].
    #[prost(string, tag = 33)]
    pub own_address: String,
    /// Always empty from release 0.3.0.
    #[prost(message, repeated, tag = 60)]
    pub process_identities: Vec<ProcessIdentity>,
    /// `STOP_REQUEST`: the sender exits soon. `None` from release 0.3.0.
    #[prost(bool, optional, tag = 62)]
    pub is_stop_requested: Option<bool>,
    /// The sender is a follower, and one write has blocked its log for seconds. `None` from release 0.3.0.
    #[prost(bool, optional, tag = 63)]
    pub is_log_stalled: Option<bool>,
    /// From a leader. See [`super::Readiness::unready_ids`].
    #[prost(fixed64, repeated, tag = 64)]
    pub unready_ids: Vec<u64>,
    /// See [`super::Event::DiskProbeRequested`].
    #[prost(bool, tag = 65)]
    pub requests_disk_probe: bool,
    /// The sender has synced a batch or its state within the last seconds, and has probed its index volume. `None` from
    /// release 0.3.0.
    #[prost(bool, optional, tag = 66)]
    pub has_recent_write: Option<bool>,
    /// [`super::Readiness::full_ids`], as the sender last knew them.
    #[prost(fixed64, repeated, tag = 70)]
    pub full_ids: Vec<u64>,
    /// At its leader's last call, the sender lagged or was in `unready_ids`. Of a leader, all other voters are.
    #[prost(bool, tag = 71)]
    pub is_unready: bool,
    /// `FIRST_MEMBERSHIP`: set while the sender has no store.
    #[prost(message, optional, tag = 72)]
    pub peer_directories: Option<PeerDirectories>,
}

impl Heartbeat {
    /// `DISCARD_VOTE`: nobody can adopt a discarded log, so it counts only for a candidate whose own is as late.
    pub(super) fn get_vote(&self, candidate_tip: Option<Tip>) -> Vote {
        let is_covered = self.discarded_tip.is_some() && self.discarded_tip <= candidate_tip;
        Vote { is_recovered: self.is_recovered || is_covered, has_log: self.tip.is_some() || is_covered }
    }
}
