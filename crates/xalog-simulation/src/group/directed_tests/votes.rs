//! Rules of `journal/control-plane.md` without which a loss needs more coincidences than a random schedule has.

use std::path::Path;

use super::*;
use crate::DATA_DIRECTORY;

/// `SINGLE_VOTE` and `MEMBERSHIP_GOSSIP`
#[test]
fn member_votes_once_for_each_counter_and_shows_only_a_stored_vote() {
    run_schedule(async |fixture| {
        let (seed, mut candidate) =
            (fixture.seed, fixture.exchange_heartbeats(2, Heartbeat::default()).await);
        fixture.isolate_member(1);
        let epochs = [0, u64::MAX]
            .map(|random| xalog_log::Incarnation::generate_id(candidate.stored.promised_epoch, random));
        for epoch in epochs {
            (candidate.stored.promised_epoch, candidate.requests_votes) = (epoch, true);
            candidate.serial_number += 1000;
            let reply = fixture.exchange_heartbeats(1, candidate.clone()).await;
            assert!(
                reply.stored.promised_epoch != epoch,
                "violation in seed {seed}: the vote precedes its write"
            );
            sleep(Duration::from_secs(1)).await;
            assert!(
                fixture.get_report(1).promised_epoch == epochs[0],
                "violation in seed {seed}: a second vote"
            );
        }
        candidate.stored.membership.version.change_count += 1;
        (candidate.serial_number, candidate.requests_votes) = (u64::MAX, false);
        fixture.exchange_heartbeats(1, candidate).await;
        sleep(Duration::from_secs(1)).await;
        assert!(
            fixture.get_report(1).promised_epoch == epochs[0],
            "violation in seed {seed}: the old leader's change ends the vote"
        );
    });
}

/// A demoted voter may not know of its demotion, and so expects each record on three disks.
#[test]
fn five_voters_need_three_copies_after_two_demotions() {
    run_schedule_with(5, async |fixture| {
        (3..5).for_each(|index| fixture.kill_process(index));
        sleep(Duration::from_secs(5)).await;
        assert_eq!(fixture.get_report(0).voter_count, 3);
        fixture.isolate_member(2);
        let commit =
            fixture.leader_engine.get_log().wait_until_durable(fixture.leader_engine.request_batch());
        let result = timeout(Duration::from_secs(10), commit).await;
        assert!(
            !matches!(result, Ok(Ok(()))),
            "violation in seed {}: two of five voters acknowledge a record",
            fixture.seed
        );
    });
}

/// `VOTE_CONFIRMATION`. The first voter may have lost its promise before the second made its own.
#[test]
fn vote_of_a_member_that_is_silent_since_before_the_last_vote_does_not_count() {
    let has_separated_votes = Cell::new(false);
    run_schedule_with(5, async |fixture| {
        let (old_epoch, mut indexes) = (fixture.get_report(0).promised_epoch, [2, 3, 4]);
        let has_voted = |index| fixture.get_report(index).promised_epoch != old_epoch;
        (0..2).for_each(|index| fixture.kill_process(index));
        while indexes.iter().all(|index| fixture.get_report(*index).role == MemberRole::Follower) {
            sleep(Duration::from_millis(1)).await;
        }
        indexes.sort_by_key(|index| fixture.get_report(*index).role == MemberRole::Follower);
        let [candidate_index, first_index, second_index] = indexes;
        if has_voted(second_index) {
            return;
        }
        fixture.processes[second_index].pause_tasks();
        sleep(Duration::from_millis(150)).await;
        has_separated_votes.set(has_separated_votes.get() || has_voted(first_index));
        fixture.processes[first_index].pause_tasks();
        fixture.processes[second_index].resume_tasks();
        for _ in 0..50 {
            sleep(POLL_INTERVAL).await;
            let is_elected = fixture.get_report(candidate_index).role == MemberRole::Leader;
            assert!(!is_elected, "violation in seed {}: an unconfirmed vote counts", fixture.seed);
        }
    });
    assert!(has_separated_votes.get());
}

/// `SOLE_VOTER_FENCE`. The image starts without `--peer`, and so leads.
#[test]
fn voter_does_not_follow_an_image_that_lists_it_as_the_learner_of_a_sole_voter() {
    run_schedule_with(1, async |mut fixture| {
        fixture.run_command(ControlRequest::AddLearner(format_address(1))).await;
        fixture.wait_for_members(&[0, 1]).await;
        let image = fixture.copy_disk(0);
        fixture.run_command(ControlRequest::AddVoter(format_address(1))).await;
        sleep(Duration::from_secs(5)).await;
        commit_value(&fixture.leader_engine, "row", 1).await;
        let epoch = fixture.get_report(1).promised_epoch;
        fixture.start_process(0, &image);
        sleep(Duration::from_secs(10)).await;
        let is_following = fixture.get_report(1).promised_epoch != epoch;
        assert!(
            !is_following,
            "violation in seed {}: the last copy of the row follows the image",
            fixture.seed
        );
    });
}

/// `SOLE_VOTER_PEERS`
#[test]
fn sole_voter_with_peers_serves_only_once_a_second_voter_has_its_log() {
    run_schedule_with(2, async |mut fixture| {
        let operator = Host::start(
            "operator",
            &fixture.copy_disk(0),
            u64::MAX,
            xalog_platform::simulated_scheduler::Delays::NONE,
        );
        xalog_replication::accept_data_loss(&operator.environment, Path::new(DATA_DIRECTORY)).unwrap();
        fixture.network.0.lock().is_call_lost = |_, request| !matches!(request, Request::Control(_));
        fixture.start_process(1, &SimulatedDisk::new(fixture.seed));
        fixture.start_process(0, &operator.disk);
        let start = timeout(Duration::from_secs(10), fixture.later_leaderships.next()).await;
        assert!(start.is_err(), "violation in seed {}: the sole voter serves alone", fixture.seed);
        fixture.network.0.lock().is_call_lost = |_, _| false;
        fixture.commit_on_leader("row").await;
    });
}
