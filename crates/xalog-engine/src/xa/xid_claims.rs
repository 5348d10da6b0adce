//! Which subject each series of XIDs belongs to, under access rules.
//!
//! A coordinator, a JVM and an import start all of their XIDs with one random ID. The first branch of such a series
//! claims it. An outcome names neither keys nor an owner, so only a claim keeps another application from releasing it,
//! which a resolver would take for a rollback. A claim is a row that precedes the series' votes, so it survives
//! whatever they survive.

use std::sync::Arc;

use crossbeam_utils::sync::ShardedLock;
use foldhash::HashMap;
use xalog_access::{Ownership, Permissions, Subject};
use xalog_index::Key;
use xalog_platform::file_system::ReadMode;
use xalog_proto::get_series_id_length;

use crate::{
    error::StoreError,
    format::{
        branch_id::{BranchId, PREFIX_LENGTH},
        keys::HEURISTIC_SPACE,
        records::{Access, LockedKey},
    },
    state::{
        State,
        branches::{ActiveBranch, BranchShard},
    },
    xa::update::{RecordWriter, Update},
};

/// The series and the subject follow, in postcard. The second byte is no outcome of a heuristic decision.
pub const CLAIM_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX - 3];
/// Beyond this, the oldest claim is deleted. A series that is still in use is claimed again by its next branch.
const MAX_CLAIM_COUNT: usize = 10_000;

struct Claim {
    subject: Arc<Subject>,
    sequence: u64,
}

/// By [`get_series`]. Every new branch of an application reads it.
pub struct XidClaims(ShardedLock<HashMap<Key, Claim>>);

/// The prefix that the transaction keys of one series share.
pub fn get_series(id: &BranchId) -> Option<&[u8]> {
    id.get_transaction_key().get(..PREFIX_LENGTH + get_series_id_length(id.get_format_id())?)
}

/// The owner that the branch's vote must name, because no claim can.
pub fn find_unclaimed_owner(branch: &ActiveBranch) -> Option<Arc<Subject>> {
    branch.get_subject().filter(|_| get_series(&branch.id).is_none()).cloned()
}

fn encode_key(series: &[u8], subject: &Subject) -> Key {
    let bytes = postcard::to_allocvec(&(series, subject)).expect("encoding into memory cannot fail");
    Key::from_parts(&[&CLAIM_KEY_PREFIX, &bytes])
}

impl XidClaims {
    /// Blocks.
    pub fn restore(state: &State) -> Result<Self, StoreError> {
        let end = [CLAIM_KEY_PREFIX[0], CLAIM_KEY_PREFIX[1] + 1];
        let mut claims = HashMap::default();
        for (key, entry) in state.index.scan(&CLAIM_KEY_PREFIX, &end, usize::MAX, ReadMode::Blocking)?.entries
        {
            let (series, subject): (&[u8], Subject) = postcard::from_bytes(&key[CLAIM_KEY_PREFIX.len()..])
                .map_err(|error| StoreError::IndexDamaged(format!("malformed claim key: {error}")))?;
            claims.insert(Key::from(series), Claim { subject: subject.into(), sequence: entry.version });
        }
        Ok(Self(claims.into()))
    }

    /// A claim says nothing about a vote that precedes it, so it counts only if it is below `sequence_bound`.
    pub fn find_ownership(&self, permissions: &Permissions, id: &BranchId, sequence_bound: u64) -> Ownership {
        let Some(series) = get_series(id) else { return Ownership::Ownerless };
        let claims = self.0.read().expect("a panic aborts the process");
        let claim = claims.get(series).filter(|claim| claim.sequence < sequence_bound);
        claim.map_or(Ownership::Ownerless, |claim| permissions.find_ownership(&claim.subject))
    }

    /// Claims the series of `id`, if it has one without an owner. Returns `false` if it is another application's.
    pub(super) fn try_claim_series(
        &self,
        writer: RecordWriter,
        shard: &mut BranchShard,
        permissions: &Permissions,
        id: &BranchId,
    ) -> bool {
        let Some(series) = get_series(id) else { return true };
        let mut claims = self.0.write().expect("a panic aborts the process");
        let replaced_series = match claims.get(series).map(|claim| permissions.find_ownership(&claim.subject))
        {
            Some(Ownership::Ownerless) => Some(Key::from(series)),
            Some(ownership) => return ownership == Ownership::Own,
            None if claims.len() < MAX_CLAIM_COUNT => None,
            None => claims.iter().min_by_key(|(_, claim)| claim.sequence).map(|(series, _)| series.clone()),
        };
        let subject = permissions.get_subject().clone();
        let put = LockedKey {
            key: encode_key(series, &subject),
            access: Access::Put { length: 0, replaced: None },
        };
        let delete =
            replaced_series.and_then(|series| claims.remove_entry(&series)).map(|(series, claim)| {
                LockedKey {
                    key: encode_key(&series, &claim.subject),
                    access: Access::Delete { replaced: None },
                }
            });
        let writes = delete.into_iter().chain([put]).collect();
        let sequence = writer.log_update(shard, Update { writes, values: vec![&[]], ..Update::default() });
        claims.insert(Key::from(series), Claim { subject, sequence });
        true
    }
}
