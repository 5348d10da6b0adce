//! Commits that the leader has not synced itself.

use std::path::Path;

use futures::FutureExt;
use xalog_backup::StoreBackup;
use xalog_platform::simulated_scheduler::Delays;
use xalog_proto::GetStoreInfoRequest;
use xalog_replication::TransferProgress;

use super::*;

/// Less than the time after which a stalled sync ends a leadership.
const STALL_DURATION: Duration = Duration::from_millis(200);

/// With a sync interval, no batch is sent ahead of the leader's sync.
fn run_without_sync_interval(schedule: impl AsyncFn(Fixture)) {
    fixture::run_schedule_with_options(
        MEMBER_COUNT,
        |options| options.sync_interval = Duration::ZERO,
        schedule,
    );
}

impl Fixture {
    /// The leader syncs nothing until the result is dropped.
    async fn stall_leader_syncs(&self) -> impl Sized + use<> {
        sleep(Duration::from_secs(5)).await;
        // Only the writer starts a segment, so two batches must fit in the open one.
        let log = self.leader_engine.get_log();
        loop {
            log.wait_until_durable(self.leader_engine.request_batch()).await.unwrap();
            if log.get_tip().last_batch.offset == 0 {
                break;
            }
        }
        self.processes[LEADER_INDEX].host.scheduler.hold_point("log.before_sync")
    }

    async fn commit_without_leader_sync(&self, name: &str) {
        timeout(STALL_DURATION, commit_value(&self.leader_engine, name, 1)).await.unwrap();
        let log = self.leader_engine.get_log();
        assert!(log.get_tip().sequence < log.get_committed_sequence());
    }
}

#[test]
fn commits_of_the_followers_alone_are_readable_and_survive_the_leader() {
    run_without_sync_interval(async |mut fixture| {
        let _stall = fixture.stall_leader_syncs().await;
        for name in ["first", "second"] {
            fixture.commit_without_leader_sync(name).await;
            assert_row_exists(&fixture.leader_engine, name).await;
        }
        let known_point = Some(old_disks::get_history_point(&fixture.leader_engine));
        let request =
            xalog_proto::Request::GetStoreInfo(GetStoreInfoRequest { known_point, ..Default::default() });
        let response = fixture.leader_engine.handle_durably(request, &"client".into()).await;
        assert!(matches!(response, Ok(Response::GetStoreInfo(_))), "{response:?}");

        fixture.processes[LEADER_INDEX].host.disk.lose_power();
        fixture.restart_process(LEADER_INDEX);
        let successor = fixture.later_leaderships.select_next_some().await;
        assert_row_exists(&successor.engine, "second").await;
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

#[test]
fn backup_and_its_cut_have_the_commits_that_the_leader_has_not_synced() {
    run_without_sync_interval(async |fixture| {
        let host = Host::start("backup", &SimulatedDisk::new(fixture.seed), fixture.seed, Delays::default());
        let (transport, address) = (fixture.network.create_transport(&host), format_address(LEADER_INDEX));
        let (call_timeout, log) = (10 * STALL_DURATION, fixture.leader_engine.get_log());
        let mut backup =
            StoreBackup::new(&host.environment, &*transport, &address, call_timeout, Path::new("/backup"))
                .unwrap();

        let stall = fixture.stall_leader_syncs().await;
        fixture.commit_without_leader_sync("first").await;
        let expected_sequence = log.get_committed_sequence();
        let (summary, ()) = tokio::join!(backup.open_file_set(), sleep(STALL_DURATION).map(|()| drop(stall)));
        assert!(summary.unwrap().last_sequence >= expected_sequence);

        let stall = fixture.stall_leader_syncs().await;
        fixture.commit_without_leader_sync("second").await;
        let expected_sequence = log.get_committed_sequence();
        backup.hold_commits(call_timeout).await.unwrap();
        tokio::join!(backup.take_cut(), sleep(STALL_DURATION).map(|()| drop(stall))).0.unwrap();
        let report = backup.copy_file_set(&TransferProgress::default()).await.unwrap();
        assert!(report.summary.last_sequence >= expected_sequence);
    });
}
