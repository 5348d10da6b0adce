//! Starts the cache misses of a request's keys together, before it runs; see `journal/hot-path.md`.

use smallvec::SmallVec;
use xalog_index::{Key, KeyUse, MAX_PREFETCHED_KEY_COUNT};
use xalog_platform::prefetch::{prefetch_for_read, prefetch_for_write};
use xalog_proto::{Operation, operation::Kind};

use crate::{
    format::{branch_id::BranchId, keys::to_row_key, records::PrepareRecord},
    node::Node,
    options::Limits,
};

/// Returns `None` unless `operation` looks up one valid key in the current index.
#[inline]
pub fn find_key_use(operation: &Operation, limits: &Limits) -> Option<(Key, KeyUse)> {
    let (key, key_use) = match operation.kind.as_ref()? {
        Kind::Get(get) if get.snapshot_id == 0 => (&get.key, KeyUse::GetValue),
        Kind::Add(add) => (&add.key, KeyUse::GetValue),
        Kind::Increment(increment) => (&increment.key, KeyUse::GetValue),
        Kind::Update(update) => (&update.key, KeyUse::GetValue),
        Kind::Check(check) => (&check.key, KeyUse::GetValue),
        Kind::Put(put) => (&put.key, KeyUse::GetEntry),
        Kind::Delete(delete) => (&delete.key, KeyUse::GetEntry),
        Kind::Get(_) | Kind::Scan(_) | Kind::DeleteRange(_) | Kind::EstimateRange(_) => return None,
    };
    (key.len() <= limits.max_key_bytes).then(|| (to_row_key(key), key_use))
}

impl Node {
    /// Covers the leading `operations`, and the outcome of `id`.
    pub fn prefetch_operations(&self, id: Option<&BranchId>, operations: &[Operation]) {
        let operations = operations.iter().take(MAX_PREFETCHED_KEY_COUNT);
        let keys: SmallVec<[_; MAX_PREFETCHED_KEY_COUNT]> =
            operations.filter_map(|operation| find_key_use(operation, &self.options.limits)).collect();
        keys.iter().for_each(|(key, _)| self.locks.prefetch_key(key));
        prefetch_for_write(&*self.flow_control.usage);
        let outcome = id.map(|id| (id.as_key(), KeyUse::GetEntry));
        self.state
            .index
            .prefetch_keys(outcome.into_iter().chain(keys.iter().map(|(key, key_use)| (&**key, *key_use))));
    }

    pub fn prefetch_decision(&self, vote: &PrepareRecord) {
        let keys = &vote.keys[..vote.keys.len().min(MAX_PREFETCHED_KEY_COUNT)];
        prefetch_for_read(keys);
        keys.iter().for_each(|locked| self.locks.prefetch_key(&locked.key));
        let writes = keys.iter().filter(|locked| locked.access.is_write());
        let written_keys = writes.map(|locked| &*locked.key).chain([vote.id.as_key()]);
        self.state.index.prefetch_keys(written_keys.map(|key| (key, KeyUse::Insert)));
        keys.iter().for_each(|locked| self.locks.prefetch_held_lock(&locked.key));
    }
}
