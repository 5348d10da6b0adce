//! Incremental backups of the leader under load, which faults may interrupt.

use std::{cell::RefCell, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tokio::time::Instant;
use xalog_backup::{back_up_store, restore_store};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, build_runtime},
};
use xalog_proto::ErrorCode;
use xalog_replication::{TransferProgress, accept_data_loss};

use super::{cluster::Group, disk_faults::choose_disk_fault, network::Host};
use crate::{DATA_DIRECTORY, Process, World, model::Model};

const BACKUP_DIRECTORY: &str = "/backup";
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Also checks that the previous backup can be restored after an interruption.
pub async fn back_up_leader(group: &RefCell<Group>, process: &Process<'_>, address: &str) -> Result<()> {
    let (disk, progress) = (group.borrow().backup_disk.clone(), TransferProgress::default());
    // The end of a leadership may have cancelled the last run.
    disk.lose_power();
    disk.cancel_faults();
    disk.take_injected_faults();
    let host = group.borrow_mut().start_host("backup", &disk);
    if group.borrow_mut().random.random_bool(0.3) {
        disk.schedule_fault(choose_disk_fault(&mut group.borrow_mut().random));
    }
    process.model.borrow_mut().acknowledge_replies(process.engine.get_log().get_durable_sequence());
    let (transport, directory) =
        (group.borrow().network.create_transport(&host), Path::new(BACKUP_DIRECTORY));
    let start_time = Instant::now();
    let result =
        back_up_store(&host.environment, &*transport, address, CALL_TIMEOUT, directory, &progress).await;
    if let Err(error) = &result {
        // The next process can answer before the end of the leadership has cancelled this backup.
        let has_leader_crashed = process.disk.get_crash_count() != process.crash_count;
        ensure!(
            !disk.take_injected_faults().is_empty()
                || has_leader_crashed
                || group.borrow().may_interrupt_backup(address, start_time.elapsed()),
            "no fault justifies the failure of a backup: {error}"
        );
    }
    let event = if result.is_ok() { "a backup is verified" } else { "a backup is interrupted" };
    group.borrow_mut().coverage.add_count("group", event, 1);
    if result.is_err() && group.borrow().restored_backups.is_empty() {
        return Ok(());
    }
    disk.lose_power();
    disk.cancel_faults();
    let disk = disk.fork(group.borrow_mut().random.random());
    let (host, model) = (group.borrow_mut().start_host("restore", &disk), process.model.borrow().clone());
    let restore = restore_store(&host.environment, directory, Path::new(DATA_DIRECTORY), &progress);
    restore.await.with_context(|| format!("cannot restore after {event}"))?;
    disk.lose_power();
    group.borrow_mut().unused_backup = Some(disk.fork(0));
    group.borrow_mut().restored_backups.extend(result.ok().map(|_| (disk, model)));
    Ok(())
}

impl World {
    /// Serves the copy on `disk` by itself, and checks its whole state, also after a rebuild from its log.
    pub(super) fn verify_copy(&mut self, disk: SimulatedDisk, mut model: Model) -> Result<()> {
        let seed = self.random.random();
        build_runtime().block_on(async {
            accept_data_loss(
                &Host::start("operator", &disk, seed, Delays::NONE).environment,
                Path::new(DATA_DIRECTORY),
            )
        })?;
        super::delete_state_files(&disk);
        model.set_history_point(None);
        // A request is refused while its table is repaired.
        model.tolerated_codes =
            Vec::from_iter(model.may_have_damaged_tables.then_some(ErrorCode::Overloaded));
        let mut copy = self.fork(seed);
        (copy.disk, copy.model) = (disk, model);
        // The copy has lost nothing, and the model knows every decision.
        copy.options.trusts_rollbacks = true;
        copy.verify_recovery_and_rebuild()
    }
}
