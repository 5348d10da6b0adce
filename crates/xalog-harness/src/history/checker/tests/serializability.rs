//! Lost updates, and cycles between transactions.

use super::*;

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
