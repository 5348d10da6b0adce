mod cluster;
mod copies;
mod degradation;
mod first_membership;
mod forced_removal;
mod leader_choice;
mod random_faults;
mod silent_members;
mod upgrade;

use self::cluster::{Cluster, Disk};
use super::*;
use crate::tuning::{
    CHECKPOINT_TIMEOUT_TICKS, DEMOTION_TIMEOUT_TICKS, ELECTION_TIMEOUT_TICKS, FULL_LEADER_TICKS,
    OUTRANKED_LEADER_TICKS, QUORUM_TIMEOUT_TICKS, RECOVERY_TIMEOUT_TICKS, STALLED_FOLLOWER_TICKS,
    SYNC_TIMEOUT_TICKS,
};

/// One second.
const FAILOVER_TICKS: u32 = 20;

fn list_roles(cluster: &Cluster) -> Vec<VotingRole> {
    cluster.list_members().iter().map(MemberSummary::role).collect()
}

fn list_addresses(cluster: &Cluster) -> Vec<String> {
    cluster.list_members().into_iter().map(|member| member.address).collect()
}

fn count_elections(cluster: &Cluster) -> u64 {
    cluster.nodes.iter().filter_map(|node| Some(node.process.as_ref()?.machine.timers.election_count)).sum()
}

fn kill_and_demote(cluster: &mut Cluster, index: usize) {
    cluster.kill_process(index);
    cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS);
    assert_eq!(list_roles(cluster)[index], VotingRole::Demoted);
}

#[track_caller]
fn assert_no_commit(cluster: &mut Cluster) {
    cluster.run_ticks(2);
    let length = cluster.acknowledged_log.len();
    cluster.run_ticks(300);
    assert_eq!(cluster.acknowledged_log.len(), length);
}

#[test]
fn either_or_both_survivors_restart_beside_a_dead_member() {
    let mut cluster = Cluster::new(1, 3, 3);
    kill_and_demote(&mut cluster, 2);
    for indexes in [&[0][..], &[1], &[0, 1]] {
        indexes.iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_for_commit(FAILOVER_TICKS);
    }
    cluster.restart_node(2);
    cluster.wait_until_healthy();
    assert_eq!(list_roles(&cluster), [VotingRole::Voter; 3]);
}

#[test]
fn a_leader_that_every_quorum_needs_waits_for_its_follower() {
    let mut cluster = Cluster::new(1, 2, 2);
    cluster.nodes[1].process = None;
    assert_no_commit(&mut cluster);
    cluster.restart_node(1);
    cluster.wait_for_commit(FAILOVER_TICKS);
    assert_eq!(count_elections(&cluster), 1);
}

#[test]
fn a_restart_before_the_demotion_waits_for_the_operator() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[2].process = None;
    cluster.restart_node(1);
    assert_no_commit(&mut cluster);
    cluster.step_machine(1, Event::Command(Command::ForceAdmission)).unwrap();
    cluster.wait_for_commit(FAILOVER_TICKS);
}

#[test]
fn five_voters_survive_any_two_failures_and_a_dead_member_beside_an_old_disk() {
    for (dead_index, other_index) in
        (0..25).map(|index| (index / 5, index % 5)).filter(|(left, right)| left != right)
    {
        for has_old_disk in [false, true] {
            let mut cluster = Cluster::new(1, 5, 5);
            let image = cluster.nodes[other_index].disk.clone();
            cluster.wait_for_commit(FAILOVER_TICKS);
            (cluster.nodes[dead_index].process, cluster.nodes[other_index].process) = (None, None);
            if has_old_disk {
                cluster.nodes[other_index].disk = image;
                cluster.restart_node(other_index);
            }
            cluster.wait_for_commit(FAILOVER_TICKS);
        }
    }
}

#[test]
fn a_replaced_leader_commits_nothing_with_a_voter_that_is_rolled_back_to_its_epoch() {
    for (voter_count, minority) in [(3, &[0][..]), (5, &[0, 4])] {
        let mut cluster = Cluster::new(1, voter_count, voter_count);
        cluster.split_network(minority);
        let image = cluster.nodes[1].disk.clone();
        cluster.nodes[0].is_paused = true;
        cluster.wait_for_commit(FAILOVER_TICKS);
        cluster.split_network(&[minority, &[1]].concat());
        (cluster.nodes[1].disk, cluster.nodes[0].is_paused) = (image, false);
        cluster.restart_node(1);
        assert_no_commit(&mut cluster);
        assert!(cluster.get_machine(0).is_leader() && !cluster.get_machine(1).is_recovered);
        cluster.cut_links.clear();
        cluster.wait_until_healthy();
    }
}

#[test]
fn a_leader_that_is_cut_off_with_the_new_member_cannot_end_a_replacement() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.run_command(cluster.create_addition(3, true)).unwrap();
    cluster.wait_until_healthy();
    cluster.split_network(&[0, 3]);
    cluster.run_command(cluster.create_replacement(2, 3)).unwrap();
    cluster.run_ticks(100);
    assert!(cluster.nodes[0].disk.stored.membership.old_voters.is_some());
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
}

/// Node 1 stays a member, while nodes 0 and 2 are replaced. Returns its disk from before that.
fn replace_other_members(cluster: &mut Cluster) -> Disk {
    let image = cluster.nodes[1].disk.clone();
    for (old_index, new_index) in [(2, 3), (0, 4)] {
        cluster.run_command(cluster.create_replacement(old_index, new_index)).unwrap();
        cluster.run_ticks(FAILOVER_TICKS);
        cluster.wait_until_healthy();
        cluster.kill_process(old_index);
    }
    assert_eq!(list_addresses(cluster), ["1", "3", "4"]);
    image
}

#[test]
fn a_voter_rejoins_on_an_image_from_before_all_other_members_were_replaced() {
    let mut cluster = Cluster::new(1, 3, 5);
    cluster.nodes[1].disk = replace_other_members(&mut cluster);
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.wait_until_healthy();
}

/// `journal/bugs/old-image-of-member-needs-operator.md`
#[test]
#[should_panic(expected = "the image is not recovered")]
fn a_voter_rejoins_on_an_image_that_lists_no_current_directory() {
    let mut cluster = Cluster::new(1, 3, 5);
    let image = replace_other_members(&mut cluster);
    cluster.nodes[1].disk = Disk::default();
    cluster.restart_node(1);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.wait_until_healthy();
    cluster.nodes[1].disk = image;
    cluster.restart_node(1);
    cluster.run_ticks(10 * FAILOVER_TICKS);
    assert!(cluster.get_machine(1).is_recovered, "the image is not recovered");
}

/// `journal/bugs/old-image-of-member-needs-operator.md`
#[test]
#[should_panic(expected = "the condition does not hold after 200 ticks")]
fn one_of_two_voters_rejoins_on_an_image_from_before_it_joined() {
    let mut cluster = Cluster::new(1, 2, 2);
    cluster.nodes[1].disk = Disk::default();
    cluster.restart_node(1);
    cluster.run_ticks(2);
    cluster.wait_for_commit(10 * FAILOVER_TICKS);
}

/// `journal/bugs/membership-changes-have-gaps.md`
#[test]
#[should_panic(expected = "the directory is listed under an outdated name")]
fn an_empty_directory_with_an_unlisted_address_is_not_listed_under_an_outdated_name() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.kill_process(2);
    cluster.routes.extend([0, 1].map(|sender| ((sender, 2), 3)));
    cluster.run_ticks(10 * FAILOVER_TICKS);
    let id = cluster.get_machine(3).stored.id;
    assert!(
        !cluster.get_machine(0).stored.membership.contains_id(id),
        "the directory is listed under an outdated name"
    );
}

#[test]
fn an_emptied_voter_rejoins_as_a_new_member() {
    for (voter_count, index) in [(3, 0), (3, 2), (4, 1), (5, 0)] {
        let mut cluster = Cluster::new(1, voter_count, voter_count);
        cluster.nodes[index].disk = Disk::default();
        cluster.restart_node(index);
        cluster.wait_until_healthy();
        assert_eq!(list_roles(&cluster), vec![VotingRole::Voter; voter_count]);
    }
}

#[test]
fn a_voter_that_is_emptied_during_the_removal_of_another_rejoins() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run_command(Command::RemoveMember { address: "0".into() }).unwrap();
    cluster.wait_until(100, |cluster| !cluster.get_machine(0).is_leader());
    cluster.nodes[1].disk = Disk::default();
    cluster.restart_node(1);
    cluster.wait_until(400, |cluster| cluster.is_healthy() && list_addresses(cluster) == ["1", "2"]);
    assert_eq!(list_roles(&cluster), [VotingRole::Voter; 2]);
}

#[test]
fn a_peer_of_a_sole_voter_becomes_a_learner_if_it_would_be_the_sixth_voter() {
    let mut cluster = Cluster::new(1, 1, 6);
    let addition = cluster.create_addition(1, false);
    cluster.isolate_node(1);
    cluster.run_command(addition).unwrap();
    cluster.run_ticks(10);
    cluster.nodes[0].config.peer_addresses = (2..6).map(|index| index.to_string()).collect();
    cluster.restart_node(0);
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
    assert_eq!(list_roles(&cluster), [&[VotingRole::Voter; 5][..], &[VotingRole::Learner]].concat());
}

#[test]
fn a_replacement_resumes_after_any_crash_at_any_time() {
    for indexes in [&[0][..], &[1], &[2], &[3], &[0, 1], &[0, 1, 2, 3]] {
        for (seed, old_index) in (0..24).zip([0, 2].into_iter().cycle()) {
            let mut cluster = Cluster::new(seed, 3, 4);
            cluster.run_command(cluster.create_replacement(old_index, 3)).unwrap();
            cluster.run_ticks(1 + seed as u32 / 2);
            indexes.iter().for_each(|index| cluster.restart_node(*index));
            cluster.wait_until_healthy();
            let addresses = list_addresses(&cluster);
            assert!(addresses.len() == 3 && !addresses.contains(&old_index.to_string()), "{addresses:?}");
        }
    }
}

#[test]
fn a_replacement_ends_without_a_leader_that_is_lost_at_any_time() {
    for tick_count in 1..13 {
        let mut cluster = Cluster::new(tick_count.into(), 3, 4);
        cluster.run_command(cluster.create_replacement(2, 3)).unwrap();
        cluster.run_ticks(tick_count);
        cluster.nodes[0].process = None;
        cluster.run_ticks(DEMOTION_TIMEOUT_TICKS + FAILOVER_TICKS);
        cluster.wait_for_commit(FAILOVER_TICKS);
        assert_eq!(list_addresses(&cluster), ["0", "1", "3"]);
    }
}

#[test]
fn a_group_grows_from_one_voter_to_five_and_shrinks_to_another_one() {
    let mut cluster = Cluster::new(1, 1, 6);
    for index in 1..5 {
        cluster.run_command(cluster.create_addition(index, false)).unwrap();
        cluster.wait_until_healthy();
    }
    assert!(matches!(cluster.run_command(cluster.create_addition(5, false)), Err(CommandError::Refused(_))));
    for index in 0..4 {
        cluster.run_command(Command::RemoveMember { address: index.to_string() }).unwrap();
        cluster.wait_until_healthy();
    }
    assert_eq!(list_addresses(&cluster), ["4"]);
}

#[test]
fn a_learner_that_has_missed_the_change_to_one_voter_follows_it() {
    let mut cluster = Cluster::new(1, 2, 3);
    cluster.run_command(cluster.create_addition(2, true)).unwrap();
    cluster.wait_until_healthy();
    cluster.isolate_node(2);
    cluster.run_command(Command::RemoveMember { address: "1".into() }).unwrap();
    cluster.wait_until(FAILOVER_TICKS, |cluster| list_addresses(cluster) == ["0", "2"]);
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
}

#[test]
fn no_member_follows_an_image_of_the_sole_voter() {
    let mut cluster = Cluster::new(1, 1, 2);
    cluster.run_command(cluster.create_addition(1, true)).unwrap();
    cluster.wait_until_healthy();
    let image = cluster.nodes[0].disk.clone();
    cluster.run_command(cluster.create_addition(1, false)).unwrap();
    cluster.wait_until_healthy();
    let expected_state = cluster.nodes[1].disk.stored.clone();
    let mut heartbeat = Heartbeat { stored: image.stored, ..Heartbeat::default() };
    heartbeat.stored.membership.version.epoch += 1 << 32;
    cluster.nodes[0].process = None;
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.step_machine(1, Event::HeartbeatReceived(heartbeat)).unwrap();
    cluster.run_ticks(1);
    assert_eq!(cluster.nodes[1].disk.stored.promised_epoch, expected_state.promised_epoch);
}

#[test]
fn a_sole_voter_steps_down_only_for_a_leader_from_after_its_change_to_one_voter() {
    let mut cluster = Cluster::new(1, 2, 3);
    let earlier_heartbeat = cluster.get_machine(0).create_heartbeat();
    cluster.run_command(Command::RemoveMember { address: "0".into() }).unwrap();
    cluster.wait_until(200, |cluster| cluster.is_healthy() && list_addresses(cluster) == ["1"]);
    let stored = cluster.nodes[1].disk.stored.clone();
    cluster.run_command(cluster.create_addition(2, false)).unwrap();
    cluster.wait_until_healthy();
    let successor_id = cluster.nodes[2].disk.stored.id;
    cluster.step_machine(1, Event::LogDrained { cause: TransferCause::Command, successor_id }).unwrap();
    cluster.wait_until(FAILOVER_TICKS, |cluster| cluster.find_leader() == Some(2));
    let later_heartbeat = cluster.get_machine(2).create_heartbeat();
    for (heartbeat, stays_leader) in [(earlier_heartbeat, true), (later_heartbeat, false)] {
        let mut machine = Machine::new(Config { process_id: 1, ..cluster.nodes[1].config.clone() });
        machine.step(Event::EngineOpenedAlone { stored: stored.clone(), log: LogReport::default() });
        machine.step(Event::HeartbeatReceived(heartbeat));
        assert_eq!(machine.is_leader(), stays_leader);
    }
}

#[test]
fn a_learner_neither_confirms_nor_leads() {
    let mut cluster = Cluster::new(1, 2, 3);
    cluster.run_command(cluster.create_addition(2, true)).unwrap();
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_machine(2).find_stop_blocker(), None);
    cluster.nodes[1].process = None;
    assert_no_commit(&mut cluster);
    cluster.nodes[0].process = None;
    cluster.restart_node(1);
    assert_no_commit(&mut cluster);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn an_image_of_the_sole_voter_with_peers_follows_its_group() {
    let mut cluster = Cluster::new(1, 1, 3);
    let image = cluster.nodes[0].disk.clone();
    for index in [1, 2] {
        cluster.run_command(cluster.create_addition(index, false)).unwrap();
        cluster.wait_until_healthy();
    }
    (cluster.nodes[0].disk, cluster.nodes[0].config.peer_addresses) = (image, vec!["1".into(), "2".into()]);
    cluster.restart_node(0);
    cluster.isolate_node(0);
    cluster.run_ticks(100);
    assert!(!cluster.get_machine(0).is_leader());
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
}

#[test]
fn an_image_from_before_a_time_as_the_sole_voter_waits_for_its_peers() {
    let mut cluster = Cluster::new(1, 2, 3);
    let image = cluster.nodes[0].disk.clone();
    cluster.run_command(Command::RemoveMember { address: "1".into() }).unwrap();
    cluster.wait_until_healthy();
    let shrunk_membership = cluster.nodes[0].disk.stored.membership.clone();
    cluster.run_command(cluster.create_addition(2, false)).unwrap();
    cluster.wait_until_healthy();
    cluster.isolate_node(2);
    (cluster.nodes[0].disk, cluster.nodes[0].config.peer_addresses) = (image, vec!["2".into()]);
    // The removed member has missed the later changes.
    cluster.nodes[1].disk.stored.membership = shrunk_membership;
    (0..2).for_each(|index| cluster.restart_node(index));
    assert_no_commit(&mut cluster);
    cluster.cut_links.clear();
    cluster.wait_until_healthy();
}

/// A leader sends a batch before its own sync, and then loses power.
#[test]
fn a_sole_voter_starts_beside_a_removed_peer_that_has_an_unacknowledged_batch() {
    for knows_of_removal in [true, false] {
        let mut cluster = Cluster::new(1, 2, 2);
        let old_membership = cluster.nodes[1].disk.stored.membership.clone();
        cluster.run_command(Command::RemoveMember { address: "1".into() }).unwrap();
        cluster.wait_until_healthy();
        let disk = cluster.nodes[0].disk.clone();
        cluster.nodes[1].disk.log = [&disk.log[..], &[disk.stored.promised_epoch]].concat();
        cluster.nodes[1].disk.stored.membership =
            if knows_of_removal { disk.stored.membership } else { old_membership };
        cluster.nodes[0].config.peer_addresses = vec!["1".into()];
        (0..2).for_each(|index| cluster.restart_node(index));
        cluster.wait_until_healthy();
    }
}

#[test]
fn an_emptied_voter_does_not_lower_the_write_quorum() {
    let mut cluster = Cluster::new(1, 4, 4);
    (cluster.nodes[3].disk, cluster.nodes[3].log_phase) = (Disk::default(), Some(LogPhase::Syncing));
    cluster.restart_node(3);
    cluster.run_ticks(100);
    assert_eq!(list_roles(&cluster)[3], VotingRole::Joining);
    assert_eq!(cluster.nodes[0].disk.stored.membership.voters.write_quorum, 3);
}

#[test]
fn a_member_is_safe_to_stop_only_while_the_others_are_a_write_quorum() {
    let mut cluster = Cluster::new(1, 3, 3);
    let is_safe = |cluster: &Cluster, index| cluster.get_machine(index).find_stop_blocker().is_none();
    cluster.wait_until(2, |cluster| (0..3).all(|index| is_safe(cluster, index)));
    cluster.nodes[2].process = None;
    cluster.run_ticks(ELECTION_TIMEOUT_TICKS + 1);
    assert!(!is_safe(&cluster, 0) && !is_safe(&cluster, 1));
    assert!(!is_safe(&Cluster::new(1, 1, 1), 0));
}

#[test]
fn a_cut_link_causes_no_election_and_no_demotion() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.cut_links = vec![(0, 2), (2, 0)];
    cluster.run_ticks(300);
    assert_eq!((count_elections(&cluster), list_roles(&cluster)), (1, vec![VotingRole::Voter; 3]));
}

#[test]
fn an_isolated_leader_steps_down_and_one_election_replaces_it() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.isolate_node(0);
    cluster.run_ticks(ELECTION_TIMEOUT_TICKS - 2);
    assert_eq!(count_elections(&cluster), 1);
    assert!(!cluster.get_machine(0).may_be_cut_off());
    cluster.wait_until(3, |cluster| cluster.get_machine(0).may_be_cut_off());
    cluster.wait_for_commit(QUORUM_TIMEOUT_TICKS);
    cluster.wait_until(QUORUM_TIMEOUT_TICKS / 2, |cluster| !cluster.get_machine(0).is_leader());
    assert_eq!(count_elections(&cluster), 2);
}

#[test]
fn a_copy_of_the_leaders_directory_does_not_depose_it() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.nodes[3].disk = cluster.nodes[0].disk.clone();
    cluster.restart_node(3);
    cluster.run_ticks(100);
    assert_eq!(count_elections(&cluster), 1);
}

#[test]
fn a_transfer_elects_the_successor_without_a_timeout() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 5, 5);
        cluster.run_ticks(2);
        let successor = cluster.get_machine(0).list_successors().remove(seed as usize % 4);
        cluster
            .step_machine(0, Event::LogDrained { cause: TransferCause::Command, successor_id: successor.id })
            .unwrap();
        cluster.wait_until(2, |cluster| cluster.find_leader() == successor.address.parse().ok());
    }
}

#[test]
fn the_leadership_returns_to_the_highest_priority() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[2].config.leader_priority = 1;
    cluster.restart_node(2);
    cluster.wait_until(OUTRANKED_LEADER_TICKS + FAILOVER_TICKS, |cluster| cluster.find_leader() == Some(2));
    cluster.run_ticks(300);
    assert_eq!(count_elections(&cluster), 2);
}

#[test]
fn a_leader_with_an_overdue_checkpoint_steps_down_only_if_the_followers_can_replace_it() {
    let mut cluster = Cluster::new(1, 3, 3);
    (cluster.nodes[0].is_checkpoint_overdue, cluster.nodes[2].process) = (true, None);
    cluster.run_ticks(2 * CHECKPOINT_TIMEOUT_TICKS);
    assert_eq!(count_elections(&cluster), 1);
    cluster.restart_node(2);
    cluster.wait_until(FAILOVER_TICKS, |cluster| count_elections(cluster) == 2);
}

#[test]
fn a_leader_with_a_stalled_sync_steps_down() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.nodes[0].log_phase = Some(LogPhase::Syncing);
    cluster.run_ticks(SYNC_TIMEOUT_TICKS - 1);
    assert!(cluster.get_machine(0).is_leader());
    cluster.wait_until(ELECTION_TIMEOUT_TICKS, |cluster| count_elections(cluster) > 1);
}

#[test]
fn a_recovered_follower_whose_log_stalls_is_reported_as_catching_up() {
    let mut cluster = Cluster::new(1, 3, 3);
    let get_phase = |cluster: &Cluster| cluster.list_members()[2].phase();
    cluster.nodes[2].log_phase = Some(LogPhase::Syncing);
    cluster.run_ticks(STALLED_FOLLOWER_TICKS - 1);
    assert_eq!(get_phase(&cluster), MemberPhase::Counting);
    cluster.wait_until(ELECTION_TIMEOUT_TICKS, |cluster| get_phase(cluster) == MemberPhase::CatchingUp);
    assert!(cluster.get_machine(2).is_recovered && cluster.get_machine(1).find_stop_blocker().is_some());
    cluster.nodes[2].log_phase = None;
    cluster.wait_until_healthy();
}

#[test]
fn elections_become_rare_if_every_member_is_slow_or_full() {
    for (lacks_space, timeout) in [(false, CHECKPOINT_TIMEOUT_TICKS), (true, FULL_LEADER_TICKS)] {
        let mut cluster = Cluster::new(1, 3, 3);
        for node in &mut cluster.nodes {
            (node.lacks_space, node.is_checkpoint_overdue) = (lacks_space, !lacks_space);
        }
        cluster.run_ticks(40 * timeout);
        // Two members may campaign for one epoch, if the old leader reopens its directory just then.
        let election_count = xalog_log::get_epoch_counter(cluster.nodes[0].disk.stored.promised_epoch);
        assert!((5..=13).contains(&election_count), "{election_count} elections");
    }
}

#[test]
fn a_member_serves_although_every_recovery_exceeds_the_timeout() {
    for recovery_tick_count in [3, 5, 20].map(|factor| factor * RECOVERY_TIMEOUT_TICKS / 2) {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.recovery_tick_count = recovery_tick_count;
        cluster.step_machine(0, Event::StepDown { reason: "" }).unwrap();
        cluster.wait_for_commit(3 * recovery_tick_count);
    }
}

#[test]
fn a_discarded_copy_elects_only_a_candidate_that_has_its_records() {
    for is_candidate_behind in [false, true] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.cut_links.push((0, if is_candidate_behind { 2 } else { 1 }));
        cluster.run_ticks(5);
        (cluster.nodes[0].process, cluster.nodes[1].has_discarded_copy) = (None, true);
        if is_candidate_behind {
            assert_no_commit(&mut cluster);
            assert_eq!(cluster.find_leader(), None);
            cluster.cut_links.clear();
            cluster.restart_node(0);
        }
        cluster.wait_for_commit(FAILOVER_TICKS);
    }
}

#[test]
fn a_learner_does_not_replace_an_address_that_is_not_listed() {
    let mut cluster = Cluster::new(1, 1, 3);
    cluster.run_command(cluster.create_addition(1, true)).unwrap();
    cluster.wait_until_healthy();
    assert!(matches!(cluster.run_command(cluster.create_replacement(2, 1)), Err(CommandError::Refused(_))));
    for _ in 0..2 {
        cluster.run_command(cluster.create_replacement(0, 1)).unwrap();
        cluster.wait_until(100, |cluster| cluster.is_healthy() && list_addresses(cluster) == ["1"]);
    }
}

#[test]
fn a_member_is_safe_to_stop_only_by_later_answers_of_voters_that_reach_each_other() {
    for (link, unsafe_index) in [((0, 2), 1), ((1, 2), 0)] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.cut_links = vec![link, (link.1, link.0)];
        cluster.run_ticks(2 * ELECTION_TIMEOUT_TICKS);
        assert!(cluster.get_machine(unsafe_index).find_stop_blocker().is_some(), "link {link:?}");
    }
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.run_ticks(2);
    for is_running in [true, false] {
        cluster.nodes[2].is_paused = !is_running;
        let serial_number = cluster.get_machine(1).get_serial_number() + 1;
        cluster.run_ticks(2);
        assert_eq!(cluster.get_machine(1).find_stop_blocker(), None);
        assert_eq!(cluster.get_machine(1).find_stop_blocker_since(serial_number).is_none(), is_running);
    }
}

#[test]
fn a_member_is_not_safe_to_stop_if_new_values_need_its_space() {
    let cases: [(&[usize], &[usize]); 4] =
        [(&[0], &[1, 2]), (&[2], &[0, 1]), (&[1, 2], &[]), (&[0, 1, 2], &[])];
    for (full_indexes, unsafe_indexes) in cases {
        let mut cluster = Cluster::new(1, 3, 3);
        full_indexes.iter().for_each(|index| cluster.nodes[*index].is_full = true);
        cluster.run_ticks(3);
        for index in 0..3 {
            let expected_blocker = unsafe_indexes.contains(&index).then(|| {
                format!(
                    "too few of the other voters have space for new values; free some on {}",
                    full_indexes[0]
                )
            });
            assert_eq!(cluster.get_machine(index).find_stop_blocker_since(0), expected_blocker);
        }
    }
}

#[test]
fn a_member_of_a_busy_group_is_safe_to_stop_only_if_the_index_volumes_of_the_others_answer() {
    for stalled_index in [None, Some(0), Some(2)] {
        let mut cluster = Cluster::new(1, 3, 3);
        stalled_index
            .into_iter()
            .for_each(|index: usize| cluster.nodes[index].is_index_volume_stalled = true);
        cluster.run_ticks(2 * STALLED_FOLLOWER_TICKS);
        cluster.step_machine(1, Event::DiskProbeRequested).unwrap();
        let serial_number = cluster.get_machine(1).get_serial_number();
        cluster.run_ticks(3);
        let blocker = cluster.get_machine(1).find_stop_blocker_after_probe(serial_number);
        assert_eq!(blocker.is_some(), stalled_index.is_some(), "{stalled_index:?}: {blocker:?}");
    }
}

#[test]
fn a_member_of_an_idle_group_is_safe_to_stop_only_if_the_others_can_write() {
    for stalled_index in [None, Some(0), Some(2)] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.is_idle = true;
        cluster.run_ticks(2 * STALLED_FOLLOWER_TICKS);
        if let Some(index) = stalled_index {
            cluster.nodes[index].remaining_write_count = Some(0);
        }
        cluster.step_machine(1, Event::DiskProbeRequested).unwrap();
        let serial_number = cluster.get_machine(1).get_serial_number();
        cluster.run_ticks(3);
        let blocker = cluster.get_machine(1).find_stop_blocker_after_probe(serial_number);
        assert_eq!(blocker.is_some(), stalled_index.is_some(), "{stalled_index:?}: {blocker:?}");
        cluster.is_idle = false;
        cluster.wait_for_commit(FAILOVER_TICKS);
        assert_eq!(count_elections(&cluster), 1);
    }
}

#[test]
fn a_follower_that_returns_from_a_pause_or_a_partition_counts_only_once_it_has_caught_up() {
    for is_paused in [true, false] {
        let mut cluster = Cluster::new(1, 3, 3);
        match is_paused {
            true => cluster.nodes[2].is_paused = true,
            false => cluster.isolate_node(2),
        }
        cluster.nodes[2].log_phase = Some(LogPhase::Syncing);
        cluster.run_ticks(2 * STALLED_FOLLOWER_TICKS);
        (cluster.nodes[2].is_paused, cluster.cut_links) = (false, Vec::new());
        cluster.run_ticks(1);
        for _ in 0..STALLED_FOLLOWER_TICKS {
            cluster.run_ticks(1);
            assert!(!cluster.get_machine(2).has_caught_up(), "is_paused {is_paused}");
        }
        cluster.nodes[2].log_phase = None;
        cluster.wait_until_healthy();
    }
}

#[test]
fn a_removal_that_only_the_leader_has_stored_is_not_on_a_quorum() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.run_command(cluster.create_addition(3, true)).unwrap();
    cluster.wait_until_healthy();
    cluster.isolate_node(0);
    cluster.run_command(Command::RemoveMember { address: "3".into() }).unwrap();
    cluster.run_ticks(2);
    let list = cluster.get_machine(0).list_members();
    assert_eq!((list.contains_address("3"), list.is_on_quorum), (false, Some(false)));
    cluster.cut_links.clear();
    cluster.wait_until(2, |cluster| cluster.get_machine(0).list_members().is_on_quorum == Some(true));
}

#[test]
fn the_list_of_a_replaced_leader_is_older_than_a_change_and_that_of_a_cancellation_is_not() {
    let mut cluster = Cluster::new(1, 3, 4);
    cluster.nodes[0].is_paused = true;
    cluster.wait_for_commit(2 * FAILOVER_TICKS);
    cluster.run_command(cluster.create_addition(3, true)).unwrap();
    cluster.run_ticks(FAILOVER_TICKS);
    let leader_index = cluster.find_leader().unwrap();
    let final_version = cluster.get_machine(leader_index).list_members().version;
    cluster.run_command(Command::RemoveMember { address: "3".into() }).unwrap();
    cluster.run_ticks(FAILOVER_TICKS);
    for (index, is_older) in [(0, true), (leader_index, false)] {
        let list = cluster.get_machine(index).list_members();
        assert!(list.is_from_leader && !list.contains_address("3"));
        assert_eq!(list.is_older_than(final_version), is_older);
    }
}

#[test]
fn a_change_that_needs_a_silent_voter_names_it() {
    let has_error = |cluster: &Cluster, index: usize, silent_index: usize| {
        let error = cluster.list_members().get(index).and_then(|member| member.last_error.clone());
        error.is_some_and(|error| error.contains(&format!("while {silent_index} does not answer")))
    };
    let mut cluster = Cluster::new(1, 2, 3);
    cluster.kill_process(1);
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.run_command(cluster.create_replacement(1, 2)).unwrap();
    cluster.wait_until(100, |cluster| has_error(cluster, 2, 1));

    let mut cluster = Cluster::new(1, 3, 3);
    cluster.cut_links = vec![(1, 2), (2, 1)];
    cluster.run_ticks(FAILOVER_TICKS);
    cluster.run_command(Command::RemoveMember { address: "0".into() }).unwrap();
    cluster.wait_until(100, |cluster| has_error(cluster, 0, 1) || has_error(cluster, 0, 2));
}
