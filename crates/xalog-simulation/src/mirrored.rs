//! Schedules of a node with one or two mirrors and a backup: crashes, partitions, and disks that
//! come back old, empty or damaged. One copy at a time loses data, as `docs/replication.md` assumes.

mod deployment;
use crate::group::network;
mod operator_errors;
mod round;

use std::path::Path;

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use xalog_backup::restore_store;
use xalog_engine::StoreError;
use xalog_log::{IDENTITY_FILE_NAME, Identity, LogError, metadata_file};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_replication::{MirrorError, TransferProgress, accept_data_loss};

pub use self::round::probe_replaced_node;
use self::{
    deployment::{Deployment, LOG_DIRECTORY},
    operator_errors::OperatorSchedule,
    round::{Plan, Round, promote_random_mirror},
};
use crate::{DATA_DIRECTORY, World, catch_task_panics, model::Model, workload::choose_one};

const BACKUP_DIRECTORY: &str = "/backup";
const ROUND_COUNT: usize = 10;

fn run_simulated<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    catch_task_panics(|| build_runtime().block_on(work))?
}

/// Lets an engine open the copy on `disk` without its mirrors.
pub fn delete_replica_files(disk: &SimulatedDisk) {
    let paths = disk.list_files(LOG_DIRECTORY).into_iter();
    paths.filter(|path| path.file_stem() == Some("replica".as_ref())).for_each(|path| disk.delete_file(path));
}

/// Returns a copy of `backup_disk` that also has a restored data directory.
async fn restore_backup(deployment: &mut Deployment, backup_disk: &SimulatedDisk) -> Result<SimulatedDisk> {
    let disk = backup_disk.fork(deployment.random.random());
    let (environment, progress) =
        (deployment.start_host("restore", &disk).environment, TransferProgress::default());
    restore_store(&environment, Path::new(BACKUP_DIRECTORY), Path::new(DATA_DIRECTORY), &progress)
        .await
        .context("cannot restore")?;
    disk.lose_power();
    Ok(disk)
}

impl World {
    /// Takes data from the stopped node. `is_synchronized` says that the mirrors have its segments.
    async fn lose_node_data(&mut self, deployment: &mut Deployment, is_synchronized: bool) -> Result<()> {
        let image = deployment.node_images.choose(&mut self.random).cloned();
        let event = match (self.random.random_range(0..6), image) {
            (0, Some((image, mirror_change_count))) => {
                // This loss itself supersedes no record of the image.
                deployment.node_image_change_count = Some(mirror_change_count + 1);
                self.disk = image.fork(self.random.random());
                "the node returns old"
            }
            (1 | 2, _) if is_synchronized => {
                let disks: Vec<_> = deployment.mirrors.iter().map(|machine| machine.disk.clone()).collect();
                deployment.damage_log(
                    &self.disk,
                    &disks,
                    &["manifest", "identity", "replica", "replica.copy"],
                )?;
                "the node returns damaged"
            }
            (3, _) if deployment.has_backup => {
                self.disk = restore_backup(deployment, &deployment.backup_disk.clone()).await?;
                "the node returns from a backup"
            }
            (4, _) => {
                self.disk = promote_random_mirror(deployment)?;
                "the node is lost"
            }
            _ => {
                self.disk = deployment.create_disk();
                "the node returns empty"
            }
        };
        deployment.is_redundant = false;
        deployment.mirror_change_count += 1;
        deployment.record_event(event);
        Ok(())
    }

    /// Serves a copy by itself, and checks its whole state, also after a rebuild from its log.
    fn verify_copy(
        &mut self,
        deployment: &mut Deployment,
        disk: SimulatedDisk,
        model: Model,
        may_lack_tables: bool,
    ) -> Result<()> {
        run_simulated(async {
            Ok(accept_data_loss(
                &deployment.start_host("accept", &disk).environment,
                Path::new(DATA_DIRECTORY),
            )?)
        })?;
        delete_replica_files(&disk);
        let mut copy = self.fork(deployment.random.random());
        (copy.disk, copy.model, copy.may_lack_tables) = (disk, model, may_lack_tables);
        copy.model.tolerated_codes.clear();
        // The copy has lost nothing, and the model knows every decision.
        copy.options.trusts_rollbacks = true;
        copy.verify_recovery_and_rebuild()?;
        self.coverage.add_count("total", "crash schedules", 1);
        Ok(())
    }

    /// Of all mirrors, the one with the most recent log has every acknowledged record.
    fn verify_best_mirror(&mut self, deployment: &mut Deployment) -> Result<()> {
        let disks: Vec<_> =
            deployment.mirrors.iter().map(|machine| machine.disk.fork(self.random.random())).collect();
        let read_tips =
            async { disks.iter().map(|disk| deployment.read_mirror_tip(disk)).collect::<Result<Vec<_>>>() };
        let tips = run_simulated(read_tips)?;
        let copies =
            disks.into_iter().zip(deployment.mirrors.iter().map(|machine| machine.has_deleted_tables()));
        let (_, (disk, may_lack_tables)) =
            tips.into_iter().zip(copies).max_by_key(|(tip, _)| *tip).context("no mirror")?;
        deployment.record_event("a mirror is verified");
        self.verify_copy(deployment, disk, self.model.clone(), may_lack_tables)
    }

    /// A mirror would repair the node, which would hide a fault in an interrupted catch-up.
    fn check_node_undamaged(&mut self, deployment: &mut Deployment) -> Result<()> {
        let disk = self.disk.fork(self.random.random());
        run_simulated(async {
            match accept_data_loss(
                &deployment.start_host("inspect", &disk).environment,
                Path::new(DATA_DIRECTORY),
            ) {
                Err(MirrorError::Store(StoreError::Log(error @ LogError::Corrupted { .. }))) => {
                    Err(error).context("a crash has damaged the node")
                }
                _ => Ok(()),
            }
        })
    }

    fn choose_mirrored_plan(&mut self, deployment: &Deployment) -> Plan {
        let random = &mut self.random;
        // A damaged value is unreadable while no mirror answers.
        let permits_faults = !deployment.has_latent_damage;
        Plan {
            action_count: choose_one(random, &[0, 10, 40, 120]),
            fault_probability: if permits_faults { choose_one(random, &[0.0, 0.05, 0.3]) } else { 0.0 },
            has_node_fault: permits_faults && random.random_bool(0.35),
            passes_addresses: !deployment.is_redundant || random.random(),
            makes_backup: random.random_bool(0.3),
            has_failover: random.random_bool(0.25),
            waits_for_redundancy: random.random_bool(if deployment.is_redundant { 0.3 } else { 0.7 }),
        }
    }

    fn run_round(
        &mut self,
        deployment: &mut Deployment,
        is_first: bool,
        is_synchronized: &mut bool,
    ) -> Result<()> {
        if deployment.is_redundant && self.random.random_bool(0.5) {
            run_simulated(self.lose_node_data(deployment, *is_synchronized))?;
        }
        let mut plan = self.choose_mirrored_plan(deployment);
        // A store that starts without mirrors gets them while it runs.
        plan.passes_addresses &= !is_first || self.random.random();
        self.print_trace(format_args!("{plan:?}"));
        let count_catch_ups = |deployment: &Deployment| {
            deployment.coverage.get_count("mirroring", "all mirrors have caught up")
        };
        let catch_up_count = count_catch_ups(deployment);
        let backups = run_simulated(async {
            let round = Round::new(deployment, plan);
            round.run(self).await.map(|()| round.backups.take())
        })?;
        *is_synchronized = count_catch_ups(deployment) > catch_up_count;
        for (disk, mut model) in backups {
            deployment.record_event("a backup is verified");
            let disk = run_simulated(restore_backup(deployment, &disk))?;
            model.set_history_point(None);
            self.verify_copy(deployment, disk, model, false).context("in a backup")?;
        }
        if deployment.has_backup {
            run_simulated(restore_backup(deployment, &deployment.backup_disk.clone()))
                .context("after an interrupted backup")?;
        }
        if std::mem::take(&mut deployment.has_discarded_copy) || deployment.is_redundant {
            self.verify_best_mirror(deployment).context("in a mirror")?;
        }
        if !deployment.has_latent_damage {
            self.check_node_undamaged(deployment)?;
            deployment.add_node_image(self.disk.fork(self.random.random()));
            for machine in &mut deployment.mirrors {
                machine.images.push(machine.disk.fork(self.random.random()));
            }
        }
        Ok(())
    }

    pub fn run_mirrored_schedules(&mut self) -> Result<()> {
        self.coverage.add_count("total", "seeds", 1);
        let mut deployment = Deployment::new(self.random.random(), self.delays, self.is_traced);
        (0..self.random.random_range(1..=2)).for_each(|_| deployment.add_mirror());
        self.create_store()?;
        let identity_path = Path::new(LOG_DIRECTORY).join(IDENTITY_FILE_NAME);
        let identity: Identity = metadata_file::decode(&self.disk.read_file(&identity_path), &identity_path)?;
        deployment.store_id = Some(identity.store_id);
        let mut is_synchronized = false;
        let result = (0..ROUND_COUNT).try_for_each(|index| {
            self.run_round(&mut deployment, index == 0, &mut is_synchronized)
                .with_context(|| format!("round {index}"))
        });
        let result = result.and_then(|()| {
            run_simulated(OperatorSchedule::run_steps(&mut deployment, self.options.clone()))
                .context("with operator errors")
        });
        self.coverage.merge_counts(&deployment.coverage);
        result
    }
}
