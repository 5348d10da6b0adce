//! A voter that is paused, cut off or on a dead machine, which the others cannot tell apart.

use super::{cluster::Cluster, *};

/// Node 2 has been silent for longer than the demotion of an ended process takes.
fn create_group_with_silent_voter(voter_count: usize) -> Cluster {
    let mut cluster = Cluster::new(1, voter_count, voter_count);
    (2..2 + voter_count / 2).for_each(|index| cluster.isolate_node(index));
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    cluster
}

/// Does what SIGTERM does.
fn stop_node(cluster: &mut Cluster, index: usize) {
    cluster.step_machine(index, Event::StopRequested).unwrap();
    cluster.wait_until(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS, |cluster| {
        !cluster.get_machine(index).should_delay_shutdown()
    });
    let machine = cluster.get_machine(index);
    if let Some(successor) = machine.list_successors().pop()
        && machine.is_leader()
        && machine.stored.membership.can_spare(machine.stored.id)
    {
        let event = Event::LogDrained { cause: TransferCause::Shutdown, successor_id: successor.id };
        cluster.step_machine(index, event).unwrap();
        cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.get_machine(index).find_leader().is_some());
    }
    cluster.step_machine(index, Event::Stopping).unwrap();
    cluster.run_ticks(1);
    cluster.nodes[index].process = None;
}

fn assert_failover_to_silent_voter(remove_node: fn(&mut Cluster, usize)) {
    for lost_index in [0, 1] {
        let mut cluster = create_group_with_silent_voter(3);
        remove_node(&mut cluster, lost_index);
        cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
        cluster.cut_links.clear();
        cluster.wait_for_commit(FAILOVER_TICKS);
    }
}

#[test]
fn a_voter_that_returns_from_silence_stands_in_for_a_lost_member() {
    assert_failover_to_silent_voter(Cluster::kill_process);
}

/// `journal/bugs/shutdown-demotes-silent-voter.md`
#[test]
#[should_panic(expected = "the condition does not hold after 20 ticks")]
fn a_voter_that_returns_from_silence_stands_in_for_a_stopped_member() {
    assert_failover_to_silent_voter(stop_node);
}

/// `journal/bugs/crash-beside-silent-voter-stops-group.md`
#[test]
#[should_panic(expected = "the condition does not hold")]
fn a_survivor_restarts_after_a_crash_of_its_process_beside_a_silent_voter() {
    let mut cluster = create_group_with_silent_voter(3);
    cluster.restart_node(1);
    cluster.run_ticks(2);
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

#[test]
fn each_survivor_restarts_after_a_shutdown_beside_silent_voters() {
    for voter_count in [3, 5] {
        let mut cluster = create_group_with_silent_voter(voter_count);
        for (index, downtime_tick_count) in [(1, 0), (0, 0), (1, 200), (0, 200), (0, 0)] {
            stop_node(&mut cluster, index);
            cluster.run_ticks(downtime_tick_count);
            cluster.restart_node(index);
            cluster.wait_for_commit(FAILOVER_TICKS);
            cluster.run_ticks(FAILOVER_TICKS);
        }
    }
}

#[test]
fn a_shutdown_waits_until_a_silent_voter_answers_or_is_demoted() {
    for (does_voter_return, expected_role) in [(true, VotingRole::Voter), (false, VotingRole::Demoted)] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.isolate_node(2);
        cluster.run_ticks(FAILOVER_TICKS);
        cluster.step_machine(1, Event::StopRequested).unwrap();
        cluster.run_ticks(FAILOVER_TICKS);
        assert!(cluster.get_machine(1).should_delay_shutdown());
        if does_voter_return {
            cluster.cut_links.clear();
        }
        stop_node(&mut cluster, 1);
        assert_eq!(list_roles(&cluster)[2], expected_role);
        cluster.restart_node(1);
        cluster.wait_for_commit(FAILOVER_TICKS);
    }
}

#[test]
fn a_shutdown_demotes_no_silent_voter_if_the_others_are_enough_witnesses() {
    let mut cluster = Cluster::new(1, 5, 5);
    cluster.isolate_node(2);
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    stop_node(&mut cluster, 1);
    cluster.restart_node(1);
    cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.get_machine(1).is_recovered);
    assert_eq!(list_roles(&cluster), [VotingRole::Voter; 5]);
}

#[test]
fn a_former_leader_recovers_no_old_disk_of_a_stopped_member_that_the_operator_has_admitted_since() {
    let mut cluster = Cluster::new(1, 3, 3);
    stop_node(&mut cluster, 1);
    let image = cluster.nodes[1].disk.clone();
    cluster.nodes[0].is_paused = true;
    cluster.isolate_node(0);
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.step_machine(1, Event::Command(Command::ForceAdmission)).unwrap();
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
    cluster.split_network(&[2]);
    (cluster.nodes[1].disk, cluster.nodes[0].is_paused) = (image, false);
    cluster.restart_node(1);
    assert_no_commit(&mut cluster);
    assert!(!cluster.get_machine(1).is_recovered);
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
}

#[test]
fn a_survivor_stops_again_during_its_catch_up_beside_a_silent_voter() {
    let mut cluster = create_group_with_silent_voter(3);
    stop_node(&mut cluster, 1);
    // It has not synced the last batch, and its catch-up stalls.
    cluster.nodes[1].disk.log.pop();
    cluster.nodes[1].log_phase = Some(LogPhase::Syncing);
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    assert!(!cluster.get_machine(1).is_recovered);
    stop_node(&mut cluster, 1);
    cluster.nodes[1].log_phase = None;
    cluster.restart_node(1);
    cluster.wait_for_commit(FAILOVER_TICKS);
}

#[test]
fn a_survivor_restarts_during_the_replacement_of_a_silent_voter() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.isolate_node(2);
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    stop_node(&mut cluster, 1);
    cluster.run_command(cluster.create_replacement(2, 3)).unwrap();
    cluster.run_ticks(200);
    cluster.restart_node(1);
    cluster.wait_until_healthy();
    assert_eq!(list_addresses(&cluster), ["0", "1", "3"]);
}

#[test]
fn a_survivor_stops_during_a_handover_beside_a_silent_voter() {
    for index in [0, 1] {
        let mut cluster = create_group_with_silent_voter(3);
        let successor_id = cluster.nodes[1].disk.stored.id;
        cluster.step_machine(0, Event::LogDrained { cause: TransferCause::Outranked, successor_id }).unwrap();
        stop_node(&mut cluster, index);
        cluster.restart_node(index);
        cluster.wait_for_commit(2 * FAILOVER_TICKS);
    }
}

#[test]
fn a_survivor_that_announces_no_shutdown_restarts_beside_a_silent_voter() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[1].omits_stop_request = true;
    cluster.isolate_node(2);
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    cluster.restart_node(1);
    cluster.run_ticks(2);
    cluster.wait_for_commit(FAILOVER_TICKS);
}

#[test]
fn a_voter_that_has_stopped_is_demoted_although_its_machine_is_silent() {
    let mut cluster = Cluster::new(1, 3, 3);
    stop_node(&mut cluster, 2);
    cluster.isolate_node(2);
    cluster.wait_until(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS, |cluster| {
        list_roles(cluster)[2] == VotingRole::Demoted
    });
}

/// `journal/bugs/rejecting-firewall-demotes-running-voter.md`
#[test]
#[should_panic(expected = "the condition does not hold")]
fn a_voter_behind_a_rejecting_firewall_stands_in_for_a_lost_leader() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.rejects_cut_links = true;
    cluster.isolate_node(2);
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    cluster.kill_process(0);
    cluster.cut_links.clear();
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

#[test]
fn a_voter_whose_firewall_rejects_only_incoming_connections_stands_in_for_a_lost_leader() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[2].rejects_connections = true;
    cluster.run_ticks(3 * DEMOTION_TIMEOUT_TICKS);
    cluster.kill_process(0);
    cluster.nodes[2].rejects_connections = false;
    cluster.run_ticks(2);
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

#[test]
fn a_voter_is_demoted_once_its_process_ends_behind_a_firewall_that_rejects_incoming_connections() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[2].rejects_connections = true;
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    kill_and_demote(&mut cluster, 2);
}

/// The leader's claim names the previous process of node 1.
#[test]
fn a_forced_admission_is_refused_while_a_late_claim_could_end_it() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[0].is_paused = true;
    cluster.kill_process(2);
    cluster.restart_node(1);
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS);
    let force_admission =
        |cluster: &mut Cluster| cluster.step_machine(1, Event::Command(Command::ForceAdmission));
    assert!(matches!(force_admission(&mut cluster), Err(CommandError::Unavailable(_))));
    cluster.nodes[0].is_paused = false;
    cluster.run_ticks(FAILOVER_TICKS);
    force_admission(&mut cluster).unwrap();
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
}

/// `journal/bugs/failure-and-restart-stop-group.md`
#[test]
#[should_panic(expected = "the condition does not hold after 200 ticks")]
fn a_survivor_restarts_before_the_demotion_of_a_dead_member() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.kill_process(2);
    cluster.restart_node(1);
    cluster.run_ticks(2);
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

fn assert_vote_behind_one_way_cut(mut cluster: Cluster) {
    let leader_index = cluster.find_leader().unwrap();
    let [voter_index, candidate_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    cluster.blocked_connections.push((voter_index, candidate_index));
    cluster.restart_node(candidate_index);
    cluster.wait_until_healthy();
    cluster.kill_process(leader_index);
    cluster.wait_until(2 * FAILOVER_TICKS, |cluster| cluster.find_leader() == Some(candidate_index));
    cluster.wait_for_commit(FAILOVER_TICKS);
}

#[test]
fn a_follower_votes_for_a_restarted_voter_that_it_cannot_connect_to() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.finalize_upgrade();
    assert_vote_behind_one_way_cut(cluster);
}

/// `journal/bugs/one-way-cut-blocks-vote-in-format-4.md`
#[test]
#[should_panic(expected = "the condition does not hold after 40 ticks")]
fn a_follower_of_format_4_votes_for_a_restarted_voter_that_it_cannot_connect_to() {
    assert_vote_behind_one_way_cut(Cluster::new(1, 3, 3));
}

#[test]
fn a_group_restarts_although_the_certificate_of_one_voter_lacks_its_address() {
    for voter_count in [2, 3] {
        let mut cluster = Cluster::new(1, voter_count, voter_count);
        cluster.nodes[0].has_name_mismatch = true;
        (0..voter_count).for_each(|index| cluster.restart_node(index));
        cluster.run_ticks(2);
        cluster.wait_for_commit(2 * FAILOVER_TICKS);
    }
}

#[test]
fn a_new_member_votes_only_once_it_reaches_the_leader() {
    let mut cluster = Cluster::new(1, 1, 2);
    cluster.blocked_connections.push((1, 0));
    cluster.run_command(cluster.create_addition(1, false)).unwrap();
    cluster.run_ticks(100);
    assert_eq!(list_roles(&cluster)[1], VotingRole::Joining);
    assert!(cluster.list_members()[1].last_error.as_ref().unwrap().contains("--advertise"));
    cluster.blocked_connections.clear();
    cluster.wait_until_healthy();
}

#[test]
fn a_shutdown_during_a_pause_of_the_other_survivor_waits_for_the_demotion() {
    for (paused_index, stopped_index) in [(0, 1), (1, 0)] {
        let mut cluster = create_group_with_silent_voter(3);
        cluster.nodes[paused_index].is_paused = true;
        cluster.run_ticks(ELECTION_TIMEOUT_TICKS + 2);
        cluster.step_machine(stopped_index, Event::StopRequested).unwrap();
        for _ in 0..ELECTION_TIMEOUT_TICKS {
            assert!(cluster.get_machine(stopped_index).should_delay_shutdown());
            cluster.run_ticks(1);
        }
        cluster.nodes[paused_index].is_paused = false;
        stop_node(&mut cluster, stopped_index);
        cluster.restart_node(stopped_index);
        cluster.wait_for_commit(2 * FAILOVER_TICKS);
    }
}

#[test]
fn one_of_two_voters_does_not_delay_its_shutdown_beside_a_silent_one() {
    let mut cluster = Cluster::new(1, 2, 2);
    cluster.isolate_node(1);
    cluster.step_machine(0, Event::StopRequested).unwrap();
    cluster.run_ticks(FAILOVER_TICKS);
    assert!(!cluster.get_machine(0).should_delay_shutdown());
}

#[test]
fn a_leader_restarts_after_a_shutdown_beside_a_voter_with_a_stalled_disk() {
    let mut cluster = Cluster::new(1, 3, 3);
    let node = &mut cluster.nodes[1];
    (node.is_log_blocked, node.log_phase, node.remaining_write_count) =
        (true, Some(LogPhase::Syncing), Some(0));
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    assert_eq!(list_roles(&cluster), [VotingRole::Voter; 3]);
    stop_node(&mut cluster, 0);
    cluster.restart_node(0);
    cluster.run_ticks(2);
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
    let node = &mut cluster.nodes[1];
    (node.is_log_blocked, node.log_phase, node.remaining_write_count) = (false, None, None);
    cluster.wait_until_healthy();
}

/// A leader of release 0.3.0 accepts no witness with a stalled disk.
#[test]
fn only_the_shutdown_of_a_leader_demotes_a_stalled_voter_beside_one_of_release_0_3_0() {
    for (stopped_index, is_demoted) in [(0, true), (2, false)] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.nodes[2].omits_stop_request = true;
        let node = &mut cluster.nodes[1];
        (node.is_log_blocked, node.log_phase, node.remaining_write_count) =
            (true, Some(LogPhase::Syncing), Some(0));
        cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
        assert_eq!(list_roles(&cluster), [VotingRole::Voter; 3]);
        stop_node(&mut cluster, stopped_index);
        let stalled_id = cluster.get_machine(1).stored.id;
        let membership = &cluster.get_machine(2 - stopped_index).stored.membership;
        assert_eq!(membership.is_voter(stalled_id), !is_demoted, "stopped_index={stopped_index}");
        cluster.restart_node(stopped_index);
        cluster.run_ticks(2);
        cluster.wait_for_commit(10 * FAILOVER_TICKS);
        let node = &mut cluster.nodes[1];
        (node.is_log_blocked, node.log_phase, node.remaining_write_count) = (false, None, None);
        cluster.wait_until_healthy();
    }
}

#[test]
fn a_shutdown_does_not_demote_a_voter_with_a_stalled_disk() {
    for stopped_index in [0, 2] {
        let mut cluster = Cluster::new(1, 3, 3);
        let node = &mut cluster.nodes[1];
        (node.is_log_blocked, node.log_phase, node.remaining_write_count) =
            (true, Some(LogPhase::Syncing), Some(0));
        cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
        stop_node(&mut cluster, stopped_index);
        let node = &mut cluster.nodes[1];
        (node.is_log_blocked, node.log_phase, node.remaining_write_count) = (false, None, None);
        cluster.wait_for_commit(10 * FAILOVER_TICKS);
    }
}

/// The former leader has not heard of its successor until the reply that would make the successor its witness.
#[test]
fn a_voter_with_a_later_promise_is_no_witness() {
    let mut cluster = Cluster::new(1, 3, 3);
    let image = cluster.nodes[1].disk.clone();
    cluster.nodes[0].is_paused = true;
    cluster.isolate_node(0);
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
    cluster.split_network(&[2]);
    (cluster.nodes[1].disk, cluster.nodes[0].is_paused) = (image, false);
    cluster.restart_node(1);
    // The claims in the first reply start the recovery again.
    for _ in 0..2 {
        cluster.run_ticks(FAILOVER_TICKS);
        let event = Event::HeartbeatAnswered {
            address: "2".into(),
            serial_number: cluster.get_machine(0).get_serial_number(),
            reply: Ok(cluster.get_machine(2).create_heartbeat()),
            is_refused: false,
            round_trip: Duration::ZERO,
        };
        cluster.step_machine(0, event).unwrap();
    }
    assert_no_commit(&mut cluster);
    assert!(!cluster.get_machine(1).is_recovered);
}

#[test]
fn a_follower_restarts_while_only_the_leader_cannot_reach_the_other_follower() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.cut_links = vec![(0, 2), (2, 0)];
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    stop_node(&mut cluster, 1);
    cluster.restart_node(1);
    cluster.run_ticks(2);
    cluster.wait_for_commit(4 * FAILOVER_TICKS);
    assert_eq!(cluster.find_leader(), Some(1));
}

#[test]
fn the_shutdown_of_an_idle_leader_does_not_demote_a_voter_whose_writes_take_three_seconds() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.is_idle = true;
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    cluster.nodes[1].remaining_write_count = Some(0);
    cluster.step_machine(0, Event::StopRequested).unwrap();
    cluster.run_ticks(60);
    assert_eq!(list_roles(&cluster), [VotingRole::Voter; 3]);
}

#[test]
fn a_leader_restarts_after_a_shutdown_beside_an_idle_voter_with_a_stalled_disk() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.is_idle = true;
    cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
    cluster.nodes[1].remaining_write_count = Some(0);
    stop_node(&mut cluster, 0);
    cluster.restart_node(0);
    cluster.is_idle = false;
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

#[test]
fn a_leader_restarts_after_a_shutdown_just_after_the_disk_of_a_voter_has_stalled() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[1].remaining_write_count = Some(0);
    stop_node(&mut cluster, 0);
    cluster.restart_node(0);
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}
