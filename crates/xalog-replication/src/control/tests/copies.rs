//! A copy of a directory that runs beside its original.

use rand::{Rng, seq::IndexedRandom};

use super::{cluster::Cluster, *};

const COPY_INDEX: usize = 3;

fn start_copy(cluster: &mut Cluster, original_index: usize) {
    cluster.nodes[COPY_INDEX].disk = cluster.nodes[original_index].disk.clone();
    cluster.restart_node(COPY_INDEX);
}

/// Node 1 freezes, its address moves to a copy that the leader recovers, and it resumes without a link to anybody.
fn replace_frozen_follower() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.nodes[1].is_paused = true;
    cluster.isolate_node(1);
    start_copy(&mut cluster, 1);
    cluster.routes.extend([0, 2].map(|sender| ((sender, 1), COPY_INDEX)));
    cluster.wait_until(100, |cluster| cluster.get_machine(COPY_INDEX).is_recovered);
    cluster.wait_until_healthy();
    cluster
}

#[track_caller]
fn assert_only_first_node_leads(cluster: &mut Cluster) {
    for _ in 0..200 {
        cluster.run_ticks(1);
        let mut processes = cluster.nodes[1..].iter().filter_map(|node| node.process.as_ref());
        assert!(processes.all(|process| !process.machine.is_leader()));
    }
    cluster.wait_for_commit(FAILOVER_TICKS);
}

#[test]
fn a_copy_of_a_running_sole_voter_does_not_elect_itself() {
    let mut cluster = Cluster::new(1, 1, 4);
    cluster.nodes[COPY_INDEX].config.peer_addresses = vec!["0".into(), "1".into()];
    start_copy(&mut cluster, 0);
    assert_only_first_node_leads(&mut cluster);
    let blocker = cluster.get_machine(COPY_INDEX).find_peer_blocker("0").unwrap();
    assert!(blocker.contains("copy of the other"), "{blocker}");
}

#[test]
fn a_copy_at_another_address_is_neither_recovered_nor_elected() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.is_idle = true;
    cluster.run_ticks(10);
    cluster.nodes[1].process = None;
    start_copy(&mut cluster, 1);
    cluster.run_ticks(40);
    assert!(!cluster.get_machine(COPY_INDEX).is_recovered);
    cluster.is_idle = false;
    cluster.restart_node(1);
    cluster.wait_until_healthy();
    cluster.split_network(&[2, COPY_INDEX]);
    assert_only_first_node_leads(&mut cluster);
}

#[test]
fn a_replaced_process_loses_its_recovered_state_wherever_its_address_leads() {
    for does_address_return in [false, true] {
        let mut cluster = replace_frozen_follower();
        cluster.split_network(&[1, 2]);
        cluster.routes.retain(|(sender, _), _| *sender == 0 || !does_address_return);
        cluster.nodes[1].is_paused = false;
        assert_only_first_node_leads(&mut cluster);
        assert!(!cluster.get_machine(1).is_recovered);
    }
}

#[test]
fn a_copy_that_campaigns_gets_no_vote_and_deposes_no_leader() {
    let mut cluster = Cluster::new(1, 3, 4);
    start_copy(&mut cluster, 1);
    cluster.nodes[1].process = None;
    cluster.run_ticks(FAILOVER_TICKS);
    let (epoch, mut heartbeat) =
        (cluster.nodes[0].disk.stored.promised_epoch, cluster.get_machine(COPY_INDEX).create_heartbeat());
    (heartbeat.stored.promised_epoch, heartbeat.requests_votes) = (epoch + (1 << 32), true);
    for index in [0, 2] {
        cluster.step_machine(index, Event::HeartbeatReceived(heartbeat.clone())).unwrap();
    }
    assert_only_first_node_leads(&mut cluster);
    assert_eq!(cluster.nodes[2].disk.stored.promised_epoch, epoch);
}

/// Each other voter reaches either of two processes at one address. [`Cluster`] asserts one acknowledged history.
#[test]
fn random_partitions_and_routes_beside_a_copy_leave_one_history() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, 4);
        let original_index = seed as usize % 3;
        start_copy(&mut cluster, original_index);
        for _ in 0..30 {
            let random = &mut cluster.random;
            let destination = *[original_index, COPY_INDEX].choose(random).unwrap();
            let indexes = Vec::from_iter((0..4).filter(|_| random.random()));
            match random.random_range(0..3) {
                0 => cluster
                    .routes
                    .extend(indexes.iter().map(|sender| ((*sender, original_index), destination))),
                1 => cluster.split_network(&indexes),
                _ => cluster.cut_links.clear(),
            }
            let tick_count = *[0, 1, 3, 12, 30].choose(&mut cluster.random).unwrap();
            cluster.run_ticks(tick_count);
        }
        cluster.routes.clear();
        cluster.cut_links.clear();
        cluster.wait_until_healthy();
    }
}

/// The original stays recovered, and the leader counts it again once its address returns.
#[test]
fn a_copy_of_a_voter_that_ignores_claims_gets_no_vote_after_its_address_has_returned() {
    let mut cluster = Cluster::new(1, 3, 4);
    for index in [1, COPY_INDEX] {
        cluster.nodes[index].ignores_claims = true;
    }
    start_copy(&mut cluster, 1);
    cluster.routes.extend([0, 2].map(|sender| ((sender, 1), COPY_INDEX)));
    cluster.wait_until(100, |cluster| cluster.get_machine(COPY_INDEX).is_recovered);
    cluster.routes.clear();
    cluster.run_ticks(5);
    assert!(cluster.get_machine(1).is_recovered && cluster.get_machine(COPY_INDEX).is_recovered);
    cluster.split_network(&[2, COPY_INDEX]);
    assert_only_first_node_leads(&mut cluster);
}

/// Node 2 has seen only a process that honours claims at that address.
#[test]
fn a_copy_of_a_downgraded_voter_gets_no_vote_behind_a_one_way_cut() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.blocked_connections.extend([(2, 1), (2, COPY_INDEX)]);
    (cluster.nodes[1].ignores_claims, cluster.nodes[1].omits_stop_request) = (true, true);
    cluster.restart_node(1);
    cluster.wait_until(100, |cluster| cluster.get_machine(1).is_recovered);
    start_copy(&mut cluster, 1);
    cluster.routes.insert((0, 1), COPY_INDEX);
    cluster.wait_until(100, |cluster| cluster.get_machine(COPY_INDEX).is_recovered);
    cluster.run_ticks(5);
    cluster.split_network(&[2, COPY_INDEX]);
    cluster.routes.clear();
    assert_only_first_node_leads(&mut cluster);
}
