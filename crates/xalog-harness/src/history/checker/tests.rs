//! Each check has a history that violates it, beside the nearest history that does not.

use xalog_client::operation::{add, check, delete, get, get_committed, increment, put, scan, scan_reverse};
use xalog_proto::{
    BranchState::{Active, Committed, Prepared, ReadOnly, RolledBack},
    *,
};

use super::{ViolationKind, ViolationKind::*, check_history};
use crate::history::{Event, EventKind, History, TransactionResult};

/// Appends to a history. Requests go to `node`, on `stream`.
#[derive(Default)]
struct Script {
    history: History,
    node: u32,
    stream: u64,
}

fn create_xid(name: &str) -> Option<Xid> {
    Some(Xid { format_id: 1, global_transaction_id: name.into(), branch_qualifier: Vec::new() })
}

fn create_value(value: &str) -> OperationResult {
    OperationResult { value: Some(value.into()), ..Default::default() }
}

fn create_empty_result() -> OperationResult {
    OperationResult::default()
}

fn create_rows(rows: &[(&'static str, &'static str)]) -> OperationResult {
    let rows = rows.iter().map(|(key, value)| KeyValue { key: (*key).into(), value: (*value).into() });
    OperationResult { rows: rows.collect(), ..Default::default() }
}

fn create_error(code: ErrorCode, state: BranchState) -> Error {
    let retryable = [ErrorCode::LockConflict, ErrorCode::Overloaded].contains(&code);
    Error { code: code.into(), state: state.into(), retryable, ..Default::default() }
}

fn create_execute(name: &str, token: &str, operations: Vec<Operation>, completion: Completion) -> Request {
    let (xid, branch_token, completion) = (create_xid(name), token.into(), completion.into());
    Request::Execute(ExecuteRequest { xid, branch_token, operations, completion, ..Default::default() })
}

fn create_execute_response(results: Vec<OperationResult>, state: BranchState, token: &str) -> Response {
    Response::Execute(ExecuteResponse { results, state: state.into(), branch_token: token.into() })
}

fn create_commit(name: &str) -> Request {
    Request::Commit(CommitRequest { xid: create_xid(name), heuristic_reason: None })
}

fn create_rollback(name: &str) -> Request {
    Request::Rollback(RollbackRequest { xid: create_xid(name), heuristic_reason: None, ..Default::default() })
}

impl Script {
    fn append(&mut self, kind: EventKind) -> &mut Self {
        self.history
            .append(Event { unix_microseconds: 0, node: self.node, stream: self.stream, kind: Some(kind) })
            .unwrap();
        self
    }

    fn select_node(&mut self, node: u32) -> &mut Self {
        self.node = node;
        self
    }

    fn select_stream(&mut self, stream: u64) -> &mut Self {
        self.stream = stream;
        self
    }

    fn start_session(&mut self, owner_id: &str, epoch: u64) -> &mut Self {
        let session = Some(Session { owner_id: owner_id.into(), epoch });
        let request = Request::GetStoreInfo(GetStoreInfoRequest { session, ..Default::default() });
        self.call(request, Response::GetStoreInfo(GetStoreInfoResponse::default()))
    }

    fn send(&mut self, request: Request) -> &mut Self {
        self.append(EventKind::Request(MultiplexRequest { request_id: 0, request: Some(request) }))
    }

    /// Answers the oldest request that has no response.
    fn answer_oldest(&mut self, response: Response) -> &mut Self {
        let index = self.history.exchanges.iter().position(|exchange| exchange.response.is_none());
        self.answer(index.unwrap(), response)
    }

    fn answer(&mut self, index: usize, response: Response) -> &mut Self {
        let (request_id, response) = (index as u64, Some(response));
        self.append(EventKind::Response(MultiplexResponse { request_id, response, synced_position: 0 }))
    }

    fn call(&mut self, request: Request, response: Response) -> &mut Self {
        let index = self.history.exchanges.len();
        self.send(request).answer(index, response)
    }

    fn refuse(&mut self, request: Request, code: ErrorCode, state: BranchState) -> &mut Self {
        self.call(request, Response::Error(create_error(code, state)))
    }

    fn prepare_reads(&mut self, name: &str, steps: Vec<(Operation, OperationResult)>) -> &mut Self {
        let (operations, results) = steps.into_iter().unzip();
        let request = create_execute(name, "", operations, Completion::Prepare);
        self.call(request, create_execute_response(results, Prepared, ""))
    }

    fn prepare(&mut self, name: &str, operations: Vec<Operation>) -> &mut Self {
        self.prepare_reads(name, operations.into_iter().map(|write| (write, create_empty_result())).collect())
    }

    fn execute(
        &mut self,
        name: &str,
        tokens: [&str; 2],
        operation: Operation,
        result: OperationResult,
    ) -> &mut Self {
        let request = create_execute(name, tokens[0], vec![operation], Completion::Unspecified);
        self.call(request, create_execute_response(vec![result], Active, tokens[1]))
    }

    fn vote(&mut self, name: &str, token: &str, state: BranchState) -> &mut Self {
        let request =
            PrepareRequest { xid: create_xid(name), branch_token: token.into(), ..Default::default() };
        self.call(Request::Prepare(request), Response::Prepare(PrepareResponse { state: state.into() }))
    }

    fn commit(&mut self, name: &str) -> &mut Self {
        let response = CommitResponse { state: Committed.into(), heuristic: false };
        self.call(create_commit(name), Response::Commit(response))
    }

    fn roll_back(&mut self, name: &str) -> &mut Self {
        let response = RollbackResponse { state: RolledBack.into(), ..Default::default() };
        self.call(create_rollback(name), Response::Rollback(response))
    }

    fn write(&mut self, name: &str, operation: Operation) -> &mut Self {
        self.prepare(name, vec![operation]).commit(name)
    }

    fn read(&mut self, operation: Operation, result: OperationResult) -> &mut Self {
        let request = ReadRequest { operations: vec![operation], lock_timeout_ms: None };
        self.call(Request::Read(request), Response::Read(ReadResponse { results: vec![result] }))
    }

    fn refuse_read(&mut self, key: &str, holder: &str) -> &mut Self {
        let request = ReadRequest { operations: vec![get(key)], lock_timeout_ms: None };
        let error = create_error(ErrorCode::LockConflict, BranchState::Unspecified);
        self.call(
            Request::Read(request),
            Response::Error(Error { blocking_xid: create_xid(holder), ..error }),
        )
    }

    fn list_page(&mut self, tokens: [&str; 2], names: &[&str]) -> &mut Self {
        let branches = names.iter().map(|name| InDoubtBranch { xid: create_xid(name), ..Default::default() });
        let page = RecoverResponse {
            branches: branches.collect(),
            next_page_token: tokens[1].into(),
            ..Default::default()
        };
        let request = RecoverRequest { page_size: 0, page_token: tokens[0].into(), filter: None };
        self.call(Request::Recover(request), Response::Recover(page))
    }

    fn list(&mut self, names: &[&str]) -> &mut Self {
        self.list_page(["", ""], names)
    }

    fn get_branch(&mut self, name: &str, state: BranchState) -> &mut Self {
        let response = GetBranchResponse { state: state.into(), ..Default::default() };
        self.call(
            Request::GetBranch(GetBranchRequest { xid: create_xid(name) }),
            Response::GetBranch(response),
        )
    }

    fn release(&mut self, start_id: &str, end_id: &str) -> &mut Self {
        let request =
            ReleaseOutcomesRequest { format_id: 1, start_id: start_id.into(), end_id: end_id.into() };
        self.call(Request::ReleaseOutcomes(request), Response::ReleaseOutcomes(ReleaseOutcomesResponse {}))
    }

    fn report_result(&mut self, name: &str, is_committed: bool, written_nodes: &[u32]) -> &mut Self {
        let (global_transaction_id, written_nodes) = (name.into(), written_nodes.into());
        let result = TransactionResult { format_id: 1, global_transaction_id, is_committed, written_nodes };
        self.append(EventKind::Result(result))
    }

    fn crash(&mut self) -> &mut Self {
        self.append(EventKind::NodeStopped(()))
    }

    fn start_audit(&mut self) -> &mut Self {
        self.append(EventKind::AuditStarted(()))
    }

    /// A script without an audit is not expected to report that.
    #[track_caller]
    fn expect(&self, expected: &[ViolationKind]) {
        let report = check_history(&self.history);
        let mut kinds: Vec<ViolationKind> = report.violation_counts.keys().copied().collect();
        kinds.retain(|kind| *kind != IncompleteAudit || self.history.audit_started_at.is_some());
        assert_eq!(kinds, expected, "{report}");
    }
}

fn start_script() -> Script {
    Script::default()
}

fn start_with_prepared_branch() -> Script {
    let mut script = start_script();
    script.prepare("x", vec![put("a", "1")]);
    script
}

#[test]
fn prepared_branch_must_survive_a_crash() {
    start_with_prepared_branch().crash().get_branch("x", Prepared).commit("x").expect(&[]);
    start_with_prepared_branch()
        .crash()
        .get_branch("x", BranchState::Unspecified)
        .expect(&[PreparedBranchLost]);
    start_with_prepared_branch()
        .refuse(create_commit("x"), ErrorCode::UnknownXid, BranchState::Unspecified)
        .expect(&[PreparedBranchLost]);
    let response = RollbackResponse { state: RolledBack.into(), was_unknown: true, heuristic: false };
    start_with_prepared_branch()
        .call(create_rollback("x"), Response::Rollback(response))
        .expect(&[PreparedBranchLost]);
}

#[test]
fn in_doubt_branch_must_be_listed_exactly_once() {
    start_with_prepared_branch().list_page(["", "p"], &[]).list_page(["p", ""], &["x"]).expect(&[]);
    start_with_prepared_branch().list(&[]).expect(&[WrongListing]);
    start_with_prepared_branch()
        .list_page(["", "p"], &["x"])
        .list_page(["p", ""], &["x"])
        .expect(&[WrongListing]);
}

#[test]
fn unanswered_decision_excuses_an_omission_unless_the_branch_is_seen_again() {
    start_with_prepared_branch().send(create_commit("x")).list(&[]).expect(&[]);
    start_with_prepared_branch().send(create_commit("x")).list(&[]).list(&["x"]).expect(&[WrongListing]);
}

#[test]
fn listing_must_return_the_coordinator_context() {
    let request = ExecuteRequest {
        xid: create_xid("x"),
        completion: Completion::Prepare.into(),
        coordinator_context: b"participants".into(),
        ..Default::default()
    };
    let response = create_execute_response(Vec::new(), Prepared, "");
    start_script().call(Request::Execute(request), response).list(&["x"]).expect(&[WrongListing]);
}

#[test]
fn heuristic_decision_must_be_listed_until_it_is_forgotten() {
    let check_listing = |is_forgotten, is_listed: bool, expected| {
        let mut script = start_with_prepared_branch();
        let request = CommitRequest { xid: create_xid("x"), heuristic_reason: Some("reason".into()) };
        let response = CommitResponse { state: Committed.into(), heuristic: true };
        script.call(Request::Commit(request), Response::Commit(response));
        if is_forgotten {
            script.call(
                Request::Forget(ForgetRequest { xid: create_xid("x") }),
                Response::Forget(ForgetResponse {}),
            );
        }
        let listed = is_listed.then(|| HeuristicBranch { xid: create_xid("x"), ..Default::default() });
        let page = RecoverResponse { heuristic_branches: listed.into_iter().collect(), ..Default::default() };
        script.call(Request::Recover(RecoverRequest::default()), Response::Recover(page)).expect(expected);
    };
    check_listing(false, true, &[]);
    check_listing(true, false, &[]);
    check_listing(false, false, &[WrongListing]);
    check_listing(true, true, &[WrongListing]);
}

#[test]
fn node_must_not_decide_or_prepare_by_itself() {
    start_with_prepared_branch().send(create_rollback("x")).get_branch("x", RolledBack).expect(&[]);
    start_with_prepared_branch().get_branch("x", RolledBack).expect(&[UnrequestedDecision]);
    start_with_prepared_branch().get_branch("x", Committed).expect(&[UnrequestedDecision]);
    start_script().list(&["x"]).expect(&[UnrequestedDecision]);
}

#[test]
fn active_branch_must_not_continue_after_a_crash() {
    let start_active = || {
        let mut script = start_script();
        script.execute("x", ["", "t1"], put("a", "1"), create_empty_result());
        script
    };
    start_active().vote("x", "t1", Prepared).expect(&[]);
    start_active().select_node(1).crash().select_node(0).vote("x", "t1", Prepared).expect(&[]);
    start_active().crash().vote("x", "t1", Prepared).expect(&[ActiveBranchSurvivedRestart]);
    start_active()
        .crash()
        .execute("x", ["t1", "t2"], put("b", "2"), create_empty_result())
        .expect(&[ActiveBranchSurvivedRestart]);
    start_active().crash().read(get("a"), create_value("1")).expect(&[RolledBackWriteVisible]);
    start_active().crash().refuse_read("a", "x").expect(&[SpuriousLockConflict]);
}

#[test]
fn rollback_must_remove_every_write() {
    start_with_prepared_branch().roll_back("x").read(get("a"), create_empty_result()).expect(&[]);
    start_with_prepared_branch()
        .roll_back("x")
        .read(get("a"), create_value("1"))
        .expect(&[RolledBackWriteVisible]);
}

#[test]
fn commit_must_apply_every_write() {
    let check_scan = |rows, expected| {
        let operations = vec![put("a", "1"), put("b", "2"), delete("c")];
        let mut script = start_script();
        script.write("w", put("c", "0")).prepare("x", operations).crash().commit("x");
        script.read(scan("", "", 0), create_rows(rows)).expect(expected);
    };
    check_scan(&[("a", "1"), ("b", "2")], &[]);
    check_scan(&[("a", "1")], &[CommittedWriteMissing]);
    check_scan(&[("a", "1"), ("b", "2"), ("c", "0")], &[CommittedWriteMissing]);
}

#[test]
fn read_after_an_acknowledged_commit_must_not_be_stale() {
    let start_overwrite = || {
        let mut script = start_script();
        script.write("w", put("a", "1")).prepare("x", vec![put("a", "2")]);
        script
    };
    start_overwrite().commit("x").read(get("a"), create_value("2")).expect(&[]);
    start_overwrite().commit("x").read(get("a"), create_value("1")).expect(&[CommittedWriteMissing]);
}

#[test]
fn failed_check_must_have_seen_another_value() {
    let check_failure = |expected_value: &str, expected| {
        let operations = vec![check("a", Some(expected_value.into()))];
        let error =
            Error { operation_index: Some(0), ..create_error(ErrorCode::ConditionFailed, RolledBack) };
        let request = create_execute("y", "", operations, Completion::Commit);
        start_with_prepared_branch().commit("x").call(request, Response::Error(error)).expect(expected);
    };
    check_failure("0", &[]);
    check_failure("1", &[CommittedWriteMissing]);
}

#[test]
fn in_doubt_write_must_be_invisible_and_locked() {
    start_with_prepared_branch().refuse_read("a", "x").read(get("b"), create_empty_result()).expect(&[]);
    start_with_prepared_branch()
        .read(get("a"), create_value("1"))
        .commit("x")
        .expect(&[UndecidedWriteVisible, ConflictingLocks]);
    start_with_prepared_branch().crash().read(get("a"), create_empty_result()).expect(&[ConflictingLocks]);
    start_with_prepared_branch().prepare("y", vec![delete("a")]).expect(&[ConflictingLocks]);
}

#[test]
fn shared_and_range_locks_must_survive_a_crash() {
    let check_write = |key: &str, expected| {
        let limited_scan = OperationResult { resume_key: Some("k5".into()), ..Default::default() };
        let reads = vec![(get("a"), create_empty_result()), (scan("k1", "k9", 0), limited_scan)];
        let mut script = start_script();
        script.prepare_reads("x", reads).crash().read(get("a"), create_empty_result());
        script.write("y", put(key, "1")).commit("x").expect(expected);
    };
    check_write("k5", &[]);
    check_write("k4", &[ConflictingLocks]);
    check_write("a", &[ConflictingLocks]);
}

#[test]
fn reverse_scan_must_return_the_highest_rows_in_descending_order() {
    let check_scan = |rows, resume_key: &str, expected| {
        let mut script = start_script();
        script.prepare("x", vec![put("a", "1"), put("b", "2"), put("c", "3")]).commit("x");
        let result = OperationResult { resume_key: Some(resume_key.into()), ..create_rows(rows) };
        script.read(scan_reverse("", "", 2), result).expect(expected);
    };
    check_scan(&[("c", "3"), ("b", "2")], "b", &[]);
    check_scan(&[("b", "2"), ("a", "1")], "a", &[CommittedWriteMissing]);
    check_scan(&[("b", "2"), ("c", "3")], "b", &[CommittedWriteMissing, UnexpectedResponse]);
}

#[test]
fn reverse_scan_must_lock_the_keys_from_its_resume_key() {
    let check_write = |key: &str, expected| {
        let result = OperationResult { resume_key: Some("k5".into()), ..Default::default() };
        let mut script = start_script();
        script.prepare_reads("x", vec![(scan_reverse("k1", "k9", 0), result)]);
        script.write("y", put(key, "1")).commit("x").expect(expected);
    };
    check_write("k4", &[]);
    check_write("k5", &[ConflictingLocks]);
}

#[test]
fn unrelated_or_released_key_must_not_be_refused() {
    start_with_prepared_branch().refuse_read("b", "x").expect(&[SpuriousLockConflict]);
    start_with_prepared_branch().commit("x").refuse_read("a", "x").expect(&[SpuriousLockConflict]);
    start_with_prepared_branch().refuse_read("a", "unknown").expect(&[SpuriousLockConflict]);
}

#[test]
fn only_a_replaced_leader_may_refuse_a_released_key_and_it_must_return_no_old_value() {
    let fail_over = || {
        let mut script = start_with_prepared_branch();
        for incarnation in [1, 2] {
            let point = Some(HistoryPoint { incarnation, ..Default::default() });
            let response = Response::GetStoreInfo(GetStoreInfoResponse { point, ..Default::default() });
            script.select_stream(incarnation).call(Request::GetStoreInfo(Default::default()), response);
        }
        script.commit("x");
        script
    };
    fail_over().select_stream(1).refuse_read("a", "x").expect(&[]);
    fail_over().select_stream(2).refuse_read("a", "x").expect(&[SpuriousLockConflict]);
    fail_over().select_stream(1).refuse_read("b", "x").expect(&[SpuriousLockConflict]);
    fail_over().select_stream(1).read(get("a"), create_empty_result()).expect(&[CommittedWriteMissing]);
}

#[test]
fn shared_lock_must_not_refuse_a_reader_unless_a_writer_is_queued() {
    for read in [get("k5"), scan("k1", "k9", 0)] {
        let check_refusal = |queued_key: &str, expected| {
            let mut script = start_script();
            script.prepare_reads("x", vec![(read.clone(), create_empty_result())]);
            script.send(create_execute("y", "", vec![put(queued_key, "1")], Completion::Prepare));
            script.refuse_read("k5", "x").expect(expected);
        };
        check_refusal("k5", &[]);
        check_refusal("k6", &[SpuriousLockConflict]);
    }
}

#[test]
fn decision_must_be_idempotent_and_final() {
    let refuse_after_commit = |request, code, state, expected| {
        start_with_prepared_branch().commit("x").crash().refuse(request, code, state).expect(expected);
    };
    start_with_prepared_branch().commit("x").commit("x").expect(&[]);
    start_with_prepared_branch().commit("x").roll_back("x").expect(&[OutcomeChanged]);
    start_with_prepared_branch().commit("x").crash().list(&["x"]).expect(&[OutcomeLost]);
    refuse_after_commit(create_rollback("x"), ErrorCode::AlreadyDecided, Committed, &[]);
    refuse_after_commit(create_commit("x"), ErrorCode::AlreadyDecided, Committed, &[WrongDecisionResponse]);
    refuse_after_commit(create_commit("x"), ErrorCode::UnknownXid, BranchState::Unspecified, &[OutcomeLost]);
    start_with_prepared_branch()
        .refuse(create_commit("x"), ErrorCode::Overloaded, Prepared)
        .expect(&[WrongDecisionResponse]);
}

#[test]
fn stream_must_be_fenced_by_a_later_session_of_its_owner_and_by_nothing_else() {
    let start_second_session = |owner_id, epoch| {
        let mut script = start_with_prepared_branch();
        script.start_session("a", 1).select_stream(1).start_session(owner_id, epoch).select_stream(0);
        script
    };
    let (code, state) = (ErrorCode::InvalidState, BranchState::Unspecified);
    start_second_session("a", 2).refuse(create_commit("x"), code, state).expect(&[]);
    start_second_session("a", 2).commit("x").expect(&[FencedRequestExecuted]);
    start_second_session("a", 1).refuse(create_commit("x"), code, state).expect(&[WrongDecisionResponse]);
    start_second_session("b", 2).refuse(create_commit("x"), code, state).expect(&[WrongDecisionResponse]);
}

#[test]
fn conditional_rollback_must_spare_a_vote_that_a_resolver_may_count() {
    use xalog_proto::RollbackCondition::{self, UnlessFenced, UnlessVoted};
    let create_request = |condition: RollbackCondition| {
        Request::Rollback(RollbackRequest {
            xid: create_xid("x"),
            condition: condition.into(),
            ..Default::default()
        })
    };
    let (code, state) = (ErrorCode::InvalidState, BranchState::Prepared);
    let create_response = || {
        Response::Rollback(RollbackResponse { state: BranchState::RolledBack.into(), ..Default::default() })
    };
    let start_with_fenced_branch = || {
        let mut script = start_with_prepared_branch();
        script.refuse(create_request(UnlessVoted), code, state);
        script
    };
    start_with_prepared_branch().call(create_request(UnlessFenced), create_response()).expect(&[]);
    start_with_prepared_branch()
        .call(create_request(UnlessVoted), create_response())
        .expect(&[UnrequestedDecision]);
    start_with_prepared_branch()
        .refuse(create_request(UnlessFenced), code, state)
        .expect(&[WrongDecisionResponse]);
    start_with_fenced_branch().refuse(create_request(UnlessFenced), code, state).roll_back("x").expect(&[]);
    start_with_fenced_branch()
        .crash()
        .call(create_request(UnlessFenced), create_response())
        .expect(&[UnrequestedDecision]);
}

#[test]
fn late_prepare_must_not_revive_a_rolled_back_xid() {
    start_script().roll_back("x").prepare("x", vec![put("a", "1")]).expect(&[OutcomeLost]);
}

#[test]
fn release_must_be_requested_permanent_and_spare_in_doubt_branches() {
    let (code, state) = (ErrorCode::OutcomeReleased, BranchState::Unspecified);
    let release_after_commit = |end_id| {
        let mut script = start_with_prepared_branch();
        script.commit("x").release("a", end_id);
        script
    };
    release_after_commit("y").refuse(create_commit("x"), code, state).expect(&[]);
    release_after_commit("x").refuse(create_commit("x"), code, state).expect(&[WrongRelease]);
    release_after_commit("y").crash().commit("x").expect(&[WrongRelease]);
    start_with_prepared_branch().release("a", "y").expect(&[WrongRelease]);
}

#[test]
fn branches_and_application_must_agree_on_the_outcome() {
    let commit_first_of_two = || {
        let mut script = start_with_prepared_branch();
        script.select_node(1).prepare("x", vec![put("a", "2")]).select_node(0).commit("x").select_node(1);
        script
    };
    commit_first_of_two().commit("x").report_result("x", true, &[0, 1]).expect(&[]);
    commit_first_of_two().report_result("x", true, &[0, 1]).expect(&[]);
    commit_first_of_two().start_audit().expect(&[PartialCommit, UnresolvedBranch, IncompleteAudit]);
    commit_first_of_two().roll_back("x").expect(&[PartialCommit]);
    commit_first_of_two().commit("x").report_result("x", false, &[0, 1]).expect(&[WrongResultReported]);
    commit_first_of_two().commit("x").report_result("x", true, &[0, 1, 2]).expect(&[WrongResultReported]);
}

#[test]
fn audit_must_list_every_node_read_every_key_and_find_nothing_in_doubt() {
    let start_audit = || {
        let mut script = start_with_prepared_branch();
        script.commit("x").start_audit();
        script
    };
    start_audit().list(&[]).read(scan("", "", 0), create_rows(&[("a", "1")])).expect(&[]);
    start_audit().list(&[]).expect(&[IncompleteAudit]);
    start_audit().read(get("a"), create_value("1")).expect(&[IncompleteAudit]);
    start_script().prepare("x", Vec::new()).start_audit().list(&["x"]).expect(&[UnresolvedBranch]);
    assert!(!check_history(&History::default()).is_valid());
}

#[test]
fn concurrent_one_phase_commits_must_not_overwrite_the_same_version() {
    let check_second_writer = |expected_value: &str, expected| {
        let create_swap = |name, old: &str, new| {
            create_execute(name, "", vec![check("a", Some(old.into())), put("a", new)], Completion::Commit)
        };
        let response = create_execute_response(vec![create_empty_result(); 2], Committed, "");
        let mut script = start_with_prepared_branch();
        script.commit("x").send(create_swap("z", expected_value, "3")).send(create_swap("y", "1", "2"));
        script.answer_oldest(response.clone()).answer_oldest(response).expect(expected);
    };
    check_second_writer("2", &[]);
    check_second_writer("1", &[LostUpdate]);
}

#[test]
fn increments_must_not_be_lost() {
    let check_second_sum = |sum: i64, expected| {
        let mut script = start_script();
        script.prepare_reads("x", vec![(add("n", 2, None), create_counter(2))]).commit("x");
        script
            .prepare_reads("y", vec![(add("n", 3, None), create_counter(sum))])
            .commit("y")
            .expect(expected);
    };
    check_second_sum(5, &[]);
    check_second_sum(3, &[CommittedWriteMissing]);
}

#[test]
fn committed_addition_whose_response_was_lost_adds_exactly_its_delta() {
    let check_last_sum = |sum: i64, expected| {
        let mut script = start_script();
        script.prepare_reads("x", vec![(add("n", 2, None), create_counter(2))]).commit("x");
        script.send(create_execute("y", "", vec![add("n", 3, None)], Completion::Prepare));
        script.get_branch("y", Prepared).commit("y").read(get("n"), create_counter(sum)).expect(expected);
    };
    check_last_sum(5, &[]);
    check_last_sum(2, &[CommittedWriteMissing]);
    check_last_sum(8, &[UnwrittenValue]);
}

#[test]
fn addition_whose_response_was_lost_starts_from_zero_after_a_delete() {
    let check_last_sum = |sum: i64, expected| {
        let mut script = start_script();
        script.prepare_reads("x", vec![(add("n", 2, None), create_counter(2))]).commit("x");
        script.prepare_reads("y", vec![(delete("n"), OperationResult::default())]).commit("y");
        script.send(create_execute("z", "", vec![add("n", 3, None)], Completion::Prepare));
        script.get_branch("z", Prepared).commit("z").read(get("n"), create_counter(sum)).expect(expected);
    };
    check_last_sum(5, &[UnwrittenValue]);
    check_last_sum(3, &[]);
}

/// Each transaction reads on one node and writes on the other. A coordinator that collects a
/// read-only vote before the sibling has its locks permits this, although each node is correct.
#[test]
fn write_skew_and_phantoms_across_nodes_are_cycles() {
    for read in [get("k5"), scan("k1", "k9", 0)] {
        let check_skew = |second_key: &str, expected| {
            let mut script = start_script();
            for (name, node) in [("x", 0), ("y", 1)] {
                script.select_node(node).execute(name, ["", "t"], read.clone(), create_empty_result());
                script.vote(name, "t", ReadOnly);
            }
            script.select_node(1).prepare("x", vec![put("k5", "1")]);
            script.select_node(0).prepare("y", vec![put(second_key, "2")]).commit("y");
            script.select_node(1).commit("x").expect(expected);
        };
        check_skew("other", &[]);
        check_skew("k5", &[DependencyCycle]);
    }
}

#[test]
fn value_that_was_read_must_not_disappear_in_a_crash() {
    let check_second_read = |result, expected| {
        let mut script = start_with_prepared_branch();
        script.send(create_commit("x")).read(get("a"), create_value("1")).crash();
        script.read(get("a"), result).expect(expected);
    };
    check_second_read(create_value("1"), &[]);
    check_second_read(create_empty_result(), &[DependencyCycle]);
}

#[test]
fn absent_key_may_be_any_of_its_absent_versions() {
    let mut script = start_script();
    script.send(Request::Read(ReadRequest { operations: vec![get("a")], lock_timeout_ms: None }));
    script.write("x", put("a", "1")).write("y", delete("a")).write("z", put("a", "2"));
    script.answer_oldest(Response::Read(ReadResponse { results: vec![create_empty_result()] })).expect(&[]);
}

#[test]
fn branch_must_read_its_own_write() {
    let check_read = |result, expected| {
        let steps = vec![(put("a", "1"), create_empty_result()), (scan("a", "b", 0), result)];
        start_script().prepare_reads("x", steps).expect(expected);
    };
    check_read(create_rows(&[("a", "1")]), &[]);
    check_read(create_rows(&[]), &[OwnWriteMissing]);
}

#[test]
fn value_or_key_that_nobody_wrote_is_reported() {
    start_with_prepared_branch().commit("x").read(get("a"), create_value("2")).expect(&[UnwrittenValue]);
    start_script().read(scan("", "", 0), create_rows(&[("z", "1")])).expect(&[UnwrittenValue]);
}

#[test]
fn duplicate_execute_must_have_no_effect() {
    let check_copy = |tokens, expected| {
        let mut script = start_script();
        script.execute("x", ["", "t1"], get("a"), create_empty_result());
        script.execute("x", ["t1", "t2"], put("b", "1"), create_empty_result());
        script.execute("x", tokens, put("b", "1"), create_empty_result()).expect(expected);
    };
    check_copy(["t2", "t3"], &[]);
    check_copy(["t1", "t3"], &[RequestExecutedTwice]);
    check_copy(["", "t1"], &[RequestExecutedTwice]);
}

#[test]
fn malformed_response_damaged_store_and_process_failure_are_reported() {
    start_with_prepared_branch()
        .refuse(
            create_execute("y", "", Vec::new(), Completion::Commit),
            ErrorCode::StaleStore,
            BranchState::Unspecified,
        )
        .expect(&[UnexpectedResponse]);
    start_with_prepared_branch()
        .commit("x")
        .read(scan("b", "c", 0), create_rows(&[("a", "1")]))
        .expect(&[UnexpectedResponse]);
    start_script().append(EventKind::Failure("node 0 exited".into())).expect(&[ProcessFailure]);
}

fn create_counter(count: i64) -> OperationResult {
    OperationResult { value: Some(count.to_be_bytes().into()), ..Default::default() }
}

fn create_increment(delta: i64) -> Operation {
    increment("c", delta, Some(0), Some(20))
}

/// The counter is 10, and branch `x` is prepared with `delta`.
fn start_with_held_counter(delta: i64) -> Script {
    let mut script = start_script();
    script.write("load", create_increment(10)).prepare("x", vec![create_increment(delta)]).crash();
    script
}

#[test]
fn counter_must_equal_the_sum_of_its_committed_increments() {
    let check_read = |result, expected| {
        let mut script = start_with_held_counter(-6);
        script.prepare("y", vec![create_increment(5)]).write("z", create_increment(-1));
        script.roll_back("y").commit("x").read(get("c"), result).expect(expected);
    };
    check_read(create_counter(3), &[]);
    for result in
        [4, 9, 8, 2].map(create_counter).into_iter().chain([create_empty_result(), create_value("3")])
    {
        check_read(result, &[WrongCounterValue]);
    }
}

#[test]
fn branch_must_read_its_own_increments() {
    for (count, expected) in [(7, &[][..]), (4, &[WrongCounterValue])] {
        let steps = vec![(create_increment(3), create_empty_result()), (get("c"), create_counter(count))];
        start_with_held_counter(-6).commit("x").prepare_reads("y", steps).expect(expected);
    }
}

#[test]
fn branch_holds_the_sum_of_the_increments_in_all_its_requests() {
    for (count, expected) in [(4, &[][..]), (10, &[WrongCounterValue])] {
        let mut script = start_with_held_counter(0);
        script.commit("x").execute("y", ["", "t"], create_increment(-9), create_empty_result());
        script
            .execute("y", ["t", "u"], create_increment(7), create_empty_result())
            .write("z", create_increment(-4));
        script.execute("y", ["u", "v"], get("c"), create_counter(count));
        script.vote("y", "v", Prepared).commit("y").expect(expected);
    }
}

#[test]
fn grant_must_keep_its_bounds_in_every_outcome() {
    for sign in [-1, 1] {
        let check_grant = |delta: i64, expected| {
            let mut script = start_with_held_counter(6 * sign);
            script.prepare("y", vec![create_increment(delta * sign)]).roll_back("x").expect(expected);
        };
        check_grant(4, &[]);
        check_grant(5, &[BoundNotReserved]);
        check_grant(-10, &[]);
        check_grant(-11, &[BoundNotReserved]);
    }
}

#[test]
fn failed_increment_must_fail_in_every_outcome() {
    let check_failure = |held_delta, delta, expected| {
        let request =
            create_execute("y", "", vec![put("a", "1"), create_increment(delta)], Completion::Prepare);
        let error =
            Error { operation_index: Some(1), ..create_error(ErrorCode::ConditionFailed, RolledBack) };
        start_with_held_counter(held_delta).call(request, Response::Error(error)).expect(expected);
    };
    check_failure(-6, -11, &[]);
    check_failure(-6, -10, &[PrematureConditionFailure]);
    check_failure(6, -17, &[]);
    check_failure(6, -16, &[PrematureConditionFailure]);
    check_failure(6, 11, &[]);
    check_failure(6, 10, &[PrematureConditionFailure]);
}

#[test]
fn held_counter_must_not_be_read() {
    for read in [get("c"), get_committed("c")] {
        start_with_held_counter(-6).roll_back("x").read(read.clone(), create_counter(10)).expect(&[]);
        start_with_held_counter(-6).read(read, create_counter(10)).roll_back("x").expect(&[ConflictingLocks]);
    }
}

#[test]
fn read_committed_must_wait_for_writers_and_see_acknowledged_commits() {
    start_with_prepared_branch().commit("x").read(get_committed("a"), create_value("1")).expect(&[]);
    start_with_prepared_branch()
        .commit("x")
        .read(get_committed("a"), create_empty_result())
        .expect(&[CommittedWriteMissing]);
    start_with_prepared_branch().read(get_committed("a"), create_empty_result()).expect(&[ConflictingLocks]);
    start_with_prepared_branch()
        .roll_back("x")
        .read(get_committed("a"), create_value("1"))
        .expect(&[RolledBackWriteVisible]);
}

#[test]
fn read_committed_holds_no_lock_and_is_not_serializable() {
    let check_overwrite = |read, expected| {
        let mut script = start_with_prepared_branch();
        script.commit("x").execute("y", ["", "t"], read, create_value("1")).write("z", put("a", "2"));
        script.execute("y", ["t", "u"], put("a", "3"), create_empty_result());
        script.vote("y", "u", Prepared).commit("y").expect(expected);
    };
    check_overwrite(get_committed("a"), &[]);
    check_overwrite(get("a"), &[ConflictingLocks, LostUpdate]);

    let check_refusal = |read, expected| {
        let error =
            Error { blocking_xid: create_xid("x"), ..create_error(ErrorCode::LockConflict, RolledBack) };
        let request = create_execute("y", "", vec![put("a", "1")], Completion::Prepare);
        start_script().prepare("x", vec![read]).call(request, Response::Error(error)).expect(expected);
    };
    check_refusal(get("a"), &[]);
    check_refusal(get_committed("a"), &[SpuriousLockConflict]);
}

#[test]
fn unanswered_commit_of_a_released_branch_must_have_taken_effect() {
    let check_read = |result, expected| {
        let release = ReleaseOutcomesRequest { format_id: 1, start_id: "y".into(), end_id: "z".into() };
        let mut script = start_with_prepared_branch();
        script.commit("x").prepare("y", vec![delete("a")]).send(create_commit("y"));
        script.call(Request::ReleaseOutcomes(release), Response::ReleaseOutcomes(Default::default()));
        script.read(get("a"), result).expect(expected);
    };
    check_read(create_empty_result(), &[]);
    check_read(create_value("1"), &[CommittedWriteMissing]);
}
