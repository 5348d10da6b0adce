//! `FIRST_MEMBERSHIP`

use super::{cluster::Cluster, *};
use crate::control::first_membership::PEER_BLOCKER;

fn start_empty_directory(cluster: &mut Cluster, index: usize, peer_indexes: &[usize]) {
    cluster.nodes[index].disk = Disk::default();
    cluster.nodes[index].config.peer_addresses = peer_indexes.iter().map(usize::to_string).collect();
    cluster.restart_node(index);
}

#[test]
fn a_group_does_not_fill_directories_whose_peers_are_not_its_members() {
    let mut cluster = Cluster::new(1, 5, 6);
    cluster.kill_process(5);
    [3, 4].into_iter().for_each(|index| cluster.kill_process(index));
    cluster.run_ticks(ELECTION_TIMEOUT_TICKS);
    // Node 4 is still a voter.
    start_empty_directory(&mut cluster, 3, &[4, 5]);
    cluster.run_ticks(FAILOVER_TICKS);
    start_empty_directory(&mut cluster, 4, &[3, 5]);
    cluster.run_ticks(3 * DEMOTION_TIMEOUT_TICKS);
    for index in [3, 4] {
        assert!(
            cluster.nodes[index].disk.log.is_empty() && cluster.nodes[index].disk.stored.store_id.is_empty()
        );
        assert_eq!(cluster.list_members()[index].last_error.as_deref(), Some(PEER_BLOCKER));
        assert!(!cluster.get_machine(0).stored.membership.contains_id(cluster.get_machine(index).stored.id));
    }
}

#[test]
fn a_directory_refuses_a_leader_that_lists_it_without_asking_for_its_peers() {
    let mut cluster = Cluster::new(1, 3, 5);
    start_empty_directory(&mut cluster, 3, &[4]);
    cluster.run_ticks(FAILOVER_TICKS);
    let result = cluster.run_command(cluster.create_addition(3, false));
    assert_eq!(result, Err(CommandError::Unavailable(format!("3 cannot join: {PEER_BLOCKER}"))));
    // Release 0.3.0 ignores this field.
    let directory = Heartbeat { peer_directories: None, ..cluster.get_machine(3).create_heartbeat() };
    cluster.run_command(Command::AddMember { address: "3".into(), directory, is_learner: false }).unwrap();
    cluster.run_ticks(3 * FAILOVER_TICKS);
    assert!(cluster.nodes[3].disk.stored.store_id.is_empty());
}

#[test]
fn an_emptied_member_finds_its_group_under_an_alias() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.routes.insert((2, 9), 1);
    start_empty_directory(&mut cluster, 2, &[9]);
    cluster.wait_until(600, |cluster| cluster.get_machine(2).has_caught_up());
}

#[test]
fn a_learner_that_opens_no_connection_joins_the_group_of_a_follower_in_its_peers() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.blocked_connections.extend((0..3).map(|index| (3, index)));
    start_empty_directory(&mut cluster, 3, &[1]);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.step_machine(3, Event::HeartbeatReceived(cluster.get_machine(0).create_heartbeat())).unwrap();
    cluster.run_command(cluster.create_addition(3, true)).unwrap();
    cluster.wait_until(600, |cluster| cluster.get_machine(3).has_caught_up());
}
