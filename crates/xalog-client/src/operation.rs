//! Constructors for [`Operation`]. `xalog.proto` defines what each one does.

use xalog_proto::{Add, Check, Delete, Get, Operation, Put, Scan, operation::Kind};

fn wrap_kind(kind: Kind) -> Operation {
    Operation { kind: Some(kind) }
}

pub fn get(key: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Get(Get { key: key.into(), for_update: false }))
}

pub fn get_for_update(key: impl Into<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Get(Get { key: key.into(), for_update: true }))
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

/// `None` expects the key to be absent.
pub fn check(key: impl Into<Vec<u8>>, expected_value: Option<Vec<u8>>) -> Operation {
    wrap_kind(Kind::Check(Check { key: key.into(), expected_value }))
}

/// An empty `end_key` means no upper bound, and `limit` 0 no row limit.
pub fn scan(start_key: impl Into<Vec<u8>>, end_key: impl Into<Vec<u8>>, limit: u32) -> Operation {
    wrap_kind(Kind::Scan(Scan { start_key: start_key.into(), end_key: end_key.into(), limit }))
}
