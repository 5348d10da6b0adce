//! The quick, fixed set of schedules with mirrors and backups.

use std::ops::Range;

use xalog_simulation::{Campaign, Topology, World, coverage::Coverage};

/// `flag` selects `topology` on the command line.
pub fn run_campaign(topology: Topology, flag: &str, seeds: Range<u64>) -> Coverage {
    let campaign = Campaign {
        seeds,
        thread_count: 4,
        max_schedule_count: u64::MAX,
        max_violation_count: 1,
        is_traced: false,
        topology,
    };
    let report = campaign.run_seeds(|_| ());
    if let Some((seed, error)) = report.violations.first() {
        panic!("repeat with `cargo run -p xalog-simulation -- {flag} --trace {seed}`: {error:#}");
    }
    report.coverage
}

#[test]
fn promises_hold_when_disks_are_lost_and_nodes_are_replaced() {
    // A replaced node finds an empty mirror for only about one seed in 60.
    let coverage = run_campaign(Topology::Mirrored, "--mirrored", 0..560);
    #[rustfmt::skip]
    let required_events = [
        "the node returns old", "the node returns empty", "the node returns damaged", "the node returns from a backup",
        "a mirror returns old", "a mirror returns empty", "a mirror returns damaged", "a mirror is destroyed",
        "a mirror is cut off", "a mirror is promoted", "a mirror is dropped", "a mirror is added to a running node",
        "a running node is replaced", "a replaced node finds an empty mirror", "a mirror is verified",
        "a backup is verified", "a backup is interrupted", "a mirror's volume is full",
        "the last mirror is replaced", "two histories acknowledge records", "a start refuses two histories",
        "a replaced node finds an old mirror", "a replaced node restarts beside an old mirror",
        "a start waits for a lost copy",
    ];
    for name in required_events {
        assert!(coverage.get_count("mirroring", name) > 0, "in no run {name}\n{}", coverage);
    }
}

#[test]
fn seed_determines_every_count_with_mirrors() {
    let run_seed = |seed| {
        let mut world = World::new(seed);
        world.run_mirrored_schedules().unwrap();
        world.coverage
    };
    for seed in 0..8 {
        let on_other_thread = std::thread::spawn(move || run_seed(seed));
        assert!(run_seed(seed) == on_other_thread.join().unwrap(), "seed {seed} is not deterministic");
    }
}
