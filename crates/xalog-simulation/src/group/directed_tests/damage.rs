//! Damage that a leader cannot repair from its followers, and torn writes that look like damage.

use std::path::Path;

use xalog_log::{
    Location, SegmentId,
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE},
};
use xalog_platform::simulated_scheduler::Delays;
use xalog_proto::ErrorCode;
use xalog_replication::replica::Replica;

use super::*;
use crate::requests::{build_decision, build_field_add, build_increment, build_recover, build_update};

const ROW_COUNT: usize = 20;
/// Within a batch.
const HEADER_OFFSET: u32 = 30;
const RECORD_OFFSET: u32 = BATCH_HEADER_SIZE as u32 + 5;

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

fn check_rows_of_damaged_cleaner_output(voter_count: usize) {
    let has_election = Cell::new(false);
    run_schedule_with(voter_count, async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        fixture.processes[LEADER_INDEX].host.disk.flip_bit(path, 1000, 0);
        let (response, election_count) = read_rows(&mut fixture).await;
        let Response::Read(response) = response else { panic!("seed {}: {response:?}", fixture.seed) };
        assert!(response.results.iter().all(|result| result.value == Some(vec![1; 7000])));
        // With some seeds, a file set has preceded the damage.
        has_election.set(has_election.get() || election_count > 0);
    });
    assert!(has_election.get());
}

#[test]
fn successor_serves_the_rows_of_a_damaged_cleaner_output() {
    check_rows_of_damaged_cleaner_output(MEMBER_COUNT);
}

#[test]
fn the_other_of_two_voters_serves_the_rows_of_a_damaged_cleaner_output() {
    check_rows_of_damaged_cleaner_output(2);
}

/// Makes the only header of a new sealed segment unreadable on the leader, once the followers have that segment.
async fn damage_only_header_of_sealed_segment(fixture: &Fixture) {
    let path = clean_rows(&fixture.leader_engine).await;
    sleep(Duration::from_secs(5)).await;
    let log = fixture.leader_engine.get_log();
    let segment = log.list_segments().into_iter().find(|segment| log.get_segment_path(*segment) == path);
    let mut reader = log.open_reader(segment.unwrap()).unwrap();
    let offsets = (0..reader.get_file_length() as u32).step_by(BLOCK_SIZE);
    for offset in Vec::from_iter(offsets.filter(|offset| reader.read_header(*offset).unwrap().is_some())) {
        fixture.processes[LEADER_INDEX].host.disk.make_block_unreadable(&path, offset.into());
    }
}

async fn assert_rows_are_intact(fixture: &mut Fixture) -> usize {
    let (response, election_count) = read_rows(fixture).await;
    let Response::Read(response) = response else { panic!("seed {}: {response:?}", fixture.seed) };
    assert!(response.results.iter().all(|result| result.value == Some(vec![1; 7000])));
    election_count
}

#[test]
fn the_preferred_of_two_voters_follows_until_its_damaged_cleaner_output_is_replaced() {
    let has_election = Cell::new(false);
    run_schedule_with(2, async |mut fixture| {
        fixture.preferred_index = Some(RETAINED_INDEX);
        fixture.restart_process(RETAINED_INDEX);
        fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
        let path = clean_rows(&fixture.leader_engine).await;
        fixture.processes[RETAINED_INDEX].host.disk.flip_bit(path, 1000, 0);
        if assert_rows_are_intact(&mut fixture).await == 0 {
            return;
        }
        has_election.set(true);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(fixture.get_report(LEADER_INDEX).role, MemberRole::Leader);
        fixture.run_command(ControlRequest::TransferLeadership(format_address(RETAINED_INDEX))).await;
        fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
        assert_eq!(assert_rows_are_intact(&mut fixture).await, 0);
    });
    assert!(has_election.get());
}

#[test]
fn a_leader_repairs_a_bad_sector_in_the_only_header_of_a_sealed_segment() {
    let check_repair = async |mut fixture: Fixture| {
        damage_only_header_of_sealed_segment(&fixture).await;
        assert_eq!(assert_rows_are_intact(&mut fixture).await, 0);
    };
    run_schedule_with(2, check_repair);
    run_with_learner(check_repair);
}

/// An open bug: see `journal/bugs/bad-sector-needs-operator.md`.
#[test]
#[should_panic(expected = "DataCorrupted")]
fn a_restarted_sole_voter_repairs_a_bad_sector_in_the_only_header_of_a_sealed_segment() {
    run_with_learner(async |mut fixture| {
        damage_only_header_of_sealed_segment(&fixture).await;
        fixture.restart_process(LEADER_INDEX);
        fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
        assert_rows_are_intact(&mut fixture).await;
    });
}

/// The process at index 1 is the learner of a sole voter, which does not list it in `--peer`.
fn run_with_learner(schedule: impl AsyncFn(Fixture)) {
    run_schedule_with(1, async |fixture| {
        fixture.run_command(ControlRequest::AddLearner(format_address(1))).await;
        fixture.wait_for_members(&[0, 1]).await;
        schedule(fixture).await;
    });
}

/// An open bug: see `journal/bugs/k35-damaged-cleaner-output.md`.
#[test]
#[should_panic(expected = "DataCorrupted")]
fn a_sole_voter_serves_the_rows_of_a_damaged_cleaner_output_from_its_learner() {
    run_with_learner(async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        fixture.processes[LEADER_INDEX].host.disk.flip_bit(path, 1000, 0);
        assert_rows_are_intact(&mut fixture).await;
    });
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

#[test]
fn the_leader_of_two_voters_stays_if_the_copy_of_its_damaged_batch_is_unreadable() {
    run_schedule_with(2, async |mut fixture| {
        let path = clean_rows(&fixture.leader_engine).await;
        sleep(Duration::from_secs(5)).await;
        fixture.processes[LEADER_INDEX].host.disk.flip_bit(&path, 1000, 0);
        fixture.processes[RETAINED_INDEX].host.disk.make_block_unreadable(&path, 1000);
        let (response, election_count) = read_rows(&mut fixture).await;
        assert_eq!(election_count, 0, "seed {}: {response:?}", fixture.seed);
        sleep(Duration::from_secs(5)).await;
        commit_value(&fixture.leader_engine, "other", 1).await;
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

/// Returns the locations of `count` consecutive batches after the last checkpoint. Further batches follow them.
async fn write_tail(fixture: &Fixture, count: usize) -> Vec<Location> {
    let mut locations = Vec::new();
    for index in 0..count + 2 {
        commit_value(&fixture.leader_engine, &format!("tail {index}"), 100).await;
        sleep(Duration::from_millis(100)).await;
        locations.push(fixture.leader_engine.get_log().get_tip().last_batch);
    }
    locations.truncate(count);
    locations
}

/// Restarts each member with one flipped bit in each of its batches, at `offset` from the batch's start.
fn restart_with_damage(fixture: &mut Fixture, locations: &[&[Location]], offset: u32) {
    let disks = Vec::from_iter((0..locations.len()).map(|index| fixture.copy_disk(index)));
    for (index, (disk, locations)) in disks.iter().zip(locations).enumerate() {
        for location in *locations {
            let path = fixture.leader_engine.get_log().get_segment_path(location.segment);
            disk.flip_bit(path, (location.offset + offset).into(), 0);
        }
        fixture.start_process(index, disk);
    }
}

/// A sole voter gets a learner.
fn run_without_checkpoints(voter_count: usize, schedule: impl AsyncFn(Fixture)) {
    let run_without_checkpoints = async |fixture: Fixture| {
        sleep(Duration::from_secs(5)).await;
        let _hold = fixture.processes[LEADER_INDEX].host.scheduler.hold_point("checkpoint.before_cut");
        sleep(Duration::from_secs(2)).await;
        schedule(fixture).await;
    };
    match voter_count {
        1 => run_with_learner(run_without_checkpoints),
        _ => run_schedule_with(voter_count, run_without_checkpoints),
    }
}

#[test]
fn a_sole_voter_repairs_its_tail_from_its_learner() {
    for offset in [HEADER_OFFSET, RECORD_OFFSET] {
        run_without_checkpoints(1, async |mut fixture| {
            let tail = write_tail(&fixture, 4).await;
            restart_with_damage(&mut fixture, &[&[tail[0], tail[2], tail[3]]], offset);
            let engine = fixture.later_leaderships.select_next_some().await.engine;
            for index in 0..6 {
                assert_row_exists(&engine, &format!("tail {index}")).await;
            }
            fixture.wait_for_members(&[0, 1]).await;
        });
    }
}

#[test]
fn a_sole_voter_repairs_its_zeroed_last_batch_from_its_learner() {
    run_without_checkpoints(1, async |mut fixture| {
        commit_value(&fixture.leader_engine, "last", 100).await;
        let (log, disk) = (fixture.leader_engine.get_log(), fixture.copy_disk(LEADER_INDEX));
        let tip = log.get_tip();
        while fixture.get_report(1).last_sequence < tip.sequence {
            sleep(POLL_INTERVAL).await;
        }
        let path = log.get_segment_path(tip.last_batch.segment);
        let mut bytes = disk.read_file(&path);
        bytes[tip.last_batch.offset as usize..].fill(0);
        disk.write_file(&path, &bytes);
        fixture.start_process(LEADER_INDEX, &disk);
        assert_row_exists(&fixture.later_leaderships.select_next_some().await.engine, "last").await;
    });
}

#[test]
fn a_group_elects_if_each_copy_has_lost_the_headers_of_consecutive_batches() {
    run_without_checkpoints(2, async |mut fixture| {
        let tail = write_tail(&fixture, 5).await;
        restart_with_damage(&mut fixture, &[&tail[..3], &tail[3..]], HEADER_OFFSET);
        let engine = fixture.later_leaderships.select_next_some().await.engine;
        for index in 0..7 {
            assert_row_exists(&engine, &format!("tail {index}")).await;
        }
    });
}

#[test]
fn a_group_elects_if_each_copy_has_other_damage_after_its_checkpoint() {
    for (voter_count, offset) in
        [(2, HEADER_OFFSET), (2, RECORD_OFFSET), (3, HEADER_OFFSET), (3, RECORD_OFFSET)]
    {
        run_without_checkpoints(voter_count, async |mut fixture| {
            let tail = write_tail(&fixture, 4).await;
            let locations: [&[Location]; 3] = [&[tail[0], tail[2]], &[tail[1]], &[tail[0], tail[3]]];
            restart_with_damage(&mut fixture, &locations[..voter_count], offset);
            let engine = fixture.later_leaderships.select_next_some().await.engine;
            for index in 0..6 {
                assert_row_exists(&engine, &format!("tail {index}")).await;
            }
            fixture.wait_for_members(&Vec::from_iter(0..voter_count)).await;
        });
    }
}

/// An open bug: see `journal/bugs/distinct-damage-blocks-start.md`.
#[test]
#[should_panic(expected = "no member leads")]
fn a_group_elects_if_each_copy_lacks_another_segment() {
    run_schedule_with(2, async |mut fixture| {
        clean_rows(&fixture.leader_engine).await;
        sleep(Duration::from_secs(5)).await;
        let log = fixture.leader_engine.get_log();
        let segments = log.list_segments().into_iter().filter(|segment| !segment.is_head());
        let paths = Vec::from_iter(segments.map(|segment| log.get_segment_path(segment)));
        for (index, disk) in [0, 1].map(|index| fixture.copy_disk(index)).iter().enumerate() {
            disk.delete_file(&paths[index]);
            fixture.start_process(index, disk);
        }
        let leadership = timeout(Duration::from_secs(20), fixture.later_leaderships.select_next_some()).await;
        fixture.leader_engine = leadership.expect("no member leads").engine;
        assert_rows_are_intact(&mut fixture).await;
    });
}

#[test]
fn a_group_elects_although_a_value_before_the_other_damage_is_lost_on_every_copy() {
    run_without_checkpoints(2, async |mut fixture| {
        let tail = write_tail(&fixture, 3).await;
        let path = fixture.leader_engine.get_log().get_segment_path(tail[0].segment);
        for process in &fixture.processes[..2] {
            let block = read_block(&process.host.disk, &path, tail[0]);
            let index = block.windows(100).position(|bytes| bytes == [1; 100]).unwrap();
            process.host.disk.flip_bit(&path, u64::from(tail[0].offset) + index as u64 + 50, 0);
        }
        restart_with_damage(&mut fixture, &[&[tail[1]], &[tail[2]]], RECORD_OFFSET);
        let engine = fixture.later_leaderships.select_next_some().await.engine;
        for index in 1..5 {
            assert_row_exists(&engine, &format!("tail {index}")).await;
        }
    });
}

/// A follower takes a record before more batches than can be unconfirmed for acknowledged.
#[test]
fn backups_write_no_record_before_a_quorum_has_the_log() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(LEADER_INDEX);
        let sequence = fixture.leader_engine.request_batch();
        let log = fixture.leader_engine.get_log();
        timeout(Duration::from_millis(100), log.wait_until_durable(sequence)).await.unwrap_err();
        let link = xalog_replication::protocol::Link::new(fixture.processes[LEADER_INDEX].create_peer(), 0);
        assert!(!matches!(timeout(Duration::from_millis(300), link.open_file_set()).await, Ok(Ok(_))));
        assert_eq!(log.get_end_position().sequence, sequence, "seed {}", fixture.seed);
    });
}

fn read_block(disk: &SimulatedDisk, path: &Path, location: Location) -> Vec<u8> {
    disk.read_file(path)[location.offset as usize..][..BLOCK_SIZE].to_vec()
}

/// A deposed leader and its successor have different batches at one location. No member can be elected, because the
/// copies of the successor's log have the same damage.
#[test]
fn a_damaged_member_takes_no_batch_of_another_incarnation() {
    for damaged_index in [LEADER_INDEX, RETAINED_INDEX] {
        run_without_checkpoints(MEMBER_COUNT, async |mut fixture| {
            let _holds = [1, 2]
                .map(|index| fixture.processes[index].host.scheduler.hold_point("checkpoint.before_cut"));
            let log = fixture.leader_engine.get_log();
            let location = log.get_tip().next_batch;
            let path = log.get_segment_path(location.segment);
            fixture.isolate_member(LEADER_INDEX);
            for name in ["first", "second"] {
                timeout(Duration::from_millis(100), commit_value(&fixture.leader_engine, name, 1))
                    .await
                    .unwrap_err();
            }
            fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
            let tail = write_tail(&fixture, 1).await;
            let blocks = [0, 1].map(|index| read_block(&fixture.processes[index].host.disk, &path, location));
            assert!(blocks[0] != blocks[1], "seed {} has one batch at {location:?}", fixture.seed);
            fixture.partition_members(&[]);
            match damaged_index {
                LEADER_INDEX => {
                    restart_with_damage(&mut fixture, &[&[location], &tail, &tail], RECORD_OFFSET)
                }
                _ => restart_with_damage(&mut fixture, &[&[], &[location], &[location]], HEADER_OFFSET),
            }
            let disk = &fixture.processes[damaged_index].host.disk;
            let expected_block = read_block(disk, &path, location);
            sleep(Duration::from_secs(10)).await;
            assert!(
                read_block(disk, &path, location) == expected_block,
                "violation in seed {}",
                fixture.seed
            );
        });
    }
}

const COUNTER: &[u8] = b"counter";

async fn run_request(engine: &Engine, request: xalog_proto::Request) -> Response {
    engine.handle_durably(request, &"client".into()).await.unwrap()
}

async fn run_branch(
    engine: &Engine,
    name: &str,
    operation: xalog_proto::Operation,
    completion: Completion,
) -> Xid {
    let xid = Xid { global_transaction_id: name.into(), ..Xid::default() };
    let response = run_request(engine, build_execute(xid.clone(), vec![operation], completion)).await;
    assert!(matches!(response, Response::Execute(_)), "{response:?}");
    xid
}

/// Has the cleaner move every value, and restarts each member without its index. The first `damaged_count` get a
/// flipped bit in each copy of `pattern`.
async fn restart_with_damaged_value(fixture: &mut Fixture, pattern: &[u8], damaged_count: usize) {
    clean_rows(&fixture.leader_engine).await;
    fixture.leader_engine.write_checkpoint().await.unwrap();
    sleep(Duration::from_secs(10)).await;
    for (index, disk) in Vec::from_iter(
        (0..fixture.processes[0].member.list_members().members.len()).map(|index| fixture.copy_disk(index)),
    )
    .iter()
    .enumerate()
    {
        let mut flip_count = 0;
        for path in disk.list_files("/data/log").into_iter().filter(|_| index < damaged_count) {
            let offset = disk.read_file(&path).windows(pattern.len()).position(|bytes| bytes == pattern);
            if let Some(offset) = offset.filter(|_| path.to_string_lossy().contains("sealed")) {
                disk.flip_bit(&path, offset as u64, 0);
                flip_count += 1;
            }
        }
        assert_eq!(flip_count > 0, index < damaged_count, "seed {}", fixture.seed);
        disk.list_files("/data/index").iter().for_each(|path| disk.delete_file(path));
        fixture.start_process(index, disk);
    }
}

async fn wait_for_next_leader(fixture: &mut Fixture) {
    fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
    fixture.commit_on_leader("after the restart").await;
}

/// Runs `schedule` with each number of damaged copies, and with each member as the first candidate. Its arguments are
/// that number, and whether a copy is intact.
fn run_with_damaged_copies(schedule: impl AsyncFn(Fixture, usize, bool)) {
    for damaged_count in 1..=MEMBER_COUNT {
        run_schedule(async |mut fixture| {
            fixture.preferred_index = Some(fixture.seed as usize % (MEMBER_COUNT + 1));
            schedule(fixture, damaged_count, damaged_count < MEMBER_COUNT).await
        });
    }
    for damaged_count in 1..=2 {
        run_with_learner(async |fixture| schedule(fixture, damaged_count, damaged_count == 1).await);
    }
}

#[test]
fn a_group_serves_with_damaged_details_of_a_heuristic_decision_and_prefers_an_intact_copy() {
    const REASON: &str = "a recognizable reason";
    run_with_damaged_copies(async |mut fixture, damaged_count, has_intact_copy| {
        let engine = &fixture.leader_engine;
        let xid = run_branch(engine, "in doubt", build_put(b"key", b""), Completion::Prepare).await;
        run_request(engine, build_decision(xid, true, Some(REASON.into()))).await;
        restart_with_damaged_value(&mut fixture, REASON.as_bytes(), damaged_count).await;
        wait_for_next_leader(&mut fixture).await;
        let response = run_request(&fixture.leader_engine, build_recover(10)).await;
        let Response::Recover(response) = response else { panic!("{response:?}") };
        assert_eq!(response.heuristic_branches.len(), 1);
        assert_eq!(format!("{response:?}").contains(REASON), has_intact_copy, "{response:?}");
    });
}

const INITIAL_VALUE: i64 = 0x0123_4567_89ab_cdef;

/// Returns the branch that holds the counter.
async fn restart_with_damaged_counter(fixture: &mut Fixture, damaged_count: usize) -> Xid {
    let (engine, increment) = (&fixture.leader_engine, |delta| build_increment(COUNTER, delta, None, None));
    run_branch(engine, "first", increment(INITIAL_VALUE - 1), Completion::Commit).await;
    let xid = run_branch(engine, "holder", increment(5), Completion::Prepare).await;
    run_branch(engine, "later", increment(1), Completion::Commit).await;
    restart_with_damaged_value(fixture, &INITIAL_VALUE.to_be_bytes(), damaged_count).await;
    xid
}

async fn check_counter_after_commit(fixture: &mut Fixture, xid: Xid, has_intact_copy: bool) {
    wait_for_next_leader(fixture).await;
    let engine = &fixture.leader_engine;
    let response = run_request(engine, build_decision(xid, true, None)).await;
    assert!(matches!(response, Response::Commit(_)), "{response:?}");
    assert_row_exists(engine, "0").await;
    match run_request(engine, build_read(vec![build_get(COUNTER, false)])).await {
        Response::Read(response) if has_intact_copy => {
            assert_eq!(response.results[0].value, Some((INITIAL_VALUE + 5).to_be_bytes().into()))
        }
        Response::Error(error) if !has_intact_copy => assert_eq!(error.code(), ErrorCode::DataCorrupted),
        response => panic!("seed {}: {response:?}", fixture.seed),
    }
}

#[test]
fn a_group_decides_the_holder_of_a_damaged_counter_and_prefers_an_intact_copy() {
    run_with_damaged_copies(async |mut fixture, damaged_count, has_intact_copy| {
        let xid = restart_with_damaged_counter(&mut fixture, damaged_count).await;
        check_counter_after_commit(&mut fixture, xid, has_intact_copy).await;
    });
}

#[test]
fn the_commit_of_a_damaged_row_waits_until_every_member_has_answered() {
    for has_intact_copy in [true, false] {
        run_with_learner(async |mut fixture| {
            let (engine, value) = (&fixture.leader_engine, INITIAL_VALUE.to_be_bytes());
            run_branch(engine, "first", build_put(COUNTER, &value), Completion::Commit).await;
            let update = build_update(COUNTER, vec![build_field_add(0, 5, None, None)]);
            let xid = run_branch(engine, "holder", update, Completion::Prepare).await;
            let update = build_update(COUNTER, vec![build_field_add(0, 0, None, None)]);
            let later_xid = run_branch(engine, "later", update, Completion::Prepare).await;
            restart_with_damaged_value(&mut fixture, &value, 1).await;
            fixture.isolate_member(1);
            fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
            let commit = build_decision(xid, true, None);
            let response = run_request(&fixture.leader_engine, commit.clone()).await;
            let is_refused =
                matches!(&response, Response::Error(error) if error.code() == ErrorCode::Unavailable);
            assert!(is_refused, "seed {}: {response:?}", fixture.seed);
            if !has_intact_copy {
                fixture.start_process(1, &SimulatedDisk::new(fixture.seed));
            }
            fixture.partition_members(&[]);
            while !matches!(run_request(&fixture.leader_engine, commit.clone()).await, Response::Commit(_)) {
                sleep(Duration::from_millis(200)).await;
            }
            // This one finds the first commit's row, which is in an intact batch even if it is damaged.
            fixture.restart_process(LEADER_INDEX);
            check_counter_after_commit(&mut fixture, later_xid, has_intact_copy).await;
        });
    }
}

#[test]
fn a_sole_voter_with_a_damaged_counter_waits_until_its_learner_answers_or_is_empty() {
    for has_intact_copy in [true, false] {
        run_with_learner(async |mut fixture| {
            let xid = restart_with_damaged_counter(&mut fixture, 1).await;
            fixture.isolate_member(1);
            let leadership =
                timeout(Duration::from_secs(15), fixture.later_leaderships.select_next_some()).await;
            assert!(leadership.is_err(), "seed {} has not waited for the learner", fixture.seed);
            if !has_intact_copy {
                fixture.start_process(1, &SimulatedDisk::new(fixture.seed));
            }
            fixture.partition_members(&[]);
            check_counter_after_commit(&mut fixture, xid, has_intact_copy).await;
        });
    }
}
