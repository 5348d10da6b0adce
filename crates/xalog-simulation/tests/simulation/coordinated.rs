//! The quick, fixed set of schedules for marked transactions.

use xalog_simulation::{World, coverage::Coverage};

use crate::script::get_seed_count;

fn run_seed(seed: u64) -> Coverage {
    let mut world = World::new(seed);
    if let Err(error) = world.run_coordinated_schedules() {
        panic!("repeat with `cargo run -p xalog-simulation -- --coordinated --trace {seed}`: {error:#}");
    }
    world.coverage
}

#[test]
fn bookings_are_atomic_and_resolved_without_their_owner() {
    let mut coverage = Coverage::default();
    (0..get_seed_count(80)).for_each(|seed| coverage.merge_counts(&run_seed(seed)));
    for name in [
        "the owner has every vote",
        "a refusal excludes a vote",
        "the owner's rollback succeeds",
        "the owner's rollback is too late",
        "the owner restarts with its log old",
        "the owner restarts with its log lost",
        "the owner's recovery finds commit",
        "a resolver finds commit",
        "a resolver finds rollback",
        "an operator decides a branch",
        "a manager decides commit",
        "a manager decides rollback",
        "a manager repeats a prepare",
        "an expiry leaves a vote in doubt",
    ] {
        assert!(coverage.get_count("coordination", name) > 0, "in no run {name}\n{coverage}");
    }
}

#[test]
fn seed_determines_every_count_with_a_coordinator() {
    for seed in 0..3 {
        assert_eq!(run_seed(seed), std::thread::spawn(move || run_seed(seed)).join().unwrap());
    }
}
