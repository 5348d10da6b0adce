//! Rows with field updates. Each 8-byte field is checked as a counter of its own, and an operation on the whole row
//! accesses every field.

use std::{borrow::Cow, ops::Range};

use xalog_proto::{FieldAdd, Operation, field_operation, operation::Kind};

use super::accesses::{Access, LockMode, Value, get_lock_mode};

/// The recorder keeps values of this size whole.
pub const FIELD_COUNT: u32 = 3;
pub const FIELD_SIZE: u32 = 8;

/// An access, with the index of its field.
pub type FieldAccess<'h> = (u32, Access<'h>);

/// An absent or short value has an empty field, which equals no counter.
fn read_field<'h>(value: &Value<'h>, index: usize) -> Value<'h> {
    let field = value.as_deref().and_then(|value| value.chunks(FIELD_SIZE as usize).nth(index));
    Some(Cow::from(field.unwrap_or_default().to_vec()))
}

fn decode_field(row: Option<&[u8]>, index: u32) -> i64 {
    row.and_then(|row| row.as_chunks().0.get(index as usize)).copied().map_or(0, i64::from_be_bytes)
}

fn get_field_indexes(offset: u32, length: u32) -> Range<u32> {
    offset / FIELD_SIZE..(offset + length).div_ceil(FIELD_SIZE)
}

/// Divides `access`, which has what `kind` read or wrote. `previous` is the preceding operation of the request.
pub fn split_access<'h>(
    kind: &'h Kind,
    previous: Option<&Operation>,
    access: &Access<'h>,
) -> Vec<FieldAccess<'h>> {
    let create_read = |(result_index, index)| {
        let read = access.read.as_ref().map(|value| read_field(value, result_index));
        (index, Access { read, ..access.clone() })
    };
    match kind {
        Kind::Update(update) => {
            let fields = update.fields.iter().filter_map(|field| field.kind.as_ref());
            fields.map(|field| create_field_access(field, access)).collect()
        }
        Kind::Get(get) if !get.ranges.is_empty() => {
            let indexes = get.ranges.iter().flat_map(|range| get_field_indexes(range.offset, range.length));
            indexes.enumerate().map(create_read).collect()
        }
        Kind::Put(put) => {
            let old_row = match previous.and_then(|operation| operation.kind.as_ref()) {
                Some(Kind::Check(check)) if check.key == put.key => check.expected_value.as_deref(),
                _ => None,
            };
            let create_add = |index| {
                let delta = decode_field(Some(&put.value), index) - decode_field(old_row, index);
                let increment = Some(FieldAdd { delta, ..FieldAdd::default() });
                (index, Access { increment, written: None, ..access.clone() })
            };
            (0..FIELD_COUNT).map(create_add).collect()
        }
        _ => (0..FIELD_COUNT).enumerate().map(create_read).collect(),
    }
}

fn create_field_access<'h>(field: &'h field_operation::Kind, template: &Access<'h>) -> FieldAccess<'h> {
    match field {
        field_operation::Kind::Add(add) => (
            add.offset / FIELD_SIZE,
            Access { mode: LockMode::Escrow, increment: Some(*add), ..template.clone() },
        ),
        field_operation::Kind::Check(check) => {
            let read = Some(Some(Cow::from(&check.expected_value)));
            (check.offset / FIELD_SIZE, Access { mode: LockMode::Shared, read, ..template.clone() })
        }
    }
}

/// Removes the reads that found the row absent before its first write was sent.
pub fn remove_reads_before_creation(accesses: &mut Vec<Access>) {
    let writes = accesses.iter().filter(|access| access.increment.is_some());
    let created_at = writes.map(|write| write.sent_at).min().unwrap_or(0);
    let absent_field = Some(read_field(&None, 0));
    accesses.retain(|access| access.received_at > created_at || access.read != absent_field);
}

/// The fields of one row that a branch or a `Read` may lock or wait for, as bit sets.
#[derive(Default)]
pub struct FieldLocks {
    reads: u32,
    adds: u32,
}

impl FieldLocks {
    const EXCLUSIVE: Self = Self { reads: u32::MAX, adds: u32::MAX };

    pub fn collect_locks<'h>(key: &[u8], operations: impl Iterator<Item = &'h Kind>) -> Self {
        let build_set =
            |offset, length| get_field_indexes(offset, length).fold(0, |set, index| set | 1 << index);
        let mut locks = Self::default();
        for kind in operations.filter(|kind| covers_key(kind, key)) {
            match kind {
                Kind::Update(update) => {
                    for field in update.fields.iter().filter_map(|field| field.kind.as_ref()) {
                        match field {
                            field_operation::Kind::Add(add) => {
                                locks.adds |= build_set(add.offset, FIELD_SIZE)
                            }
                            field_operation::Kind::Check(check) => {
                                locks.reads |= build_set(check.offset, FIELD_SIZE)
                            }
                        }
                    }
                }
                _ if matches!(get_lock_mode(kind), LockMode::Escrow | LockMode::Exclusive) => {
                    return Self::EXCLUSIVE;
                }
                Kind::Get(get) if !get.ranges.is_empty() => {
                    get.ranges.iter().for_each(|range| locks.reads |= build_set(range.offset, range.length));
                }
                _ => locks.reads = u32::MAX,
            }
        }
        // A branch whose own operations conflict takes the whole row.
        if locks.reads & locks.adds != 0 { Self::EXCLUSIVE } else { locks }
    }

    /// An add may wait for another one's reservation.
    pub fn may_conflict(&self, other: &Self) -> bool {
        self.adds & (other.reads | other.adds) != 0 || self.reads & other.adds != 0
    }
}

pub fn covers_key(kind: &Kind, key: &[u8]) -> bool {
    match kind {
        Kind::Scan(scan) => *key >= *scan.start_key && (scan.end_key.is_empty() || *key < *scan.end_key),
        _ => kind.get_key() == Some(key),
    }
}
