//! The values that a read may return.

use super::*;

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
