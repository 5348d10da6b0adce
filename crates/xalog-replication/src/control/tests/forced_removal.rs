use super::{cluster::Cluster, *};

/// Repeats the command for at most one second, as the command line does.
fn force_removal(cluster: &mut Cluster, index: usize, address: &str) -> Result<(), CommandError> {
    let command = Event::Command(Command::ForceRemoval { address: address.into(), new_id: 99 });
    for _ in 0..FAILOVER_TICKS {
        match cluster.step_machine(index, command.clone()) {
            Err(CommandError::Unavailable(_)) => cluster.run_ticks(1),
            result => return result,
        }
    }
    cluster.step_machine(index, command)
}

#[track_caller]
fn assert_refusal(result: Result<(), CommandError>, expected_text: &str) {
    assert!(
        matches!(&result, Err(CommandError::Refused(text)) if text.contains(expected_text)),
        "{result:?}"
    );
}

/// Nodes 0 and 1 have acknowledged records that node 2 lacks. Node 0 has begun to remove node 1, and has failed.
fn interrupt_removal() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[2].log_phase = Some(LogPhase::Syncing);
    cluster.run_ticks(10);
    cluster.run_command(Command::RemoveMember { address: "1".into() }).unwrap();
    cluster.run_ticks(2);
    cluster.nodes[0].process = None;
    cluster.run_ticks(2);
    cluster.nodes[2].log_phase = None;
    assert_no_commit(&mut cluster);
    assert!(cluster.nodes[2].disk.stored.membership.old_voters.is_some());
    assert!(cluster.nodes[2].disk.log.len() < cluster.acknowledged_log.len());
    cluster
}

#[test]
fn only_a_member_of_every_write_quorum_may_force_a_removal() {
    for is_third_demoted in [false, true] {
        let mut cluster = Cluster::new(1, 3, 3);
        if is_third_demoted {
            kill_and_demote(&mut cluster, 2);
        }
        (cluster.nodes[1].process, cluster.nodes[2].process) = (None, None);
        assert_no_commit(&mut cluster);
        assert_eq!(force_removal(&mut cluster, 0, "1").is_ok(), is_third_demoted);
        if is_third_demoted {
            cluster.wait_for_commit(FAILOVER_TICKS);
            cluster.restart_node(2);
            cluster.wait_until_healthy();
            assert_eq!(list_addresses(&cluster), ["0", "2"]);
        }
    }
}

#[test]
fn no_member_forces_a_removal_alone_if_only_one_side_of_a_change_requires_it() {
    for voter_count in [3, 2] {
        let mut cluster = Cluster::new(1, voter_count, 3);
        let change = match voter_count {
            3 => Command::RemoveMember { address: "2".into() },
            _ => cluster.create_addition(2, false),
        };
        let old_voters = cluster.nodes[1].disk.stored.membership.voters.clone();
        cluster.run_command(change).unwrap();
        cluster.wait_until_healthy();
        (cluster.nodes[0].process, cluster.nodes[2].process) = (None, None);
        // It has missed the end of the change.
        cluster.nodes[1].disk.stored.membership.old_voters = Some(old_voters);
        cluster.restart_node(1);
        assert_no_commit(&mut cluster);
        assert_refusal(
            force_removal(&mut cluster, 1, "0"),
            "may have acknowledged records without this member",
        );
    }
}

#[test]
fn a_forced_removal_adopts_the_records_of_the_other_side() {
    let mut cluster = interrupt_removal();
    let expected_log = cluster.acknowledged_log.clone();
    assert_refusal(force_removal(&mut cluster, 1, "0"), "one that every quorum needs");
    force_removal(&mut cluster, 2, "0").unwrap();
    assert!(cluster.nodes[2].disk.log.starts_with(&expected_log));
    cluster.wait_until_healthy();
    assert_eq!(list_addresses(&cluster), ["2"]);
}

#[test]
fn a_restarted_voter_supports_no_forced_removal_until_the_operator_admits_it() {
    let mut cluster = interrupt_removal();
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    assert_refusal(force_removal(&mut cluster, 2, "0"), "admit-member");
    cluster.step_machine(1, Event::Command(Command::ForceAdmission)).unwrap();
    cluster.run_ticks(1);
    force_removal(&mut cluster, 2, "0").unwrap();
    cluster.wait_until_healthy();
}

/// `journal/bugs/membership-changes-have-gaps.md`
#[test]
#[should_panic(expected = "the voters are changing")]
fn a_restarted_voter_with_every_record_supports_a_forced_removal() {
    let mut cluster = interrupt_removal();
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    force_removal(&mut cluster, 2, "0").unwrap();
    cluster.wait_until_healthy();
}

#[test]
fn a_forced_removal_waits_until_its_voters_have_stored_the_renewed_membership() {
    let mut cluster = interrupt_removal();
    // Its vote is the only write that succeeds.
    cluster.nodes[1].remaining_write_count = Some(1);
    assert!(matches!(force_removal(&mut cluster, 2, "0"), Err(CommandError::Unavailable(_))));
    assert_eq!(cluster.nodes[1].disk.stored.promised_epoch, cluster.nodes[2].disk.stored.promised_epoch);
    assert_no_commit(&mut cluster);
    cluster.nodes[1].remaining_write_count = None;
    cluster.wait_until_healthy();
    assert_eq!(list_addresses(&cluster), ["2"]);
}

#[test]
fn a_forced_removal_is_abandoned_if_a_required_voter_fails() {
    let mut cluster = interrupt_removal();
    cluster.nodes[1].remaining_write_count = Some(1);
    force_removal(&mut cluster, 2, "0").unwrap_err();
    cluster.nodes[1].process = None;
    cluster.run_ticks(FAILOVER_TICKS);
    assert_eq!(cluster.get_machine(2).get_role(), MemberRole::Follower);
    cluster.nodes[1].remaining_write_count = None;
    [0, 1].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until_healthy();
    assert_eq!(list_addresses(&cluster), ["0", "2"]);
}

#[test]
fn a_forced_removal_that_cannot_succeed_does_not_depose_the_leader() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.isolate_node(2);
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.step_machine(0, Event::Command(Command::StepDownWithoutQuorum)).unwrap();
    force_removal(&mut cluster, 0, "2").unwrap_err();
    assert!(cluster.get_machine(0).is_leader());
}

#[test]
fn a_sole_voter_beside_a_demoted_member_reports_no_voter_addresses() {
    let mut cluster = Cluster::new(1, 3, 3);
    kill_and_demote(&mut cluster, 2);
    assert_eq!(cluster.get_machine(0).list_voter_addresses(), ["0", "1", "2"]);
    assert_eq!(cluster.get_machine(0).list_nonvoting_addresses(), [""; 0]);
    cluster.kill_process(1);
    cluster.nodes[0].config.peer_addresses.clear();
    cluster.restart_node(0);
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS);
    force_removal(&mut cluster, 0, "1").unwrap();
    cluster.wait_for_commit(FAILOVER_TICKS);
    assert_eq!(cluster.get_machine(0).list_voter_addresses(), [""; 0]);
    assert_eq!(cluster.get_machine(0).list_nonvoting_addresses(), ["2"]);
}
