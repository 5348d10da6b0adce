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
    if let Some(successor) = cluster.get_machine(index).list_successors().pop()
        && cluster.get_machine(index).is_leader()
    {
        let event = Event::LogDrained { cause: TransferCause::Shutdown, successor_id: successor.id };
        cluster.step_machine(index, event).unwrap();
        cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.get_machine(index).find_leader().is_some());
    }
    cluster.wait_until(FAILOVER_TICKS, |cluster| !cluster.get_machine(index).should_delay_stop_notice());
    cluster.step_machine(index, Event::Stopping).unwrap();
    cluster.run_ticks(1);
    cluster.nodes[index].process = None;
}

#[test]
fn a_voter_that_returns_from_silence_stands_in_for_a_lost_or_stopped_member() {
    for (lost_index, has_stop_notice) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut cluster = create_group_with_silent_voter(3);
        match has_stop_notice {
            true => stop_node(&mut cluster, lost_index),
            false => cluster.kill_process(lost_index),
        }
        cluster.run_ticks(2 * DEMOTION_TIMEOUT_TICKS);
        cluster.cut_links.clear();
        cluster.wait_for_commit(FAILOVER_TICKS);
    }
}

#[test]
fn each_survivor_restarts_with_a_stop_notice_beside_silent_voters() {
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
fn a_stop_notice_admits_one_process_only() {
    let mut cluster = Cluster::new(1, 3, 3);
    stop_node(&mut cluster, 1);
    let image = cluster.nodes[1].disk.clone();
    // The leader sends the admission, but never sees its effect.
    cluster.nodes[1].log_phase = Some(LogPhase::Syncing);
    cluster.restart_node(1);
    cluster.wait_until(100, |cluster| cluster.get_machine(0).list_admissions().len() == 1);
    cluster.nodes[0].is_paused = true;
    cluster.isolate_node(0);
    (cluster.nodes[1].disk.log, cluster.nodes[1].log_phase) = (cluster.nodes[2].disk.log.clone(), None);
    cluster.run_ticks(2);
    cluster.step_machine(1, Event::HeartbeatReceived(cluster.get_machine(0).create_heartbeat())).unwrap();
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
    cluster.split_network(&[2]);
    (cluster.nodes[1].disk, cluster.nodes[0].is_paused) = (image, false);
    cluster.restart_node(1);
    assert_no_commit(&mut cluster);
}

#[test]
fn a_process_that_is_not_admitted_gives_no_stop_notice() {
    let mut cluster = create_group_with_silent_voter(3);
    cluster.restart_node(1);
    cluster.run_ticks(5);
    stop_node(&mut cluster, 1);
    cluster.restart_node(1);
    assert_no_commit(&mut cluster);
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
