//! Damage that a leader cannot repair from its followers, and torn writes that look like damage.

use xalog_log::SegmentId;
use xalog_platform::simulated_scheduler::Delays;
use xalog_proto::ErrorCode;
use xalog_replication::replica::Replica;

use super::*;

const ROW_COUNT: usize = 20;

/// Returns the path of the cleaner's last output.
pub async fn clean_rows(engine: &Engine) -> std::path::PathBuf {
    for index in 0..ROW_COUNT {
        commit_value(engine, &format!("{index}"), 7000).await;
    }
    sleep(Duration::from_secs(5)).await;
    let log = engine.get_log();
    let open_segment = log.get_tip().last_batch.segment;
    let is_full = |segment: &SegmentId| segment.is_head() && *segment < open_segment;
    engine.clean_segments(log.list_segments().into_iter().filter(is_full).collect()).await.unwrap();
    log.get_segment_path(log.list_segments().into_iter().rfind(|segment| !segment.is_head()).unwrap())
}

/// Reads every row, and follows the leader as a client does. Returns the last response and the number of elections.
async fn read_rows(fixture: &mut Fixture) -> (Response, usize) {
    for election_count in 0.. {
        let request =
            build_read((0..ROW_COUNT).map(|index| build_get(format!("{index}").as_bytes(), false)).collect());
        match fixture.leader_engine.handle_durably(request, &"client".into()).await {
            Ok(Response::Error(error)) if error.code() == ErrorCode::Unavailable => {}
            Ok(response) => return (response, election_count),
            Err(_) => {}
        }
        fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
    }
    unreachable!("the range has no end")
}

#[test]
fn successor_serves_the_rows_of_a_damaged_cleaner_output() {
    let has_election = Cell::new(false);
    run_schedule(async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        fixture.processes[LEADER_INDEX].host.disk.flip_bit(path, 1000, 0);
        let (response, election_count) = read_rows(&mut fixture).await;
        let Response::Read(response) = response else { panic!("seed {}: {response:?}", fixture.seed) };
        assert!(response.results.iter().all(|result| result.value == Some(vec![1; 7000])));
        // With some seeds, a snapshot has preceded the damage.
        has_election.set(has_election.get() || election_count > 0);
    });
    assert!(has_election.get());
}

#[test]
fn damage_to_every_copy_causes_a_bounded_number_of_elections() {
    run_schedule(async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        sleep(Duration::from_secs(3)).await;
        fixture.processes[..MEMBER_COUNT]
            .iter()
            .for_each(|process| process.host.disk.flip_bit(&path, 1000, 0));
        let (response, election_count) = read_rows(&mut fixture).await;
        assert!(
            matches!(&response, Response::Error(error) if error.code() == ErrorCode::DataCorrupted),
            "{response:?}"
        );
        assert!(election_count <= MEMBER_COUNT);
        commit_value(&fixture.leader_engine, "other", 1).await;
    });
}

#[test]
fn leader_with_damage_stays_while_a_follower_is_down() {
    run_schedule(async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        sleep(Duration::from_secs(3)).await;
        fixture.isolate_member(REMOVED_INDEX);
        sleep(Duration::from_secs(2)).await;
        fixture.processes[..REMOVED_INDEX]
            .iter()
            .for_each(|process| process.host.disk.flip_bit(&path, 1000, 0));
        assert_eq!(read_rows(&mut fixture).await.1, 0);
    });
}

/// A power loss may keep a later batch of one write and tear an earlier one, which must not pass for damage.
#[test]
fn follower_is_intact_after_a_power_loss_during_one_write_of_several_batches() {
    run_schedule(async |fixture| {
        let (engine, follower) = (&fixture.leader_engine, &fixture.processes[RETAINED_INDEX]);
        sleep(Duration::from_secs(5)).await;
        follower.pause_tasks();
        for _ in 0..8 {
            engine.get_log().wait_until_durable(engine.request_batch()).await.unwrap();
        }
        follower.host.disk.schedule_fault(Fault {
            effect: FaultEffect::Crash,
            ..Fault::fail_next(IoKind::Sync, ".segment")
        });
        follower.resume_tasks();
        follower.host.wait_for_crash().await;
        for seed in 0..50 {
            let host = Host::start("inspection", &follower.host.disk.fork(seed), seed, Delays::NONE);
            host.disk.lose_power();
            let environment = host.scheduler.create_environment(&host.disk);
            let damage = Replica::open(&environment, crate::DATA_DIRECTORY.as_ref()).unwrap().get_damage();
            assert!(damage.is_none(), "violation in seed {}: {damage:?}", fixture.seed);
        }
    });
}
