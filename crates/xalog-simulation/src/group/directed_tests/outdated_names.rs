//! Names that resolve to another member, as after pods have restarted on each other's IP addresses.

use std::collections::BTreeMap;

use super::{damage::clean_rows, *};

fn create_routes<const COUNT: usize>(pairs: [(usize, usize); COUNT]) -> BTreeMap<String, String> {
    pairs.into_iter().map(|(name, destination)| (format_address(name), format_address(destination))).collect()
}

#[test]
fn members_that_have_connected_to_each_others_directories_reconnect_and_elect() {
    run_schedule(async |mut fixture| {
        commit_value(&fixture.leader_engine, "row", 1).await;
        fixture.network.0.lock().connection_routes = create_routes([(0, 1), (1, 2), (2, 0)]);
        (0..MEMBER_COUNT).for_each(|index| fixture.restart_process(index));
        sleep(Duration::from_secs(5)).await;
        fixture.network.0.lock().connection_routes.clear();
        assert_row_exists(&fixture.later_leaderships.select_next_some().await.engine, "row").await;
        fixture.wait_for_members(&[0, 1, 2]).await;
    });
}

#[test]
fn an_empty_directory_is_not_listed_under_the_name_of_another_member() {
    run_schedule_with(5, async |mut fixture| {
        fixture.network.0.lock().connection_routes = create_routes([(3, 4), (4, 3)]);
        [3, 4].into_iter().for_each(|index| fixture.kill_process(index));
        sleep(Duration::from_secs(5)).await;
        // The leader's new process resolves every name again.
        fixture.restart_process(LEADER_INDEX);
        for index in [3, 4] {
            fixture.start_process(index, &SimulatedDisk::new(fixture.seed));
        }
        sleep(Duration::from_secs(10)).await;
        assert!([3, 4].iter().all(|index| fixture.get_report(*index).promised_epoch == 0));
        fixture.network.0.lock().connection_routes.clear();
        fixture.wait_for_members(&[0, 1, 2, 3, 4]).await;
    });
}

#[test]
fn a_stream_that_reaches_a_learner_confirms_nothing_for_a_voter() {
    run_schedule_with(2, async |fixture| {
        fixture.run_command(ControlRequest::AddLearner(format_address(2))).await;
        fixture.wait_for_members(&[0, 1, 2]).await;
        sleep(Duration::from_secs(5)).await;
        // This ends both sessions, while the followers have the same tip.
        fixture.isolate_member(LEADER_INDEX);
        fixture.network.0.lock().stream_routes = create_routes([(1, 2), (2, 3)]);
        sleep(Duration::from_secs(2)).await;
        fixture.partition_members(&[]);
        sleep(Duration::from_secs(2)).await;
        let log = fixture.leader_engine.get_log();
        let sequence = fixture.leader_engine.request_batch();
        let result = timeout(Duration::from_secs(2), log.wait_until_durable(sequence)).await;
        assert!(result.is_err(), "violation in seed {}: a record is durable without voter 1", fixture.seed);
        fixture.network.0.lock().stream_routes.clear();
        log.wait_until_durable(sequence).await.unwrap();
    });
}

#[test]
fn a_repair_takes_no_batch_from_another_process_than_it_has_matched() {
    run_schedule(async |fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        sleep(Duration::from_secs(3)).await;
        let segment = path.file_name().and_then(|name| xalog_log::SegmentId::from_file_name(name.to_str()?));
        fixture.network.0.lock().connection_routes = create_routes([(1, 2), (2, 1)]);
        fixture.processes[LEADER_INDEX].host.disk.flip_bit(path, 1000, 0);
        let replicator = fixture.leader_engine.get_log().get_replicator().unwrap();
        let mut repair = replicator.repair_segment(segment.unwrap());
        timeout(Duration::from_millis(500), &mut repair).await.unwrap_err();
        fixture.network.0.lock().connection_routes.clear();
        assert!(repair.await);
    });
}
