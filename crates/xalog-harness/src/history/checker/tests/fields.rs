//! Field updates and ranged reads. The row has free slots, a revenue and a tariff.

use xalog_client::operation::{add_to_field, check_field, get_ranges, update, with_read_committed};

use super::*;

const SLOTS: u32 = 0;
const REVENUE: u32 = 8;
const TARIFF: u32 = 16;

fn encode_fields(fields: &[i64]) -> Vec<u8> {
    fields.iter().flat_map(|field| field.to_be_bytes()).collect()
}

fn create_fields(fields: &[i64]) -> OperationResult {
    OperationResult { value: Some(encode_fields(fields)), ..Default::default() }
}

fn add_to(offset: u32, delta: i64) -> FieldOperation {
    add_to_field(offset, delta, Some(0), None)
}

fn check_tariff(tariff: i64) -> FieldOperation {
    check_field(TARIFF, tariff.to_be_bytes())
}

fn create_booking(slot_count: i64) -> Operation {
    update("r", [check_tariff(7), add_to(SLOTS, -slot_count)])
}

/// The row has 10 slots and tariff 7, and branch `x` is prepared with 6 slots.
fn start_with_booking() -> Script {
    let mut script = start_script();
    script.write("load", put("r", encode_fields(&[10, 0, 7]))).prepare("x", vec![create_booking(6)]).crash();
    script
}

#[test]
fn field_must_not_be_oversold() {
    for (slot_count, expected) in [(4, &[][..]), (5, &[BoundNotReserved])] {
        start_with_booking().prepare("y", vec![create_booking(slot_count)]).roll_back("x").expect(expected);
    }
}

#[test]
fn failed_field_must_fail_in_every_outcome() {
    let check_failure = |operation, field_index, expected| {
        let failed_condition = Some(FailedCondition { key: "r".into(), field_index }.into());
        let error = Error {
            operation_index: Some(0),
            failed_condition,
            ..create_error(ErrorCode::ConditionFailed, RolledBack)
        };
        let request = create_execute("y", "", vec![operation], Completion::Prepare);
        start_with_booking().call(request, Response::Error(error)).expect(expected);
    };
    check_failure(create_booking(11), Some(1), &[]);
    check_failure(create_booking(10), Some(1), &[PrematureConditionFailure]);
    check_failure(update("r", [check_tariff(8)]), Some(0), &[]);
    check_failure(create_booking(11), Some(0), &[PrematureConditionFailure]);
    // The row exists, and has every field.
    check_failure(create_booking(11), None, &[UnexpectedResponse]);
    check_failure(get_ranges("r", [(TARIFF, 8)]), Some(0), &[UnexpectedResponse]);
}

#[test]
fn commit_must_not_lose_an_update_of_any_field() {
    let check_read = |result, expected| {
        let mut script = start_with_booking();
        script.write("y", update("r", [add_to(SLOTS, -1), add_to(REVENUE, 50)])).commit("x");
        script.read(get("r"), result).expect(expected);
    };
    check_read(create_fields(&[3, 50, 7]), &[]);
    for fields in [&[4, 50, 7][..], &[3, 0, 7], &[3, 50, 0], &[3, 50]] {
        check_read(create_fields(fields), &[WrongCounterValue]);
    }
    check_read(create_empty_result(), &[WrongCounterValue]);
}

#[test]
fn row_is_absent_only_before_its_creation() {
    let (read, create) = (get_ranges("r", [(SLOTS, 8)]), put("r", encode_fields(&[0; 3])));
    start_script().read(read.clone(), create_empty_result()).write("load", create.clone()).expect(&[]);
    start_script().write("load", create).read(read, create_empty_result()).expect(&[WrongCounterValue]);
}

#[test]
fn put_must_replace_the_row_that_it_checked() {
    for (old_slot_count, expected) in [(4, &[][..]), (10, &[WrongCounterValue])] {
        let [old_row, new_row] = [0, 99].map(|revenue| encode_fields(&[old_slot_count, revenue, 7]));
        let mut script = start_with_booking();
        script.commit("x").prepare("y", vec![check("r", Some(old_row)), put("r", new_row)]).commit("y");
        script.read(get_ranges("r", [(REVENUE, 8)]), create_fields(&[99])).expect(expected);
    }
}

#[test]
fn check_must_see_the_committed_field_and_keep_it() {
    let change_tariff = || update("r", [add_to(TARIFF, 1)]);
    start_with_booking().commit("x").write("y", change_tariff()).expect(&[]);
    start_with_booking()
        .prepare("y", vec![change_tariff()])
        .roll_back("x")
        .roll_back("y")
        .expect(&[ConflictingLocks]);
    let mut script = start_with_booking();
    script.commit("x").write("y", change_tariff()).write("z", create_booking(1)).expect(&[WrongCounterValue]);
}

#[test]
fn ranged_read_must_wait_only_for_its_own_fields() {
    let check_read = |read, fields: &[i64], expected| {
        start_with_booking().read(read, create_fields(fields)).roll_back("x").expect(expected);
    };
    check_read(get_ranges("r", [(TARIFF, 8), (REVENUE, 8)]), &[7, 0], &[]);
    check_read(get_ranges("r", [(TARIFF, 8), (REVENUE, 8)]), &[0, 7], &[WrongCounterValue]);
    check_read(get_ranges("r", [(SLOTS, 8)]), &[10], &[ConflictingLocks]);
    check_read(with_read_committed(get_ranges("r", [(SLOTS, 8)])), &[10], &[ConflictingLocks]);
    check_read(get("r"), &[10, 0, 7], &[ConflictingLocks]);
}

#[test]
fn holder_must_not_block_other_fields() {
    let check_refusal = |operations, expected| {
        let error =
            Error { blocking_xid: create_xid("x"), ..create_error(ErrorCode::LockConflict, RolledBack) };
        let request = create_execute("y", "", operations, Completion::Prepare);
        start_with_booking().call(request, Response::Error(error)).expect(expected);
    };
    let (read_revenue, add_revenue) = (get_ranges("r", [(REVENUE, 8)]), update("r", [add_to(REVENUE, 1)]));
    check_refusal(vec![get_ranges("r", [(SLOTS, 8)])], &[]);
    check_refusal(vec![get("r")], &[]);
    check_refusal(vec![read_revenue.clone(), add_revenue.clone()], &[]);
    check_refusal(vec![read_revenue], &[SpuriousLockConflict]);
    check_refusal(vec![add_revenue], &[SpuriousLockConflict]);
    check_refusal(vec![update("r", [check_tariff(7)])], &[SpuriousLockConflict]);
}

/// Each transaction checks a field on one node, releases it with a read-only vote, and adds on the other node.
#[test]
fn write_skew_on_fields_is_a_cycle() {
    for (offset, expected) in [(REVENUE, &[][..]), (TARIFF, &[DependencyCycle])] {
        let mut script = start_script();
        for (name, node) in [("x", 0), ("y", 1)] {
            script.select_node(node).write(&format!("load-{node}"), put("r", encode_fields(&[10, 0, 7])));
            script.execute(name, ["", "t"], update("r", [check_tariff(7)]), create_empty_result());
            script.vote(name, "t", ReadOnly);
        }
        script.select_node(1).prepare("x", vec![update("r", [add_to(TARIFF, 1)])]);
        script.select_node(0).write("y", update("r", [add_to(offset, 1)]));
        script.select_node(1).commit("x").expect(expected);
    }
}
