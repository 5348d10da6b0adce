//! Members that are slow, or that clients cannot reach.

use xalog_log::get_epoch_counter;

use super::cluster::{Cluster, Degradation};
use crate::{
    control::{LogPhase, MemberPhase},
    tuning::PREPARATION_TIMEOUT_TICKS,
};

const TICKS_PER_SECOND: u32 = 20;
const TICKS_PER_MINUTE: u32 = 60 * TICKS_PER_SECOND;
const HEALTHY: Degradation = Degradation {
    has_bulk_reader: false,
    sync_ms: 1,
    leader_sync_ms: 0,
    starvation_ms: 0,
    pause_period_ms: None,
    loss_probability: 0.0,
};
const SLOW_DISK: Degradation = Degradation { sync_ms: 10, ..HEALTHY };
const SLOW_AS_LEADER: Degradation = Degradation { leader_sync_ms: 50, ..HEALTHY };
/// Each with the source that its description names.
const CAUSES: [(Degradation, &str); 4] = [
    (SLOW_DISK, "disk"),
    (Degradation { starvation_ms: 35, ..HEALTHY }, "CPU"),
    (Degradation { pause_period_ms: Some(270), ..HEALTHY }, "CPU"),
    (Degradation { loss_probability: 0.05, ..HEALTHY }, "network"),
];

fn start_cluster(seed: u64, voter_count: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, voter_count, voter_count);
    degrade_all(&mut cluster, HEALTHY);
    cluster.run_ticks(3 * TICKS_PER_SECOND);
    cluster
}

/// Node 0 has the highest priority, and leads.
fn start_with_preferred_leader() -> Cluster {
    let mut cluster = start_cluster(1, 3);
    cluster.nodes[0].config.leader_priority = 1;
    cluster.restart_node(0);
    cluster.run_ticks(10 * TICKS_PER_SECOND);
    assert_eq!(cluster.find_leader(), Some(0));
    cluster
}

fn degrade_all(cluster: &mut Cluster, degradation: Degradation) {
    cluster.nodes.iter_mut().for_each(|node| node.degradation = degradation);
}

fn count_new_epochs(cluster: &mut Cluster, tick_count: u32) -> u64 {
    let get_counter = |cluster: &Cluster| get_epoch_counter(cluster.nodes[0].disk.stored.promised_epoch);
    let previous_counter = get_counter(cluster);
    cluster.run_ticks(tick_count);
    get_counter(cluster) - previous_counter
}

#[track_caller]
fn wait_for_leader_among(cluster: &mut Cluster, indexes: &[usize]) {
    let has_leader = |cluster: &Cluster| cluster.find_leader().is_some_and(|index| indexes.contains(&index));
    cluster.wait_until(5 * TICKS_PER_SECOND, has_leader);
}

fn list_slow_addresses(cluster: &Cluster) -> Vec<String> {
    let members = cluster.list_members().into_iter();
    members
        .filter(|member| member.health.is_some_and(|health| health.is_slow))
        .map(|member| member.address)
        .collect()
}

#[test]
fn a_slow_leader_is_replaced_within_five_seconds_and_names_the_cause() {
    for (degradation, source) in CAUSES {
        for seed in 0..20 {
            let mut cluster = start_cluster(seed, [3, 5][seed as usize % 2]);
            cluster.nodes[0].degradation = degradation;
            wait_for_leader_among(&mut cluster, &[1, 2, 3, 4]);
            let reason = cluster.get_machine(0).get_step_down_reason();
            assert!(reason.ends_with(source), "seed {seed}: {reason}");
            assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 0);
        }
    }
}

#[test]
fn a_leader_that_is_slow_while_it_sends_a_catch_up_stays_unless_its_delay_is_far_larger() {
    for (voter_count, sync_ms, expected_epoch_count) in [(3, 10, 0), (5, 10, 0), (5, 100, 1)] {
        let mut cluster = start_cluster(1, voter_count);
        cluster.nodes[2].log_phase = Some(LogPhase::Syncing);
        cluster.wait_until(5 * TICKS_PER_SECOND, |cluster| {
            cluster.list_members()[2].phase() == MemberPhase::CatchingUp
        });
        cluster.nodes[0].degradation = Degradation { sync_ms, ..HEALTHY };
        let mut epoch_count = count_new_epochs(&mut cluster, 3 * TICKS_PER_SECOND);
        assert!(epoch_count > 0 || cluster.get_machine(0).create_plan().is_leader_slow);
        epoch_count += count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND);
        (cluster.nodes[0].degradation, cluster.nodes[2].log_phase) = (HEALTHY, None);
        epoch_count += count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND);
        assert_eq!(epoch_count, expected_epoch_count, "{voter_count} voters, sync_ms {sync_ms}");
    }
}

#[test]
fn a_slightly_slow_leader_hands_over_only_after_its_export_or_backup() {
    for (sync_ms, expected_epoch_counts) in [(20, [0, 1]), (100, [1, 0])] {
        let mut cluster = start_cluster(1, 3);
        let epoch_counts = [true, false].map(|has_bulk_reader| {
            cluster.nodes[0].degradation = Degradation { sync_ms, has_bulk_reader, ..HEALTHY };
            count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND)
        });
        assert_eq!(epoch_counts, expected_epoch_counts, "sync_ms {sync_ms}");
    }
}

#[test]
fn a_slow_follower_is_named_and_loses_an_election_despite_its_priority() {
    for (degradation, source) in CAUSES {
        let mut cluster = start_cluster(1, 3);
        cluster.nodes[2].degradation = degradation;
        cluster.wait_until(5 * TICKS_PER_SECOND, |cluster| !list_slow_addresses(cluster).is_empty());
        cluster.nodes[2].process.as_mut().unwrap().machine.config.leader_priority = 1;
        assert_eq!(count_new_epochs(&mut cluster, TICKS_PER_MINUTE), 0, "{source}");
        assert_eq!(list_slow_addresses(&cluster), ["2"], "{source}");
        cluster.nodes[0].process = None;
        wait_for_leader_among(&mut cluster, &[1, 2]);
        assert_eq!(cluster.find_leader(), Some(1), "{source}");
    }
}

#[test]
fn the_leader_stays_if_a_quorum_without_it_is_as_slow() {
    for (degradation, source) in CAUSES {
        for slow_count in [2, 3] {
            let mut cluster = start_cluster(1, 3);
            cluster.nodes[..slow_count].iter_mut().for_each(|node| node.degradation = degradation);
            assert_eq!(count_new_epochs(&mut cluster, TICKS_PER_MINUTE), 0, "{source} of {slow_count}");
        }
    }
}

#[test]
fn a_delay_of_one_second_moves_no_leadership() {
    for (degradation, source) in CAUSES {
        let mut cluster = start_cluster(1, 3);
        cluster.nodes[0].degradation = degradation;
        cluster.run_ticks(TICKS_PER_SECOND);
        cluster.nodes[0].degradation = HEALTHY;
        assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 0, "{source}");
    }
}

#[test]
fn a_load_that_makes_every_leader_slow_moves_the_leadership_once() {
    let mut cluster = start_cluster(1, 3);
    degrade_all(&mut cluster, SLOW_AS_LEADER);
    assert_eq!(count_new_epochs(&mut cluster, 5 * TICKS_PER_MINUTE), 1);
    let leader_index = cluster.find_leader().unwrap();
    cluster.nodes[leader_index].degradation.sync_ms = 200;
    wait_for_leader_among(&mut cluster, &[0, 3 - leader_index]);
}

#[test]
fn short_drops_of_a_load_that_makes_every_leader_slow_move_no_leadership() {
    let mut cluster = start_cluster(1, 3);
    degrade_all(&mut cluster, SLOW_AS_LEADER);
    assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 1);
    for leader_sync_ms in [0, 10] {
        degrade_all(&mut cluster, Degradation { leader_sync_ms, ..HEALTHY });
        assert_eq!(count_new_epochs(&mut cluster, 3 * TICKS_PER_SECOND), 0);
        degrade_all(&mut cluster, SLOW_AS_LEADER);
        assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 0);
    }
}

#[test]
fn an_idle_successor_does_not_count_as_faster() {
    let mut cluster = start_cluster(1, 3);
    degrade_all(&mut cluster, SLOW_AS_LEADER);
    assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 1);
    degrade_all(&mut cluster, Degradation::default());
    cluster.is_idle = true;
    cluster.run_ticks(10 * TICKS_PER_SECOND);
    degrade_all(&mut cluster, SLOW_AS_LEADER);
    cluster.is_idle = false;
    assert_eq!(count_new_epochs(&mut cluster, 10 * TICKS_PER_SECOND), 0);
}

#[test]
fn repeated_bursts_stop_moving_the_leadership() {
    let mut cluster = start_cluster(1, 3);
    let run_burst = |_| {
        degrade_all(&mut cluster, SLOW_AS_LEADER);
        let epoch_count = count_new_epochs(&mut cluster, 4 * TICKS_PER_SECOND);
        degrade_all(&mut cluster, HEALTHY);
        epoch_count + count_new_epochs(&mut cluster, 8 * TICKS_PER_SECOND)
    };
    let epoch_counts = Vec::from_iter((0..20).map(run_burst));
    assert_eq!(epoch_counts[9..], [0; 11], "{epoch_counts:?}");
}

#[test]
fn each_leader_that_becomes_slow_in_turn_is_replaced() {
    let mut cluster = start_cluster(1, 3);
    for _ in 0..4 {
        let index = cluster.find_leader().unwrap();
        cluster.nodes[index].degradation = SLOW_DISK;
        wait_for_leader_among(&mut cluster, &[(index + 1) % 3, (index + 2) % 3]);
        cluster.nodes[index].degradation = HEALTHY;
        cluster.run_ticks(5 * TICKS_PER_SECOND);
    }
}

#[test]
fn a_preferred_member_leads_again_only_once_it_is_no_longer_slow() {
    let mut cluster = start_with_preferred_leader();
    cluster.nodes[0].degradation = SLOW_DISK;
    assert_eq!(count_new_epochs(&mut cluster, 5 * TICKS_PER_MINUTE), 1);
    cluster.nodes[0].degradation = HEALTHY;
    wait_for_leader_among(&mut cluster, &[0]);
}

#[test]
fn a_preferred_member_that_is_degraded_only_as_the_leader_tries_ever_more_rarely() {
    for (degradation, unreachable_indexes) in [(SLOW_AS_LEADER, vec![]), (HEALTHY, vec![0])] {
        let mut cluster = start_with_preferred_leader();
        (cluster.nodes[0].degradation, cluster.client_hosts) = (degradation, vec![unreachable_indexes]);
        let epoch_counts = [(); 10].map(|()| count_new_epochs(&mut cluster, TICKS_PER_MINUTE));
        assert_eq!(epoch_counts, [1, 0, 2, 0, 0, 0, 2, 0, 0, 0]);
    }
}

#[test]
fn the_leadership_moves_to_the_voter_that_most_client_hosts_reach() {
    for client_hosts in [vec![vec![0, 1]], vec![vec![0], vec![0], vec![0, 1], vec![]]] {
        let mut cluster = start_cluster(1, 3);
        cluster.client_hosts = client_hosts;
        assert_eq!(count_new_epochs(&mut cluster, 2 * TICKS_PER_SECOND), 1);
        assert_eq!(cluster.find_leader(), Some(2));
        assert_eq!(count_new_epochs(&mut cluster, TICKS_PER_MINUTE), 0);
        let step_down = cluster.list_members().remove(0).last_step_down.unwrap();
        assert_eq!(step_down.reason, "most client hosts cannot reach it");
    }
}

#[test]
fn one_client_host_with_a_bad_link_deposes_nobody() {
    let mut cluster = start_cluster(1, 3);
    cluster.client_hosts = vec![vec![0], vec![]];
    assert_eq!(count_new_epochs(&mut cluster, TICKS_PER_MINUTE), 0);
}

#[test]
fn an_allocation_deposes_a_leader_only_if_a_step_takes_far_longer_than_its_syncs() {
    let mut cluster = start_cluster(1, 3);
    degrade_all(&mut cluster, Degradation { sync_ms: 200, ..HEALTHY });
    for step_count in 0..10 {
        cluster.nodes[0].log_phase = Some(LogPhase::Allocating { step_count });
        assert_eq!(count_new_epochs(&mut cluster, PREPARATION_TIMEOUT_TICKS / 2), 0);
    }
    degrade_all(&mut cluster, HEALTHY);
    cluster.nodes[0].log_phase = Some(LogPhase::Allocating { step_count: 10 });
    cluster.wait_until(TICKS_PER_SECOND + 3, |cluster| !cluster.get_machine(0).is_leader());
}

/// `journal/bugs/degraded-leader-stays.md`
#[test]
#[should_panic(expected = "the leadership has moved without a gain")]
fn a_load_that_slows_whichever_member_leads_moves_no_leadership() {
    let mut cluster = start_cluster(1, 3);
    degrade_all(&mut cluster, SLOW_AS_LEADER);
    assert_eq!(
        count_new_epochs(&mut cluster, TICKS_PER_MINUTE),
        0,
        "the leadership has moved without a gain"
    );
}
