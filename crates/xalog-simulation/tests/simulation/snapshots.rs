//! The quick, fixed set of schedules with a client that reads snapshots.

use xalog_simulation::{World, coverage::Coverage};

use crate::script::get_seed_count;

#[test]
fn snapshots_show_one_instant_and_whole_transactions() {
    let required_events = [
        ("snapshot", "read after cleaning"),
        ("snapshot", "scan in log order"),
        ("coordination", "a snapshot flags a key"),
        ("coordination", "a snapshot refuses a key"),
        ("coordination", "a snapshot's counter is checked"),
        ("coordination", "a commit precedes that of a branch which the snapshot shows"),
        ("coordination", "a restart ends a snapshot"),
    ];
    let (mut coverage, min_seed_count) = (Coverage::default(), get_seed_count(40));
    // Any change of the node's I/O changes every schedule, so further seeds run while a rare event is missing.
    for seed in 0..5 * min_seed_count {
        let is_covered =
            required_events.iter().all(|(category, name)| coverage.get_count(category, name) > 0);
        if seed >= min_seed_count && is_covered {
            break;
        }
        let mut world = World::new(seed);
        if let Err(error) = world.run_snapshot_schedules(seed) {
            panic!("repeat with `cargo run -p xalog-simulation -- --snapshots --trace {seed}`: {error:#}");
        }
        coverage.merge_counts(&world.coverage);
    }
    for (category, name) in required_events {
        assert!(coverage.get_count(category, name) > 0, "no run has {name:?}\n{coverage}");
    }
}

/// Few seeds have a retention period, and few of their votes stay in doubt while it passes.
#[test]
fn snapshots_refuse_exactly_the_votes_from_before_an_expiry() {
    let mut coverage = Coverage::default();
    let worlds = (0..).step_by(2).map(|seed| (seed, World::new(seed)));
    for (seed, mut world) in worlds.filter(|(_, world)| world.options.outcome_retention.is_some()).take(24) {
        if let Err(error) = world.run_snapshot_schedules(seed) {
            panic!("repeat with `cargo run -p xalog-simulation -- --snapshots --trace {seed}`: {error:#}");
        }
        coverage.merge_counts(&world.coverage);
    }
    assert!(coverage.get_count("snapshot", "refuses a vote from before an expiry") > 0, "{coverage}");
}
