//! Starts the cache misses of several requests together, before they run; see `journal/hot-path.md`.

use std::sync::Arc;

use smallvec::SmallVec;
use xalog_index::{KeyUse, MAX_PREFETCHED_KEY_COUNT, PrefetchGroup};
use xalog_log::prefetch::prefetch_for_read;
use xalog_proto::{CommitRequest, Operation, Request, RollbackRequest, operation::Kind};

use crate::{
    branch_id::BranchId,
    engine::Node,
    keys::to_row_key,
    records::{Access, LockedKey, Vote},
};

fn get_leading_keys(vote: &Vote) -> &[LockedKey] {
    &vote.keys[..vote.keys.len().min(MAX_PREFETCHED_KEY_COUNT)]
}

impl Node {
    /// Covers the leading keys of each request.
    pub fn prefetch_requests<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        let (mut group, mut decided_ids) = (self.state.index.start_prefetch(), SmallVec::<[_; 8]>::new());
        for request in requests {
            match request {
                Request::Execute(request) => {
                    if let Ok(id) = BranchId::from_request(request.xid.as_ref()) {
                        group.add_key(id.as_key(), KeyUse::GetEntry);
                    }
                    self.add_operation_keys(&mut group, &request.operations);
                }
                Request::Read(request) => self.add_operation_keys(&mut group, &request.operations),
                Request::Commit(CommitRequest { xid, .. })
                | Request::Rollback(RollbackRequest { xid, .. }) => {
                    decided_ids.extend(BranchId::from_request(xid.as_ref()).ok());
                }
                _ => {}
            }
        }
        let votes = self.prefetch_votes(&decided_ids);
        decided_ids.iter().for_each(|id| group.add_key(id.as_key(), KeyUse::Insert));
        let list_locked_keys = || votes.iter().flat_map(|vote| get_leading_keys(vote));
        for locked in list_locked_keys() {
            self.locks.prefetch_key(&locked.key);
            if matches!(locked.access, Access::Put { .. } | Access::Delete { .. }) {
                group.add_key(&locked.key, KeyUse::Insert);
            }
        }
        group.load_keys();
        list_locked_keys().for_each(|locked| self.locks.prefetch_held_lock(&locked.key));
    }

    /// Covers the leading `operations`.
    pub fn prefetch_operations(&self, operations: &[Operation]) {
        let mut group = self.state.index.start_prefetch();
        self.add_operation_keys(&mut group, operations);
        group.load_keys();
    }

    fn add_operation_keys(&self, group: &mut PrefetchGroup<'_>, operations: &[Operation]) {
        for operation in operations.iter().take(MAX_PREFETCHED_KEY_COUNT) {
            let (key, key_use) = match &operation.kind {
                Some(Kind::Get(get)) => (&get.key, KeyUse::GetValue),
                Some(Kind::Add(add)) => (&add.key, KeyUse::GetValue),
                Some(Kind::Check(check)) => (&check.key, KeyUse::GetValue),
                Some(Kind::Put(put)) => (&put.key, KeyUse::GetEntry),
                Some(Kind::Delete(delete)) => (&delete.key, KeyUse::GetEntry),
                Some(Kind::Scan(_)) | None => continue,
            };
            if key.len() <= self.options.limits.max_key_bytes {
                let key = to_row_key(key);
                self.locks.prefetch_key(&key);
                group.add_key(&key, key_use);
            }
        }
    }

    /// A vote has left the processor's cache by the time of its decision.
    fn prefetch_votes(&self, ids: &[BranchId]) -> SmallVec<[Arc<Vote>; 8]> {
        let find_vote = |id| Some(self.state.branches.lock_shard(id).prepared.get(id)?.vote.clone());
        let votes: SmallVec<[_; 8]> = ids.iter().filter_map(find_vote).collect();
        votes.iter().for_each(|vote| prefetch_for_read(get_leading_keys(vote)));
        votes
    }
}
