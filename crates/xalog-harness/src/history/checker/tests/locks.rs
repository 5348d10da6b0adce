//! Which requests a lock must refuse, and which it must not.

use super::*;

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
fn a_replaced_leader_must_not_refuse_a_released_key_or_return_an_old_value() {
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
    fail_over().select_stream(1).refuse_read("a", "x").expect(&[SpuriousLockConflict]);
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
