//! Snapshots, and the leases that bound their time, memory and disk space. See `docs/reads.md`.
//!
//! [`creation`] has the protocol, which takes a [`cut`]. [`evidence`] chooses which of the cut's branches in doubt
//! are shown, and [`rows`] applies their writes. [`live_offsets`] finds the rows for a scan in log order.

mod commit_proof;
pub mod creation;
mod cut;
mod evidence;
mod hold_budget;
mod late_votes;
pub mod live_offsets;
mod message_budget;
pub mod position;
pub mod rows;
mod stage;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};
use xalog_access::Permissions;
use xalog_index::Index;
use xalog_proto::{CreateSnapshotRequest, ErrorCode};

use self::{
    hold_budget::HoldBudget, live_offsets::LiveOffsetCache, message_budget::MessageBudget, rows::Snapshot,
    stage::Stage,
};
use crate::{request_error::RequestError, xa::authorization::CallerPermissions};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
/// Between the steps of a creation.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// At a limit, a snapshot with `is_evictable` yields to a new one after this long without a read.
const EVICTABLE_IDLE_TIME: Duration = Duration::from_secs(15);
/// So does one of a single store that was never read after this long. Its creator may have missed the response, and
/// then cannot release it. A fleet's stores end such a creation after [`STEP_TIMEOUT`].
const UNREAD_IDLE_TIME: Duration = Duration::from_secs(60);
const MAX_SNAPSHOT_COUNT: usize = 64;
/// No snapshot starts while the others take this much memory.
const MAX_MEMORY_BYTES: usize = 256 << 20;
/// The pages that all snapshots' scans read at once, which bounds their threads and their share of the disk's queue.
const MAX_SCAN_COUNT: usize = 4;
const SCAN_ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

struct Lease {
    creator: Option<Arc<Permissions>>,
    timeout: Duration,
    creation_time: Instant,
    last_use_time: Instant,
    memory_bytes: usize,
    is_evictable: bool,
    may_be_orphaned: bool,
    stage: Stage,
}

impl Lease {
    fn can_be_evicted(&self) -> bool {
        let idle_time = self.last_use_time.elapsed();
        matches!(self.stage, Stage::Ready(_))
            && ((self.is_evictable && idle_time >= EVICTABLE_IDLE_TIME)
                || (self.may_be_orphaned && idle_time >= UNREAD_IDLE_TIME))
    }

    fn find_expiry_reason(&self) -> Option<String> {
        let timeout = if matches!(self.stage, Stage::Ready(_)) { self.timeout } else { STEP_TIMEOUT };
        if self.last_use_time.elapsed() >= timeout {
            Some(format!("it was not used for {timeout:?}"))
        } else if self.creation_time.elapsed() >= MAX_AGE {
            Some(format!("it is older than {MAX_AGE:?}"))
        } else {
            Some(self.stage.get_cut()?.segments.check_expiry().err()?.to_string())
        }
    }
}

#[derive(Default)]
struct Leases {
    by_id: BTreeMap<u64, Lease>,
    /// The latest expiries, with their snapshot IDs and reasons.
    expiries: VecDeque<(u64, String)>,
}

impl Leases {
    fn renew_lease(&mut self, snapshot_id: u64) -> Result<&mut Lease, RequestError> {
        let Some(lease) = self.by_id.get_mut(&snapshot_id) else {
            let expiry = self.expiries.iter().find(|(expired_id, _)| *expired_id == snapshot_id);
            let unknown_reason = "this node does not have it, as after a restart, a failover or its release";
            return Err(refuse_expired(snapshot_id, expiry.map_or(unknown_reason, |(_, reason)| reason)));
        };
        if let Some(reason) = lease.find_expiry_reason() {
            return Err(refuse_expired(snapshot_id, &reason));
        }
        lease.last_use_time = Instant::now();
        Ok(lease)
    }
}

/// Whether `creator` has its share left of each limit that `leases` have reached.
fn has_unused_shares(leases: &BTreeMap<u64, Lease>, creator: &Permissions) -> bool {
    let has_room = |limit, measure_lease: fn(&Lease) -> usize| {
        let uses =
            leases.values().filter_map(|lease| Some((lease.creator.as_deref()?, measure_lease(lease))));
        leases.values().map(measure_lease).sum::<usize>() < limit || creator.has_unused_share(limit, uses)
    };
    has_room(MAX_SNAPSHOT_COUNT, |_| 1) && has_room(MAX_MEMORY_BYTES, |lease| lease.memory_bytes)
}

pub fn refuse_expired(snapshot_id: u64, reason: &str) -> RequestError {
    let message = format!("snapshot {snapshot_id:016x} has expired: {reason}");
    RequestError { reveals_state: false, ..RequestError::new(ErrorCode::SnapshotExpired, message) }
}

pub struct SnapshotTable {
    leases: Mutex<Leases>,
    hold_budget: Arc<HoldBudget>,
    message_budget: MessageBudget,
    scan_permits: Semaphore,
    pub live_offsets: LiveOffsetCache,
}

impl Default for SnapshotTable {
    fn default() -> Self {
        Self {
            leases: Mutex::default(),
            hold_budget: Arc::default(),
            message_budget: MessageBudget::default(),
            scan_permits: Semaphore::new(MAX_SCAN_COUNT),
            live_offsets: LiveOffsetCache::default(),
        }
    }
}

impl SnapshotTable {
    /// A scan waits here, where it takes none of the threads and disk reads that branches need.
    pub async fn admit_scan(&self) -> Result<SemaphorePermit<'_>, RequestError> {
        let permit = timeout(SCAN_ADMISSION_TIMEOUT, self.scan_permits.acquire()).await.map_err(|_| {
            let message =
                format!("the scan has waited for {SCAN_ADMISSION_TIMEOUT:?} behind other scans of snapshots");
            RequestError::new(ErrorCode::Overloaded, message)
        });
        Ok(permit?.expect("the semaphore is never closed"))
    }

    fn add_lease(
        &self,
        snapshot_id: u64,
        request: &CreateSnapshotRequest,
        memory_bytes: usize,
        creator: CallerPermissions,
    ) -> Result<(), RequestError> {
        // Their memory is freed after the mutex.
        let mut evicted_leases = Vec::new();
        let mut guard = self.leases.lock();
        let Leases { by_id: leases, expiries } = &mut *guard;
        loop {
            let used_bytes: usize = leases.values().map(|lease| lease.memory_bytes).sum();
            if leases.len() < MAX_SNAPSHOT_COUNT && used_bytes < MAX_MEMORY_BYTES {
                break;
            }
            let candidates = leases.iter().filter(|(_, lease)| lease.can_be_evicted());
            let Some((&evicted_id, lease)) = candidates.min_by_key(|(_, lease)| lease.last_use_time) else {
                if creator.is_some_and(|creator| has_unused_shares(leases, creator)) {
                    break;
                }
                let message = format!(
                    "{} snapshots take {used_bytes} bytes of memory, and the limits are {MAX_SNAPSHOT_COUNT} and \
                     {MAX_MEMORY_BYTES}; release each snapshot after its last read",
                    leases.len()
                );
                return Err(RequestError::new(ErrorCode::Overloaded, message));
            };
            let idle_time = lease.last_use_time.elapsed();
            let reason =
                format!("it was not used for {idle_time:.0?}, and the store was at its limit of snapshots");
            expiries.push_front((evicted_id, reason));
            evicted_leases.push(leases.remove(&evicted_id));
        }
        let timeout = match request.timeout_ms {
            0 => DEFAULT_TIMEOUT,
            timeout_ms => Duration::from_millis(timeout_ms.into()),
        };
        let now = Instant::now();
        let lease = Lease {
            creator: creator.cloned(),
            timeout,
            creation_time: now,
            last_use_time: now,
            memory_bytes,
            is_evictable: request.is_evictable,
            may_be_orphaned: request.store_count <= 1,
            stage: Stage::Running,
        };
        leases.insert(snapshot_id, lease);
        Ok(())
    }

    /// Renews the lease.
    pub fn get_snapshot(&self, snapshot_id: u64) -> Result<Arc<Snapshot>, RequestError> {
        let mut leases = self.leases.lock();
        let lease = leases.renew_lease(snapshot_id)?;
        lease.may_be_orphaned = false;
        match &lease.stage {
            Stage::Ready(snapshot) => Ok(snapshot.clone()),
            _ => {
                let message = format!("snapshot {snapshot_id:016x} needs another AdvanceSnapshot");
                Err(RequestError::new(ErrorCode::InvalidState, message))
            }
        }
    }

    pub fn release_snapshot(&self, snapshot_id: u64) {
        // Its memory is freed after the mutex.
        let _lease = self.leases.lock().by_id.remove(&snapshot_id);
        self.live_offsets.remove_unused(Some(snapshot_id));
    }

    /// Frees the expired snapshots, and charges the others for the index tables that only they keep.
    pub fn enforce_budgets(&self, index: &Index) {
        let mut leases = self.leases.lock();
        let Leases { by_id, expiries } = &mut *leases;
        let record_expiry = |snapshot_id: &u64, lease: &mut Lease| {
            lease.find_expiry_reason().map(|reason| expiries.push_front((*snapshot_id, reason))).is_some()
        };
        let _expired_leases: Vec<_> = by_id.extract_if(.., record_expiry).collect();
        expiries.truncate(MAX_SNAPSHOT_COUNT);
        let cuts: Vec<_> = by_id.values().filter_map(|lease| lease.stage.get_cut().cloned()).collect();
        drop(leases);
        self.live_offsets.remove_unused(None);
        for cut in cuts {
            cut.segments.set_external_bytes(index.measure_obsolete_tables(&cut.view));
        }
    }

    /// Only exports set `is_evictable`. False while another thread has the mutex.
    pub fn has_running_export(&self) -> bool {
        let is_running =
            |lease: &Lease| lease.is_evictable && lease.last_use_time.elapsed() < EVICTABLE_IDLE_TIME;
        self.leases.try_lock().is_some_and(|leases| leases.by_id.values().any(is_running))
    }

    pub fn get_snapshot_count(&self) -> usize {
        self.leases.lock().by_id.len()
    }

    /// For how long snapshots have held commits.
    pub fn get_total_hold_time(&self) -> Duration {
        self.hold_budget.get_total_time()
    }
}
