//! A rebuild from the log alone, after cleaning has dropped and moved as much as it can.

use xalog_engine::INDEX_DIRECTORY_NAME;
use xalog_platform::simulated_disk::Fault;
use xalog_proto::Completion;
use xalog_simulation::{DATA_DIRECTORY, World, clients::run_clients, inspection::LogContents, requests::*};

use crate::script::{Script, create_scripted_world, create_used_world, get_seed_count};

/// Each round leaves one branch in doubt, commits a delete and rolls back a put in two phases,
/// releases those outcomes, and cleans.
fn create_heavily_cleaned_world(seed: u64) -> World {
    let (mut world, script) = (create_scripted_world(seed, b"abcdefABCDEFz"), Script::default());
    let result = world.run_process(async |process, _| {
        let puts = b"abcdef".iter().map(|key| build_put(&[*key], &[*key; 300])).collect();
        script.commit_operations(process, puts).await?;
        for key in b"abcdef".chunks(1) {
            script
                .execute(process, vec![build_put(&key.to_ascii_uppercase(), key)], Completion::Prepare)
                .await?;
            let delete_index = script.execute(process, vec![build_delete(key)], Completion::Prepare).await?;
            script.fill_segment(process).await?;
            script.clean_log(process).await?;
            script.decide(process, delete_index, true).await?;
            let put_index =
                script.execute(process, vec![build_put(key, b"rolled back")], Completion::Prepare).await?;
            script.decide(process, put_index, false).await?;
            let last_index = script.fill_segment(process).await?;
            script.release(process, delete_index, last_index).await?;
            script.clean_log(process).await?;
        }
        for _ in 0..2 {
            script.fill_segment(process).await?;
            script.clean_log(process).await?;
        }
        Ok(())
    });
    result.unwrap();
    world
}

#[test]
fn rebuild_after_heavy_cleaning_revives_no_row_or_branch() {
    for seed in 0..8 {
        let mut world = create_heavily_cleaned_world(seed);
        let contents = LogContents::read_from(&world.disk).unwrap();
        assert_eq!(contents.relocated_prepares.len(), 6, "only the in-doubt prepare records remain");
        assert!(contents.keys_with_tombstone.len() <= 1, "only the last round's tombstone may remain");
        assert_eq!(contents.decided_branches.len(), 7, "only the outcomes that were not released remain");
        world.verify_intact_store().unwrap();
    }
}

#[test]
fn rebuild_survives_a_power_loss_at_each_of_its_operations() {
    let mut world = create_heavily_cleaned_world(0);
    world.options.rebuild_memory_bytes = 256;
    world.delete_derived_state();
    for skip_count in 0.. {
        let mut world = world.fork(skip_count);
        world.disk.schedule_fault(Fault::crash_after(skip_count));
        let result = world.try_run_process(async |process, _| {
            process.wait_for("a checkpoint", process.engine.write_checkpoint()).await
        });
        let has_crashed = result.unwrap().is_err();
        world.disk.lose_power();
        world.verify_intact_store().unwrap();
        if !has_crashed {
            assert!(skip_count > 10);
            break;
        }
    }
}

#[test]
fn index_restored_from_an_old_backup_gives_the_current_state() {
    let index_directory = format!("{DATA_DIRECTORY}/{INDEX_DIRECTORY_NAME}");
    for seed in 0..get_seed_count(40) {
        let mut world = create_used_world(seed);
        let backup = world.disk.fork(0);
        let action_count = [3, 10, 100][seed as usize % 3];
        world
            .run_process(async |process, workload| run_clients(process, workload, action_count, seed).await)
            .unwrap();
        world.delete_derived_state();
        world.is_index_damaged = true;
        backup
            .list_files(&index_directory)
            .iter()
            .for_each(|path| world.disk.write_file(path, &backup.read_file(path)));
        world.verify_recovery_and_rebuild().unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
