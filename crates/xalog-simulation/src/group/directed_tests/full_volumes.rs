//! When a leader with a full volume transfers its leadership, and when it keeps it.

use super::*;

impl Fixture {
    /// Returns the last of the leaders that are elected within `duration`, and their number.
    async fn collect_leaderships(&mut self, duration: Duration) -> (Option<Leadership>, usize) {
        let mut leaderships: Vec<_> =
            self.later_leaderships.by_ref().take_until(sleep(duration)).collect().await;
        let count = leaderships.len();
        (leaderships.pop(), count)
    }
}

#[test]
fn full_leader_transfers_its_leadership_once_to_a_follower_with_space() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.processes[LEADER_INDEX].host.disk.take_free_space();
        let (successor, election_count) = fixture.collect_leaderships(Duration::from_secs(30)).await;
        assert_eq!(election_count, 1, "seed {}", fixture.seed);
        commit_value(&successor.unwrap().engine, "row", 1000).await;
    });
}

/// A successor would refuse values too: for its own volume, or for those of both its followers.
#[test]
fn full_leader_stays_while_a_follower_is_full_too() {
    for full_indices in [&[LEADER_INDEX, RETAINED_INDEX][..], &[LEADER_INDEX, RETAINED_INDEX, REMOVED_INDEX]]
    {
        run_schedule(async |mut fixture| {
            sleep(Duration::from_secs(5)).await;
            full_indices.iter().for_each(|index| fixture.processes[*index].host.disk.take_free_space());
            assert_eq!(fixture.collect_leaderships(Duration::from_secs(30)).await.1, 0);
            assert!(fixture.leader_engine.is_space_urgent());
        });
    }
}

#[test]
fn full_leader_stays_while_a_follower_is_down() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(REMOVED_INDEX);
        fixture.processes[LEADER_INDEX].host.disk.take_free_space();
        assert_eq!(fixture.collect_leaderships(Duration::from_secs(30)).await.1, 0);
    });
}

/// On equal volumes the followers have the same dead data, so only the stall is a reason to step down.
#[test]
fn leader_with_a_stalled_checkpoint_is_replaced_while_all_volumes_are_full() {
    run_schedule(async |mut fixture| {
        // It enlarges the reserves beyond the part that only votes may use.
        commit_value(&fixture.leader_engine, "row", 1 << 20).await;
        sleep(Duration::from_secs(5)).await;
        let hold = fixture.processes[LEADER_INDEX].host.scheduler.hold_point("checkpoint.after_flush");
        let _ = timeout(Duration::from_secs(1), fixture.leader_engine.write_checkpoint()).await;
        assert!(hold.is_reached());
        fixture.processes[..MEMBER_COUNT].iter().for_each(|process| process.host.disk.take_free_space());
        let (_, election_count) = fixture.collect_leaderships(Duration::from_secs(30)).await;
        let reports = Vec::from_iter(fixture.processes.iter().map(|process| process.member.get_report()));
        assert_eq!(election_count, 1, "seed {}: {reports:?}", fixture.seed);
    });
}
