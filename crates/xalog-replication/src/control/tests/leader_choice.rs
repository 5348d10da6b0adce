//! The ability to serve comes before the priority and the length of the log.

use super::{cluster::Cluster, *};
use crate::tuning::REPLICATION_TIMEOUT_TICKS;

fn create_group_with_priorities(voter_count: usize, preferred_indexes: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(1, voter_count, voter_count);
    for index in preferred_indexes {
        cluster.nodes[*index].process.as_mut().unwrap().machine.config.leader_priority = 1;
    }
    cluster
}

#[test]
fn a_lagging_voter_with_a_priority_does_not_win_an_election() {
    let mut cluster = create_group_with_priorities(5, &[0, 4]);
    cluster.nodes[4].log_phase = Some(LogPhase::Syncing);
    cluster.run_ticks(2 * STALLED_FOLLOWER_TICKS);
    cluster.kill_process(0);
    cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.find_leader().is_some());
    assert_ne!(cluster.find_leader(), Some(4));
}

#[test]
fn the_priority_of_a_voter_without_an_index_or_space_has_no_effect() {
    let mut cluster = create_group_with_priorities(3, &[2]);
    cluster.nodes[2].is_unready = true;
    cluster.run_ticks(5 * OUTRANKED_LEADER_TICKS);
    assert_eq!(count_elections(&cluster), 1);
    assert_eq!(cluster.get_machine(2).create_heartbeat().leader_priority, 0);
    cluster.nodes[2].is_unready = false;
    cluster.wait_until(OUTRANKED_LEADER_TICKS + FAILOVER_TICKS, |cluster| cluster.find_leader() == Some(2));
}

#[test]
fn a_leader_whose_sessions_fail_is_replaced_once_despite_its_priority() {
    let mut cluster = create_group_with_priorities(3, &[0]);
    cluster.nodes[0].has_failing_sessions = true;
    cluster.run_ticks(REPLICATION_TIMEOUT_TICKS - 1);
    assert_eq!(count_elections(&cluster), 1);
    cluster.wait_for_commit(FAILOVER_TICKS);
    cluster.run_ticks(10 * OUTRANKED_LEADER_TICKS);
    assert_eq!(count_elections(&cluster), 2);
}

#[test]
fn a_leader_stays_while_its_followers_catch_up_or_their_disks_stall() {
    for are_disks_stalled in [false, true] {
        let mut cluster = Cluster::new(1, 3, 3);
        for node in &mut cluster.nodes[1..] {
            (node.log_phase, node.is_log_blocked) = (Some(LogPhase::Syncing), are_disks_stalled);
        }
        cluster.nodes[0].has_failing_sessions = true;
        cluster.run_ticks(FAILOVER_TICKS);
        cluster.nodes[0].has_failing_sessions = are_disks_stalled;
        cluster.run_ticks(10 * REPLICATION_TIMEOUT_TICKS);
        assert_eq!(cluster.get_machine(0).last_step_down, None);
    }
}

#[test]
fn a_voter_without_an_index_or_space_does_not_win_an_election() {
    for (index, is_full) in (1..5).flat_map(|index| [(index, false), (index, true)]) {
        let mut cluster = Cluster::new(1, 5, 5);
        (cluster.nodes[index].is_full, cluster.nodes[index].is_unready) = (is_full, true);
        cluster.is_idle = true;
        cluster.run_ticks(FAILOVER_TICKS);
        let successors = cluster.get_machine(0).list_successors();
        let successor = successors.into_iter().max_by_key(Successor::get_preference).unwrap();
        assert_ne!(successor.address, index.to_string());
        cluster.kill_process(0);
        cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.find_leader().is_some());
        assert_ne!(cluster.find_leader(), Some(index));
    }
}

#[test]
fn a_full_voter_ranks_below_one_without_an_index() {
    for (full_index, other_index) in [(1, 2), (2, 1)] {
        let mut cluster = Cluster::new(1, 3, 3);
        (cluster.nodes[full_index].is_full, cluster.nodes[other_index].is_unready) = (true, true);
        cluster.run_ticks(FAILOVER_TICKS);
        cluster.kill_process(0);
        cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.find_leader().is_some());
        assert_eq!(cluster.find_leader(), Some(other_index));
    }
}

/// `journal/bugs/full-voter-of-old-release-wins-election.md`
#[test]
#[should_panic(expected = "the full voter leads")]
fn a_full_voter_of_release_0_3_0_does_not_win_an_election() {
    for (seed, full_index) in (0..20).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut cluster = Cluster::new(seed, 3, 3);
        (cluster.nodes[full_index].is_full, cluster.nodes[full_index].ignores_readiness) = (true, true);
        cluster.run_ticks(FAILOVER_TICKS);
        cluster.kill_process(0);
        cluster.wait_until(2 * FAILOVER_TICKS, |cluster| cluster.find_leader().is_some());
        assert_ne!(cluster.find_leader(), Some(full_index), "the full voter leads with seed {seed}");
    }
}

#[test]
fn a_leader_does_not_outrank_followers_that_are_all_unready() {
    let mut cluster = Cluster::new(1, 3, 3);
    for (index, is_unready) in [(1, false), (2, true)] {
        cluster.nodes[index].is_unready = true;
        cluster.run_ticks(2);
        assert_eq!(cluster.get_machine(0).create_heartbeat().is_unready, is_unready);
    }
}
