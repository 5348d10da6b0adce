//! Random requests. Each run draws its own keys, XIDs, sizes and request mix, and leaves some kinds
//! of request out, because a rare state needs a long stretch without the requests that end it.

use std::{collections::VecDeque, ops::Range, rc::Rc, time::Duration};

use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use xalog_proto::{
    ByteRange, Completion, DeleteRange, ExecuteRequest, FieldOperation, Get, KeySelection, Operation,
    PrepareRequest, ReadRequest, ReleaseOutcomesRequest, Request, Scan, Xid, operation::Kind,
};

use crate::{
    model::{CounterId, Model, Phase},
    requests::*,
};

/// XIDs for random requests. Those of the lock probes and of the reservation probes follow them.
const XID_COUNT: usize = 400;
/// Each global transaction has two qualifiers in each of two formats.
const XIDS_PER_TRANSACTION: usize = 4;
const MAX_KEY_COUNT: usize = 40;
const RESERVATION_PROBE_COUNT: usize = 15;
const REMEMBERED_REQUEST_COUNT: usize = 24;
const MAX_STALLED_BRANCH_COUNT: usize = 3;

pub enum Action {
    /// With `drop_after`, the client stops waiting for the reply after that time.
    Send {
        request: Request,
        drop_after: Option<Duration>,
    },
    Sleep(Duration),
    WriteCheckpoint,
    CleanLog,
}

#[derive(Clone, Copy)]
enum ActionKind {
    Start,
    Continue,
    Prepare,
    Decide,
    DecideHeuristically,
    DecideAny,
    Forget,
    Repeat,
    Read,
    Recover,
    GetBranch,
    Release,
    Sleep,
    WriteCheckpoint,
    CleanLog,
}

#[derive(Clone, Copy)]
enum OperationKind {
    Put,
    Delete,
    Get,
    Add,
    Check,
    Scan,
    Increment,
    Update,
}

/// Multiplies each weight by 0, 1 or 3, except the first.
fn vary_weights<T: Copy>(random: &mut SmallRng, weights: &[(T, u32)]) -> Rc<[(T, u32)]> {
    let vary_weight = |(index, &(kind, weight)): (usize, &(T, u32))| {
        (kind, weight * if index == 0 { 1 } else { [0, 1, 1, 1, 1, 3][random.random_range(0..6)] })
    };
    weights.iter().enumerate().map(vary_weight).collect()
}

fn choose_weighted<T: Copy>(random: &mut SmallRng, weights: &[(T, u32)]) -> T {
    weights.choose_weighted(random, |(_, weight)| *weight).expect("the first weight is positive").0
}

pub(crate) fn choose_one<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())]
}

/// Short strings over few bytes, so that keys are often prefixes or successors of each other.
fn generate_keys(random: &mut SmallRng) -> Vec<Vec<u8>> {
    let prefix = vec![b'k'; choose_one(random, &[0, 0, 1, 30, 300])];
    let mut keys: Vec<Vec<u8>> = (0..choose_one(random, &[4, 12, 24, MAX_KEY_COUNT]))
        .map(|_| {
            let suffix = (0..random.random_range(1..=3)).map(|_| choose_one(random, &[0, 1, b'a', 0xff]));
            prefix.iter().copied().chain(suffix).collect()
        })
        .collect();
    keys.sort();
    keys.dedup();
    keys
}

#[derive(Clone)]
pub struct Workload {
    random: SmallRng,
    pub keys: Rc<[Vec<u8>]>,
    format_ids: [i32; 2],
    id_prefix: Vec<u8>,
    action_weights: Rc<[(ActionKind, u32)]>,
    operation_weights: Rc<[(OperationKind, u32)]>,
    completion_weights: Rc<[(Completion, u32)]>,
    pub max_value_length: usize,
    max_operation_count: usize,
    drop_probability: f64,
    stall_probability: f64,
    read_committed_probability: f64,
    /// Alternates among the operations of a `Read` that take no lock.
    is_last_committed: bool,
    /// Most increments go to this many of the last keys, so that each has many holders. 0 disables them.
    counter_count: usize,
    /// The 8-byte fields in a value of those keys. With 1, they are counters too.
    field_count: u32,
    /// That a `Get` has ranges.
    range_probability: f64,
    /// That an operation takes the key of the one before it.
    key_repeat_probability: f64,
    /// Whether some branches are range deletes, and some scans read only keys.
    has_range_deletes: bool,
    previous_key_index: usize,
    next_branch_index: usize,
    next_value_number: u32,
    /// Branches that stay in doubt until an arbitrary decision happens to name them.
    stalled_branches: Vec<usize>,
    /// Includes requests from before a crash.
    recent_requests: VecDeque<Rc<Request>>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        use {ActionKind::*, OperationKind::*};
        let random = &mut SmallRng::seed_from_u64(seed);
        #[rustfmt::skip]
        let action_weights = [
            (Start, 40), (Continue, 10), (Prepare, 8), (Decide, 30), (DecideHeuristically, 2), (DecideAny, 4),
            (Forget, 2), (Repeat, 6), (Read, 10), (Recover, 2), (GetBranch, 3), (Release, 3), (Sleep, 3),
            (WriteCheckpoint, 3), (CleanLog, 4),
        ];
        let completions = [(Completion::Prepare, 3), (Completion::Commit, 3), (Completion::Unspecified, 2)];
        let counter_count = choose_one(random, &[0, 0, 1, 2, 3]);
        let escrow_weight = if counter_count == 0 { 0 } else { choose_one(random, &[4, 15, 40]) };
        let (field_count, increment_weight, update_weight) = choose_one(
            random,
            &[
                (1, escrow_weight, 0),
                (1, escrow_weight, escrow_weight / 4),
                (2, 1, escrow_weight),
                (4, 0, escrow_weight),
            ],
        );
        Self {
            keys: generate_keys(random).into(),
            format_ids: choose_one(random, &[[0, 1], [i32::MIN, i32::MAX], [-2, 0x100]]),
            id_prefix: vec![choose_one(random, &[0, b'x', 0xff]); choose_one(random, &[0, 9, 62])],
            action_weights: vary_weights(random, &action_weights),
            operation_weights: vary_weights(
                random,
                &[
                    (Put, 8),
                    (Delete, 3),
                    (Get, 3),
                    (Add, 2),
                    (Check, 1),
                    (Scan, 1),
                    (Increment, increment_weight),
                    (Update, update_weight),
                ],
            ),
            completion_weights: vary_weights(random, &completions),
            max_value_length: choose_one(random, &[16, 200, 200, 2_000, 2_000, 20_000]),
            max_operation_count: choose_one(random, &[1, 2, 3, 6]),
            drop_probability: choose_one(random, &[0.0, 0.05, 0.3]),
            stall_probability: choose_one(random, &[0.0, 0.05, 0.3]),
            read_committed_probability: choose_one(random, &[0.0, 0.2, 0.7]),
            is_last_committed: false,
            counter_count,
            field_count,
            range_probability: if update_weight == 0 { 0.0 } else { choose_one(random, &[0.1, 0.6, 0.9]) },
            key_repeat_probability: choose_one(random, &[0.0, 0.0, 0.1, 0.3]),
            has_range_deletes: seed % 3 == 2,
            previous_key_index: 0,
            next_branch_index: 0,
            next_value_number: 0,
            stalled_branches: Vec::new(),
            recent_requests: VecDeque::new(),
            random: random.clone(),
        }
    }

    fn build_transaction_id(&self, transaction_index: usize) -> Vec<u8> {
        [self.id_prefix.as_slice(), &(transaction_index as u16).to_be_bytes()].concat()
    }

    /// Returns every XID that the run may use, in the order of their branch indexes.
    pub fn list_xids(&self) -> Vec<Xid> {
        let build_xid = |index: usize| Xid {
            format_id: self.format_ids[index % 2],
            global_transaction_id: self.build_transaction_id(index / XIDS_PER_TRANSACTION),
            branch_qualifier: vec![0; index / 2 % 2 * (1 + self.id_prefix.len())],
        };
        (0..self.list_reservation_probe_indexes().end).map(build_xid).collect()
    }

    /// Returns a branch index that no random request uses.
    pub fn get_probe_index(&self, key_index: usize) -> usize {
        XID_COUNT + key_index
    }

    pub fn list_reservation_probe_indexes(&self) -> Range<usize> {
        let start_index = self.get_probe_index(MAX_KEY_COUNT);
        start_index..start_index + RESERVATION_PROBE_COUNT
    }

    fn choose_key(&mut self) -> Vec<u8> {
        let index = self.choose_key_index(0.1);
        self.keys[index].clone()
    }

    fn get_first_counter_index(&self) -> usize {
        self.keys.len().saturating_sub(self.counter_count)
    }

    /// Favours the first keys, so that the others stay live in old segments.
    fn choose_key_index(&mut self, counter_probability: f64) -> usize {
        if self.counter_count > 0 && self.random.random_bool(counter_probability) {
            return self.random.random_range(self.get_first_counter_index()..self.keys.len());
        }
        let bound = self.random.random_range(1..=2 * self.keys.len()).min(self.keys.len());
        self.random.random_range(0..bound)
    }

    /// Values of 4 bytes or more are unique, so that a stale one is never mistaken for the right one.
    fn generate_value(&mut self) -> Vec<u8> {
        self.next_value_number += 1;
        let bound = self.random.random_range(0..=self.max_value_length);
        let length = self.random.random_range(0..=bound + 12);
        let pattern = self.next_value_number.to_le_bytes();
        let mut value = pattern.repeat(length.div_ceil(pattern.len()));
        value.truncate(length);
        value
    }

    fn generate_scan(&mut self) -> Operation {
        let (first_key, second_key) = (self.choose_key(), self.choose_key());
        let mut start_key = first_key.clone().min(second_key.clone());
        let mut end_key = first_key.max(second_key);
        if self.random.random_bool(0.15) {
            start_key.clear();
        }
        if self.random.random_bool(0.15) {
            end_key.clear();
        } else if start_key == end_key {
            end_key.push(0);
        }
        let limit = choose_one(&mut self.random, &[0, 0, 1, 3]);
        let scan = build_scan_in_direction(&start_key, &end_key, limit, self.random.random());
        let mut scan = self.vary_isolation(scan);
        if let Some(Kind::Scan(Scan { read_committed: false, keys_only, .. })) = &mut scan.kind {
            *keys_only = self.has_range_deletes && self.random.random_bool(0.3);
        }
        scan
    }

    fn generate_range_delete(&mut self) -> Operation {
        let (first_key, second_key) = (self.choose_key(), self.choose_key());
        let keys = match self.random.random_bool(0.3) {
            true => KeySelection::from_prefix(&first_key[..first_key.len().saturating_sub(1).max(1)]),
            false => {
                KeySelection::from_range(first_key.clone().min(second_key.clone()), first_key.max(second_key))
            }
        };
        let limit = choose_one(&mut self.random, &[0, 1, 3]);
        let delete = DeleteRange { keys: Some(keys), limit, returns_keys: true };
        Operation { kind: Some(Kind::DeleteRange(Box::new(delete))) }
    }

    fn vary_isolation(&mut self, mut read: Operation) -> Operation {
        if let Some(
            Kind::Get(Get { for_update: false, read_committed, .. })
            | Kind::Scan(Scan { read_committed, .. }),
        ) = &mut read.kind
        {
            *read_committed = self.random.random_bool(self.read_committed_probability);
        }
        read
    }

    fn generate_get(&mut self, key: &[u8], for_update_probability: f64) -> Operation {
        let mut get = build_get(key, self.random.random_bool(for_update_probability));
        if let Some(Kind::Get(Get { ranges, .. })) = &mut get.kind
            && self.random.random_bool(self.range_probability)
        {
            *ranges = (0..self.random.random_range(1..=2)).map(|_| self.generate_range()).collect();
        }
        self.vary_isolation(get)
    }

    /// Usually a whole field, and sometimes parts of two, or bytes beyond the value.
    fn generate_range(&mut self) -> ByteRange {
        let offset = 8 * self.random.random_range(0..self.field_count);
        match self.random.random_bool(0.85) {
            true => ByteRange { offset, length: 8 },
            false => ByteRange {
                offset: offset + self.random.random_range(0..8),
                length: self.random.random_range(1..=9),
            },
        }
    }

    /// Returns a delta and its bounds. They are near the committed `value`, so that the undecided increments determine the
    /// answer.
    fn generate_delta(&mut self, value: i64) -> (i64, Option<i64>, Option<i64>) {
        let delta = match self.random.random_bool(0.05) {
            true => choose_one(&mut self.random, &[i64::MIN, i64::MAX]),
            false => self.random.random_range(-6..=6),
        };
        let [minimum, maximum] = [-1, 1].map(|sign| {
            self.random
                .random_bool(0.4)
                .then(|| value.saturating_add(sign * self.random.random_range(-2..16)))
        });
        (delta, minimum, maximum)
    }

    fn generate_increment(&mut self, model: &Model, key: &[u8]) -> Operation {
        let value = match (CounterId { key: key.into(), offset: None })
            .read_integer(model.get_value(key).as_deref())
        {
            Err(_) if self.random.random_bool(0.7) => return self.generate_counter_put(key),
            value => value.unwrap_or(0),
        };
        let (delta, minimum, maximum) = self.generate_delta(value);
        build_increment(key, delta, minimum, maximum)
    }

    /// Checks favour the last fields, and adds the first, so that many branches share the row.
    fn generate_field_operation(&mut self, key: &[u8], value: &[u8]) -> FieldOperation {
        let [first, second] = [(); 2].map(|()| self.generate_range());
        let [low, high] = if first.offset < second.offset { [first, second] } else { [second, first] };
        if self.random.random_bool(0.3) {
            let bytes = value.get(high.offset as usize..).and_then(|rest| rest.get(..high.length as usize));
            let expected_value = bytes.filter(|_| self.random.random_bool(0.95)).unwrap_or(&[1]);
            return build_field_check(high.offset, expected_value.to_vec());
        }
        let integer = CounterId { key: key.into(), offset: Some(low.offset) }.read_integer(Some(value));
        let (delta, minimum, maximum) = self.generate_delta(integer.unwrap_or(0));
        build_field_add(low.offset, delta, minimum, maximum)
    }

    fn generate_update(&mut self, model: &Model, key: &[u8]) -> Operation {
        let value = model.get_value(key).unwrap_or_default();
        if value.len() < 8 * self.field_count as usize && self.random.random_bool(0.7) {
            return self.generate_counter_put(key);
        }
        let count = choose_one(&mut self.random, &[1, 1, 1, 2, 2, 3]);
        build_update(key, (0..count).map(|_| self.generate_field_operation(key, &value)).collect())
    }

    /// A value with several fields also has other bytes, which every update must keep.
    fn generate_counter_put(&mut self, key: &[u8]) -> Operation {
        let mut value = Vec::new();
        for _ in 0..self.field_count {
            let origin = choose_one(&mut self.random, &[0, 1000, i64::MIN + 10, i64::MAX - 10]);
            value.extend((origin + self.random.random_range(-10..=10)).to_be_bytes());
        }
        if self.field_count > 1 {
            value.extend(self.generate_value());
        }
        build_put(key, &value)
    }

    fn generate_operation(&mut self, model: &Model) -> Operation {
        let kind = choose_weighted(&mut self.random, &self.operation_weights);
        if !self.random.random_bool(self.key_repeat_probability) {
            let counter_probability = match kind {
                OperationKind::Increment | OperationKind::Update => 0.9,
                OperationKind::Get => self.range_probability,
                _ => 0.0,
            };
            self.previous_key_index = self.choose_key_index(counter_probability);
        }
        let key = self.keys[self.previous_key_index].clone();
        let is_counter = self.previous_key_index >= self.get_first_counter_index();
        match kind {
            OperationKind::Increment => self.generate_increment(model, &key),
            OperationKind::Update => self.generate_update(model, &key),
            OperationKind::Put if is_counter && self.random.random_bool(0.7) => {
                self.generate_counter_put(&key)
            }
            OperationKind::Put => build_put(&key, &self.generate_value()),
            OperationKind::Delete => build_delete(&key),
            OperationKind::Get => self.generate_get(&key, 0.3),
            OperationKind::Add => {
                let delta = choose_one(&mut self.random, &[1, 7, -3, 1000, i64::MAX, i64::MIN]);
                build_add(&key, delta, self.random.random_bool(0.2).then_some(0))
            }
            OperationKind::Check => {
                build_check(&key, model.get_value(&key).filter(|_| self.random.random_bool(0.8)))
            }
            OperationKind::Scan => self.generate_scan(),
        }
    }

    fn generate_context(&mut self) -> Vec<u8> {
        vec![self.random.random(); choose_one(&mut self.random, &[0, 3, 40])]
    }

    fn choose_lock_timeout(&mut self) -> Option<u32> {
        choose_one(&mut self.random, &[Some(0), Some(0), Some(3), Some(20), Some(100), None])
    }

    fn generate_execute(&mut self, model: &Model, branch_index: usize, branch_token: Vec<u8>) -> Request {
        let operation_count = self.random.random_range(0..=4 * self.max_operation_count).div_ceil(4);
        let completion = choose_weighted(&mut self.random, &self.completion_weights);
        let may_delete_range =
            self.has_range_deletes && branch_token.is_empty() && completion == Completion::Commit;
        let operations = match may_delete_range && self.random.random_bool(0.3) {
            true => vec![self.generate_range_delete()],
            false => (0..operation_count).map(|_| self.generate_operation(model)).collect(),
        };
        Request::Execute(ExecuteRequest {
            xid: Some(model.get_xid(branch_index)),
            operations,
            completion: completion.into(),
            lock_timeout_ms: self.choose_lock_timeout(),
            bind_to_stream: false,
            branch_timeout_ms: choose_one(
                &mut self.random,
                &[Some(5), Some(50), Some(500), Some(2000), None],
            )
            .filter(|_| branch_token.is_empty()),
            coordinator_context: if completion == Completion::Prepare {
                self.generate_context()
            } else {
                Vec::new()
            },
            branch_token,
            transaction_age_ms: choose_one(&mut self.random, &[0, 0, 5, 300, u32::MAX]),
            remaining_time_ms: choose_one(
                &mut self.random,
                &[None, None, None, Some(0), Some(10), Some(2000), Some(u32::MAX)],
            ),
            new_xid: None,
        })
    }

    /// Returns a recent branch, an old one, or one that is about to start.
    fn choose_any_branch(&mut self) -> usize {
        let end_index = (self.next_branch_index + 2).min(XID_COUNT);
        let start_index = if self.random.random() { end_index.saturating_sub(8) } else { 0 };
        self.random.random_range(start_index..end_index)
    }

    fn choose_branch(&mut self, model: &Model, is_selected: impl Fn(Phase) -> bool) -> Option<usize> {
        let indexes = model.list_branches(is_selected).into_iter();
        indexes.filter(|index| !self.stalled_branches.contains(index)).choose(&mut self.random)
    }

    /// Mostly ends the range before the next listed branch, as a coordinator does.
    fn generate_release(&mut self, model: &Model) -> Request {
        let format_index = self.random.random_range(0..2);
        let start_index =
            self.choose_any_branch() / XIDS_PER_TRANSACTION * usize::from(self.random.random::<bool>());
        let mut end_index = self.choose_any_branch() / XIDS_PER_TRANSACTION;
        if self.random.random_bool(0.8) {
            let listed_indexes = model.list_branches(Phase::is_listed).into_iter();
            let transaction_indexes = listed_indexes
                .filter(|index| index % 2 == format_index)
                .map(|index| index / XIDS_PER_TRANSACTION);
            end_index = transaction_indexes.filter(|index| *index >= start_index).fold(end_index, usize::min);
        }
        Request::ReleaseOutcomes(ReleaseOutcomesRequest {
            format_id: self.format_ids[format_index],
            start_id: self.build_transaction_id(start_index),
            end_id: self.build_transaction_id(end_index.max(start_index + 1)),
            defers_sync: start_index % 2 == 1,
            defers_response: false,
            ..Default::default()
        })
    }

    fn generate_start(&mut self, model: &Model) -> Request {
        if self.next_branch_index == XID_COUNT || self.random.random_bool(0.05) {
            let branch_index = self.choose_any_branch();
            return self.generate_execute(model, branch_index, Vec::new());
        }
        let branch_index = self.next_branch_index;
        self.next_branch_index += 1;
        if self.random.random_bool(self.stall_probability) {
            let undecided_indexes = model.list_branches(Phase::holds_locks);
            self.stalled_branches.retain(|index| undecided_indexes.contains(index));
            if self.stalled_branches.len() < MAX_STALLED_BRANCH_COUNT.min(self.keys.len() / 4) {
                self.stalled_branches.push(branch_index);
            }
        }
        self.generate_execute(model, branch_index, Vec::new())
    }

    /// Returns `None` if no branch is in the state that `kind` needs.
    fn generate_request(&mut self, model: &Model, kind: ActionKind) -> Option<Request> {
        let is_commit = self.random.random_bool(0.7);
        Some(match kind {
            ActionKind::Start => self.generate_start(model),
            ActionKind::Continue => {
                let index = self.choose_branch(model, |phase| phase == Phase::Active)?;
                self.generate_execute(model, index, model.get_token(index))
            }
            ActionKind::Prepare => {
                let index = model
                    .list_branches(|phase| phase == Phase::Active)
                    .into_iter()
                    .choose(&mut self.random)?;
                Request::Prepare(PrepareRequest {
                    xid: Some(model.get_xid(index)),
                    branch_token: model.get_token(index),
                    coordinator_context: self.generate_context(),
                    new_xid: None,
                })
            }
            ActionKind::Decide | ActionKind::DecideHeuristically => {
                let index = self.choose_branch(model, |phase| {
                    phase == Phase::Prepared || (!is_commit && phase.holds_locks())
                })?;
                let reason =
                    matches!(kind, ActionKind::DecideHeuristically).then(|| format!("reason {index}"));
                build_decision(model.get_xid(index), is_commit, reason)
            }
            ActionKind::DecideAny => {
                let reason = self.random.random_bool(0.1).then(|| "arbitrary".into());
                build_decision(model.get_xid(self.choose_any_branch()), self.random.random(), reason)
            }
            ActionKind::Forget => {
                let heuristic_index =
                    self.choose_branch(model, |phase| phase.is_listed() && !phase.holds_locks());
                build_forget(model.get_xid(heuristic_index.unwrap_or_else(|| self.choose_any_branch())))
            }
            ActionKind::Repeat => {
                let bound = self.random.random_range(0..self.recent_requests.len().max(1));
                Request::clone(self.recent_requests.get(self.random.random_range(0..=bound))?)
            }
            ActionKind::Read => {
                let operations = (0..self.random.random_range(1..=3))
                    .map(|_| {
                        let mut read = if self.random.random_bool(0.3) {
                            self.generate_scan()
                        } else {
                            let index = self.choose_key_index(self.range_probability.max(0.1));
                            let key = self.keys[index].clone();
                            self.generate_get(&key, 0.0)
                        };
                        if let Some(
                            Kind::Get(Get { read_committed, last_committed, .. })
                            | Kind::Scan(Scan { read_committed, last_committed, .. }),
                        ) = &mut read.kind
                            && *read_committed
                        {
                            self.is_last_committed ^= true;
                            (*read_committed, *last_committed) =
                                (!self.is_last_committed, self.is_last_committed);
                        }
                        read
                    })
                    .collect();
                Request::Read(ReadRequest { operations, lock_timeout_ms: self.choose_lock_timeout() })
            }
            ActionKind::Recover => build_recover(self.random.random_range(0..3)),
            ActionKind::GetBranch => build_get_branch(model.get_xid(self.choose_any_branch())),
            ActionKind::Release => self.generate_release(model),
            ActionKind::Sleep | ActionKind::WriteCheckpoint | ActionKind::CleanLog => return None,
        })
    }

    pub fn generate_action(&mut self, model: &Model) -> Action {
        loop {
            let request = match choose_weighted(&mut self.random, &self.action_weights) {
                ActionKind::Sleep => {
                    return Action::Sleep(Duration::from_millis(choose_one(
                        &mut self.random,
                        &[1, 10, 120, 1100],
                    )));
                }
                ActionKind::WriteCheckpoint => return Action::WriteCheckpoint,
                ActionKind::CleanLog => return Action::CleanLog,
                kind => self.generate_request(model, kind),
            };
            if let Some(request) = request {
                self.recent_requests.truncate(REMEMBERED_REQUEST_COUNT);
                self.recent_requests.push_front(Rc::new(request.clone()));
                let is_dropped = self.random.random_bool(self.drop_probability);
                let drop_after = is_dropped.then(|| Duration::from_millis(self.random.random_range(0..4)));
                return Action::Send { request, drop_after };
            }
        }
    }
}
