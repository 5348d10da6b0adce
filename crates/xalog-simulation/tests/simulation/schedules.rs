//! The quick, fixed set of crash schedules.

use xalog_simulation::{Campaign, DATA_DIRECTORY, Topology, World};

use crate::script::get_seed_count;

#[test]
fn promises_hold_in_crash_schedules_that_reach_every_path() {
    let campaign = Campaign {
        seeds: 0..256,
        thread_count: 4,
        max_schedule_count: u64::MAX,
        max_violation_count: 1,
        is_traced: false,
        topology: Topology::SingleNode,
    };
    let report = campaign.run_seeds(|_| ());
    if let Some((seed, error)) = report.violations.first() {
        panic!("repeat with `cargo run -p xalog-simulation -- --trace {seed}`: {error:#}");
    }
    #[rustfmt::skip]
    let required_paths: [(_, &[_]); 10] = [
        ("log", &["relocated prepares", "prepares with two copies", "dropped tombstones", "dropped decisions", "torn tails"]),
        ("log", &["live lists of head segments", "dropped live lists"]),
        ("engine", &["checkpoints", "index sweeps", "cleaner lookups", "cleaned segments", "lock waits", "escrow waits", "whole-row conflicts", "rebuilds", "index repairs"]),
        ("process", &["stopped during recovery", "with a full disk"]),
        ("crash", &["power loss", "process only"]),
        ("crash in", &[
            "Create head.segment", "Write head.segment", "Sync head.segment", "Rename head.segment", "Remove head.segment",
            "Write sealed.segment", "Sync sealed.segment", "Remove sealed.segment", "Rename manifest", "SyncDirectory log",
            "Write table", "Sync table", "Remove table", "Rename checkpoint", "SyncDirectory index",
        ]),
        ("error in", &["Write head.segment", "Sync head.segment", "Sync sealed.segment", "Sync table", "Sync manifest.tmp"]),
        ("error in", &["Open checkpoint", "Read checkpoint", "Open head.segment", "Read head.segment", "Read sealed.segment", "Read table"]),
        ("log damage", &["served after a misplaced block", "refused after a misplaced block", "refused after an erased end"]),
        ("reply", &[
            "dropped", "ERROR_CODE_LOCK_CONFLICT", "ERROR_CODE_STORAGE_FULL", "ERROR_CODE_CONDITION_FAILED",
            "ERROR_CODE_UNKNOWN_XID", "ERROR_CODE_DUPLICATE_XID", "ERROR_CODE_ALREADY_DECIDED", "ERROR_CODE_INVALID_STATE",
            "ERROR_CODE_OUTCOME_RELEASED", "ERROR_CODE_INVALID_ARGUMENT",
        ]),
    ];
    for (category, names) in required_paths {
        for name in names {
            assert!(
                report.coverage.get_count(category, name) > 0,
                "no run reached {category}: {name}\n{}",
                report.coverage
            );
        }
    }
}

/// Reaches batches, records and cleaner outputs that are split because of their size.
#[test]
fn promises_hold_with_values_of_megabytes() {
    for seed in 0..get_seed_count(2) {
        let mut world = World::new(seed);
        world.workload.max_value_length = 3 << 20;
        world.options.segment_size = 4 << 20;
        world.run_random_schedules().unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn seed_determines_every_count_and_every_byte_on_disk() {
    let run_seed = |seed| {
        let mut world = World::new(seed);
        world.run_random_schedules().unwrap();
        let files: Vec<_> = world
            .disk
            .list_files(DATA_DIRECTORY)
            .into_iter()
            .map(|path| (world.disk.read_file(&path), path))
            .collect();
        (world.coverage, files)
    };
    for seed in 0..20 {
        let on_other_thread = std::thread::spawn(move || run_seed(seed));
        assert!(run_seed(seed) == on_other_thread.join().unwrap(), "seed {seed} is not deterministic");
    }
}

/// These seeds fail the first read of a new table of heuristic decisions, and later truncate it.
#[test]
fn a_read_error_does_not_remove_a_table_copy_from_the_checkpoint() {
    for seed in [1260091, 3370039] {
        crate::group::run_campaign(Topology::SingleNode, "", seed..seed + 1);
    }
}
