//! The quick, fixed set of schedules with a client that reads snapshots.

use xalog_simulation::{World, coverage::Coverage};

use crate::script::get_seed_count;

#[test]
fn snapshots_show_one_instant_and_whole_transactions() {
    let mut coverage = Coverage::default();
    for seed in 0..get_seed_count(40) {
        let mut world = World::new(seed);
        if let Err(error) = world.run_snapshot_schedules(seed) {
            panic!("repeat with `cargo run -p xalog-simulation -- --snapshots --trace {seed}`: {error:#}");
        }
        coverage.merge_counts(&world.coverage);
    }
    for (category, name) in [
        ("snapshot", "read after cleaning"),
        ("snapshot", "scan in log order"),
        ("snapshot", "refuses a vote of unknown age"),
        ("coordination", "a snapshot flags a key"),
        ("coordination", "a snapshot refuses a key"),
        ("coordination", "a snapshot's counter is checked"),
        ("coordination", "a commit precedes that of a branch which the snapshot shows"),
        ("coordination", "a restart ends a snapshot"),
    ] {
        assert!(coverage.get_count(category, name) > 0, "no run has {name:?}\n{coverage}");
    }
}
