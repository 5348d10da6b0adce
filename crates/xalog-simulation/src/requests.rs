//! Constructors for operations and requests.

use xalog_proto::{
    Add, Check, CommitRequest, Completion, Delete, ExecuteRequest, FieldAdd, FieldCheck, FieldOperation,
    ForgetRequest, Get, GetBranchRequest, Increment, Operation, Put, ReadRequest, RecoverRequest, Request,
    RollbackRequest, Scan, Update, Xid, field_operation, operation::Kind,
};

pub fn build_get(key: &[u8], for_update: bool) -> Operation {
    Operation { kind: Some(Kind::Get(Get { key: key.into(), for_update, ..Get::default() })) }
}

pub fn build_put(key: &[u8], value: &[u8]) -> Operation {
    Operation { kind: Some(Kind::Put(Put { key: key.into(), value: value.into() })) }
}

pub fn build_delete(key: &[u8]) -> Operation {
    Operation { kind: Some(Kind::Delete(Delete { key: key.into() })) }
}

pub fn build_add(key: &[u8], delta: i64, minimum: Option<i64>) -> Operation {
    Operation { kind: Some(Kind::Add(Add { key: key.into(), delta, minimum })) }
}

pub fn build_increment(key: &[u8], delta: i64, minimum: Option<i64>, maximum: Option<i64>) -> Operation {
    Operation { kind: Some(Kind::Increment(Increment { key: key.into(), delta, minimum, maximum })) }
}

pub fn build_update(key: &[u8], fields: Vec<FieldOperation>) -> Operation {
    Operation { kind: Some(Kind::Update(Update { key: key.into(), fields })) }
}

pub fn build_field_add(
    offset: u32,
    delta: i64,
    minimum: Option<i64>,
    maximum: Option<i64>,
) -> FieldOperation {
    FieldOperation { kind: Some(field_operation::Kind::Add(FieldAdd { offset, delta, minimum, maximum })) }
}

pub fn build_field_check(offset: u32, expected_value: Vec<u8>) -> FieldOperation {
    FieldOperation { kind: Some(field_operation::Kind::Check(FieldCheck { offset, expected_value })) }
}

pub fn build_check(key: &[u8], expected_value: Option<Vec<u8>>) -> Operation {
    Operation { kind: Some(Kind::Check(Check { key: key.into(), expected_value })) }
}

pub fn build_scan(start_key: &[u8], end_key: &[u8], limit: u32) -> Operation {
    build_scan_in_direction(start_key, end_key, limit, false)
}

pub fn build_scan_in_direction(start_key: &[u8], end_key: &[u8], limit: u32, reverse: bool) -> Operation {
    let scan =
        Scan { start_key: start_key.into(), end_key: end_key.into(), limit, reverse, ..Scan::default() };
    Operation { kind: Some(Kind::Scan(scan)) }
}

/// Starts a branch that does not wait for locks.
pub fn build_execute(xid: Xid, operations: Vec<Operation>, completion: Completion) -> Request {
    Request::Execute(ExecuteRequest {
        xid: Some(xid),
        operations,
        completion: completion.into(),
        lock_timeout_ms: Some(0),
        ..Default::default()
    })
}

pub fn build_decision(xid: Xid, is_commit: bool, heuristic_reason: Option<String>) -> Request {
    if is_commit {
        let defers_sync = xid.global_transaction_id.iter().fold(0, |parity, byte| parity ^ byte) & 1 == 1;
        Request::Commit(CommitRequest { xid: Some(xid), heuristic_reason, defers_sync, ..Default::default() })
    } else {
        Request::Rollback(RollbackRequest { xid: Some(xid), heuristic_reason, ..Default::default() })
    }
}

/// A read that does not wait for locks.
pub fn build_read(operations: Vec<Operation>) -> Request {
    Request::Read(ReadRequest { operations, lock_timeout_ms: Some(0) })
}

pub fn build_recover(page_size: u32) -> Request {
    Request::Recover(RecoverRequest { page_size, page_token: Vec::new(), filter: None })
}

pub fn build_get_branch(xid: Xid) -> Request {
    Request::GetBranch(GetBranchRequest { xid: Some(xid) })
}

pub fn build_forget(xid: Xid) -> Request {
    Request::Forget(ForgetRequest { xid: Some(xid) })
}
