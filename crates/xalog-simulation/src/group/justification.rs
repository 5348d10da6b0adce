//! Which refusals and failures the injected faults justify. Any other is a violation.

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    future::poll_fn,
    task::Poll,
    time::Duration,
};

use tokio::time::{Instant, interval};
use xalog_engine::Engine;
use xalog_platform::simulated_disk::SimulatedDisk;
use xalog_proto::ErrorCode;
use xalog_replication::control::{MemberPhase, VotingRole};

use super::{
    POLL_INTERVAL,
    cluster::{Group, format_address},
    faults::Fault,
    network::Network,
};
use crate::{DATA_DIRECTORY, Process};

/// A throttled request is refused after 2 s. The throttle may begin a little before the log stalls.
const MIN_OVERLOADING_STALL: Duration = Duration::from_secs(1);
/// After such a stall, requests are refused at once until the checkpoint that waited for it is published.
const MAX_OVERLOAD_AFTER_STALL: Duration = Duration::from_millis(250);
/// From the end of the faults until the followers confirm records again.
const MAX_RECONNECTION_DELAY: Duration = Duration::from_secs(1);
/// From the enlargement of a follower's volume until the leader has its report.
const MAX_SPACE_REPORT_DELAY: Duration = Duration::from_secs(5);
/// One interval each of the leader's monitor and of its allocator, and the time in which a refusal is checked.
const MAX_SPACE_UPDATE_DELAY: Duration = Duration::from_millis(300);

struct FaultRecord {
    fault: Fault,
    address: String,
    end_time: Option<Instant>,
}

#[derive(Default)]
pub struct FaultHistory {
    records: Vec<FaultRecord>,
    /// The members that may have a damaged table. It outlasts the end of the faults, until a read finds it.
    table_damage_addresses: BTreeSet<String>,
    /// The contents of each table that a fault has damaged.
    pub damaged_tables: BTreeSet<Vec<u8>>,
    /// Those that a leader had when its repair had failed. Only such a leader sends its tables unverified.
    unverified_tables: BTreeSet<Vec<u8>>,
}

fn read_tables(disk: &SimulatedDisk) -> impl Iterator<Item = Vec<u8>> {
    let paths = disk.list_files(DATA_DIRECTORY).into_iter();
    paths.filter(|path| path.extension() == Some("table".as_ref())).map(|path| disk.read_file(path))
}

impl FaultHistory {
    pub fn record_fault(&mut self, fault: Fault, index: usize) {
        self.table_damage_addresses.extend((fault == Fault::DamageTables).then(|| format_address(index)));
        self.records.push(FaultRecord { fault, address: format_address(index), end_time: None });
    }

    pub fn end_faults(&mut self) {
        for record in &mut self.records {
            record.end_time.get_or_insert_with(Instant::now);
        }
    }

    /// The faults that are active, or that ended at most `max_age` ago.
    fn list_recent_faults(&self, max_age: Duration) -> impl Iterator<Item = &FaultRecord> {
        let now = Instant::now();
        self.records
            .iter()
            .rev()
            .take_while(move |record| record.end_time.is_none_or(|time| now - time <= max_age))
    }

    fn record_failed_repair(&mut self, disk: &SimulatedDisk) {
        self.unverified_tables.extend(read_tables(disk).filter(|table| self.damaged_tables.contains(table)));
    }

    /// Notes the member at `address` if its `disk` has received a damaged table that no receiver verifies. A voter
    /// cannot repair a table, so the winner of an election adopts it as it is.
    pub fn record_received_damage(&mut self, address: &str, disk: &SimulatedDisk, network: &Network) {
        let is_damaged_source =
            |(sender, source): &(String, String)| sender == address && self.has_table_damage(source);
        let has_adopted = network.0.lock().file_set_requests.iter().any(is_damaged_source);
        let tables = if has_adopted { &self.damaged_tables } else { &self.unverified_tables };
        if !tables.is_empty()
            && !self.has_table_damage(address)
            && read_tables(disk).any(|table| tables.contains(&table))
        {
            self.table_damage_addresses.insert(address.into());
        }
    }

    fn has_table_damage(&self, address: &str) -> bool {
        self.table_damage_addresses.contains(address)
    }
}

/// Samples of the log's end that are not durable yet, each with its time.
#[derive(Default)]
struct PendingRecords(VecDeque<(u64, Instant)>);

impl PendingRecords {
    fn measure_oldest_age(&mut self, engine: &Engine, now: Instant) -> Duration {
        let durable_sequence = engine.get_durable_sequence();
        self.0.push_back((engine.get_log().get_end_position().sequence, now));
        self.0.drain(..self.0.partition_point(|&(sequence, _)| sequence <= durable_sequence));
        self.0.front().map_or(Duration::ZERO, |&(_, sample_time)| now - sample_time)
    }
}

impl Group {
    /// Whether a volume was filled, and no write quorum of the leader and counting followers has space.
    fn may_lack_space(&self, leader_address: &str) -> bool {
        let faults = self.fault_history.list_recent_faults(MAX_SPACE_REPORT_DELAY);
        let filled_addresses = Vec::from_iter(
            faults.filter(|record| record.fault == Fault::FillVolume).map(|record| record.address.as_str()),
        );
        if filled_addresses.is_empty() {
            return false;
        }
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let Some(leader) = processes.find(|process| process.host.name == leader_address) else {
            return false;
        };
        let mut voters = leader.member.list_members().members;
        voters.retain(|member| member.role() != VotingRole::Learner);
        let required_follower_count = voters.len() / 2;
        voters.retain(|member| {
            member.phase() == MemberPhase::Counting && !filled_addresses.contains(&member.address.as_str())
        });
        filled_addresses.contains(&leader_address) || voters.len() < required_follower_count
    }

    /// Whether a stalled log, a fault of the leader or message loss has overlapped a backup that took `duration`.
    pub fn may_interrupt_backup(&self, leader_address: &str, duration: Duration) -> bool {
        use Fault::{DamageBatch, FailDiskOperation, FillVolume, LoseMessages, Pause, StallSync};
        self.last_stall_time.is_some_and(|time| time.elapsed() <= duration)
            || self.fault_history.has_table_damage(leader_address)
            || self.fault_history.list_recent_faults(duration).any(|record| match record.fault {
                LoseMessages => true,
                DamageBatch | FailDiskOperation | FillVolume | Pause | StallSync => {
                    record.address == leader_address
                }
                _ => false,
            })
    }
}

/// Runs at each poll of its task, so it must be polled before the clients that check replies.
pub async fn update_tolerated_codes(
    group: &RefCell<Group>,
    process: &Process<'_>,
    address: &str,
) -> Infallible {
    let (mut pending_records, mut timer) = (PendingRecords::default(), interval(POLL_INTERVAL));
    let (mut overload_end_time, mut storage_full_end_time) = (Instant::now(), Instant::now());
    let network = group.borrow().network.clone();
    group.borrow_mut().fault_history.record_received_damage(address, &process.disk, &network);
    poll_fn(|context| {
        while timer.poll_tick(context).is_ready() {}
        let (mut group, now) = (group.borrow_mut(), Instant::now());
        if pending_records.measure_oldest_age(&process.engine, now) >= MIN_OVERLOADING_STALL {
            overload_end_time = now + MAX_OVERLOAD_AFTER_STALL;
        }
        if group.may_lack_space(address) {
            storage_full_end_time = now + MAX_SPACE_UPDATE_DELAY;
        }
        let has_faults = |max_age| group.fault_history.list_recent_faults(max_age).next().is_some();
        let is_stalled = now < overload_end_time && has_faults(MAX_RECONNECTION_DELAY);
        let is_full = now < storage_full_end_time && has_faults(MAX_SPACE_REPORT_DELAY);
        if is_stalled {
            group.last_stall_time = Some(now);
        }
        if process.engine.has_index_repair_failed() {
            group.fault_history.record_failed_repair(&process.disk);
        }
        let model = &mut *process.model.borrow_mut();
        model.tolerates_table_repair = group.fault_history.has_table_damage(address);
        let codes = &mut model.tolerated_codes;
        codes.retain(|code| !matches!(code, ErrorCode::Overloaded | ErrorCode::StorageFull));
        codes.extend(is_stalled.then_some(ErrorCode::Overloaded));
        codes.extend(is_full.then_some(ErrorCode::StorageFull));
        Poll::Pending
    })
    .await
}
