//! The quick, fixed set of schedules with elections.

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
fn promises_hold_and_a_group_recovers_when_its_members_fail() {
    let coverage = run_campaign(Topology::Group, "--group", 0..100);
    #[rustfmt::skip]
    let required_events = [
        "RestoreImage", "EmptyDisk", "DamageDisk", "StallSync", "Pause", "CutOneWay", "FlapLink", "TransferLeadership",
        "Replace", "AddVoter", "AddLearner", "Remove", "DamageTables", "DamageBatch", "FillVolume", "all of 1 voters count",
        "all of 2 voters count", "all of 3 voters count", "all of 4 voters count", "all of 5 voters count",
        "a learner follows", "polls that find a demoted voter", "a backup is verified", "a backup is interrupted",
        "Shutdown", "StartCopy", "a token confirms a read", "a token confirms an uncommitted record",
        "a delayed token is confirmed",
    ];
    for name in required_events {
        assert!(coverage.get_count("group", name) > 0, "no run has the event {name:?}\n{coverage}");
    }
    assert!(coverage.get_count("group", "a leader serves") > 300, "too few elections\n{coverage}");
}

#[test]
fn seed_determines_every_count_of_a_group() {
    let run_seed = |seed| {
        let mut world = World::new(seed);
        world.run_group_schedules().unwrap();
        world.coverage
    };
    for seed in 0..8 {
        let on_other_thread = std::thread::spawn(move || run_seed(seed));
        assert!(run_seed(seed) == on_other_thread.join().unwrap(), "seed {seed} is not deterministic");
    }
}
