//! Batches that a quorum of followers has confirmed, and that the leader has not synced itself.

use super::*;

/// Less than the time after which a stalled sync ends a leadership.
const STALL_DURATION: Duration = Duration::from_millis(200);

/// With a sync interval, no batch is sent ahead of the leader's sync.
pub fn run_without_sync_interval(schedule: impl AsyncFn(Fixture)) {
    fixture::run_schedule_with_options(
        MEMBER_COUNT,
        |options| options.sync_interval = Duration::ZERO,
        schedule,
    );
}

impl Fixture {
    /// The leader syncs nothing until the result is dropped.
    pub async fn stall_leader_syncs(&self) -> impl Sized + use<> {
        self.start_next_segment().await;
        self.processes[LEADER_INDEX].host.scheduler.hold_point("log.before_sync")
    }
}

/// `LEADER_SYNC`: the runbook relies on the last leader's disk if no other remains.
#[test]
fn followers_commit_nothing_before_the_sync_of_the_leader() {
    run_without_sync_interval(async |fixture| {
        let stall = fixture.stall_leader_syncs().await;
        let (log, mut commit) =
            (fixture.leader_engine.get_log(), std::pin::pin!(commit_value(&fixture.leader_engine, "row", 1)));
        let result = timeout(STALL_DURATION, &mut commit).await;
        assert!(result.is_err(), "violation in seed {}: the leader's disk lacks a commit", fixture.seed);
        let synced_sequence = log.get_tip().sequence;
        assert!((1..MEMBER_COUNT).all(|index| fixture.get_report(index).last_sequence > synced_sequence));
        assert_eq!(log.get_durable_sequence(), synced_sequence);
        drop(stall);
        commit.await;
    });
}

#[test]
fn one_follower_commits_nothing_without_the_leader() {
    run_without_sync_interval(async |fixture| {
        let _stall = fixture.stall_leader_syncs().await;
        fixture.isolate_member(REMOVED_INDEX);
        timeout(STALL_DURATION, commit_value(&fixture.leader_engine, "row", 1)).await.unwrap_err();
    });
}
