//! Decisions, sessions and the release of outcomes.

use super::*;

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

#[test]
fn unanswered_commit_of_a_released_branch_must_have_taken_effect() {
    let check_read = |result, expected| {
        let mut script = start_with_prepared_branch();
        script.commit("x").prepare("y", vec![delete("a")]).send(create_commit("y"));
        script.release("y", "z").read(get("a"), result).expect(expected);
    };
    check_read(create_empty_result(), &[]);
    check_read(create_value("1"), &[CommittedWriteMissing]);
}
