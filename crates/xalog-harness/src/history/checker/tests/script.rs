//! Builds a history request by request.

use super::*;

/// Appends to a history. Requests go to `node`, on `stream`.
#[derive(Default)]
pub struct Script {
    history: History,
    node: u32,
    stream: u64,
}

pub fn create_xid(name: &str) -> Option<Xid> {
    Some(Xid { format_id: 1, global_transaction_id: name.into(), branch_qualifier: Vec::new() })
}

pub fn create_value(value: &str) -> OperationResult {
    OperationResult { value: Some(value.into()), ..Default::default() }
}

pub fn create_counter(count: i64) -> OperationResult {
    OperationResult { value: Some(count.to_be_bytes().into()), ..Default::default() }
}

pub fn create_empty_result() -> OperationResult {
    OperationResult::default()
}

pub fn create_rows(rows: &[(&'static str, &'static str)]) -> OperationResult {
    let rows = rows.iter().map(|(key, value)| KeyValue { key: (*key).into(), value: (*value).into() });
    OperationResult { rows: rows.collect(), ..Default::default() }
}

pub fn create_error(code: ErrorCode, state: BranchState) -> Error {
    let retryable = [ErrorCode::LockConflict, ErrorCode::Overloaded].contains(&code);
    Error { code: code.into(), state: state.into(), retryable, ..Default::default() }
}

pub fn create_execute(
    name: &str,
    token: &str,
    operations: Vec<Operation>,
    completion: Completion,
) -> Request {
    let (xid, branch_token, completion) = (create_xid(name), token.into(), completion.into());
    Request::Execute(ExecuteRequest { xid, branch_token, operations, completion, ..Default::default() })
}

pub fn create_execute_response(results: Vec<OperationResult>, state: BranchState, token: &str) -> Response {
    Response::Execute(ExecuteResponse { results, state: state.into(), branch_token: token.into() })
}

pub fn create_commit(name: &str) -> Request {
    Request::Commit(CommitRequest { xid: create_xid(name), ..Default::default() })
}

pub fn create_rollback(name: &str) -> Request {
    Request::Rollback(RollbackRequest { xid: create_xid(name), heuristic_reason: None, ..Default::default() })
}

impl Script {
    pub fn append(&mut self, kind: EventKind) -> &mut Self {
        self.history
            .append(Event { unix_microseconds: 0, node: self.node, stream: self.stream, kind: Some(kind) })
            .unwrap();
        self
    }

    pub fn select_node(&mut self, node: u32) -> &mut Self {
        self.node = node;
        self
    }

    pub fn select_stream(&mut self, stream: u64) -> &mut Self {
        self.stream = stream;
        self
    }

    pub fn start_session(&mut self, owner_id: &str, epoch: u64) -> &mut Self {
        let session = Some(Session { owner_id: owner_id.into(), epoch });
        let request = Request::GetStoreInfo(GetStoreInfoRequest { session, ..Default::default() });
        self.call(request, Response::GetStoreInfo(GetStoreInfoResponse::default()))
    }

    pub fn send(&mut self, request: Request) -> &mut Self {
        self.append(EventKind::Request(MultiplexRequest { request_id: 0, request: Some(request) }))
    }

    /// Answers the oldest request that has no response.
    pub fn answer_oldest(&mut self, response: Response) -> &mut Self {
        let index = self.history.exchanges.iter().position(|exchange| exchange.response.is_none());
        self.answer(index.unwrap(), response)
    }

    pub fn answer(&mut self, index: usize, response: Response) -> &mut Self {
        let (request_id, response) = (index as u64, Some(response));
        self.append(EventKind::Response(MultiplexResponse { request_id, response, ..Default::default() }))
    }

    pub fn call(&mut self, request: Request, response: Response) -> &mut Self {
        let index = self.history.exchanges.len();
        self.send(request).answer(index, response)
    }

    pub fn refuse(&mut self, request: Request, code: ErrorCode, state: BranchState) -> &mut Self {
        self.call(request, Response::Error(create_error(code, state)))
    }

    pub fn prepare_reads(&mut self, name: &str, steps: Vec<(Operation, OperationResult)>) -> &mut Self {
        let (operations, results) = steps.into_iter().unzip();
        let request = create_execute(name, "", operations, Completion::Prepare);
        self.call(request, create_execute_response(results, Prepared, ""))
    }

    pub fn prepare(&mut self, name: &str, operations: Vec<Operation>) -> &mut Self {
        self.prepare_reads(name, operations.into_iter().map(|write| (write, create_empty_result())).collect())
    }

    pub fn execute(
        &mut self,
        name: &str,
        tokens: [&str; 2],
        operation: Operation,
        result: OperationResult,
    ) -> &mut Self {
        let request = create_execute(name, tokens[0], vec![operation], Completion::Unspecified);
        self.call(request, create_execute_response(vec![result], Active, tokens[1]))
    }

    pub fn vote(&mut self, name: &str, token: &str, state: BranchState) -> &mut Self {
        let request =
            PrepareRequest { xid: create_xid(name), branch_token: token.into(), ..Default::default() };
        self.call(Request::Prepare(request), Response::Prepare(PrepareResponse { state: state.into() }))
    }

    pub fn commit(&mut self, name: &str) -> &mut Self {
        let response = CommitResponse { state: Committed.into(), heuristic: false };
        self.call(create_commit(name), Response::Commit(response))
    }

    pub fn roll_back(&mut self, name: &str) -> &mut Self {
        let response = RollbackResponse { state: RolledBack.into(), ..Default::default() };
        self.call(create_rollback(name), Response::Rollback(response))
    }

    pub fn write(&mut self, name: &str, operation: Operation) -> &mut Self {
        self.prepare(name, vec![operation]).commit(name)
    }

    pub fn read(&mut self, operation: Operation, result: OperationResult) -> &mut Self {
        let request = ReadRequest { operations: vec![operation], lock_timeout_ms: None };
        self.call(Request::Read(request), Response::Read(ReadResponse { results: vec![result] }))
    }

    pub fn refuse_read(&mut self, key: &str, holder: &str) -> &mut Self {
        let request = ReadRequest { operations: vec![get(key)], lock_timeout_ms: None };
        let error = create_error(ErrorCode::LockConflict, BranchState::Unspecified);
        self.call(
            Request::Read(request),
            Response::Error(Error { blocking_xid: create_xid(holder), ..error }),
        )
    }

    pub fn list_page(&mut self, tokens: [&str; 2], names: &[&str]) -> &mut Self {
        let branches = names.iter().map(|name| InDoubtBranch { xid: create_xid(name), ..Default::default() });
        let page = RecoverResponse {
            branches: branches.collect(),
            next_page_token: tokens[1].into(),
            ..Default::default()
        };
        let request = RecoverRequest { page_size: 0, page_token: tokens[0].into(), filter: None };
        self.call(Request::Recover(request), Response::Recover(page))
    }

    pub fn list(&mut self, names: &[&str]) -> &mut Self {
        self.list_page(["", ""], names)
    }

    pub fn get_branch(&mut self, name: &str, state: BranchState) -> &mut Self {
        let response = GetBranchResponse { state: state.into(), ..Default::default() };
        self.call(
            Request::GetBranch(GetBranchRequest { xid: create_xid(name) }),
            Response::GetBranch(response),
        )
    }

    pub fn release(&mut self, start_id: &str, end_id: &str) -> &mut Self {
        let request = ReleaseOutcomesRequest {
            format_id: 1,
            start_id: start_id.into(),
            end_id: end_id.into(),
            ..Default::default()
        };
        self.call(Request::ReleaseOutcomes(request), Response::ReleaseOutcomes(ReleaseOutcomesResponse {}))
    }

    pub fn report_result(&mut self, name: &str, is_committed: bool, written_nodes: &[u32]) -> &mut Self {
        let (global_transaction_id, written_nodes) = (name.into(), written_nodes.into());
        let result = TransactionResult { format_id: 1, global_transaction_id, is_committed, written_nodes };
        self.append(EventKind::Result(result))
    }

    pub fn crash(&mut self) -> &mut Self {
        self.append(EventKind::NodeStopped(()))
    }

    pub fn start_audit(&mut self) -> &mut Self {
        self.append(EventKind::AuditStarted(()))
    }

    /// A script without an audit is not expected to report that.
    #[track_caller]
    pub fn expect(&self, expected: &[ViolationKind]) {
        let report = check_history(&self.history);
        let mut kinds: Vec<ViolationKind> = report.violation_counts.keys().copied().collect();
        kinds.retain(|kind| *kind != IncompleteAudit || self.history.audit_started_at.is_some());
        assert_eq!(kinds, expected, "{report}");
    }
}

pub fn start_script() -> Script {
    Script::default()
}

pub fn start_with_prepared_branch() -> Script {
    let mut script = start_script();
    script.prepare("x", vec![put("a", "1")]);
    script
}
