//! When a leader with a full volume transfers its leadership, and when it keeps it. When a full follower limits no write.

use super::*;

impl Fixture {
    /// Returns the last of the leaders that are elected within `duration`, and their number.
    async fn collect_leaderships(&mut self, duration: Duration) -> (Option<Leadership>, usize) {
        let mut leaderships: Vec<_> =
            self.later_leaderships.by_ref().take_until(sleep(duration)).collect().await;
        let count = leaderships.len();
        (leaderships.pop(), count)
    }

    /// Leaves the follower at `REMOVED_INDEX` isolated, and without space for the batches that it lacks.
    async fn fill_lagging_follower(&self) {
        sleep(Duration::from_secs(5)).await;
        self.isolate_member(REMOVED_INDEX);
        commit_value(&self.leader_engine, "large", 1 << 20).await;
        let disk = &self.processes[REMOVED_INDEX].host.disk;
        disk.delete_file(std::path::Path::new(crate::DATA_DIRECTORY).join("reserve"));
        // Enough for its vote.
        disk.set_capacity(disk.get_used_bytes() + (40 << 10));
    }
}

async fn assert_value_admitted(engine: &Engine, remaining_time_ms: u32) {
    let xid = Xid { global_transaction_id: "row".into(), ..Xid::default() };
    let mut request = build_execute(xid, vec![build_put(b"row", b"value")], Completion::Commit);
    let xalog_proto::Request::Execute(execute) = &mut request else { unreachable!() };
    execute.remaining_time_ms = Some(remaining_time_ms);
    let response = engine.handle_request(request, &"client".into()).await.response;
    assert!(
        !matches!(&response, Response::Error(error) if error.code() == xalog_proto::ErrorCode::StorageFull),
        "{response:?}"
    );
}

#[test]
fn new_leader_admits_values_once_a_follower_with_space_completes_its_write_quorum() {
    run_schedule(async |mut fixture| {
        fixture.fill_lagging_follower().await;
        fixture.isolate_member(LEADER_INDEX);
        assert_eq!(fixture.collect_leaderships(Duration::from_secs(3)).await.1, 0);
        assert_eq!(fixture.get_report(RETAINED_INDEX).role, MemberRole::Leader);
        // Varies the time until the monitor's next run.
        sleep(Duration::from_millis(13 * fixture.seed)).await;
        fixture.partition_members(&[]);
        assert_value_admitted(&fixture.later_leaderships.select_next_some().await.engine, 10).await;
    });
}

#[test]
fn leader_admits_values_once_its_full_follower_is_removed() {
    run_schedule_with(2, async |fixture| {
        commit_value(&fixture.leader_engine, "large", 1 << 20).await;
        sleep(Duration::from_secs(5)).await;
        fixture.processes[RETAINED_INDEX].host.disk.take_free_space();
        while !fixture.leader_engine.is_space_urgent() {
            sleep(POLL_INTERVAL).await;
        }
        fixture.processes[LEADER_INDEX]
            .send_command(ControlRequest::RemoveMember(format_address(RETAINED_INDEX)));
        let log = fixture.leader_engine.get_log();
        while log.get_replicator().unwrap().estimate_space(&log.get_manifest(), Default::default()).is_some()
        {
            sleep(Duration::from_millis(1)).await;
        }
        assert_value_admitted(&fixture.leader_engine, 1000).await;
    });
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
