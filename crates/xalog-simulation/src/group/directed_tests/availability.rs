//! Members that stay down, distant learners, and the choice of the leader.

use futures::{StreamExt, stream::FuturesUnordered};
use xalog_platform::simulated_scheduler::BLOCKING_JOB_POINT;

use super::*;

/// Longer than a demotion takes.
const DEMOTION_TIME: Duration = Duration::from_secs(5);

#[test]
fn either_or_both_survivors_restart_beside_a_dead_member() {
    for restarted_indexes in [&[0][..], &[1], &[0, 1]] {
        run_schedule(async |mut fixture| {
            fixture.commit_on_leader("before").await;
            fixture.kill_process(2);
            sleep(DEMOTION_TIME).await;
            restarted_indexes.iter().for_each(|index| fixture.restart_process(*index));
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

/// The paused process refuses no connection.
#[test]
fn paused_voter_stands_in_for_a_member_that_is_lost_during_the_pause() {
    for lost_index in [0, 1] {
        run_schedule(async |mut fixture| {
            fixture.processes[2].pause_tasks();
            sleep(DEMOTION_TIME).await;
            fixture.commit_on_leader("before").await;
            fixture.kill_process(lost_index);
            fixture.processes[2].resume_tasks();
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

#[test]
fn survivors_stop_and_start_in_turn_beside_a_dead_process_or_a_silent_machine() {
    for is_silent in [false, true] {
        run_schedule(async |mut fixture| {
            if is_silent {
                fixture.isolate_member(2);
            }
            fixture.kill_process(2);
            sleep(DEMOTION_TIME).await;
            for (round_index, index) in [1, 0, 1, 0].into_iter().enumerate() {
                fixture.processes[index].member.prepare_shutdown().await;
                fixture.kill_process(index);
                sleep(Duration::from_secs(2)).await;
                fixture.restart_process(index);
                fixture.commit_on_leader(&format!("row {round_index}")).await;
                sleep(Duration::from_secs(1)).await;
            }
            assert_row_exists(&fixture.leader_engine, "row 0").await;
        });
    }
}

/// One of the two is the successor that the leader chooses, and cannot store its own promise.
#[test]
fn idle_leader_restarts_after_a_shutdown_beside_either_voter_with_a_stalled_disk() {
    for stalled_index in [1, 2] {
        run_schedule(async |mut fixture| {
            fixture.commit_on_leader("before").await;
            sleep(Duration::from_secs(10)).await;
            let _hold = fixture.processes[stalled_index].host.scheduler.hold_point(BLOCKING_JOB_POINT);
            fixture.processes[LEADER_INDEX].member.prepare_shutdown().await;
            fixture.kill_process(LEADER_INDEX);
            sleep(Duration::from_secs(2)).await;
            fixture.restart_process(LEADER_INDEX);
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

#[test]
fn successor_rebuilds_no_index_directly_after_the_first_checkpoint() {
    run_schedule(async |mut fixture| {
        fixture.commit_on_leader("before").await;
        // Stands for the second that may pass until the next file set.
        fixture.network.0.lock().is_call_lost =
            |_, request| matches!(request, Request::ListMissingFiles { .. });
        fixture.leader_engine.write_checkpoint().await.unwrap();
        fixture.processes[LEADER_INDEX].member.prepare_shutdown().await;
        let successor = fixture.later_leaderships.select_next_some().await;
        assert!(!successor.engine.get_status().recovery.was_rebuilt, "the successor has rebuilt its index");
    });
}

#[test]
fn idle_leader_of_five_restarts_after_a_shutdown_although_the_disks_of_two_candidates_stall() {
    run_schedule_with(5, async |mut fixture| {
        fixture.commit_on_leader("before").await;
        sleep(Duration::from_secs(10)).await;
        // A member whose reads have stalled too does not campaign.
        let stall_candidate = async |index: usize| loop {
            let hold = fixture.processes[index].host.scheduler.hold_point(BLOCKING_JOB_POINT);
            sleep(Duration::from_millis(1)).await;
            if fixture.get_report(index).role == MemberRole::Candidate {
                break hold;
            }
        };
        let stalls = FuturesUnordered::from_iter((1..5).map(stall_candidate)).take(2).collect::<Vec<_>>();
        let (_holds, ()) = tokio::join!(stalls, fixture.processes[LEADER_INDEX].member.prepare_shutdown());
        fixture.kill_process(LEADER_INDEX);
        sleep(Duration::from_secs(2)).await;
        fixture.restart_process(LEADER_INDEX);
        fixture.commit_on_leader("after").await;
        assert_row_exists(&fixture.leader_engine, "before").await;
    });
}

#[test]
fn idle_leader_is_safe_to_stop_once_a_slow_voter_completes_its_disk_probe() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(10)).await;
        let hold = fixture.processes[RETAINED_INDEX].host.scheduler.hold_point(BLOCKING_JOB_POINT);
        let complete_write = async {
            sleep(Duration::from_millis(1500)).await;
            hold.release();
        };
        let member = &fixture.processes[LEADER_INDEX].member;
        assert_eq!(tokio::join!(member.fetch_stop_blocker(true), complete_write).0, None);
    });
}

#[test]
fn survivors_restart_during_a_refill_that_does_not_end() {
    run_schedule(async |mut fixture| {
        fixture.network.0.lock().is_call_lost =
            |address, request| address == format_address(2) && !matches!(request, Request::Control(_));
        fixture.start_process(2, &SimulatedDisk::new(fixture.seed));
        sleep(Duration::from_secs(1)).await;
        for index in 0..2 {
            fixture.restart_process(index);
            fixture.commit_on_leader(&format!("row {index}")).await;
        }
        assert!(!fixture.get_report(2).is_recovered);
    });
}

/// The link to member 2 delays each message by up to 40 ms, and it lacks `missing_mib` when the leader fails.
fn assert_failover_beside_slow_follower(missing_mib: usize) {
    run_schedule(async |mut fixture| {
        fixture.isolate_member(2);
        for index in 0..missing_mib {
            commit_value(&fixture.leader_engine, &format!("row {index}"), 1 << 20).await;
        }
        fixture.network.0.lock().max_delays_ms.insert(format_address(2), 40);
        fixture.kill_process(0);
        fixture.partition_members(&[]);
        let result = timeout(Duration::from_secs(2), fixture.commit_on_leader("after")).await;
        assert!(result.is_ok(), "no commit within 2 s of simulated time");
    });
}

#[test]
fn commits_resume_after_a_failover_beside_a_slow_follower_that_has_caught_up() {
    assert_failover_beside_slow_follower(0);
}

/// An open bug: see `journal/bugs/failover-waits-for-slow-follower.md`.
#[test]
#[should_panic(expected = "no commit within 2 s of simulated time")]
fn commits_resume_after_a_failover_beside_a_slow_follower_that_lags() {
    assert_failover_beside_slow_follower(128);
}

#[test]
fn five_voters_commit_after_any_two_fail_at_once() {
    for (first_index, second_index) in (0..5).flat_map(|first| (0..first).map(move |second| (first, second)))
    {
        run_schedule_with(5, async |mut fixture| {
            fixture.commit_on_leader("before").await;
            [first_index, second_index].into_iter().for_each(|index| fixture.kill_process(index));
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

/// Only members 0, 1 and 2 have confirmed the row.
#[test]
fn five_voters_keep_a_row_with_one_dead_member_beside_one_on_an_old_disk() {
    for (dead_index, old_index) in [(0, 1), (1, 0), (1, 2)] {
        run_schedule_with(5, async |mut fixture| {
            let image = fixture.copy_disk(old_index);
            fixture.partition_members(&[3, 4]);
            fixture.commit_on_leader("before").await;
            fixture.kill_process(dead_index);
            fixture.start_process(old_index, &image);
            fixture.partition_members(&[]);
            fixture.commit_on_leader("after").await;
            assert_row_exists(&fixture.leader_engine, "before").await;
        });
    }
}

#[test]
fn learner_neither_delays_a_commit_nor_replaces_a_voter() {
    for voter_count in [1, 3] {
        run_schedule_with(voter_count, async |mut fixture| {
            let learner_index = voter_count;
            fixture.run_command(ControlRequest::AddLearner(format_address(learner_index))).await;
            fixture.wait_for_members(&Vec::from_iter(0..=learner_index)).await;
            fixture.processes[learner_index].pause_tasks();
            commit_value(&fixture.leader_engine, "row", 1).await;
            fixture.processes[learner_index].resume_tasks();
            fixture.wait_for_members(&Vec::from_iter(0..=learner_index)).await;

            // Half of all members remain, of which one is the learner.
            (0..voter_count.div_ceil(2)).for_each(|index| fixture.kill_process(index));
            let election = timeout(Duration::from_secs(10), fixture.later_leaderships.next()).await;
            assert!(election.is_err(), "violation in seed {}: a learner votes", fixture.seed);
        });
    }
}

#[test]
fn leadership_returns_to_the_voter_with_the_highest_priority() {
    run_schedule(async |mut fixture| {
        fixture.preferred_index = Some(2);
        for round_index in 0..3 {
            fixture.kill_process(2);
            fixture.commit_on_leader(&format!("row {round_index}")).await;
            fixture.restart_process(2);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(fixture.get_report(2).role, MemberRole::Leader, "seed {}", fixture.seed);
        }
    });
}

#[test]
fn a_follower_with_a_subscription_learns_of_a_confirmation_without_a_heartbeat() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(1)).await;
        fixture.network.0.lock().is_call_lost = |address, request| {
            address == format_address(REMOVED_INDEX)
                && matches!(request, Request::Control(ControlRequest::Heartbeat(_)))
        };
        sleep(Duration::from_millis(50)).await;
        commit_value(&fixture.leader_engine, "row", 1).await;
        let confirmation = fixture.processes[REMOVED_INDEX]
            .member
            .wait_for_confirmation(fixture.leader_engine.get_durable_sequence());
        timeout(Duration::from_secs(1), confirmation).await.expect("the follower does not ask its leader");
    });
}
