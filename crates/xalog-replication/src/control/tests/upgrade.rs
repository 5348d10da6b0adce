//! Fixed schedules of `finalize-upgrade`. [`Cluster`] asserts that no binary gets a format that it lacks.

use xalog_log::format::{FORMAT_VERSION, MIN_ACTIVE_FORMAT, TEST_FORMAT_VERSION};

use super::{FAILOVER_TICKS, assert_no_commit, cluster::Cluster, list_roles};
use crate::{control::*, tuning::DEMOTION_TIMEOUT_TICKS};

/// Returns three voters with the next binary, and their indexes with the leader's first.
fn create_upgraded_cluster(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(seed, 3, 4);
    for index in 0..3 {
        cluster.replace_binary(index, TEST_FORMAT_VERSION);
        cluster.wait_until_healthy();
    }
    let leader = cluster.find_leader().unwrap();
    (cluster, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

fn count_raised_logs(cluster: &Cluster) -> usize {
    cluster.nodes.iter().filter(|node| node.disk.log_format == TEST_FORMAT_VERSION).count()
}

#[test]
fn the_format_rises_only_by_the_command_and_only_if_every_member_supports_it() {
    let (mut cluster, [_, follower, _]) = create_upgraded_cluster(1);
    cluster.run_command(cluster.create_addition(3, true)).unwrap();
    cluster.wait_until_healthy();
    let result = cluster.run_command(Command::FinalizeUpgrade);
    assert!(matches!(result, Err(CommandError::Refused(reason)) if reason.contains("binary of 3")));
    cluster.replace_binary(3, TEST_FORMAT_VERSION);
    cluster.nodes[follower].process = None;
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS);
    let result = cluster.run_command(Command::FinalizeUpgrade);
    assert!(matches!(result, Err(CommandError::Unavailable(reason)) if reason.contains("must answer")));
    cluster.restart_node(follower);
    cluster.wait_until_healthy();
    assert_eq!(count_raised_logs(&cluster), 0);
    cluster.run_command(Command::FinalizeUpgrade).unwrap();
    cluster.wait_until(FAILOVER_TICKS, |cluster| count_raised_logs(cluster) == 4);
}

#[test]
fn a_step_that_only_the_leader_has_stored_is_undone_by_its_successor() {
    let (mut cluster, [leader, followers @ ..]) = create_upgraded_cluster(2);
    cluster.isolate_node(leader);
    cluster.run_command(Command::FinalizeUpgrade).unwrap();
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + 2 * FAILOVER_TICKS);
    assert_eq!(cluster.nodes[leader].disk.get_format(), TEST_FORMAT_VERSION);
    followers.into_iter().for_each(|index| cluster.replace_binary(index, FORMAT_VERSION));
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
    assert!(cluster.nodes.iter().all(|node| node.disk.get_format() == MIN_ACTIVE_FORMAT));
}

#[test]
fn a_successor_finishes_a_step_that_a_follower_has_stored() {
    let (mut cluster, [leader, follower, other]) = create_upgraded_cluster(3);
    cluster.cut_links = vec![(leader, other), (follower, leader), (other, leader)];
    cluster.run_command(Command::FinalizeUpgrade).unwrap();
    cluster.wait_until(2, |cluster| cluster.nodes[follower].disk.get_format() == TEST_FORMAT_VERSION);
    cluster.nodes[leader].process = None;
    assert_eq!(count_raised_logs(&cluster), 0);
    cluster.wait_until(2 * FAILOVER_TICKS, |cluster| count_raised_logs(cluster) == 2);
}

#[test]
fn an_old_disk_and_a_member_that_missed_the_step_elect_no_previous_binary() {
    let (mut cluster, [leader, follower, other]) = create_upgraded_cluster(4);
    let image = cluster.nodes[follower].disk.clone();
    cluster.run_command(Command::FinalizeUpgrade).unwrap();
    cluster.replace_binary(other, FORMAT_VERSION);
    cluster.wait_until(FAILOVER_TICKS, |cluster| count_raised_logs(cluster) == 2);
    (cluster.nodes[leader].process, cluster.nodes[follower].disk) = (None, image);
    cluster.replace_binary(follower, FORMAT_VERSION);
    assert_no_commit(&mut cluster);
    cluster.restart_node(leader);
    assert_no_commit(&mut cluster);
    [follower, other].into_iter().for_each(|index| cluster.replace_binary(index, TEST_FORMAT_VERSION));
    cluster.wait_until_healthy();
    assert_eq!(count_raised_logs(&cluster), 3);
}

#[test]
fn the_previous_binary_on_an_old_disk_is_demoted_and_cannot_join() {
    let (mut cluster, [_, follower, _]) = create_upgraded_cluster(5);
    let image = cluster.nodes[follower].disk.clone();
    cluster.run_command(Command::FinalizeUpgrade).unwrap();
    cluster.wait_until(FAILOVER_TICKS, |cluster| count_raised_logs(cluster) == 3);
    cluster.nodes[follower].disk = image.clone();
    cluster.replace_binary(follower, FORMAT_VERSION);
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS);
    cluster.wait_for_commit(FAILOVER_TICKS);
    assert_eq!(list_roles(&cluster)[follower], VotingRole::Demoted);
    assert_eq!(cluster.nodes[follower].disk.stored, image.stored);
    for members in [cluster.list_members(), cluster.get_machine(follower).list_members().members] {
        assert!(members[follower].last_error.as_ref().unwrap().contains("its binary supports formats"));
    }
    let result = cluster.run_command(cluster.create_addition(3, false));
    assert!(
        matches!(result, Err(CommandError::Refused(reason)) if reason.contains("its binary supports formats"))
    );
}

#[test]
fn a_conversion_lowers_its_write_quorum_although_a_peer_has_not_joined() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.nodes[3].process = None;
    let membership = &mut cluster.nodes[0].disk.stored.membership;
    (membership.voters.write_quorum, membership.members[0].address) = (3, String::new());
    cluster.nodes[0].config.peer_addresses.push("3".into());
    for node in &mut cluster.nodes[1..3] {
        node.disk.stored.membership = Membership::default();
    }
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.run_ticks(2 * FAILOVER_TICKS);
    assert_eq!(list_roles(&cluster)[3], VotingRole::Joining);
    cluster.kill_process(2);
    cluster.wait_for_commit(FAILOVER_TICKS);
}
