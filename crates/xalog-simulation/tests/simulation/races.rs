//! Holds the cleaner or a checkpoint at each of its steps while a request runs, and the reverse.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use xalog_proto::{Completion, Operation, Request, Response, Scan, operation::Kind};
use xalog_simulation::{Process, World, inspection::LogContents, requests::*};

use crate::script::{Script, create_scripted_world};

const CLEANER_POINTS: [&str; 7] = [
    "cleaner.before_plan",
    "cleaner.before_sweep",
    "cleaner.before_lookups",
    "cleaner.after_copy",
    "cleaner.after_publish",
    "cleaner.before_swap",
    "cleaner.after_swap",
];
const CHECKPOINT_POINTS: [&str; 4] =
    ["checkpoint.before_cut", "checkpoint.after_cut", "checkpoint.after_flush", "checkpoint.after_publish"];

/// The first branch of the script.
const IN_DOUBT_INDEX: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Racer {
    Prepare,
    Commit,
    Rollback,
    CommitAndRelease,
    RollbackAndRelease,
    CommitAndOverwrite,
    HeuristicCommit,
    Overwrite,
    Delete,
    Reinsert,
    Read,
}

/// Full segments hold the live values of `a` to `d`, the tombstone of `e` apart from its old value,
/// and an in-doubt branch that overwrites `c`, deletes `d` and has shared and range locks.
fn create_world(seed: u64) -> (World, Script) {
    let (mut world, script) = (create_scripted_world(seed, b"abcdefghz"), Script::default());
    let result = world.run_process(async |process, _| {
        let puts = b"abcde".iter().map(|key| build_put(&[*key], &[*key; 100])).collect();
        script.commit_operations(process, puts).await?;
        let operations = vec![
            build_put(b"c", b"in doubt"),
            build_delete(b"d"),
            build_get(b"f", false),
            build_scan(b"g", b"i", 0),
        ];
        assert_eq!(script.execute(process, operations, Completion::Prepare).await?, IN_DOUBT_INDEX);
        script.fill_segment(process).await?;
        script.commit_operations(process, vec![build_delete(b"e")]).await?;
        script.fill_segment(process).await
    });
    result.unwrap();
    (world, script)
}

async fn run_racer(process: &Process<'_>, script: &Script, racer: Racer) -> Result<()> {
    use Racer::*;
    let commit_one = async |operation| script.commit_operations(process, vec![operation]).await.map(drop);
    if matches!(racer, Commit | CommitAndRelease | CommitAndOverwrite | Rollback | RollbackAndRelease) {
        script.decide(process, IN_DOUBT_INDEX, !matches!(racer, Rollback | RollbackAndRelease)).await?;
    }
    match racer {
        Commit | Rollback => Ok(()),
        Prepare => {
            let operations = vec![build_put(b"a", b"prepared"), build_delete(b"b")];
            script.execute(process, operations, Completion::Prepare).await.map(drop)
        }
        CommitAndRelease | RollbackAndRelease => script.release(process, 0, IN_DOUBT_INDEX).await,
        CommitAndOverwrite => script
            .commit_operations(process, vec![build_delete(b"c"), build_put(b"d", b"new")])
            .await
            .map(drop),
        HeuristicCommit => {
            let xid = process.model.borrow().get_xid(IN_DOUBT_INDEX);
            script.send_successfully(process, build_decision(xid, true, Some("reason".into()))).await
        }
        Overwrite => commit_one(build_put(b"a", b"new")).await,
        Delete => commit_one(build_delete(b"a")).await,
        Reinsert => commit_one(build_put(b"e", b"new")).await,
        Read => {
            script
                .send_successfully(
                    process,
                    build_read(vec![build_scan(b"a", b"c", 0), build_get(b"e", false)]),
                )
                .await
        }
    }
}

/// What follows the racing request, before a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Continuation {
    Nothing,
    /// The held work stays held while a checkpoint is written.
    Checkpoint,
    Resume,
    CleanAgain,
}

/// Holds each visit to each point in turn, while `clean_log` checkpoints, cleans and checkpoints.
fn check_races(points: &[&'static str], racers: &[Racer]) {
    let (world, script) = create_world(1);
    for point in points {
        let visit_count = world.fork(0).run_process(async |process, _| {
            let get_visit_count = || process.scheduler.get_visit_counts().get(point).copied().unwrap_or(0);
            let earlier_count = get_visit_count();
            script.clean_log(process).await?;
            Ok(get_visit_count() - earlier_count)
        });
        let visit_count = visit_count.unwrap();
        assert!(visit_count > 0, "cleaning does not reach {point}");
        for (skip_count, racer) in
            (0..visit_count).flat_map(|count| racers.iter().map(move |racer| (count, *racer)))
        {
            use Continuation::*;
            for continuation in [Nothing, Checkpoint, Resume, CleanAgain] {
                run_race(world.fork(0), script.clone(), point, skip_count, racer, continuation)
                    .with_context(|| {
                        format!("{racer:?} at visit {skip_count} to {point}, then {continuation:?}")
                    })
                    .unwrap();
            }
        }
    }
}

fn run_race(
    mut world: World,
    script: Script,
    point: &'static str,
    skip_count: u64,
    racer: Racer,
    continuation: Continuation,
) -> Result<()> {
    world.run_process(async |process, workload| {
        let mut hold = process.scheduler.hold_point_after(point, skip_count);
        let engine = process.engine.clone();
        let cleaning = tokio::spawn(async move { engine.clean_log().await });
        hold.wait_until_reached().await;
        run_racer(process, &script, racer).await?;
        if continuation == Continuation::Checkpoint && CLEANER_POINTS.contains(&point) {
            process.wait_for("a checkpoint", process.engine.write_checkpoint()).await??;
        }
        if continuation >= Continuation::Resume {
            drop(hold);
            process.wait_for("cleaning", cleaning).await???;
        }
        if continuation == Continuation::CleanAgain {
            script.fill_segment(process).await?;
            script.clean_log(process).await?;
        }
        process.check_rows(workload).await
    })?;
    world.disk.lose_power();
    world.verify_intact_store()?;
    // What the race left behind must also survive the next pass.
    world.run_process(async |process, _| {
        script.fill_segment(process).await?;
        script.clean_log(process).await
    })?;
    world.verify_intact_store()
}

const DECISIONS: [Racer; 6] = [
    Racer::Commit,
    Racer::Rollback,
    Racer::CommitAndRelease,
    Racer::RollbackAndRelease,
    Racer::CommitAndOverwrite,
    Racer::HeuristicCommit,
];
const ROW_ACCESSES: [Racer; 5] =
    [Racer::Prepare, Racer::Overwrite, Racer::Delete, Racer::Reinsert, Racer::Read];

#[test]
fn decision_at_any_step_of_a_relocation_takes_effect() {
    check_races(&CLEANER_POINTS, &DECISIONS);
}

#[test]
fn prepare_overwrite_delete_or_read_at_any_step_of_cleaning_takes_effect() {
    check_races(&CLEANER_POINTS, &ROW_ACCESSES);
}

/// With a lower version, the tombstone would be dropped while a segment of the pass's horizon has the value.
#[test]
fn a_delete_that_is_committed_during_a_pass_is_not_copied_with_an_earlier_version() {
    let (mut world, script) = (create_scripted_world(1, b"dz"), Script::default());
    let branch_index = world.run_process(async |process, _| {
        script.commit_operations(process, vec![build_put(b"d", b"old")]).await?;
        script.fill_segment(process).await?;
        let branch_index = script.execute(process, vec![build_delete(b"d")], Completion::Prepare).await?;
        script.fill_segment(process).await?;
        Ok(branch_index)
    });
    let branch_index = branch_index.unwrap();
    // A status collects the commit into the history of its segment.
    for is_in_history in [false, true] {
        let (mut world, script) = (world.fork(0), script.clone());
        let commit_sequence = world.run_process(async |process, _| {
            let mut hold = process.scheduler.hold_point_after("cleaner.before_lookups", 0);
            let engine = process.engine.clone();
            let cleaning = tokio::spawn(async move { engine.clean_log().await });
            hold.wait_until_reached().await;
            script.decide(process, branch_index, true).await?;
            is_in_history.then(|| process.engine.get_status());
            let commit_sequence = process.engine.get_durable_sequence();
            drop(hold);
            process.wait_for("cleaning", cleaning).await???;
            Ok(commit_sequence)
        });
        let contents = LogContents::read_from(&world.disk).unwrap();
        let versions = contents.copied_tombstones.iter().filter(|(key, _)| key[1..] == *b"d");
        assert_eq!(versions.map(|(_, version)| *version).collect::<Vec<_>>(), [commit_sequence.unwrap()]);
        world.disk.lose_power();
        world.verify_intact_store().unwrap();
    }
}

#[test]
fn decision_at_any_step_of_a_checkpoint_takes_effect() {
    check_races(&CHECKPOINT_POINTS, &DECISIONS);
}

#[test]
fn prepare_overwrite_delete_or_read_at_any_step_of_a_checkpoint_takes_effect() {
    check_races(&CHECKPOINT_POINTS, &ROW_ACCESSES);
}

#[test]
fn request_is_right_when_its_segment_is_cleaned_and_recycled_between_its_steps() {
    let (world, script) = create_world(1);
    let xid = world.model.get_xid(1);
    // A scan plans and then reads each value at the location in its plan.
    let cases: [(_, _, Request); 4] = [
        ("read.before_lookup", 1, build_read(vec![build_scan(b"a", b"c", 0)])),
        ("read.before_lookup", 1, build_read(vec![build_get(b"a", false), build_get(b"b", false)])),
        (
            "execute.before_completion",
            0,
            build_execute(xid.clone(), vec![build_add(b"a", 1, None)], Completion::Commit),
        ),
        ("execute.before_completion", 0, build_execute(xid, vec![build_delete(b"a")], Completion::Prepare)),
    ];
    for (point, skip_count, request) in cases {
        let (mut world, script) = (world.fork(0), script.clone());
        let result = world.run_process(async |process, _| {
            let mut hold = process.scheduler.hold_point_after(point, skip_count);
            let clean_meanwhile = async {
                hold.wait_until_reached().await;
                script.clean_log(process).await?;
                tokio::time::sleep(Duration::from_secs(2)).await;
                let paths = process.disk.list_files("/");
                ensure!(
                    process.engine.get_status().cleaned_segment_count > 0,
                    "nothing was cleaned: {paths:?}"
                );
                drop(hold);
                Ok(())
            };
            tokio::try_join!(script.send_successfully(process, request), clean_meanwhile)
        });
        result.unwrap();
        assert_eq!(LogContents::read_from(&world.disk).unwrap().relocated_prepares.len(), 1);
        world.disk.lose_power();
        world.verify_intact_store().unwrap();
    }
}

#[test]
fn an_unlocked_scan_reaches_its_limit_when_a_planned_row_is_deleted_and_cleaned() {
    for (reverse, deleted_key, expected_keys) in [(false, b"a", b"bc"), (true, b"d", b"cb")] {
        let (mut world, script) = (create_scripted_world(1, b"abcdz"), Script::default());
        let puts = b"abcd".iter().map(|key| build_put(&[*key], &[*key; 100])).collect();
        world.run_process(async |process, _| script.commit_operations(process, puts).await).unwrap();
        let response = world.run_process(async |process, _| {
            // The second lookup reads the planned values.
            let mut hold = process.scheduler.hold_point_after("read.before_lookup", 1);
            let delete_and_clean = async {
                hold.wait_until_reached().await;
                // Only the scan stays suspended.
                process.scheduler.hold_point("read.before_lookup").release();
                script.commit_operations(process, vec![build_delete(deleted_key)]).await?;
                script.fill_segment(process).await?;
                script.clean_log(process).await?;
                drop(hold);
                Ok(())
            };
            let scan = Scan {
                start_key: b"a".into(),
                end_key: b"e".into(),
                limit: 2,
                read_committed: true,
                reverse,
                ..Scan::default()
            };
            let request = build_read(vec![Operation { kind: Some(Kind::Scan(scan)) }]);
            Ok(tokio::try_join!(process.send_request(request), delete_and_clean)?.0)
        });
        let Ok(Response::Read(response)) = response else { panic!("{response:?}") };
        let keys: Vec<u8> = response.results[0].rows.iter().map(|row| row.key[0]).collect();
        assert_eq!(keys, expected_keys);
    }
}
