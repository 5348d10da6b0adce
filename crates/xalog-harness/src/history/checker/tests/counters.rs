//! Increments under escrow locks.

use super::*;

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
