//! The machines around the node, and the faults that hit them.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use xalog_log::{LogTip, SegmentId, StoreId, batch::BATCH_HEADER_SIZE};
use xalog_platform::{
    scheduler::Scheduler,
    simulated_disk::{Fault, FaultEffect, SimulatedDisk},
    simulated_scheduler::Delays,
};
use xalog_replication::{Mirror, MirrorError};

use super::network::{Host, Network};
use crate::{DATA_DIRECTORY, coverage::Coverage, workload::choose_one, world::has_file};

pub const LOG_DIRECTORY: &str = "/data/log";

const UNLIMITED_CAPACITY: u64 = 1 << 40;

/// Returns `None` if its segment is missing.
fn read_last_batch(disk: &SimulatedDisk, LogTip { last_batch, next_batch, .. }: LogTip) -> Option<Vec<u8>> {
    let name = last_batch.segment.to_string();
    let mut bytes = has_file(disk, &name).then(|| disk.read_file(Path::new(LOG_DIRECTORY).join(&name)))?;
    if next_batch.segment == last_batch.segment {
        bytes.truncate(next_batch.offset as usize);
    }
    Some(bytes.split_off(last_batch.offset as usize))
}

pub struct MirrorMachine {
    pub address: String,
    pub disk: SimulatedDisk,
    /// Earlier states of its disk.
    pub images: Vec<SimulatedDisk>,
    pub host: Option<Host>,
    /// It has counted, and lost nothing since. The node then needs no decision to fill another mirror.
    pub is_witness: bool,
    /// Its disk is an earlier image, whose last batch the store may have discarded.
    pub is_rolled_back: bool,
    /// Its log was damaged while it was the only mirror. Its promise and its last batch are intact, so the node
    /// must repair it.
    pub needs_repair: bool,
    /// It stays down for this many more ticks.
    downtime: u32,
    /// [`Self::has_deleted_tables`] for the processes before `host`.
    had_deleted_tables: bool,
}

impl MirrorMachine {
    /// Whether one of its processes has deleted tables of its checkpoint to free space.
    pub fn has_deleted_tables(&self) -> bool {
        let has_visited =
            |host: &Host| host.scheduler.get_visit_counts().contains_key("mirror.before_table_deletion");
        self.had_deleted_tables || self.host.as_ref().is_some_and(has_visited)
    }

    fn set_host(&mut self, host: Option<Host>) {
        (self.had_deleted_tables, self.host) = (self.has_deleted_tables(), host);
    }
}

pub struct Deployment {
    /// The mirrors that the operator wants the store to have.
    pub mirrors: Vec<MirrorMachine>,
    pub store_id: Option<StoreId>,
    /// Earlier states of the node's disk, each with a `mirror_change_count` that its membership reflects.
    pub node_images: Vec<(SimulatedDisk, usize)>,
    /// That count, if the node's disk is such an image.
    pub node_image_change_count: Option<usize>,
    /// How many mirrors have been added or promoted, or have lost data, and how often the node has lost its disk.
    pub mirror_change_count: usize,
    /// Its value when all mirrors last counted.
    settled_change_count: usize,
    pub backup_disk: SimulatedDisk,
    pub has_backup: bool,
    /// No copy has lost data since all mirrors last counted, so any one copy may now be lost.
    pub is_redundant: bool,
    /// A copy may have damage that only scrubbing finds.
    pub has_latent_damage: bool,
    /// The mirrors whose volumes have been filled in this round.
    pub filled_addresses: Vec<String>,
    /// A discard has ended the redundancy in this round. The other mirror must have every record.
    pub has_discarded_copy: bool,
    /// The last record that a node has made durable.
    pub acknowledged_sequence: u64,
    pub random: SmallRng,
    pub coverage: Coverage,
    pub is_traced: bool,
    delays: Delays,
    machine_count: usize,
}

impl Deployment {
    pub const TICK: Duration = Duration::from_millis(25);

    pub fn new(seed: u64, delays: Delays, is_traced: bool) -> Self {
        Self {
            mirrors: Vec::new(),
            store_id: None,
            node_images: Vec::new(),
            node_image_change_count: None,
            mirror_change_count: 0,
            settled_change_count: 0,
            backup_disk: SimulatedDisk::new(seed),
            has_backup: false,
            is_redundant: false,
            has_latent_damage: false,
            filled_addresses: Vec::new(),
            has_discarded_copy: false,
            acknowledged_sequence: 0,
            random: SmallRng::seed_from_u64(seed),
            coverage: Coverage::default(),
            is_traced,
            delays,
            machine_count: 0,
        }
    }

    pub fn record_event(&mut self, name: &str) {
        self.coverage.add_count("mirroring", name, 1);
        if self.is_traced {
            eprintln!("--- {name}; mirrors {:?}", self.list_addresses());
        }
    }

    pub fn create_disk(&mut self) -> SimulatedDisk {
        SimulatedDisk::new(self.random.random())
    }

    pub fn start_host(&mut self, name: &str, disk: &SimulatedDisk) -> Host {
        Host::start(name, disk, self.random.random(), self.delays)
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.mirrors.iter().map(|machine| machine.address.clone()).collect()
    }

    pub fn add_mirror(&mut self) {
        self.machine_count += 1;
        self.mirror_change_count += 1;
        let (address, disk) = (format!("mirror-{}", self.machine_count), self.create_disk());
        self.mirrors.push(MirrorMachine {
            address,
            disk,
            images: Vec::new(),
            host: None,
            is_witness: false,
            is_rolled_back: false,
            needs_repair: false,
            downtime: 0,
            had_deleted_tables: false,
        });
        self.is_redundant = false;
    }

    pub fn add_node_image(&mut self, disk: SimulatedDisk) {
        self.node_images.push((disk, self.node_image_change_count.unwrap_or(self.settled_change_count)));
    }

    /// Whether the node's disk is old, and the membership may have changed or another disk has served since.
    pub fn has_unverifiable_node_tail(&self) -> bool {
        self.node_image_change_count.is_some_and(|count| count < self.mirror_change_count)
    }

    pub fn record_redundancy(&mut self) {
        (self.is_redundant, self.has_latent_damage) = (!self.mirrors.is_empty(), false);
        (self.node_image_change_count, self.settled_change_count) = (None, self.mirror_change_count);
        for machine in &mut self.mirrors {
            (machine.is_witness, machine.is_rolled_back, machine.needs_repair) = (true, false, false);
        }
        self.record_event("all mirrors have caught up");
    }

    /// Does what `message` asks for, if it reports a second history on a mirror that was rolled back.
    pub fn discard_diverged_mirror(&mut self, message: &str) -> bool {
        let is_diverged = |machine: &MirrorMachine| {
            machine.is_rolled_back && message.contains(&format!("{} has records that", machine.address))
        };
        let Some(index) = self.mirrors.iter().position(is_diverged) else { return false };
        self.empty_mirror(index);
        self.record_event("a diverged mirror is emptied");
        true
    }

    pub fn crash_disk(&mut self, disk: &SimulatedDisk) {
        disk.take_injected_faults().iter().for_each(|fault| self.coverage.add_fault(fault));
        if self.random.random() { disk.lose_power() } else { disk.crash_process() }
    }

    /// The tasks of the process stay, but reach neither the disk nor the network.
    pub fn stop_mirror(&mut self, index: usize) {
        self.mirrors[index].set_host(None);
        self.mirrors[index].disk.set_capacity(UNLIMITED_CAPACITY);
        self.crash_disk(&self.mirrors[index].disk.clone());
    }

    pub fn choose_fault(&mut self) -> Fault {
        let random = &mut self.random;
        let effect = if random.random_bool(0.8) { FaultEffect::Crash } else { FaultEffect::Error };
        let path_substring = choose_one(
            random,
            &["", "", "", "head", "manifest", "replica", "install", "group", "staged", "partial"],
        );
        let max_skip_count = if path_substring.is_empty() { choose_one(random, &[20, 200]) } else { 8 };
        Fault { effect, kind: None, path_substring, skip_count: random.random_range(0..max_skip_count) }
    }

    /// Does what a supervisor does, once for each tick.
    pub fn restart_mirrors(&mut self, network: &Network) -> Result<()> {
        for index in 0..self.mirrors.len() {
            let machine = &mut self.mirrors[index];
            machine.downtime = machine.downtime.saturating_sub(1);
            match &machine.host {
                Some(host) if !host.is_alive() => self.stop_mirror(index),
                None if machine.downtime == 0 => self.start_mirror(index, network)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn start_mirror(&mut self, index: usize, network: &Network) -> Result<()> {
        let (address, disk) = (self.mirrors[index].address.clone(), self.mirrors[index].disk.clone());
        let host = self.start_host(&address, &disk);
        match Mirror::open(&host.environment, Path::new(DATA_DIRECTORY)) {
            Ok(mirror) => {
                // The node would repair it, which would hide a fault in the mirror's recovery.
                let is_damaged = has_file(&disk, "identity") && mirror.get_status().tip.is_none();
                let is_discarded =
                    disk.list_files(LOG_DIRECTORY).iter().any(|path| path.ends_with("incomplete"));
                ensure!(
                    self.has_latent_damage || is_discarded || !is_damaged,
                    "a crash has damaged {address}"
                );
                network.0.lock().listeners.insert(address, (host.clone(), mirror.connect()));
                let process = host.clone();
                host.scheduler.spawn_worker(
                    "main",
                    Box::pin(async move {
                        tokio::select! {
                            biased;
                            () = process.wait_for_crash() => {}
                            _ = mirror.run_until_failure() => if process.is_alive() { process.disk.crash_process() },
                        }
                    }),
                );
                self.mirrors[index].set_host(Some(host));
            }
            Err(error) => {
                let is_full = matches!(&error, MirrorError::Store(error) if error.is_storage_full());
                ensure!(
                    is_full || !disk.take_injected_faults().is_empty(),
                    "{address} cannot start: {error}"
                );
                self.crash_disk(&disk);
            }
        }
        Ok(())
    }

    /// Damages or deletes a file in `log/`. A segment qualifies only if all `other_disks` have it.
    pub fn damage_log(
        &mut self,
        disk: &SimulatedDisk,
        other_disks: &[SimulatedDisk],
        names: &[&str],
    ) -> Result<()> {
        let read_header = |disk: &SimulatedDisk, path: &Path| {
            let exists = disk.list_files(LOG_DIRECTORY).iter().any(|listed| listed == path);
            exists.then(|| disk.read_file(path).into_iter().take(BATCH_HEADER_SIZE).collect::<Vec<u8>>())
        };
        let mut paths = disk.list_files(LOG_DIRECTORY);
        paths.retain(|path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_segment = SegmentId::from_file_name(&name).is_some() && !disk.read_file(path).is_empty();
            names.contains(&&*name)
                || (is_segment
                    && other_disks.iter().all(|other| read_header(other, path) == read_header(disk, path)))
        });
        let path = paths.choose(&mut self.random).context("the log has no files")?;
        if self.is_traced {
            eprintln!("--- damaging {path:?}");
        }
        if self.random.random_bool(0.25) {
            disk.delete_file(path);
        } else {
            // Most bytes of a block are padding.
            let length = disk.read_file(path).len() as u64;
            let block_start = self.random.random_range(0..length) / 4096 * 4096;
            disk.flip_bit(
                path,
                (block_start + self.random.random_range(0..160)) % length,
                self.random.random_range(0..8),
            );
        }
        (self.is_redundant, self.has_latent_damage) = (false, true);
        Ok(())
    }

    pub fn empty_mirror(&mut self, index: usize) {
        self.stop_mirror(index);
        self.mirror_change_count += 1;
        (self.mirrors[index].disk, self.is_redundant) = (self.create_disk(), false);
        (self.mirrors[index].is_witness, self.mirrors[index].needs_repair) = (false, false);
    }

    pub fn read_mirror_tip(&mut self, disk: &SimulatedDisk) -> Result<Option<LogTip>> {
        let copy = disk.fork(self.random.random());
        copy.crash_process();
        copy.set_capacity(UNLIMITED_CAPACITY);
        Ok(Mirror::open(&self.start_host("inspect", &copy).environment, Path::new(DATA_DIRECTORY))?
            .get_status()
            .tip)
    }

    /// Whether a mirror can show that the node has no successor. One that is starting does not know which mirror
    /// confirmed a record, and so needs one that has them all.
    pub fn has_witness(&mut self, is_node_starting: bool) -> Result<bool> {
        for index in 0..self.mirrors.len() {
            let MirrorMachine { is_witness, needs_repair, ref disk, .. } = self.mirrors[index];
            let disk = disk.clone();
            let mut has_all_records = || -> Result<bool> {
                Ok(self.read_mirror_tip(&disk)?.is_some_and(|tip| tip.sequence >= self.acknowledged_sequence))
            };
            if needs_repair || (is_witness && (!is_node_starting || has_all_records()?)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes data from one mirror, as the failure model permits only in a redundant store.
    fn lose_mirror_data(&mut self, index: usize) -> Result<()> {
        self.stop_mirror(index);
        self.mirrors[index].is_witness = false;
        self.mirror_change_count += 1;
        let image = self.mirrors[index].images.choose(&mut self.random).cloned();
        let event = match (self.random.random_range(0..4), image) {
            (0, Some(image)) => {
                self.mirrors[index].disk = image.fork(self.random.random());
                self.mirrors[index].is_rolled_back = true;
                "a mirror returns old"
            }
            (1, _) => {
                let disk = self.mirrors[index].disk.clone();
                let tip = self.read_mirror_tip(&disk)?.context("a mirror that counts has no tip")?;
                let last_batch = read_last_batch(&disk, tip);
                self.damage_log(&disk, &[], &["manifest", "identity", "replica", "replica.copy"])?;
                self.mirrors[index].needs_repair =
                    self.mirrors.len() == 1 && read_last_batch(&disk, tip) == last_batch;
                "a mirror returns damaged"
            }
            (2, _) => {
                self.mirrors.remove(index);
                if self.mirrors.is_empty() || self.random.random() {
                    self.add_mirror();
                }
                "a mirror is destroyed"
            }
            _ => {
                self.empty_mirror(index);
                "a mirror returns empty"
            }
        };
        self.is_redundant = false;
        self.record_event(event);
        Ok(())
    }

    /// A discarded copy counts as the one loss that a redundant store tolerates.
    pub fn record_discards(&mut self, network: &Network) -> Result<()> {
        for address in std::mem::take(&mut network.0.lock().discard_addresses) {
            if self.is_redundant {
                ensure!(self.mirrors.len() > 1, "the node discarded the copy of its only mirror, {address}");
                (self.is_redundant, self.has_discarded_copy) = (false, true);
            }
            self.mirrors.iter_mut().for_each(|machine| machine.is_witness &= machine.address != address);
            self.record_event("a mirror discards its copy");
        }
        Ok(())
    }

    /// One fault, or the end of one.
    pub fn inject_fault(&mut self, network: &Network, node_name: &str) -> Result<()> {
        let Some(last_index) = self.mirrors.len().checked_sub(1) else { return Ok(()) };
        let index = self.random.random_range(0..=last_index);
        let address = self.mirrors[index].address.clone();
        match self.random.random_range(0..13) {
            0 | 1 => {
                self.stop_mirror(index);
                self.mirrors[index].downtime = choose_one(&mut self.random, &[0, 4, 40]);
                self.record_event("a mirror crashes");
            }
            2 | 3 => self.mirrors[index].disk.clone().schedule_fault(self.choose_fault()),
            4 => {
                network.0.lock().cut_links.insert((node_name.into(), address));
                self.record_event("a mirror is cut off");
            }
            5 => drop(
                network.0.lock().max_delays_ms.insert(address, choose_one(&mut self.random, &[0, 1, 10, 60])),
            ),
            6 => network.0.lock().loss_probability = choose_one(&mut self.random, &[0.0, 0.01, 0.05]),
            7 | 9 if self.is_redundant => self.lose_mirror_data(index)?,
            10 if self.random.random_bool(0.3) => {
                let (disk, reserve_path) =
                    (&self.mirrors[index].disk, Path::new(DATA_DIRECTORY).join("reserve"));
                // Otherwise the mirror's writes would hardly ever fail.
                if self.random.random_bool(0.7) && disk.list_files(DATA_DIRECTORY).contains(&reserve_path) {
                    disk.delete_file(reserve_path);
                }
                disk.set_capacity(
                    disk.get_used_bytes() + choose_one(&mut self.random, &[0, 4 << 10, 40 << 10]),
                );
                self.filled_addresses.push(address);
                self.record_event("a mirror's volume is full");
            }
            11 => self.mirrors[index].disk.set_capacity(UNLIMITED_CAPACITY),
            8 if self.mirrors.len() == 1 && self.random.random_bool(0.2) => {
                self.add_mirror();
                self.record_event("a second mirror starts");
            }
            _ => network.0.lock().cut_links.retain(|(sender, _)| sender != node_name),
        }
        Ok(())
    }

    pub fn end_faults(&mut self, network: &Network, node_name: &str) {
        let state = &mut *network.0.lock();
        state.cut_links.retain(|(sender, _)| sender != node_name);
        (state.loss_probability, state.max_delays_ms) = Default::default();
        for machine in &mut self.mirrors {
            machine.disk.cancel_faults();
            machine.disk.set_capacity(UNLIMITED_CAPACITY);
            machine.downtime = 0;
        }
    }
}
