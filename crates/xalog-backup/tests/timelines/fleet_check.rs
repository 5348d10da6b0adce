//! Restores, restarts and transactions interleave with the single calls of two fleet checks.

use std::collections::BTreeSet;

use rand::{SeedableRng, seq::SliceRandom};
use xalog_backup::{CheckedStore, PlannedRecord, build_confirmation, plan_fleet_check};
use xalog_proto::{CommitRequest, RecordTimelinesRequest, RestorePhase};

use super::*;

const STORE_COUNT: usize = 3;

/// The committed transactions of one store, each as its other participant and its number.
type Commits = BTreeSet<(usize, usize)>;

struct Store {
    disk: SimulatedDisk,
    engine: Engine,
    commits: Commits,
}

struct Fleet {
    seed: u64,
    random: StdRng,
    stores: Vec<Store>,
    cuts: Vec<Vec<(SimulatedDisk, Commits)>>,
    transaction_count: usize,
}

impl Fleet {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let create_store = |_| {
            let disk = create_disk(&mut random);
            Store { engine: open_engine(&disk, &mut random), disk, commits: Commits::new() }
        };
        let stores = (0..STORE_COUNT).map(create_store).collect();
        Self { seed, random, stores, cuts: Vec::new(), transaction_count: 0 }
    }

    fn is_unconfirmed(&self, index: usize) -> bool {
        self.stores[index].engine.get_status().timeline.phase() == RestorePhase::Unconfirmed
    }

    fn is_split(&self, first: usize, second: usize) -> bool {
        let list_numbers = |own: usize, other: usize| {
            self.stores[own].commits.range((other, 0)..(other + 1, 0)).map(|(_, number)| number)
        };
        list_numbers(first, second).ne(list_numbers(second, first))
    }

    /// Returns whether a transaction of the store at `first` and the next one has committed.
    async fn run_transaction(&mut self, first: usize) -> bool {
        self.transaction_count += 1;
        let (second, number) = ((first + 1) % STORE_COUNT, self.transaction_count);
        for index in [first, second] {
            if !execute_branch(&self.stores[index].engine, number, Completion::Prepare).await {
                return false;
            }
        }
        assert!(
            !self.is_split(first, second),
            "violation in seed {}: stores {first} and {second} vote, but are split",
            self.seed
        );
        for (index, other_index) in [(first, second), (second, first)] {
            let request = Request::Commit(CommitRequest { xid: create_xid(number), ..Default::default() });
            assert!(matches!(send_request(&self.stores[index].engine, request).await, Response::Commit(_)));
            self.stores[index].commits.insert((other_index, number));
        }
        true
    }

    async fn take_cut(&mut self) {
        let mut cut = Vec::new();
        for store in &mut self.stores {
            store.engine.close().await;
            cut.push((store.disk.fork(self.seed), store.commits.clone()));
            store.engine = open_engine(&store.disk, &mut self.random);
        }
        self.cuts.push(cut);
    }

    async fn restore_store(&mut self, index: usize, cut_index: usize) {
        let store_ids = self.stores.iter().map(|store| store.engine.get_store_id()).collect();
        let (source, commits) = &self.cuts[cut_index][index];
        let disk = source.fork(self.seed);
        start_timeline(
            &disk,
            Some(Cut { id: cut_index.to_string(), store_ids, ..Cut::default() }),
            &mut self.random,
        );
        self.stores[index].engine.close().await;
        self.stores[index] =
            Store { engine: open_engine(&disk, &mut self.random), disk, commits: commits.clone() };
    }

    async fn restart_store(&mut self, index: usize) {
        let store = &mut self.stores[index];
        let status = store.engine.get_status().timeline;
        store.engine.close().await;
        store.engine = open_engine(&store.disk, &mut self.random);
        assert!(store.engine.get_status().timeline == status, "violation in seed {}", self.seed);
    }
}

/// One run of `xalog status --endpoints`.
#[derive(Default)]
struct Check {
    statuses: Vec<CheckedStore>,
    /// The index in the fleet of each of `statuses`.
    store_indexes: Vec<usize>,
    records: Vec<PlannedRecord>,
    confirmations: Vec<(usize, RecordTimelinesRequest)>,
}

impl Check {
    /// Returns whether the check has passed, once it has ended.
    async fn send_next_call(&mut self, fleet: &mut Fleet) -> Option<bool> {
        if self.store_indexes.is_empty() {
            self.store_indexes.extend(0..STORE_COUNT);
            self.store_indexes.shuffle(&mut fleet.random);
        }
        if let Some(&index) = self.store_indexes.get(self.statuses.len()) {
            let status = fleet.stores[index].engine.get_status();
            let (endpoint, store_id) = (index.to_string(), status.store_id.0.into());
            self.statuses.push(CheckedStore {
                endpoint,
                store_id,
                status: status.timeline,
                last_sequence: u64::MAX,
            });
            if self.statuses.len() < STORE_COUNT {
                return None;
            }
            let Ok(plan) = plan_fleet_check(&self.statuses, &[]) else { return Some(false) };
            self.records = plan.records;
        } else if let Some(record) = self.records.pop() {
            let index = self.store_indexes[record.store_index];
            let Ok(status) = fleet.stores[index].engine.record_timelines(&record.request).await else {
                return Some(false);
            };
            self.confirmations.extend(record.needs_confirmation.then(|| (index, build_confirmation(status))));
        } else if let Some((index, request)) = self.confirmations.pop() {
            let was_unconfirmed = fleet.is_unconfirmed(index);
            if fleet.stores[index].engine.record_timelines(&request).await.is_err() {
                return Some(false);
            }
            // A store that has been restored again since its response cannot vote.
            let is_split =
                (0..STORE_COUNT).any(|other| fleet.is_split(index, other) && !fleet.is_unconfirmed(other));
            assert!(
                !(was_unconfirmed && is_split),
                "violation in seed {}: store {index} is confirmed, but split",
                fleet.seed
            );
        }
        (self.records.is_empty() && self.confirmations.is_empty()).then_some(true)
    }
}

async fn run_whole_check(fleet: &mut Fleet) -> bool {
    let mut check = Check::default();
    loop {
        if let Some(has_passed) = check.send_next_call(fleet).await {
            let is_split = (0..STORE_COUNT).any(|index| fleet.is_split(index, (index + 1) % STORE_COUNT));
            assert!(
                !(has_passed && is_split),
                "violation in seed {}: a split fleet passes its check",
                fleet.seed
            );
            return has_passed;
        }
    }
}

/// Restores the whole fleet, and then runs random steps. Returns the number of commits.
async fn run_round(fleet: &mut Fleet, checks: &mut [Check; 2]) -> usize {
    let (cut_index, mut commit_count) = (fleet.random.random_range(0..2), 0);
    for index in 0..STORE_COUNT {
        fleet.restore_store(index, cut_index).await;
    }
    if fleet.random.random_bool(0.7) {
        assert!(
            run_whole_check(fleet).await,
            "violation in seed {}: a correct restore fails its check",
            fleet.seed
        );
    }
    for _ in 0..24 {
        let index = fleet.random.random_range(0..STORE_COUNT);
        match fleet.random.random_range(0..40) {
            0 => fleet.restore_store(index, 1 - cut_index).await,
            1..5 => fleet.restore_store(index, cut_index).await,
            5 => fleet.restart_store(index).await,
            6..8 => _ = run_whole_check(fleet).await,
            8..14 => commit_count += usize::from(fleet.run_transaction(index).await),
            choice => {
                let check = &mut checks[usize::from(choice < 20)];
                if check.send_next_call(fleet).await.is_some() {
                    *check = Check::default();
                }
            }
        }
    }
    commit_count
}

#[tokio::test(start_paused = true)]
async fn no_interleaving_lets_a_split_fleet_vote_or_pass_its_check() {
    let mut commit_count = 0;
    for seed in 0..10 {
        let (mut fleet, mut checks) = (Fleet::new(seed), Default::default());
        for _ in 0..2 {
            for index in 0..STORE_COUNT {
                assert!(fleet.run_transaction(index).await);
            }
            fleet.take_cut().await;
        }
        for _ in 0..30 {
            commit_count += run_round(&mut fleet, &mut checks).await;
        }
        for store in &fleet.stores {
            store.engine.close().await;
        }
    }
    assert!(commit_count > 100, "{commit_count}");
}
