//! Restores prepared branches and their locks. Another thread decodes those of a checkpoint while the
//! index is opened, and locks them during the replay, so branches in doubt do not lengthen a restart.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use tokio::runtime::Handle;

use crate::{
    admission::FlowControl,
    checkpoint::EncodedBranches,
    error::StoreError,
    format::{
        keys::describe_key,
        records::{Access, LockedKey, PrepareRecord},
    },
    locks::{Acquisition, LockTable, WaitLimit, escrow::CommittedRow},
    recovery::{RecoveredState, counter_recovery::HeldCounters},
    state::branches::{BranchTable, PreparedBranch},
};

#[derive(Default)]
pub struct RestoredLocks {
    pub locks: LockTable,
    pub flow_control: FlowControl,
}

impl RestoredLocks {
    /// No limit applies here. The branches held these locks together before, so none can conflict.
    fn add_branch(&self, vote: &PrepareRecord) -> Result<(), StoreError> {
        let Self { locks, flow_control } = self;
        // Ranges come first, while the branch has no key lock.
        let acquire_range = |range| locks.try_acquire_range(range, &vote.id, |_| false).is_ok();
        let has_ranges = vote.ranges.iter().all(|range| range.start < range.end && acquire_range(range));
        let has_keys = vote.keys.iter().all(|locked| {
            let mode = locked.access.get_lock_mode();
            matches!(
                locks.acquire_fields(
                    &locked.key,
                    &vote.id,
                    mode,
                    locked.access.get_fields(),
                    WaitLimit::NO_WAIT
                ),
                Acquisition::Granted(_)
            )
        });
        if !(has_keys && has_ranges && flow_control.add_prepared(vote, 0, usize::MAX).is_ok()) {
            return Err(StoreError::IndexDamaged(format!(
                "the locks of branch {} conflict with another branch's",
                vote.id
            )));
        }
        Ok(())
    }

    /// The branch has its locks. Its reservations were granted beside the others, or beside more.
    fn add_reservations(&self, branch: &mut PreparedBranch) {
        for (LockedKey { key, access }, _) in branch.vote.list_merged_rows() {
            let row = self.locks.get_escrow_row(key).expect("the key has an escrow lock");
            access.list_adds().for_each(|add| row.lock().restore_add(add));
            branch.escrow_rows.push(row);
        }
    }

    /// Every reservation has been added. The rows of fields are read later; see `xa::restored_rows`.
    fn load_counters(&self, branch: &PreparedBranch, counters: &HeldCounters) -> Result<(), StoreError> {
        for (LockedKey { key, access }, row) in branch.list_escrow_rows() {
            let committed = counters.get_committed(key);
            let load_counter = |committed| row.lock().load_committed(CommittedRow::from_counter(committed));
            if matches!(access, Access::Increment(_)) && !committed.is_some_and(load_counter) {
                return Err(StoreError::IndexDamaged(format!(
                    "counter {} with {committed:?} does not permit the increment of branch {}",
                    describe_key(key),
                    branch.vote.id
                )));
            }
        }
        Ok(())
    }

    /// Locks the branches that were prepared after `locked_sequence`, and adds the reservations of all.
    fn add_later_branches(
        &self,
        recovered: &RecoveredState,
        locked_sequence: Option<u64>,
    ) -> Result<(), StoreError> {
        for mut shard in recovered.state.branches.lock_each_shard() {
            shard
                .prepared
                .values()
                .filter(|branch| Some(branch.sequence) > locked_sequence)
                .try_for_each(|branch| self.add_branch(&branch.vote))?;
            shard.prepared.values_mut().for_each(|branch| self.add_reservations(branch));
        }
        for shard in recovered.state.branches.lock_each_shard() {
            let mut holders = shard.prepared.values().filter(|branch| !branch.escrow_rows.is_empty());
            holders.try_for_each(|branch| self.load_counters(branch, &recovered.counters))?;
        }
        Ok(())
    }

    /// The decision was replayed, and recovery syncs it before any request runs, so it needs no release sequence.
    fn remove_branch(&self, vote: &PrepareRecord) {
        vote.keys.iter().for_each(|locked| self.locks.release_key(&locked.key, &vote.id, 0));
        self.locks.release_ranges(&vote.ranges, &vote.id, 0);
        self.flow_control.remove_prepared(vote);
    }
}

/// Runs `recover_state`, whose argument waits for `encoded_branches` to be decoded. Returns its result
/// with the locks of every branch that is prepared in it.
pub fn recover_with_locks(
    encoded_branches: EncodedBranches,
    recover_state: impl FnOnce(
        &dyn Fn() -> Result<(BranchTable, HeldCounters), StoreError>,
    ) -> Result<RecoveredState, StoreError>,
) -> Result<(RecoveredState, RestoredLocks), StoreError> {
    let restored = RestoredLocks::default();
    let (sender, receiver) = mpsc::channel();
    let runtime = Handle::try_current();
    let restore_branches = || {
        // A lock records its grant time. Outside the runtime that would be the real time in a simulation too.
        let _context = runtime.as_ref().map(Handle::enter);
        let branches = encoded_branches.decode_branches();
        let votes: Vec<Arc<PrepareRecord>> =
            branches.iter().flat_map(|(branches, _)| branches).map(|branch| branch.vote.clone()).collect();
        // Moved here, so that a panic of this thread ends the wait.
        { sender }
            .send(branches.map(|(branches, counters)| (BranchTable::from_prepared(branches), counters)))
            .expect("the receiver outlives this thread");
        votes.iter().try_for_each(|vote| restored.add_branch(vote))
    };
    let (recovered, lock_result) = thread::scope(|scope| {
        let lock_thread = scope.spawn(restore_branches);
        let recovered = recover_state(&|| receiver.recv().expect("decoding the branches panicked"));
        (recovered, lock_thread.join().expect("restoring the locks panicked"))
    });
    let recovered = recovered?;
    lock_result?;

    recovered.decided_votes.iter().for_each(|vote| restored.remove_branch(vote));
    restored
        .add_later_branches(&recovered, recovered.checkpoint_position.map(|position| position.sequence))?;
    Ok((recovered, restored))
}

/// Returns `recovered` with the locks of every branch that is prepared in it.
pub fn restore_locks(recovered: RecoveredState) -> Result<(RecoveredState, RestoredLocks), StoreError> {
    let restored = RestoredLocks::default();
    restored.add_later_branches(&recovered, None)?;
    Ok((recovered, restored))
}
