//! Membership changes, and failures during them.

use xalog_replication::{ReplicationError, protocol::Link};

use super::*;

fn create_replacement() -> ControlRequest {
    let [old_address, new_address] = [REMOVED_INDEX, NEW_INDEX].map(format_address);
    ControlRequest::ReplaceMember(Replacement { old_address, new_address })
}

/// `VERSION_CHECK`. The candidate got its pre-vote before the replacement, and its request arrives after it.
#[test]
fn removed_member_gets_no_vote_for_its_old_membership() {
    run_schedule(async |fixture| {
        let mut candidate = fixture.exchange_heartbeats(REMOVED_INDEX, Heartbeat::default()).await;
        fixture.isolate_member(REMOVED_INDEX);
        fixture.run_command(create_replacement()).await;
        fixture.wait_for_members(&[LEADER_INDEX, RETAINED_INDEX, NEW_INDEX]).await;

        let epoch = xalog_log::Incarnation::generate_id(candidate.stored.promised_epoch, 0);
        (candidate.stored.promised_epoch, candidate.requests_votes) = (epoch, true);
        let request_vote = async |candidate: &Heartbeat| {
            fixture.exchange_heartbeats(RETAINED_INDEX, candidate.clone()).await;
            // A reply shows only what is stored.
            sleep(5 * POLL_INTERVAL).await;
            fixture.exchange_heartbeats(RETAINED_INDEX, candidate.clone()).await.stored
        };
        let voter = request_vote(&candidate).await;
        assert!(
            voter.promised_epoch < epoch,
            "violation in seed {}: the leader and the new member are a quorum, and so is this vote",
            fixture.seed
        );
        // A removed member answers at no listed address, which alone would cost it the vote.
        let current_process = fixture.exchange_heartbeats(NEW_INDEX, Heartbeat::default()).await;
        (candidate.stored.id, candidate.process_id) = (current_process.stored.id, current_process.process_id);
        candidate.serial_number = u64::MAX - 1;
        let voter = request_vote(&candidate).await;
        assert!(
            voter.promised_epoch < epoch,
            "violation in seed {}: an old version gets a vote",
            fixture.seed
        );
        (candidate.stored.membership, candidate.serial_number) = (voter.membership, u64::MAX);
        let voter = request_vote(&candidate).await;
        assert!(voter.promised_epoch >= epoch, "the current membership gets the vote");
    });
}

#[test]
fn replacement_blocks_no_commit_while_the_retained_follower_is_silent() {
    run_schedule(async |fixture| {
        let engine = &fixture.leader_engine;
        fixture.processes[RETAINED_INDEX].pause_tasks();
        fixture.run_command(create_replacement()).await;
        for _ in 0..300 {
            let commit = engine.get_log().wait_until_durable(engine.request_batch());
            let result = timeout(Duration::from_millis(400), commit).await;
            assert!(matches!(result, Ok(Ok(()))), "seed {}: the replacement blocks a commit", fixture.seed);
            sleep(Duration::from_millis(20)).await;
        }
    });
}

/// Crashes each member, and all at once, after each of the leader's memberships. The operator only repeats the command.
fn check_crashes_during_change(voter_count: usize, command: ControlRequest, expected_indexes: &[usize]) {
    let crashed_ranges = (0..=voter_count).map(|index| index..=index).chain([0..=voter_count]);
    for (crashed_indexes, write_count) in
        crashed_ranges.flat_map(|range| (1..=4).map(move |count| (range.clone(), count)))
    {
        println!("members {crashed_indexes:?} crash after {write_count} memberships");
        run_schedule_with(voter_count, async |mut fixture| {
            fixture.commit_on_leader("before").await;
            let disk = fixture.processes[LEADER_INDEX].host.disk.clone();
            let read_state = || has_file(&disk, "replica").then(|| disk.read_file("/data/log/replica"));
            let (mut states, start_time) = (BTreeSet::from([read_state()]), Instant::now());
            fixture.run_command(command.clone()).await;
            // Some changes have fewer steps.
            while states.len() <= write_count && start_time.elapsed() < Duration::from_secs(2) {
                sleep(Duration::from_millis(1)).await;
                states.insert(read_state());
            }
            crashed_indexes.clone().for_each(|index| fixture.restart_process(index));
            fixture.run_command(command.clone()).await;
            fixture.wait_for_members(expected_indexes).await;
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

#[test]
fn replacement_resumes_after_any_crash() {
    check_crashes_during_change(3, create_replacement(), &[LEADER_INDEX, RETAINED_INDEX, NEW_INDEX]);
}

#[test]
fn growth_of_a_single_node_resumes_after_any_crash() {
    check_crashes_during_change(1, ControlRequest::AddVoter(format_address(1)), &[0, 1]);
}

#[test]
fn removal_of_the_leader_of_two_voters_resumes_after_any_crash() {
    check_crashes_during_change(2, ControlRequest::RemoveMember(format_address(0)), &[1]);
}

#[test]
fn survivor_with_a_full_volume_forces_the_removal_of_the_other_voter() {
    for restarts_survivor in [false, true] {
        run_schedule_with(2, async |mut fixture| {
            commit_value(&fixture.leader_engine, "row", 1).await;
            sleep(Duration::from_secs(5)).await;
            fixture.kill_process(1);
            fixture.processes[LEADER_INDEX].host.disk.take_free_space();
            if restarts_survivor {
                fixture.restart_process(LEADER_INDEX);
            }
            sleep(Duration::from_secs(10)).await;
            let survivor = &fixture.processes[LEADER_INDEX];
            // The end of its leadership may have freed space.
            survivor.host.disk.take_free_space();
            let command = ControlRequest::ForceRemoval(format_address(1));
            let link = Link::new(survivor.create_peer(), 0);
            // The command line repeats it after this error too.
            while let Err(error) = link.run_command(command.clone()).await {
                assert!(matches!(error, ReplicationError::Unreachable(_)), "seed {}: {error}", fixture.seed);
                sleep(POLL_INTERVAL).await;
            }
            let engine = fixture.later_leaderships.select_next_some().await.engine;
            fixture.wait_for_members(&[LEADER_INDEX]).await;
            assert_row_exists(&engine, "row").await;
        });
    }
}
