//! Runs the planner on seeded histories of a fleet, and checks each plan against what the transactions' clients saw.
//!
//! A history has batches, failovers that drop them, stalled managers, lost replies, renames, heuristic decisions,
//! releases, expiry, late duplicates, incomplete rounds and bases. `scripts/planted-bugs/restore-*.patch` each remove one rule.

use std::{collections::HashSet, future::ready, sync::Arc};

use object_store::memory::InMemory;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use xalog_coordinator::{Decision, FORMAT_ID};
use xalog_log::{LogPosition, LogTip};
use xalog_proto::{GetTransactionResponse, HistoryPoint, StoreKey, Voter, encode_participant_list};

use super::*;

const STORE_COUNT: usize = 4;
const STEP_COUNT: u64 = 6000;
const FOREIGN_FORMAT_ID: i32 = 131077;

#[derive(Clone)]
struct Record {
    xid: Xid,
    /// `None` for a release.
    action: Option<Action>,
    time: u64,
    /// The sequence number of its batch's last record.
    batch_end: u64,
    vote_sequence: Option<u64>,
    /// It follows its branch's outcome: a `Forget`, a start barrier, or the timeout of a duplicate.
    is_repetition: bool,
}

#[derive(Default)]
struct Store {
    log: Vec<Record>,
    /// Not confirmed yet.
    tail: Vec<Record>,
    /// After `log`.
    states: HashMap<Xid, Action>,
    vote_sequences: HashMap<Xid, u64>,
    /// Of the operators' commits that are not forgotten.
    heuristic_sequences: HashMap<Xid, u64>,
    /// Outcomes of foreign transactions expire after this many steps.
    outcome_retention: Option<u64>,
    new_base: Option<Base>,
}

struct Branch {
    store_index: usize,
    xid: Xid,
    has_writes: bool,
}

#[derive(Default)]
struct Transaction {
    branches: Vec<Branch>,
    /// Empty unless it is one-sync.
    context: Vec<u8>,
    /// The last branch commits without a vote, after the others' votes and before their commits.
    is_one_phase: bool,
    decision: Option<Decision>,
    /// When its client learnt the decision.
    report_time: Option<u64>,
    resume_time: u64,
}

struct Fleet {
    random: StdRng,
    time: u64,
    stores: Vec<Store>,
    transactions: Vec<Transaction>,
    running_indexes: Vec<usize>,
    /// Each with the time at which it began.
    rounds: Vec<(Round, u64)>,
}

fn to_position(sequence: u64) -> HistoryPosition {
    HistoryPosition { timeline_id: 0, incarnation: 1, sequence }
}

fn get_store_index(store_id: StoreId) -> usize {
    store_id.0[0].into()
}

/// Returns each branch's last vote or outcome.
fn replay_records<'a>(records: impl Iterator<Item = &'a Record>) -> HashMap<&'a Xid, &'a Record> {
    records.filter(|record| record.action.is_some()).map(|record| (&record.xid, record)).collect()
}

fn has_action(record: &Record, outcome: Outcome) -> bool {
    matches!(record.action, Some(Action::Finish(own_outcome)) if own_outcome == outcome)
}

fn is_prepare(record: &Record) -> bool {
    matches!(record.action, Some(Action::Prepare(_)))
}

impl Store {
    fn confirm_tail(&mut self) {
        let batch_end = (self.log.len() + self.tail.len()) as u64;
        for record in self.tail.drain(..) {
            if record.is_repetition {
                self.heuristic_sequences.remove(&record.xid);
            } else if has_action(&record, Outcome::HeuristicCommit) {
                self.heuristic_sequences.insert(record.xid.clone(), self.log.len() as u64 + 1);
            }
            let action = record.action.clone().filter(|_| !record.is_repetition);
            self.states.extend(action.map(|action| (record.xid.clone(), action)));
            let vote_sequence = match is_prepare(&record) {
                true => self.vote_sequences.insert(record.xid.clone(), self.log.len() as u64 + 1).and(None),
                false => self.vote_sequences.remove(&record.xid),
            };
            self.log.push(Record { batch_end, vote_sequence, ..record });
        }
    }

    fn append_repetition(&mut self, xid: &Xid, outcome: Outcome, time: u64) {
        let (xid, action) = (xid.clone(), Some(Action::Finish(outcome)));
        self.tail.push(Record { xid, action, time, batch_end: 0, vote_sequence: None, is_repetition: true });
    }

    /// What `GetLogEnd` answers.
    fn read_start(&mut self) -> CutStart {
        self.confirm_tail();
        let is_in_doubt =
            |record: &Record| is_prepare(record) && matches!(self.states[&record.xid], Action::Prepare(_));
        let oldest_index = self.log.iter().position(is_in_doubt).unwrap_or(self.log.len());
        CutStart {
            position: to_position(self.log.len() as u64),
            oldest_vote_sequence: self
                .heuristic_sequences
                .values()
                .copied()
                .fold(oldest_index as u64 + 1, u64::min),
        }
    }
}

impl Fleet {
    fn start_transaction(&mut self) {
        let (has_participant_list, is_one_phase) =
            *[(true, false), (true, false), (false, false), (false, false), (false, true)]
                .choose(&mut self.random)
                .unwrap();
        let branch_count = self.random.random_range(2..=3);
        let branches = Vec::from_iter((0..branch_count).map(|index| Branch {
            store_index: self.random.random_range(0..STORE_COUNT),
            xid: Xid {
                format_id: if has_participant_list { FORMAT_ID } else { FOREIGN_FORMAT_ID },
                global_transaction_id: self.transactions.len().to_be_bytes().into(),
                branch_qualifier: vec![index],
            },
            has_writes: index == branch_count - 1 || self.random.random_bool(0.6),
        }));
        let voters = branches.iter().map(|branch| Voter {
            store: StoreKey::from_store_id(&[branch.store_index as u8; 16]),
            incarnation: 1,
            synced_position: self.stores[branch.store_index].log.len() as u64,
        });
        let context = if has_participant_list { encode_participant_list(voters) } else { Vec::new() };
        self.running_indexes.push(self.transactions.len());
        self.transactions.push(Transaction { branches, context, is_one_phase, ..Transaction::default() });
    }

    /// Sends one request of the transaction. Returns whether it has ended.
    fn advance_transaction(&mut self, index: usize) -> bool {
        let (transaction, random, time) = (&mut self.transactions[index], &mut self.random, self.time);
        let get_state = |branch: &Branch| self.stores[branch.store_index].states.get(&branch.xid).cloned();
        let states = Vec::from_iter(transaction.branches.iter().map(get_state));
        let has_participant_list = !transaction.context.is_empty();
        let is_decided = |state: &Option<Action>| {
            matches!(state, Some(Action::Finish(Outcome::Committed | Outcome::RolledBack)))
        };
        if states.iter().any(is_decided) {
            transaction.report_time.get_or_insert(time);
        }
        if time < transaction.resume_time {
            return false;
        } else if random.random_bool(0.01) {
            transaction.resume_time = time + random.random_range(0..1500);
        }
        let voter_count = states.len() - usize::from(transaction.is_one_phase);
        if transaction.decision.is_none() {
            // Also after every vote, whose reply may be lost.
            if random.random_bool(0.04) {
                transaction.decision = Some(Decision::Rollback);
            } else if states[..voter_count].iter().all(Option::is_some) && random.random_bool(0.3) {
                transaction.decision = Some(Decision::Commit);
                transaction.report_time = has_participant_list.then_some(time);
            }
        }
        let has_ended = states.iter().all(|state| matches!(state, Some(Action::Finish(_))))
            && transaction.decision.is_some();
        let mut append_record = |branch: &Branch, xid: Xid, action| {
            let tail = &mut self.stores[branch.store_index].tail;
            if tail.iter().all(|record| record.xid != xid) {
                tail.push(Record {
                    xid,
                    action,
                    time,
                    batch_end: 0,
                    vote_sequence: None,
                    is_repetition: false,
                });
            }
        };
        let branch_index = random.random_range(0..states.len());
        let branch = &transaction.branches[branch_index];
        let outcome = |decision| match decision {
            Decision::Commit => Outcome::Committed,
            Decision::Rollback => Outcome::RolledBack,
        };
        let action = match (&states[branch_index], transaction.decision) {
            _ if has_ended && has_participant_list => {
                for branch in &transaction.branches {
                    append_record(branch, branch.xid.to_transaction_xid(), None);
                }
                return true;
            }
            (None, None) if branch_index < voter_count && branch.has_writes => {
                Action::Prepare(transaction.context.clone())
            }
            (None, None) if branch_index < voter_count => Action::Finish(Outcome::ReadOnly),
            (Some(Action::Prepare(_)), _) if random.random_bool(0.01) => Action::Finish(
                *[Outcome::HeuristicCommit, Outcome::HeuristicRollback].choose(random).unwrap(),
            ),
            (Some(Action::Prepare(_)), Some(Decision::Commit)) if states.iter().any(Option::is_none) => {
                return false;
            }
            (None | Some(Action::Prepare(_)), Some(decision)) => Action::Finish(outcome(decision)),
            // A foreign manager may release an outcome that another store has not received.
            (Some(Action::Finish(_)), Some(_)) if !has_participant_list && random.random_bool(0.1) => {
                let is_only_branch =
                    |other: &Branch| other.store_index != branch.store_index || other.xid == branch.xid;
                if transaction.branches.iter().all(is_only_branch) {
                    append_record(branch, branch.xid.to_transaction_xid(), None);
                }
                return has_ended;
            }
            _ => return has_ended,
        };
        append_record(branch, branch.xid.clone(), Some(action));
        if !has_participant_list && states[branch_index].is_none() && transaction.decision.is_none() {
            let old_xid = Xid { format_id: FORMAT_ID, ..branch.xid.clone() };
            append_record(branch, old_xid, Some(Action::Finish(Outcome::Renamed)));
        }
        false
    }

    /// Sends a late request for one branch of a running transaction, if the store would log it.
    fn repeat_request(&mut self) {
        let Some(transaction) =
            self.running_indexes.choose(&mut self.random).map(|index| &self.transactions[*index])
        else {
            return;
        };
        let Branch { store_index, xid, .. } = transaction.branches.choose(&mut self.random).unwrap();
        let store = &mut self.stores[*store_index];
        let Some(last_record) = store.log.iter().chain(&store.tail).rfind(|record| record.xid == *xid) else {
            return;
        };
        let has_expired = xid.format_id == FOREIGN_FORMAT_ID
            && store.outcome_retention.is_some_and(|retention| last_record.time + retention < self.time);
        if has_expired && has_action(last_record, Outcome::Committed) && last_record.batch_end > 0 {
            let outcome =
                *[Outcome::RolledBack, Outcome::RolledBackUnknown].choose(&mut self.random).unwrap();
            store.append_repetition(xid, outcome, self.time);
        }
    }

    /// The manager has seen every vote by now.
    fn forget_heuristic_commits(&mut self, index: usize) {
        for Branch { store_index, xid, .. } in &self.transactions[index].branches {
            let store = &mut self.stores[*store_index];
            if store.heuristic_sequences.contains_key(xid)
                && store.tail.iter().all(|record| record.xid != *xid)
            {
                store.append_repetition(xid, Outcome::HeuristicCommit, self.time);
            }
        }
    }

    fn run_steps(&mut self, max_count: u64) {
        for _ in 0..self.random.random_range(0..=max_count) {
            self.time += 1;
            let store_index = self.random.random_range(0..STORE_COUNT);
            match self.random.random_range(0..100) {
                0 => self.stores[store_index].tail.clear(),
                1..=8 => self.start_transaction(),
                9..=60 => self.stores[store_index].confirm_tail(),
                61..=80 => self.repeat_request(),
                _ => {}
            }
            for _ in 0..4.min(self.running_indexes.len()) {
                let index = self.random.random_range(0..self.running_indexes.len());
                if self.advance_transaction(self.running_indexes[index]) {
                    let transaction_index = self.running_indexes.swap_remove(index);
                    self.forget_heuristic_commits(transaction_index);
                }
            }
        }
    }

    fn read_starts(&mut self) -> Vec<CutStart> {
        Vec::from_iter((0..STORE_COUNT).map(|index| {
            self.run_steps(25);
            self.stores[index].read_start()
        }))
    }

    fn write_round(&mut self) {
        let (previous, start_time) = (self.rounds.last().cloned().unwrap_or_default().0, self.time);
        let (starts, unix_time_ms, horizons) = (self.read_starts(), self.time, self.read_starts());
        let is_complete =
            previous.number > 0 && self.random.random_bool(if previous.is_complete { 0.85 } else { 0.4 });
        let mut round = Round { number: previous.number + 1, unix_time_ms, is_complete, ..Round::default() };
        for (index, (start, horizon)) in starts.into_iter().zip(horizons).enumerate() {
            let (store_id, previous) = (StoreId([index as u8; 16]), previous.stores.get(index));
            let lagging_entry =
                previous.filter(|_| !is_complete && (index == 0 || self.random.random_bool(0.3)));
            let new_base = self.stores[index].new_base.take_if(|_| lagging_entry.is_none());
            round.stores.push(StoreEntry {
                store_id,
                endpoint: format!("store-{index}"),
                salt: 0,
                chain_round_number: 1,
                start: is_complete.then_some(start),
                position: lagging_entry.map_or(horizon.position, |entry| entry.position),
                next_batch: LogPosition::START.batch,
                chunk_count: previous.is_some().into(),
                log_bytes: 0,
                base: new_base.or(previous.and_then(|entry| entry.base)),
            });
        }
        round.link_to_previous(&previous);
        for (store, entry) in (0..STORE_COUNT).zip(&round.stores) {
            self.run_steps(15);
            if self.random.random_bool(if entry.base.is_some() { 0.1 } else { 0.7 }) {
                let (sequence, location) =
                    (self.stores[store].read_start().position.sequence, entry.next_batch);
                self.stores[store].new_base = Some(Base {
                    store_id: entry.store_id,
                    round_number: round.number,
                    id: 0,
                    unix_time_ms: self.time,
                    tip: LogTip { incarnation: 1, last_batch: location, next_batch: location, sequence },
                    position: to_position(sequence),
                    byte_count: 0,
                    log_bytes: 0,
                });
            }
        }
        self.rounds.push((round, start_time));
    }

    fn run_history(seed: u64) -> Self {
        let create_store = |index| Store {
            outcome_retention: (seed % 4 == index as u64 % 2).then_some(200),
            ..Store::default()
        };
        let mut fleet = Self {
            random: StdRng::seed_from_u64(seed),
            time: 0,
            stores: (0..STORE_COUNT).map(create_store).collect(),
            transactions: Vec::new(),
            running_indexes: Vec::new(),
            rounds: Vec::new(),
        };
        fleet.run_steps(1000);
        while fleet.time < STEP_COUNT {
            fleet.write_round();
        }
        fleet
    }

    /// Panics at a violation. Adds to `counts` each case that the plan has.
    fn check_plan(
        &self,
        (round, start_time): &(Round, u64),
        plan: &RestorePlan,
        counts: &mut HashMap<&str, usize>,
    ) {
        let logs = Vec::from_iter(
            self.stores.iter().zip(&plan.cuts).map(|(store, cut)| &store.log[..cut.sequence as usize]),
        );
        for ((log, entry), cut) in logs.iter().zip(&round.stores).zip(&plan.cuts) {
            assert!(log.iter().all(|record| record.time <= round.unix_time_ms), "the cut has a later record");
            assert!(
                log.last().is_none_or(|record| record.batch_end == cut.sequence),
                "the cut splits a batch"
            );
            *counts.entry("advanced cut").or_default() += usize::from(entry.start.unwrap().position != *cut);
        }
        let states = Vec::from_iter(
            logs.iter().map(|log| replay_records(log.iter().filter(|record| !record.is_repetition))),
        );
        let planned = HashMap::<_, _>::from_iter(
            plan.transactions.iter().map(|planned| (planned.xid.clone(), planned)),
        );
        for transaction in &self.transactions {
            let find_record = |branch: &Branch| states[branch.store_index].get(&branch.xid).copied();
            let has_outcome = |branch: &Branch, outcomes: &[Outcome]| matches!(find_record(branch), Some(Record { action: Some(Action::Finish(outcome)), .. }) if outcomes.contains(outcome));
            let (branches, xid) = (&transaction.branches, transaction.branches[0].xid.to_transaction_xid());
            let is_in_doubt = |branch: &&Branch| find_record(branch).is_some_and(is_prepare);
            let planned_xids =
                planned.get(&xid).into_iter().flat_map(|planned| &planned.branches).map(|(_, xid)| xid);
            assert_eq!(
                HashSet::<_>::from_iter(planned_xids),
                branches.iter().filter(is_in_doubt).map(|branch| &branch.xid).collect(),
                "the branches in doubt differ"
            );
            let assessment = planned.get(&xid).map(|planned| &planned.assessment);
            let has_heuristic_commit =
                branches.iter().any(|branch| has_outcome(branch, &[Outcome::HeuristicCommit]));
            if let Some(assessment) = assessment.filter(|_| has_heuristic_commit) {
                assert!(
                    assessment.heuristic_decisions.contains(&Decision::Commit),
                    "{xid} lacks an operator's commit"
                );
            }
            let has_late_record = |outcome| {
                branches.iter().any(|branch| {
                    let mut records = logs[branch.store_index].iter().filter(|record| record.is_repetition);
                    assessment.is_some()
                        && records.any(|record| record.xid == branch.xid && has_action(record, outcome))
                })
            };
            let has_duplicate = has_late_record(Outcome::RolledBack);
            *counts.entry("late duplicate").or_default() += usize::from(has_duplicate);
            *counts.entry("start barrier").or_default() +=
                usize::from(has_late_record(Outcome::RolledBackUnknown));
            if let Some(assessment) = assessment.filter(|assessment| assessment.decision.is_none()) {
                // Only a base may have lost evidence, and only of a transaction that had begun before it.
                let precedes_base = |branch: &Branch| {
                    let has_begun = |entry: &StoreEntry| {
                        let later_rounds = &self.rounds[entry.base.unwrap().round_number as usize..];
                        let complete_round =
                            later_rounds.iter().find(|(round, _)| round.is_complete).unwrap();
                        find_record(branch).unwrap().batch_end
                            <= complete_round.0.stores[branch.store_index].position.sequence
                    };
                    round.stores.iter().any(has_begun)
                };
                let may_be_lost =
                    transaction.context.is_empty() && branches.iter().filter(is_in_doubt).any(precedes_base);
                assert!(
                    may_be_lost || has_heuristic_commit || has_duplicate,
                    "{xid} is undecided: {}",
                    assessment.reason
                );
                *counts
                    .entry(if has_heuristic_commit { "heuristic" } else { "lost evidence" })
                    .or_default() += 1;
                continue;
            }
            let commits_rest =
                assessment.is_some_and(|assessment| assessment.decision == Some(Decision::Commit));
            let is_applied = |branch: &Branch| {
                has_outcome(branch, &[Outcome::Committed]) || (commits_rest && is_in_doubt(&branch))
            };
            let is_exempt = |branch: &Branch| {
                has_outcome(
                    branch,
                    &[Outcome::ReadOnly, Outcome::HeuristicCommit, Outcome::HeuristicRollback],
                )
            };
            // With every read-only vote, the cut also has each write that the transaction has read.
            let is_whole = branches.iter().all(|branch| is_applied(branch) || is_exempt(branch));
            let is_visible = branches.iter().any(is_applied);
            let describe_branches = || {
                let describe =
                    |branch: &Branch| (branch.store_index, find_record(branch).map(|record| &record.action));
                format!("{:?} {assessment:?}", Vec::from_iter(branches.iter().map(describe)))
            };
            assert!(
                is_whole || !is_visible,
                "{xid} is split, or lacks what it has read: {}",
                describe_branches()
            );
            match transaction.decision.zip(transaction.report_time) {
                Some((Decision::Commit, time)) => assert!(is_whole || time >= *start_time, "{xid} is lost"),
                Some((Decision::Rollback, time)) => {
                    assert!(!is_visible || time >= round.unix_time_ms, "{xid} was rolled back")
                }
                None => {}
            }
            if let Some(assessment) = assessment {
                let case = match (commits_rest, assessment.is_proven) {
                    (true, true) => "sibling's commit",
                    (true, false) => "all votes",
                    (false, true) => "sibling's rollback",
                    (false, false) => "missing vote or presumed abort",
                };
                *counts.entry(case).or_default() += 1;
            }
        }
    }
}

impl EventSource for Fleet {
    fn read_events<'a>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        _: u32,
    ) -> impl Future<Output = Result<Vec<Event>>> + use<'a> {
        let index = get_store_index(store.store_id);
        let start = self.rounds[round.number as usize - 2].0.stores[index].position;
        let records = &self.stores[index].log[start.sequence as usize..store.position.sequence as usize];
        ready(Ok(records.iter().filter_map(|record| record.to_event(round)).collect()))
    }

    async fn query_base(&self, base: Base, xids: Option<Vec<Xid>>) -> Result<Vec<GetTransactionResponse>> {
        let store = &self.stores[get_store_index(base.store_id)];
        let log = &store.log[..base.tip.sequence as usize];
        let states = replay_records(log.iter());
        let list_in_doubt = || {
            states.values().filter(|record| is_prepare(record)).map(|record| record.xid.to_transaction_xid())
        };
        let build_response = |xid: Xid| {
            let is_released = log.iter().any(|record| record.action.is_none() && record.xid == xid);
            let retention = store.outcome_retention.filter(|_| xid.format_id == FOREIGN_FORMAT_ID);
            let is_kept = |record: &&&Record| {
                let has_expired =
                    retention.is_some_and(|retention| record.time + retention < base.unix_time_ms);
                let is_unforgotten = has_action(record, Outcome::HeuristicCommit) && !record.is_repetition;
                record.xid.global_transaction_id == xid.global_transaction_id
                    && record.xid.format_id == xid.format_id
                    && (is_prepare(record) || is_unforgotten || !(is_released || has_expired))
            };
            GetTransactionResponse {
                store_id: base.store_id.0.into(),
                branches: states
                    .values()
                    .filter(is_kept)
                    .map(|record| record.to_event(&Round::default()).unwrap().to_branch())
                    .collect(),
                is_released,
                retained_age_ms: store.outcome_retention.map(|_| 0),
                intact_history: vec![HistoryPoint {
                    incarnation: 1,
                    synced_position: base.tip.sequence,
                    ..Default::default()
                }],
                ..Default::default()
            }
        };
        Ok(xids.unwrap_or_else(|| list_in_doubt().collect()).into_iter().map(build_response).collect())
    }
}

impl Record {
    fn to_event(&self, round: &Round) -> Option<Event> {
        Some(Event {
            xid: self.xid.clone(),
            action: self.action.clone()?,
            owner: None,
            owner_number: 0,
            batch_end: to_position(self.batch_end),
            vote_sequence: self.vote_sequence,
            round_number: round.number,
            previous_complete_number: round.previous_complete_number,
        })
    }
}

#[tokio::test]
async fn every_plan_is_atomic_and_has_exactly_what_its_time_had_acknowledged() {
    let seed_factor = std::env::var("XALOG_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let mut counts = HashMap::new();
    for seed in 0..24 * seed_factor {
        println!("seed {seed}");
        let (fleet, archive) =
            (Fleet::run_history(seed), Archive::from_objects(Arc::new(InMemory::new()), None));
        for entry @ (round, _) in &fleet.rounds {
            assert!(archive.create_round(round).await.unwrap());
            if round.restore_point.is_some_and(|point| point.round.number == round.number) {
                let plan = Planner { archive: &archive, source: &fleet, round, examined_xids: &[] }
                    .build_plan()
                    .await
                    .unwrap();
                fleet.check_plan(entry, &plan, &mut counts);
                *counts.entry("plan").or_default() += 1;
            }
        }
    }
    println!("{counts:?}");
    assert!(counts.len() == 10 && counts.values().all(|count| *count > 0), "{counts:?}");
}
