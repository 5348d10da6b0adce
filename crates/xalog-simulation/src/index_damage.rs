//! Damage to index tables, which the node must repair without a stop, a rebuild or a wrong answer.

use std::{future::pending, time::Duration};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use xalog_platform::simulated_disk::SimulatedDisk;

use crate::{
    plan::{Plan, Stall},
    workload::choose_one,
    world::{DATA_DIRECTORY, World},
};

const REPAIR_POINTS: [&str; 3] = ["repair.after_plan", "repair.after_checkpoint", "repair.after_sort"];
const SCRUB_START_DELAY: Duration = Duration::from_secs(30);
/// The first scrubbing pass, and the repairs that it causes, end within this time.
const SCRUB_DURATION: Duration = Duration::from_secs(5);

/// Lets the scrubber of a new process find all damage to the index, and the node repair it.
pub async fn wait_for_scrubbing() {
    // The scrubber must first start its timer.
    sleep(Duration::from_millis(1)).await;
    tokio::time::advance(SCRUB_START_DELAY).await;
    sleep(SCRUB_DURATION).await;
}

#[derive(Clone, Copy, Debug)]
pub struct TableDamage {
    pub seed: u64,
    /// `None` damages the tables before the process starts.
    pub delay: Option<Duration>,
}

impl TableDamage {
    /// Returns the contents of the damaged tables that still exist.
    pub fn damage_tables(&self, disk: &SimulatedDisk) -> Vec<Vec<u8>> {
        let mut damaged_tables = Vec::new();
        let mut random = SmallRng::seed_from_u64(self.seed);
        let probability = choose_one(&mut random, &[0.2, 0.4, 1.0]);
        for path in disk.list_files(DATA_DIRECTORY) {
            let contents = disk.read_file(&path);
            if path.extension().is_some_and(|extension| extension == "table")
                && !contents.is_empty()
                && random.random_bool(probability)
            {
                let offset = random.random_range(0..contents.len());
                match random.random_range(0..5) {
                    0 => {
                        disk.delete_file(&path);
                        continue;
                    }
                    1 => disk.write_file(&path, &contents[..offset]),
                    _ => disk.flip_bit(&path, offset as u64, random.random_range(0..8)),
                }
                damaged_tables.push(disk.read_file(&path));
            }
        }
        damaged_tables
    }

    /// Never returns.
    pub async fn damage_after_delay<T>(damage: Option<Self>, disk: &SimulatedDisk) -> T {
        if let Some(damage @ Self { delay: Some(delay), .. }) = damage {
            sleep(delay).await;
            damage.damage_tables(disk);
        }
        pending().await
    }
}

impl World {
    /// Runs a process with damaged tables and random other faults, and then one that must finish the repair.
    pub(crate) fn verify_index_repair(&mut self) -> Result<()> {
        let random = &mut self.random;
        let delay = random.random::<bool>().then(|| Duration::from_millis(random.random_range(0..200)));
        let table_damage = Some(TableDamage { seed: random.random(), delay });
        let mut plan = Plan { table_damage, action_count: 120, ..Plan::choose_randomly(random) };
        if random.random_bool(0.6) {
            plan.stall = Some(Stall {
                point: choose_one(random, &REPAIR_POINTS),
                skip_count: 0,
                is_final: random.random_bool(0.2),
                ..Stall::choose_randomly(random)
            });
        }
        self.run_plan(&plan)?;
        self.choose_power_loss();
        self.run_process(async |process, workload| {
            wait_for_scrubbing().await;
            let damaged_count = process.engine.get_status().index.damaged_table_count;
            ensure!(damaged_count == 0, "{damaged_count} tables are still damaged after {SCRUB_DURATION:?}");
            process.check_rows(workload).await?;
            Ok(process.wait_for("cleaning", process.engine.clean_log()).await??)
        })?;
        self.verify_recovery_and_rebuild()
    }
}
