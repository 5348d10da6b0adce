//! The owners of outcomes outside a series, which no claim covers. Since format 5, each has an owner number.
//!
//! A row assigns a number to a subject, for the outcomes up to a timestamp, and is deleted after those have expired. It
//! precedes them in the log. It has the form of a claim, whose series is the number under the format ID of the null
//! XID, so whatever copies or reads claims does the same for it. The timestamp follows the subject in its key.

use std::{collections::BTreeMap, sync::Arc};

use crossbeam_utils::sync::ShardedLock;
use foldhash::HashMap;
use xalog_access::Subject;
use xalog_index::Key;

use crate::{
    format::{
        branch_id::{BranchId, PREFIX_LENGTH, get_format_id},
        records::{Access, Decision, LockedKey, MAX_OWNER_NUMBER},
    },
    state::{branches::BranchShard, retention::read_lookup_horizon},
    xa::{
        update::{RecordWriter, Update},
        xid_claims::{MIN_LABEL_FORMAT, encode_key, get_series},
    },
};

pub(super) const OWNER_FORMAT_ID: i32 = -1;
/// How long a subject's new outcomes get one number.
const NUMBER_LIFETIME_S: u32 = 7 * 86_400;
/// For each new row.
const MAX_DELETE_COUNT: usize = 4;

/// The XID whose claimant is the owner with `owner_number`.
pub fn create_owner_id(owner_number: u32) -> BranchId {
    BranchId::from_parts(OWNER_FORMAT_ID, &owner_number.to_be_bytes(), &[])
}

struct OwnerRow {
    key: Key,
    subject: Arc<Subject>,
    /// No outcome with its number is later.
    last_timestamp: u32,
}

#[derive(Default)]
struct OwnerTable {
    rows: BTreeMap<u32, OwnerRow>,
    latest_numbers: HashMap<Arc<Subject>, u32>,
}

impl OwnerTable {
    fn insert_row(&mut self, number: u32, row: OwnerRow) {
        self.latest_numbers.insert(row.subject.clone(), number);
        self.rows.insert(number, row);
    }

    fn find_number(&self, subject: &Subject, timestamp: u32) -> Option<u32> {
        self.latest_numbers
            .get(subject)
            .copied()
            .filter(|number| timestamp <= self.rows[number].last_timestamp)
    }

    /// Removes the oldest row, if all of its outcomes precede `horizon`.
    fn take_expired_row(&mut self, horizon: u32) -> Option<OwnerRow> {
        let (number, row) =
            self.rows.first_entry().filter(|row| row.get().last_timestamp < horizon)?.remove_entry();
        if self.latest_numbers.get(&row.subject) == Some(&number) {
            self.latest_numbers.remove(&row.subject);
        }
        Some(row)
    }
}

/// A shard is locked before it.
#[derive(Default)]
pub struct OutcomeOwners(ShardedLock<OwnerTable>);

impl OutcomeOwners {
    /// Returns `false` if `key` is the claim of a real `series`. Rows must be restored in the order of the log.
    pub(super) fn try_restore_row(&mut self, key: &Key, series: &[u8], subject: &Subject) -> bool {
        let fields = (get_format_id(series), series[PREFIX_LENGTH..].try_into(), key.last_chunk());
        let (OWNER_FORMAT_ID, Ok(number), Some(timestamp)) = fields else { return false };
        let row = OwnerRow {
            key: key.clone(),
            subject: subject.clone().into(),
            last_timestamp: u32::from_be_bytes(*timestamp),
        };
        self.0.get_mut().expect("a panic aborts the process").insert_row(u32::from_be_bytes(number), row);
        true
    }

    pub fn find_owner(&self, owner_number: u32) -> Option<Arc<Subject>> {
        if owner_number == 0 {
            return None;
        }
        Some(self.0.read().expect("a panic aborts the process").rows.get(&owner_number)?.subject.clone())
    }

    /// Returns the number for `decision`, or 0 if it gets none. A branch that has voted is still in `shard`.
    pub(super) fn assign_number(
        &self,
        writer: RecordWriter,
        shard: &mut BranchShard,
        decision: &Decision,
        active_owner: Option<&Arc<Subject>>,
    ) -> u32 {
        let Decision { id, time_unix_s, .. } = decision;
        if get_series(id).is_some() {
            return 0;
        }
        let owner = match shard.prepared.get(id) {
            Some(branch) => branch.vote.owner.as_ref(),
            None => active_owner,
        };
        let Some(owner) = owner.filter(|_| writer.log.get_active_format() >= MIN_LABEL_FORMAT) else {
            return 0;
        };
        if let Some(number) =
            self.0.read().expect("a panic aborts the process").find_number(owner, *time_unix_s)
        {
            return number;
        }
        let mut table = self.0.write().expect("a panic aborts the process");
        if let Some(number) = table.find_number(owner, *time_unix_s) {
            return number;
        }
        // The highest row is deleted only together with a new one, so no number is used twice.
        let number = table.rows.last_key_value().map_or(1, |(number, _)| number + 1);
        if number > MAX_OWNER_NUMBER {
            return 0;
        }
        let (subject, last_timestamp) = (owner.clone(), time_unix_s.saturating_add(NUMBER_LIFETIME_S));
        let claim_key = encode_key(create_owner_id(number).get_transaction_key(), &subject);
        let key = Key::from_parts(&[&claim_key, &last_timestamp.to_be_bytes()]);
        let horizon = read_lookup_horizon(&writer.log.get_manifest());
        let expired_rows = std::iter::from_fn(|| table.take_expired_row(horizon)).take(MAX_DELETE_COUNT);
        let mut writes = Vec::from_iter(
            expired_rows.map(|row| LockedKey { key: row.key, access: Access::Delete { replaced: None } }),
        );
        writes.push(LockedKey { key: key.clone(), access: Access::Put { length: 0, replaced: None } });
        writer.log_update(shard, Update { writes, values: vec![&[]], ..Update::default() });
        table.insert_row(number, OwnerRow { key, subject, last_timestamp });
        number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_is_used_until_its_timestamp_and_its_row_stays_until_the_horizon_has_passed_that() {
        let (mut table, subject) = (OwnerTable::default(), Arc::new(Subject::from_attributes([("CN", "a")])));
        for (number, last_timestamp) in [(1, 10), (2, 20)] {
            table.insert_row(
                number,
                OwnerRow { key: Key::from(&[][..]), subject: subject.clone(), last_timestamp },
            );
            assert_eq!(
                [0, 1].map(|offset| table.find_number(&subject, last_timestamp + offset)),
                [Some(number), None]
            );
        }
        let mut take_row = |horizon| {
            (table.take_expired_row(horizon).map(|row| row.last_timestamp), table.find_number(&subject, 0))
        };
        assert_eq!(
            [10, 11, 20, 21].map(&mut take_row),
            [(None, Some(2)), (Some(10), Some(2)), (None, Some(2)), (Some(20), None)]
        );
    }
}
