//! Which subject each series of XIDs belongs to, under access rules.
//!
//! A coordinator, a JVM and an import start all of their XIDs with one random ID. The first branch of such a series
//! claims it. An outcome names neither keys nor an owner, so only a claim keeps another application from releasing it,
//! which a resolver would take for a rollback. A claim is a row that precedes the series' votes, so it survives
//! whatever they survive. It stays for as long as the series has a branch or an outcome.
//!
//! A claim can pass to another subject of its application. The rows of the former claimants stay, because other stores
//! may still have their votes, with labels that this store's rules do not know. The newest row is the claim.
//!
//! Release 0.3.0 supports only one row for a series, and gives its votes to the claim that precedes them. So before
//! format 5, that row stays while such a vote is in doubt, and a *successor row* names the new claimant. Its series ends
//! with the sequence number of the first row. Release 0.3.0 takes it for the claim of a series that no XID has, and
//! voids it by replacing or deleting the first row.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use foldhash::HashMap;
use xalog_access::{Ownership, Permissions, Subject};
use xalog_index::Key;
use xalog_log::Log;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{ErrorCode, Xid, compute_prefix_end, get_series_id_length};

use crate::{
    error::StoreError,
    format::{
        branch_id::{BranchId, PREFIX_LENGTH, get_format_id, get_transaction_key},
        keys::{HEURISTIC_SPACE, to_successor},
        records::{Access, LockedKey},
    },
    node::Node,
    request_error::RequestError,
    state::{State, branches::BranchShard},
    store_view::StoreView,
    xa::{
        outcome_owners::{OWNER_FORMAT_ID, OutcomeOwners, create_owner_id},
        update::{RecordWriter, Update, locate_internal_row},
    },
};

/// The series and the subject follow, in postcard. The second byte is no outcome of a heuristic decision.
pub const CLAIM_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX - 3];
/// An application with this many claims loses its oldest ones whose series have no record. A series that is still in
/// use is claimed again by its next branch.
const RETAINED_CLAIM_COUNT: usize = 10_000;
/// An application with this many claims can start no new series.
const MAX_CLAIM_COUNT: usize = 100_000;
/// How many old claims are checked for each new one.
const MAX_CANDIDATE_COUNT: usize = 4;
/// A series that needs more lookups keeps its claim.
const MAX_RECORD_LOOKUP_COUNT: usize = 1000;
/// Earlier releases would not recognize a revoked subject that has labels.
pub(super) const MIN_LABEL_FORMAT: u32 = 5;
/// Of one series. The oldest is deleted first.
const MAX_FORMER_CLAIMANT_COUNT: usize = 16;

struct Claim {
    subject: Arc<Subject>,
    /// The oldest is first.
    former_subjects: Vec<Arc<Subject>>,
    sequence: u64,
    /// Whether `subject` is in a successor row. Then the only former subject has the row at `sequence`.
    has_successor_row: bool,
    /// Its key in `ClaimTable::queues`.
    queue_position: u64,
    /// Set by each new branch, and cleared when the claim becomes a candidate for eviction.
    is_used: AtomicBool,
}

impl Claim {
    fn new(subject: Arc<Subject>, former_subjects: Vec<Arc<Subject>>, sequence: u64, is_used: bool) -> Self {
        let is_used = is_used.into();
        Self { subject, former_subjects, sequence, has_successor_row: false, queue_position: 0, is_used }
    }

    /// The claimant's row is last.
    fn list_row_keys(&self, series: &[u8]) -> Vec<Key> {
        let suffix = self.sequence.to_be_bytes();
        let last_series = [series, if self.has_successor_row { &suffix } else { &[] }].concat();
        let former_keys = self.former_subjects.iter().map(|subject| encode_key(series, subject));
        former_keys.chain([encode_key(&last_series, &self.subject)]).collect()
    }

    /// The claimant is last.
    fn list_subjects(&self) -> Vec<Arc<Subject>> {
        self.former_subjects.iter().chain([&self.subject]).cloned().collect()
    }
}

#[derive(Default)]
struct ClaimTable {
    /// By [`get_series`].
    claims: HashMap<Key, Claim>,
    /// The series of each subject, in the order of their eviction. No queue is empty.
    queues: HashMap<Arc<Subject>, BTreeMap<u64, Key>>,
    next_queue_position: u64,
}

impl ClaimTable {
    /// The claim goes to the end of its queue. Returns its position there.
    fn insert_claim(&mut self, series: Key, claim: Claim) -> u64 {
        self.remove_claim(&series);
        let queue_position = self.next_queue_position;
        self.next_queue_position += 1;
        self.queues.entry(claim.subject.clone()).or_default().insert(queue_position, series.clone());
        self.claims.insert(series, Claim { queue_position, ..claim });
        queue_position
    }

    /// Rows must be restored in the order of the log. A void successor row is evicted like any finished series.
    fn restore_row(&mut self, row_series: &[u8], subject: Subject, version: u64) {
        let continued_series = row_series.split_last_chunk().filter(|(series, sequence)| {
            self.claims.get(*series).is_some_and(|claim| claim.sequence == u64::from_be_bytes(**sequence))
        });
        let series = continued_series.map_or(row_series, |(series, _)| series);
        let earlier_claim = self.claims.get(series);
        // The former claimants are of the same application, so the claim covers the votes since the first.
        let sequence = earlier_claim.map_or(version, |claim| claim.sequence);
        let former_subjects = earlier_claim.map(Claim::list_subjects).unwrap_or_default();
        let shared_subject = self.queues.get_key_value(&subject).map(|(subject, _)| subject.clone());
        let claim =
            Claim::new(shared_subject.unwrap_or_else(|| subject.into()), former_subjects, sequence, false);
        self.insert_claim(
            Key::from(series),
            Claim { has_successor_row: continued_series.is_some(), ..claim },
        );
    }

    fn remove_claim(&mut self, series: &[u8]) -> Option<Claim> {
        let claim = self.claims.remove(series)?;
        let queue = self.queues.get_mut(&claim.subject).expect("each claim is in a queue");
        queue.remove(&claim.queue_position);
        if queue.is_empty() {
            self.queues.remove(&claim.subject);
        }
        Some(claim)
    }

    /// Returns the queues of the claims that count for the caller's application, if there are `min_count` claims.
    fn find_full_queues(
        &self,
        permissions: &Permissions,
        min_count: usize,
    ) -> Option<Vec<&BTreeMap<u64, Key>>> {
        if self.claims.len() < min_count {
            return None;
        }
        let queues =
            self.queues.iter().filter(|(owner, _)| permissions.find_ownership(owner) != Ownership::Foreign);
        let queues = Vec::from_iter(queues.map(|(_, queue)| queue));
        (queues.iter().map(|queue| queue.len()).sum::<usize>() >= min_count).then_some(queues)
    }

    /// Returns the caller's oldest series with their new queue positions: those that keep their claims go last.
    fn take_candidates(&mut self, permissions: &Permissions) -> Vec<(Key, u64)> {
        let queues = self.find_full_queues(permissions, RETAINED_CLAIM_COUNT).unwrap_or_default();
        let excess_count =
            (queues.iter().map(|queue| queue.len()).sum::<usize>() + 1).saturating_sub(RETAINED_CLAIM_COUNT);
        let count = excess_count.min(MAX_CANDIDATE_COUNT);
        let oldest: BTreeMap<_, _> = queues.iter().flat_map(|queue| queue.iter().take(count)).collect();
        let candidates = Vec::from_iter(oldest.into_values().take(count).cloned());
        let requeue_claim = |series: Key| {
            let claim = self.remove_claim(&series).expect("each queued series has a claim");
            (series.clone(), self.insert_claim(series, Claim { is_used: false.into(), ..claim }))
        };
        candidates.into_iter().map(requeue_claim).collect()
    }
}

/// Every new branch under access rules reads it. A shard is locked before it.
pub struct XidClaims {
    table: ShardedLock<ClaimTable>,
    /// The votes in a series that had no owner when the node started, as release 0.3.0 logs them. Each has whether it
    /// is still in doubt.
    ownerless_votes: BTreeMap<BranchId, AtomicBool>,
    pub outcome_owners: OutcomeOwners,
}

/// The prefix that the transaction keys of one series share.
pub fn get_series(id: &BranchId) -> Option<&[u8]> {
    id.get_transaction_key().get(..PREFIX_LENGTH + get_series_id_length(id.get_format_id())?)
}

/// [`get_series`], also for the result of [`create_owner_id`].
fn get_row_series(id: &BranchId) -> Option<&[u8]> {
    if id.get_format_id() == OWNER_FORMAT_ID { Some(id.get_transaction_key()) } else { get_series(id) }
}

/// The subject that `log` records as the owner of the caller's votes and series.
pub fn get_logged_owner<'a>(log: &Log, permissions: &'a Permissions) -> &'a Arc<Subject> {
    match log.get_active_format() >= MIN_LABEL_FORMAT {
        true => permissions.get_labeled_subject(),
        false => permissions.get_subject(),
    }
}

pub(super) fn encode_key(series: &[u8], subject: &Subject) -> Key {
    let bytes = postcard::to_allocvec(&(series, subject)).expect("encoding into memory cannot fail");
    Key::from_parts(&[&CLAIM_KEY_PREFIX, &bytes])
}

fn decode_key(key: &[u8]) -> Result<(&[u8], Subject), StoreError> {
    postcard::from_bytes(&key[CLAIM_KEY_PREFIX.len()..])
        .map_err(|error| StoreError::IndexDamaged(format!("malformed claim key: {error}")))
}

/// [`XidClaims::list_claimants`] for a store that may be offline. Blocks.
pub(crate) fn read_claimants(state: &State, id: &BranchId) -> Result<Vec<Subject>, StoreError> {
    let Some(series) = get_row_series(id) else { return Ok(Vec::new()) };
    let start =
        postcard::to_extend(series, CLAIM_KEY_PREFIX.to_vec()).expect("encoding into memory cannot fail");
    let mut entries =
        state.index.scan(&start, &compute_prefix_end(&start), usize::MAX, ReadMode::Blocking)?.entries;
    entries.sort_by_key(|(_, entry)| entry.version);
    entries.iter().map(|(key, _)| Ok(decode_key(key)?.1)).collect()
}

/// A write to a claim's row, for readers of the log.
pub struct ClaimChange {
    series: Key,
    subject: Subject,
    is_delete: bool,
}

impl ClaimChange {
    /// The XID whose only claimant is the owner of the outcomes with `owner_number`.
    pub fn create_owner_xid(owner_number: u32) -> Xid {
        create_owner_id(owner_number).to_xid()
    }

    pub fn from_write(write: &LockedKey) -> Option<Self> {
        let (series, subject) =
            write.key.starts_with(&CLAIM_KEY_PREFIX).then(|| decode_key(&write.key))?.ok()?;
        Some(Self {
            series: Key::from(series),
            subject,
            is_delete: matches!(write.access, Access::Delete { .. }),
        })
    }

    /// `claimants` are those of the series of `xid`, the current one last.
    pub fn update_claimants(&self, xid: &Xid, claimants: &mut Vec<Subject>) {
        if get_row_series(&BranchId::from_parts(xid.format_id, &xid.global_transaction_id, &[]))
            == Some(&self.series)
        {
            claimants.retain(|claimant| *claimant != self.subject);
            claimants.extend((!self.is_delete).then(|| self.subject.clone()));
        }
    }
}

fn create_deletes(state: &State, keys: Vec<Key>, mode: ReadMode) -> Vec<LockedKey> {
    let create_delete = |key: Key| {
        let replaced = locate_internal_row(state, &key, mode);
        LockedKey { key, access: Access::Delete { replaced } }
    };
    keys.into_iter().map(create_delete).collect()
}

impl XidClaims {
    /// Blocks.
    pub fn restore(state: &State) -> Result<Self, StoreError> {
        let end = [CLAIM_KEY_PREFIX[0], CLAIM_KEY_PREFIX[1] + 1];
        let mut entries = state.index.scan(&CLAIM_KEY_PREFIX, &end, usize::MAX, ReadMode::Blocking)?.entries;
        entries.sort_by_key(|(_, entry)| entry.version);
        let (mut table, mut outcome_owners) = (ClaimTable::default(), OutcomeOwners::default());
        for (key, entry) in entries {
            let (series, subject) = decode_key(&key)?;
            if !outcome_owners.try_restore_row(&key, series, &subject) {
                table.restore_row(series, subject, entry.version);
            }
        }
        let mut ownerless_votes = BTreeMap::new();
        for shard in state.branches.lock_each_shard() {
            let votes = shard
                .prepared
                .iter()
                .filter(|(id, branch)| branch.vote.owner.is_none() && get_series(id).is_some());
            ownerless_votes.extend(votes.map(|(id, _)| (id.clone(), AtomicBool::new(true))));
        }
        Ok(Self { table: table.into(), ownerless_votes, outcome_owners })
    }

    /// The decision of the vote `id` must be in the log, so that it precedes the row of a later claimant.
    pub(super) fn record_decision(&self, id: &BranchId) {
        if let Some(is_in_doubt) = self.ownerless_votes.get(id) {
            is_in_doubt.store(false, Ordering::Release);
        }
    }

    fn has_ownerless_vote(&self, series: &[u8]) -> bool {
        let votes = self.ownerless_votes.range(to_first_id(series)..);
        let mut votes = votes.take_while(|(id, _)| id.get_transaction_key().starts_with(series));
        votes.any(|(_, is_in_doubt)| is_in_doubt.load(Ordering::Acquire))
    }

    fn read_table(&self) -> ShardedLockReadGuard<'_, ClaimTable> {
        self.table.read().expect("a panic aborts the process")
    }

    fn write_table(&self) -> ShardedLockWriteGuard<'_, ClaimTable> {
        self.table.write().expect("a panic aborts the process")
    }

    /// A claim says nothing about a vote that precedes it, so it counts only if it is below `sequence_bound`.
    pub fn find_ownership(&self, permissions: &Permissions, id: &BranchId, sequence_bound: u64) -> Ownership {
        let Some(series) = get_series(id) else { return Ownership::Ownerless };
        let table = self.read_table();
        let claim = table.claims.get(series).filter(|claim| claim.sequence < sequence_bound);
        // The first claimant is the owner of a vote without one, and may decide it even if it is revoked.
        let first_subject = claim.and_then(|claim| claim.former_subjects.first());
        if sequence_bound < u64::MAX
            && first_subject.is_some_and(|subject| permissions.find_ownership(subject) == Ownership::Own)
        {
            return Ownership::Own;
        }
        claim.map_or(Ownership::Ownerless, |claim| permissions.find_ownership(&claim.subject))
    }

    /// Returns the former claimants of the series of `id`, and then the current one.
    pub(crate) fn list_claimants(&self, id: &BranchId) -> Vec<Arc<Subject>> {
        get_series(id)
            .and_then(|series| self.read_table().claims.get(series).map(Claim::list_subjects))
            .unwrap_or_default()
    }

    /// Makes the caller the claimant of the series of `id`, if it has one. Returns `false` if that is another
    /// application's.
    pub(super) fn try_claim_series(
        &self,
        writer: RecordWriter,
        shard: &mut BranchShard,
        permissions: &Permissions,
        id: &BranchId,
    ) -> Result<bool, RequestError> {
        let Some(series) = get_series(id) else { return Ok(true) };
        let subject = get_logged_owner(writer.log, permissions);
        let has_labels = writer.log.get_active_format() >= MIN_LABEL_FORMAT;
        let covers_ownerless_vote = || self.has_ownerless_vote(series);
        let needs_successor_row = || !has_labels && covers_ownerless_vote();
        // Returns the result if the claim stays as it is.
        let check_claim = |table: &ClaimTable| {
            let claim = table.claims.get(series)?;
            // A store on every branch would move the cache line between cores.
            if !claim.is_used.load(Ordering::Relaxed) {
                claim.is_used.store(true, Ordering::Relaxed);
            }
            if claim.subject == *subject {
                // An ordinary row replaces a successor row when it can, because a leader of 0.3.0 reads only that.
                return (!claim.has_successor_row || needs_successor_row()).then_some(true);
            }
            (permissions.find_ownership(&claim.subject) == Ownership::Foreign).then_some(false)
        };
        if let Some(result) = check_claim(&self.read_table()) {
            return Ok(result);
        }
        let mut table = self.write_table();
        if let Some(result) = check_claim(&table) {
            return Ok(result);
        }
        // The votes that the application's earlier claim covers have no other owner, if release 0.3.0 has logged them.
        let own_claim = table
            .claims
            .get(series)
            .filter(|claim| permissions.find_ownership(&claim.subject) == Ownership::Own);
        let earlier_sequence = own_claim.map(|claim| claim.sequence);
        let has_successor_row = own_claim.is_some() && needs_successor_row();
        let mut former_subjects = own_claim.map(Claim::list_subjects).unwrap_or_default();
        former_subjects.pop_if(|_| own_claim.is_some_and(|claim| claim.has_successor_row));
        if has_labels {
            former_subjects.retain(|other| other != subject);
            // After a restart, only the oldest row shows that the claim precedes those votes.
            let first_index = usize::from(covers_ownerless_vote());
            if former_subjects.len() > MAX_FORMER_CLAIMANT_COUNT {
                former_subjects.remove(first_index);
            }
        } else {
            former_subjects.truncate(has_successor_row.into());
        }
        if !table.claims.contains_key(series)
            && table.find_full_queues(permissions, MAX_CLAIM_COUNT).is_some()
        {
            let message = format!(
                "cannot start branch {id}: the caller's application has {MAX_CLAIM_COUNT} series of XIDs on this \
                 store, which is the limit; a series counts until its outcomes are released or have expired"
            );
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        }
        let claim = Claim::new(subject.clone(), former_subjects, earlier_sequence.unwrap_or_default(), true);
        let claim = Claim { has_successor_row, ..claim };
        let mut keys = claim.list_row_keys(series);
        let mut old_keys =
            table.claims.get(series).map(|claim| claim.list_row_keys(series)).unwrap_or_default();
        old_keys.retain(|key| !keys.contains(key));
        let mut writes = create_deletes(writer.state, old_keys, ReadMode::CachedOnly);
        writes.extend(
            keys.pop().map(|key| LockedKey { key, access: Access::Put { length: 0, replaced: None } }),
        );
        let sequence = writer.log_update(shard, Update { writes, values: vec![&[]], ..Update::default() });
        table.insert_claim(
            Key::from(series),
            Claim { sequence: earlier_sequence.unwrap_or(sequence), ..claim },
        );
        Ok(true)
    }

    /// Whether a branch with `id` needs a new claim, in a table that may have claims to evict.
    pub(super) fn is_eviction_due(&self, id: &BranchId) -> bool {
        get_series(id).is_some_and(|series| {
            let table = self.read_table();
            table.claims.len() >= RETAINED_CLAIM_COUNT && !table.claims.contains_key(series)
        })
    }
}

fn to_first_id(series: &[u8]) -> BranchId {
    BranchId::from_parts(get_format_id(series), &series[PREFIX_LENGTH..], &[])
}

/// Whether the series has no branch and no outcome. A branch moves from the branch table to the index, so they are
/// read in that order. Blocks.
fn is_finished_series(store: StoreView, series: &[u8]) -> bool {
    let first_id = to_first_id(series);
    let has_open_branch = store.state.branches.lock_each_shard().any(|shard| {
        let next_ids = [
            shard.active.range(&first_id..).next().map(|(id, _)| id),
            shard.prepared.range(&first_id..).next().map(|(id, _)| id),
            shard.heuristics.range(&first_id..).next().map(|(id, _)| id),
        ];
        next_ids.into_iter().flatten().any(|id| id.get_transaction_key().starts_with(series))
    });
    if has_open_branch {
        return false;
    }
    let filter = store.create_outcome_filter(store.state.read_released().clone());
    let (mut start, end) = (Key::from(series), compute_prefix_end(series));
    for _ in 0..MAX_RECORD_LOOKUP_COUNT {
        if start[..] >= end[..] {
            return true;
        }
        let Ok(page) = store.state.index.scan(&start, &end, 1, ReadMode::Blocking) else { return false };
        let Some((key, entry)) = page.entries.first() else { return true };
        if !filter.is_obsolete(key, entry) {
            return false;
        }
        // The index keeps released outcomes until a merge, and a range can have millions. The expiry threshold's range
        // has no ID in its start, and does not cover the outcomes of later decisions.
        let range = get_transaction_key(key).and_then(|key| filter.released.find_range(key));
        let range_end = range.filter(|(start, _)| start.len() > PREFIX_LENGTH).map(|(_, end)| end.clone());
        start = range_end.into_iter().fold(to_successor(key), Key::max);
    }
    false
}

impl Node {
    /// Deletes a few old claims of the caller's application, if it has too many.
    ///
    /// The claim of a series with an outcome must stay, even for its own application's sake: without it, that
    /// outcome would pass for one of the series' next claimant.
    pub(super) async fn evict_claims(self: &Arc<Self>, permissions: &Permissions) {
        if self.xid_claims.read_table().find_full_queues(permissions, RETAINED_CLAIM_COUNT).is_none() {
            return;
        }
        let (node, mut candidates) =
            (self.clone(), self.xid_claims.write_table().take_candidates(permissions));
        let find_finished = move || {
            candidates.retain(|(series, _)| is_finished_series(node.get_store_view(), series));
            let add_deletes = |(series, queue_position): (Key, u64)| {
                let keys = node.xid_claims.read_table().claims.get(&series)?.list_row_keys(&series);
                Some((series, queue_position, create_deletes(&node.state, keys, ReadMode::Blocking)))
            };
            Vec::from_iter(candidates.into_iter().filter_map(add_deletes))
        };
        let finished = self.environment.run_blocking(find_finished).await.unwrap_or_default();
        for (series, queue_position, writes) in finished {
            if self.space.check_last_segment(&self.log).is_err() {
                return;
            }
            let shard = &mut *self.state.branches.lock_shard(&to_first_id(&series));
            let mut table = self.xid_claims.write_table();
            let is_idle = |claim: &Claim| {
                claim.queue_position == queue_position && !claim.is_used.load(Ordering::Relaxed)
            };
            if table.claims.get(&series).is_some_and(is_idle) {
                table.remove_claim(&series);
                self.get_writer().log_update(shard, Update { writes, ..Update::default() });
            }
        }
    }
}
