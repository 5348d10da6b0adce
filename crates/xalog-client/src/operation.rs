//! Constructors for [`Operation`]. `xalog.proto` defines what each one does.

use xalog_proto::{
    Add, ByteRange, Check, Delete, FieldAdd, FieldCheck, FieldOperation, Get, Increment, Operation, Put,
    Scan, Update, field_operation, operation::Kind,
};

fn wrap_kind(kind: Kind) -> Operation {
    Operation { kind: Some(kind) }
}

pub fn get(key: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Get(Get { key: key.into(), ..Get::default() }))
}

pub fn get_for_update(key: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Get(Get { key: key.into(), for_update: true, ..Get::default() }))
}

pub fn get_committed(key: impl Into<Vec<u8>>) -> Operation {
    with_read_committed(get(key))
}

/// Returns the concatenation of 1 to 64 ranges of the value, each an offset and a length, and locks only those bytes.
///
/// # Panics
///
/// If `ranges` is empty, for which the node would return the whole value.
pub fn get_ranges(key: impl Into<Vec<u8>>, ranges: impl IntoIterator<Item = (u32, u32)>) -> Operation {
    wrap_kind(Kind::Get(build_ranged_get(key, ranges)))
}

pub(crate) fn build_ranged_get(key: impl Into<Vec<u8>>, ranges: impl IntoIterator<Item = (u32, u32)>) -> Get {
    let ranges: Vec<_> = ranges.into_iter().map(|(offset, length)| ByteRange { offset, length }).collect();
    assert!(!ranges.is_empty(), "ranges is empty; expected at least 1 range");
    Get { key: key.into(), ranges, ..Get::default() }
}

pub fn put(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Put(Put { key: key.into(), value: value.into() }))
}

pub fn delete(key: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Delete(Delete { key: key.into() }))
}

pub fn add(key: impl Into<Vec<u8>>, delta: i64, minimum: Option<i64>) -> Operation {
    wrap_kind(Kind::Add(Add { key: key.into(), delta, minimum }))
}

/// Unlike [`add`], it shares the key with other branches' increments, and returns nothing.
pub fn increment(
    key: impl Into<Vec<u8>>,
    delta: i64,
    minimum: Option<i64>,
    maximum: Option<i64>,
) -> Operation {
    wrap_kind(Kind::Increment(Increment { key: key.into(), delta, minimum, maximum }))
}

/// Runs 1 to 64 of [`add_to_field`] and [`check_field`] on an existing value. It locks only their bytes, so branches
/// share the key.
pub fn update(key: impl Into<Vec<u8>>, fields: impl Into<Vec<FieldOperation>>) -> Operation {
    wrap_kind(Kind::Update(Update { key: key.into(), fields: fields.into() }))
}

/// Like [`increment`], on the 8 bytes at `offset`.
pub fn add_to_field(offset: u32, delta: i64, minimum: Option<i64>, maximum: Option<i64>) -> FieldOperation {
    FieldOperation { kind: Some(field_operation::Kind::Add(FieldAdd { offset, delta, minimum, maximum })) }
}

/// Requires that the bytes at `offset` equal `expected_value`, until the branch is decided.
pub fn check_field(offset: u32, expected_value: impl Into<Vec<u8>>) -> FieldOperation {
    let check = FieldCheck { offset, expected_value: expected_value.into() };
    FieldOperation { kind: Some(field_operation::Kind::Check(check)) }
}

/// `None` expects the key to be absent.
pub fn check(key: impl Into<Vec<u8>>, expected_value: Option<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Check(Check { key: key.into(), expected_value }))
}

/// An empty `end_key` means no upper bound, and `limit` 0 no row limit.
pub fn scan(start_key: impl Into<Vec<u8>>, end_key: impl Into<Vec<u8>>, limit: u32) -> Operation {
    wrap_kind(Kind::Scan(Scan {
        start_key: start_key.into(),
        end_key: end_key.into(),
        limit,
        ..Scan::default()
    }))
}

/// Like [`scan`], in descending order. A result's `resume_key` is the `end_key` of the next page.
pub fn scan_reverse(start_key: impl Into<Vec<u8>>, end_key: impl Into<Vec<u8>>, limit: u32) -> Operation {
    wrap_kind(Kind::Scan(Scan {
        start_key: start_key.into(),
        end_key: end_key.into(),
        limit,
        reverse: true,
        ..Scan::default()
    }))
}

/// Makes a get or a scan take no lock, so that this read alone is not serializable.
pub fn with_read_committed(mut operation: Operation) -> Operation {
    if let Some(Kind::Get(Get { read_committed, .. }) | Kind::Scan(Scan { read_committed, .. })) =
        &mut operation.kind
    {
        *read_committed = true;
    }
    operation
}

/// Makes a get or a scan of a `Read` set `has_undecided_write` where it would fail for a lock.
pub fn with_last_committed(mut operation: Operation) -> Operation {
    if let Some(Kind::Get(Get { last_committed, .. }) | Kind::Scan(Scan { last_committed, .. })) =
        &mut operation.kind
    {
        *last_committed = true;
    }
    operation
}

/// Makes a scan read no value, and return each row with an empty one.
pub fn with_keys_only(mut operation: Operation) -> Operation {
    if let Some(Kind::Scan(scan)) = &mut operation.kind {
        scan.keys_only = true;
    }
    operation
}
