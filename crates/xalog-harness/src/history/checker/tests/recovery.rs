//! Branches across a crash, and their listings.

use super::*;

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
    let response = RollbackResponse { state: RolledBack.into(), was_unknown: true, ..Default::default() };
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
        let request = CommitRequest {
            xid: create_xid("x"),
            heuristic_reason: Some("reason".into()),
            ..Default::default()
        };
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
