//! Runs many seeds in parallel.

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Mutex,
};

use anyhow::{Error, anyhow};

use crate::{coverage::Coverage, world::World};

#[derive(Default)]
pub struct Report {
    pub coverage: Coverage,
    /// By seed.
    pub violations: Vec<(u64, Error)>,
}

impl Report {
    pub fn get_schedule_count(&self) -> u64 {
        self.coverage.get_count("total", "crash schedules")
    }
}

#[derive(Clone, Copy)]
pub enum Topology {
    SingleNode,
    /// One to five voters, with learners and backups.
    Group,
    /// Several nodes, the owner of one-sync transactions, and resolvers.
    Coordinated,
    /// `SingleNode` for an even seed and `Coordinated` for an odd one, with a client that reads snapshots.
    Snapshots,
    /// `Group`, with a consumer of the change feed.
    Feed,
}

pub struct Campaign {
    pub seeds: Range<u64>,
    pub thread_count: usize,
    /// No further seed starts once this many schedules are verified.
    pub max_schedule_count: u64,
    pub max_violation_count: usize,
    pub is_traced: bool,
    pub topology: Topology,
}

impl Campaign {
    /// Calls `report_progress` after each seed.
    pub fn run_seeds(&self, report_progress: impl Fn(&Report) + Sync) -> Report {
        let state = Mutex::new((self.seeds.clone(), Report::default()));
        let lock_state = || state.lock().expect("no panic occurs under the mutex");
        let take_seed = || {
            let (seeds, report) = &mut *lock_state();
            let is_finished = report.get_schedule_count() >= self.max_schedule_count
                || report.violations.len() >= self.max_violation_count;
            seeds.next().filter(|_| !is_finished)
        };
        let run_worker = || {
            while let Some(seed) = take_seed() {
                let mut world = World::new(seed);
                world.is_traced = self.is_traced;
                let result = catch_unwind(AssertUnwindSafe(|| match self.topology {
                    Topology::SingleNode => world.run_schedules(seed),
                    Topology::Group => world.run_group_schedules(),
                    Topology::Coordinated => world.run_coordinated_schedules(),
                    Topology::Feed => world.run_feed_schedules(),
                    Topology::Snapshots => world.run_snapshot_schedules(seed),
                }));
                let report = &mut lock_state().1;
                report.coverage.merge_counts(&world.coverage);
                report.violations.extend(
                    result.unwrap_or_else(|_| Err(anyhow!("panic"))).err().map(|error| (seed, error)),
                );
                report_progress(report);
            }
        };
        std::thread::scope(|scope| (0..self.thread_count).for_each(|_| drop(scope.spawn(run_worker))));
        let mut report = std::mem::take(&mut lock_state().1);
        report.violations.sort_by_key(|(seed, _)| *seed);
        report
    }
}
