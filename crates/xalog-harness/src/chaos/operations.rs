//! Random operations that meet the preconditions of [`crate::history::checker`].

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_client::operation::{
    add, add_to_field, check, check_field, delete, get, get_for_update, get_ranges, increment, put, scan,
    scan_reverse, update, with_read_committed,
};
use xalog_proto::{FieldOperation, Operation};

use crate::history::checker::{FIELD_COUNT, FIELD_SIZE};

/// Few and skewed, so that transactions conflict and segments fill with garbage.
const HOT_KEY_COUNT: u32 = 400;
/// Rarely rewritten, so that the cleaner has to relocate their values and keep their tombstones.
const COLD_KEY_COUNT: u32 = 3000;
const COUNTER_COUNT: u32 = 50;
/// Few, so that each has several holders. Stalled branches hold only the first half, so the rest can be read.
const ESCROW_COUNTER_COUNT: u32 = 6;
const MAX_ESCROW_VALUE: i64 = 60;
/// As few as the escrow counters, for the same reason.
const FIELD_ROW_COUNT: u32 = 6;
const SLOTS_OFFSET: u32 = 0;
/// About two deltas, so that the undecided ones often reach a bound.
const MAX_SLOT_COUNT: i64 = 15;
/// Unbounded, so that each `Put` of the row can write a unique value.
const REVENUE_OFFSET: u32 = FIELD_SIZE;
/// 0 or 1, so that a check can guess it.
const TARIFF_OFFSET: u32 = 2 * FIELD_SIZE;
const MAX_SCAN_WIDTH: u32 = 10;

/// An abandoned active branch holds its locks for this long.
pub const BRANCH_TIMEOUT: Duration = Duration::from_secs(2);
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub struct OperationGenerator {
    pub random: SmallRng,
    /// Unique in a run.
    client_id: u32,
    issued_id_count: u32,
    hot_key_ratio: f64,
}

impl OperationGenerator {
    pub fn new(seed: u64, client_id: u32) -> Self {
        let random = SmallRng::seed_from_u64(seed.rotate_left(32) ^ u64::from(client_id));
        Self { random, client_id, issued_id_count: 0, hot_key_ratio: 0.8 }
    }

    /// For a branch that keeps its locks for a long time and must not stop the rest of the load.
    pub fn avoid_hot_keys(self) -> Self {
        Self { hot_key_ratio: 0.0, ..self }
    }

    /// 16 bytes that are unique in the run.
    pub fn create_id(&mut self) -> Vec<u8> {
        self.issued_id_count += 1;
        format!("{:07}.{:08}", self.client_id, self.issued_id_count).into()
    }

    pub fn create_value(&mut self) -> Vec<u8> {
        let mut value = self.create_id();
        let id_size = value.len();
        // The large ones exceed a small segment.
        let max_padding = if self.random.random_ratio(1, 2000) { 400_000 } else { 1000 };
        value.resize(id_size + self.random.random_range(0..max_padding), 0);
        self.random.fill(&mut value[id_size..]);
        value
    }

    pub fn choose_key(&mut self) -> String {
        let (prefix, index) = self.choose_key_index();
        format_key(prefix, index)
    }

    pub fn choose_lock_timeout(&mut self) -> Duration {
        Duration::from_millis([0, 5, 20, 50][self.random.random_range(0..4)])
    }

    pub fn choose_duration(&mut self, max_duration: Duration) -> Duration {
        self.random.random_range(Duration::ZERO..max_duration)
    }

    /// Inserts a key that nothing else writes, from which the audit learns the branch's outcome.
    pub fn create_receipt(&mut self) -> Operation {
        let id = self.create_id();
        put([b"receipt/", &id[..]].concat(), id)
    }

    pub fn create_reads(&mut self) -> Vec<Operation> {
        (0..self.random.random_range(1..=3)).map(|_| self.create_read()).collect()
    }

    /// At least one write, mixed with reads.
    pub fn create_writes(&mut self) -> Vec<Operation> {
        let mut operations = Vec::new();
        for _ in 0..self.random.random_range(1..=3) {
            if self.random.random_ratio(1, 3) {
                operations.push(self.create_read());
            }
            let key = self.choose_key();
            match self.random.random_range(0..4) {
                0 => operations.push(get(key.clone())),
                1 | 2 => operations.push(get_for_update(key.clone())),
                _ => {}
            }
            operations.push(match self.random.random_range(0..20) {
                0..4 => delete(key.clone()),
                4..6 if self.hot_key_ratio > 0.0 => {
                    add(self.choose_counter(), self.random.random_range(1..100), None)
                }
                6 => self.create_receipt(),
                _ => put(key.clone(), self.create_value()),
            });
            match self.random.random_range(0..10) {
                0 => operations.push(get(key)),
                1 => operations.push(self.create_scan(key.clone(), key + "~", 0)),
                _ => {}
            }
        }
        if self.random.random_ratio(1, 3) {
            operations.extend(self.create_increments());
        }
        if self.random.random_ratio(1, 3) {
            operations.extend(self.create_updates());
        }
        operations
    }

    /// The receipt tells the checker the outcome, which no read of the counter does.
    pub fn create_increments(&mut self) -> Vec<Operation> {
        let key = self.choose_escrow_counter();
        let mut operations = vec![self.create_receipt()];
        for _ in 0..self.random.random_range(1..=2) {
            operations.push(increment(
                key.clone(),
                self.random.random_range(-9..=9),
                Some(0),
                Some(MAX_ESCROW_VALUE),
            ));
        }
        if self.hot_key_ratio > 0.0 && self.random.random_ratio(1, 10) {
            operations.push(self.create_get(key));
        }
        operations
    }

    /// Like [`Self::create_increments`]. Some of the operations conflict with each other, and so lock the whole row.
    pub fn create_updates(&mut self) -> Vec<Operation> {
        let key = self.choose_field_row();
        let mut operations = vec![self.create_receipt()];
        if self.hot_key_ratio > 0.0 && self.random.random_ratio(1, 5) {
            operations.push(self.create_field_read(key.clone()));
        }
        for _ in 0..self.random.random_range(1..=2) {
            let fields: Vec<_> = (0..self.random.random_range(1..=2)).map(|_| self.create_field()).collect();
            operations.push(update(key.clone(), fields));
        }
        if self.hot_key_ratio > 0.0 && self.random.random_ratio(1, 10) {
            operations.push(self.create_field_read(key));
        }
        operations
    }

    /// Replaces a row with fields if it still equals `old_row`. `None` if that has the wrong length.
    pub fn create_row_swap(&mut self, key: String, old_row: Vec<u8>) -> Option<Vec<Operation>> {
        let mut new_row = old_row.clone();
        let revenue = new_row.get_mut(REVENUE_OFFSET as usize..)?.first_chunk_mut()?;
        *revenue = self.random.random_range(0..1_i64 << 48).to_be_bytes();
        Some(vec![self.create_receipt(), check(key.clone(), Some(old_row)), put(key, new_row)])
    }

    fn create_field(&mut self) -> FieldOperation {
        match self.random.random_range(0..20) {
            0 => add_to_field(TARIFF_OFFSET, [-1, 1][self.random.random_range(0..2)], Some(0), Some(1)),
            1..5 => check_field(TARIFF_OFFSET, self.random.random_range(0..=1_i64).to_be_bytes()),
            5..10 => add_to_field(REVENUE_OFFSET, self.random.random_range(1..1000), None, None),
            _ => {
                // With equal bounds, those of the holders would hide a grant that ignores its own.
                let margin = [0, 9][self.random.random_range(0..2)];
                let delta = self.random.random_range(-9..=9);
                add_to_field(SLOTS_OFFSET, delta, Some(-margin), Some(MAX_SLOT_COUNT + margin))
            }
        }
    }

    fn create_field_read(&mut self, key: String) -> Operation {
        let offsets: &[u32] = match self.random.random_range(0..10) {
            0 => return self.create_get(key),
            1 => &[SLOTS_OFFSET],
            2 => &[TARIFF_OFFSET, REVENUE_OFFSET],
            _ => &[TARIFF_OFFSET],
        };
        self.vary_isolation(get_ranges(key, offsets.iter().map(|offset| (*offset, FIELD_SIZE))))
    }

    pub fn choose_field_row(&mut self) -> String {
        let count = if self.hot_key_ratio > 0.0 { FIELD_ROW_COUNT } else { FIELD_ROW_COUNT / 2 };
        format_key("fields", self.random.random_range(0..count))
    }

    fn choose_escrow_counter(&mut self) -> String {
        let count = if self.hot_key_ratio > 0.0 { ESCROW_COUNTER_COUNT } else { ESCROW_COUNTER_COUNT / 2 };
        format_key("escrow", self.random.random_range(0..count))
    }

    fn create_get(&mut self, key: String) -> Operation {
        self.vary_isolation(get(key))
    }

    fn vary_isolation(&mut self, read: Operation) -> Operation {
        if self.random.random_ratio(1, 4) { with_read_committed(read) } else { read }
    }

    fn create_read(&mut self) -> Operation {
        let (prefix, index) = self.choose_key_index();
        let end_key = format_key(prefix, index + self.random.random_range(1..=MAX_SCAN_WIDTH));
        match self.random.random_range(0..10) {
            0..2 => self.create_scan(format_key(prefix, index), end_key, 0),
            2 => {
                let limit = self.random.random_range(1..4);
                self.create_scan(format_key(prefix, index), end_key, limit)
            }
            3 if self.hot_key_ratio > 0.0 => get(self.choose_counter()),
            4 if self.hot_key_ratio > 0.0 && self.random.random() => {
                let key = self.choose_escrow_counter();
                self.create_get(key)
            }
            5 if self.hot_key_ratio > 0.0 => {
                let key = self.choose_field_row();
                self.create_field_read(key)
            }
            _ => self.create_get(format_key(prefix, index)),
        }
    }

    fn create_scan(&mut self, start_key: String, end_key: String, limit: u32) -> Operation {
        let build_scan = if self.random.random() { scan_reverse } else { scan };
        self.vary_isolation(build_scan(start_key, end_key, limit))
    }

    fn choose_counter(&mut self) -> String {
        format_key("counter", self.random.random_range(0..COUNTER_COUNT))
    }

    fn choose_key_index(&mut self) -> (&'static str, u32) {
        if self.random.random_bool(self.hot_key_ratio) {
            ("hot", (self.random.random::<f64>().powi(2) * f64::from(HOT_KEY_COUNT)) as u32)
        } else {
            ("cold", self.random.random_range(0..COLD_KEY_COUNT))
        }
    }
}

/// Must be committed on each node before any other operation.
pub fn build_field_row_puts() -> Vec<Operation> {
    let row = [0; (FIELD_COUNT * FIELD_SIZE) as usize];
    (0..FIELD_ROW_COUNT).map(|index| put(format_key("fields", index), row)).collect()
}

fn format_key(prefix: &str, index: u32) -> String {
    format!("{prefix}/{index:05}")
}
