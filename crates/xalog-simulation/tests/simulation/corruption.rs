//! A flipped bit, or a truncated or missing file, gives right answers or an error that names it.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use xalog_engine::{LOG_DIRECTORY_NAME, StoreError};
use xalog_log::LogError;
use xalog_proto::{Completion, ErrorCode, Response};
use xalog_simulation::{
    DATA_DIRECTORY, Process, Stop, World, index_damage::wait_for_scrubbing, requests::*, workload::Workload,
};

use crate::script::{Script, create_scripted_world, create_used_world, get_seed_count};

/// Returns the keys whose reads fail with DATA_CORRUPTED, which must name a segment and an offset.
async fn list_damaged_keys(process: &Process<'_>, workload: &Workload) -> Result<BTreeSet<Vec<u8>>> {
    let mut damaged_keys = BTreeSet::new();
    for key in workload.keys.iter() {
        if let Response::Error(error) = process.send_request(build_read(vec![build_get(key, false)])).await?
            && error.code() == ErrorCode::DataCorrupted
        {
            ensure!(error.message.contains(".segment at offset"), "{}", error.message);
            damaged_keys.insert(key.clone());
        }
    }
    Ok(damaged_keys)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    None,
    TableRepaired,
    IndexRebuilt,
    ReadsFail,
    StartRefused,
}

fn check_damaged_store(world: &mut World, path: &Path, max_damaged_key_count: usize) -> Result<Effect> {
    let is_in_log = path.starts_with(Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME));
    let is_table = path.extension().is_some_and(|extension| extension == "table");
    world.model.tolerated_codes = Vec::from_iter(is_in_log.then_some(ErrorCode::DataCorrupted));
    world.is_index_damaged = !is_in_log && !is_table;
    world.model.may_have_damaged_tables = is_table;
    if is_in_log {
        // Too small for a value cache, which would answer the reads after cleaning in place of the copies.
        world.options.cache_size = world.options.cache_size.min(16 << 10);
    }
    let result = world.try_run_process(async |process, workload| {
        if is_table {
            wait_for_scrubbing().await;
        }
        let damaged_keys = list_damaged_keys(process, workload).await?;
        ensure!(damaged_keys.len() <= max_damaged_key_count, "{damaged_keys:?} are unreadable");
        // An error here is a failure of the engine, which ends the process.
        let _ = process.wait_for("cleaning", process.engine.clean_log()).await?;
        let later_keys = list_damaged_keys(process, workload).await?;
        let is_running = process.check_history_point().await.is_ok();
        ensure!(
            !is_running || later_keys == damaged_keys,
            "cleaning changed the unreadable keys to {later_keys:?}"
        );
        let status = process.engine.get_status();
        Ok(match damaged_keys.len() {
            0 if status.recovery.was_rebuilt => Effect::IndexRebuilt,
            0 if status.index_repair_count > 0 => Effect::TableRepaired,
            0 => Effect::None,
            _ => Effect::ReadsFail,
        })
    })?;
    match result {
        Ok(effect) => Ok(effect),
        Err(Stop::OpenFailed(StoreError::Log(LogError::Corrupted { path: reported_path, .. })))
            if is_in_log && reported_path == path =>
        {
            Ok(Effect::StartRefused)
        }
        Err(stop) => bail!("{stop:?}"),
    }
}

#[test]
fn damage_to_any_file_gives_right_answers_or_an_error_that_names_it() {
    let (mut effects, mut has_rebuilt) = (BTreeSet::new(), false);
    for seed in 0..get_seed_count(24) {
        let (world, mut random) = (create_used_world(seed), SmallRng::seed_from_u64(seed));
        for path in world.disk.list_files(DATA_DIRECTORY) {
            let contents = world.disk.read_file(&path);
            // Most of a segment is padding, so most flips go to the bytes that are not zero.
            let used_offsets: Vec<usize> =
                (0..contents.len()).filter(|offset| contents[*offset] != 0).collect();
            for damage_index in 0..if contents.is_empty() { 1 } else { 12 } {
                let mut world = world.fork(random.random());
                let any_offset = random.random_range(0..contents.len().max(1));
                let offset = used_offsets
                    .choose(&mut random)
                    .filter(|_| damage_index > 2)
                    .map_or(any_offset, |offset| *offset);
                match damage_index {
                    0 => world.disk.delete_file(&path),
                    1 => world.disk.write_file(&path, &contents[..offset]),
                    _ => world.disk.flip_bit(&path, offset as u64, random.random_range(0..8)),
                }
                let max_damaged_key_count = if damage_index == 1 { usize::MAX } else { 1 };
                let mut check_restart_and_rebuild = || -> Result<()> {
                    let mut rebuilt = world.fork(0);
                    rebuilt.delete_derived_state();
                    if path.ends_with("checkpoint") {
                        let mut without_copy = world.fork(0);
                        without_copy.disk.delete_file(path.with_extension("copy"));
                        let effect = check_damaged_store(&mut without_copy, &path, max_damaged_key_count)
                            .context("without the checkpoint's copy")?;
                        ensure!(effect == Effect::IndexRebuilt, "{effect:?} without the checkpoint's copy");
                        has_rebuilt = true;
                    }
                    effects.insert(check_damaged_store(&mut world, &path, max_damaged_key_count)?);
                    check_damaged_store(&mut rebuilt, &path, max_damaged_key_count)
                        .context("in a rebuild")?;
                    world.delete_derived_state();
                    check_damaged_store(&mut world, &path, max_damaged_key_count)
                        .context("in a rebuild after cleaning")?;
                    Ok(())
                };
                check_restart_and_rebuild().unwrap_or_else(|error| {
                    panic!("seed {seed}, damage {damage_index} to {path:?} at {offset}: {error:#}")
                });
            }
        }
    }
    assert!(has_rebuilt, "no seed has a checkpoint");
    // The checkpoint has a copy, so no single file causes a rebuild.
    assert_eq!(
        effects,
        [Effect::None, Effect::TableRepaired, Effect::ReadsFail, Effect::StartRefused].into()
    );
}

fn find_bytes(world: &World, path: &Path, pattern: &[u8]) -> Option<u64> {
    world
        .disk
        .read_file(path)
        .windows(pattern.len())
        .position(|bytes| bytes == pattern)
        .map(|offset| offset as u64)
}

#[test]
fn damaged_value_stays_damaged_through_cleaning_until_it_is_overwritten() {
    for completion in [Completion::Commit, Completion::Prepare] {
        let (mut world, script) = (create_scripted_world(0, b"abcz"), Script::default());
        let result = world.run_process(async |process, _| {
            let puts = vec![
                build_put(b"a", b"before"),
                build_put(b"b", b"damaged value"),
                build_put(b"c", b"after"),
            ];
            let branch_index = script.execute(process, puts, completion).await?;
            script.fill_segment(process).await.map(|_| branch_index)
        });
        let branch_index = result.unwrap();
        let find_value =
            |path: PathBuf| find_bytes(&world, &path, b"damaged value").map(|offset| (path, offset));
        let (path, offset) = world.disk.list_files(DATA_DIRECTORY).into_iter().find_map(find_value).unwrap();
        world.disk.flip_bit(&path, offset, 0);
        world.model.tolerated_codes = vec![ErrorCode::DataCorrupted];

        let result = world.run_process(async |process, workload| {
            script.clean_log(process).await?;
            script.decide(process, branch_index, true).await?;
            list_damaged_keys(process, workload).await
        });
        assert_eq!(result.unwrap(), [b"b".to_vec()].into());
        let mut paths = world.disk.list_files(DATA_DIRECTORY);
        paths.retain(|path| find_bytes(&world, path, b"amaged value").is_some());
        assert_eq!(paths, [path], "the cleaner has given the value a valid batch checksum");

        world.delete_derived_state();
        let result = world.run_process(async |process, workload| {
            let damaged_keys = list_damaged_keys(process, workload).await?;
            script.commit_operations(process, vec![build_put(b"b", b"repaired")]).await?;
            Ok(damaged_keys)
        });
        assert_eq!(result.unwrap(), [b"b".to_vec()].into());
        world.model.tolerated_codes.clear();
        world.verify_recovery_and_rebuild().unwrap();
    }
}
