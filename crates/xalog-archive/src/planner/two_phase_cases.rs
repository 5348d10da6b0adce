//! Runs the plan's column of `proto/two-phase-cases.txt`.

use std::{future::ready, sync::Arc};

use object_store::memory::InMemory;
use xalog_log::{LogPosition, LogTip};
use xalog_proto::GetTransactionResponse;

use super::*;

const STORE_NAMES: [char; 2] = ['a', 'b'];
/// Enough for a plan to tell the order of the records before and after them.
const EXPIRY_ROUND_COUNT: usize = 3;

/// Stores whose bases are empty.
#[derive(Default)]
struct Fleet {
    /// Each record has its own batch.
    logs: [Vec<Event>; 2],
    rounds: Vec<Round>,
}

fn to_position(sequence: usize) -> HistoryPosition {
    HistoryPosition { timeline_id: 0, incarnation: 1, sequence: sequence as u64 }
}

fn find_oldest_vote_sequence(log: &[Event]) -> u64 {
    let is_current = |(index, event): &(usize, &Event)| {
        matches!(event.action, Action::Prepare(_) | Action::Finish(Outcome::HeuristicCommit))
            && log[index + 1..].iter().all(|later| later.xid != event.xid)
    };
    log.iter().enumerate().find(is_current).map_or(log.len(), |(index, _)| index) as u64 + 1
}

impl Fleet {
    fn write_round(&mut self) {
        let location = LogPosition::START.batch;
        let stores = (0..).zip(&self.logs).map(|(index, log)| {
            let (store_id, position) = (StoreId([index; 16]), to_position(log.len()));
            let tip = LogTip { incarnation: 1, last_batch: location, next_batch: location, sequence: 0 };
            StoreEntry {
                store_id,
                endpoint: STORE_NAMES[usize::from(index)].into(),
                salt: 0,
                chain_round_number: 1,
                start: Some(CutStart { position, oldest_vote_sequence: find_oldest_vote_sequence(log) }),
                position,
                next_batch: location,
                chunk_count: 1,
                log_bytes: 0,
                base: Some(Base {
                    store_id,
                    round_number: 1,
                    id: 0,
                    unix_time_ms: 0,
                    tip,
                    position: to_position(0),
                    byte_count: 0,
                    log_bytes: 0,
                }),
            }
        });
        let number = self.rounds.len() as u64 + 1;
        let mut round = Round { number, is_complete: true, stores: stores.collect(), ..Round::default() };
        round.link_to_previous(&self.rounds.last().cloned().unwrap_or_default());
        self.rounds.push(round);
    }

    fn append_record(&mut self, branch_name: &str, action: Action) {
        let log = &mut self.logs[STORE_NAMES.iter().position(|name| branch_name.starts_with(*name)).unwrap()];
        let xid = Xid { format_id: 1, global_transaction_id: vec![1], branch_qualifier: branch_name.into() };
        let last_event = log.iter().rfind(|event| event.xid == xid);
        let vote = last_event.filter(|event| matches!(event.action, Action::Prepare(_)));
        let round_number = self.rounds.len() as u64 + 1;
        log.push(Event {
            vote_sequence: vote.map(|vote| vote.batch_end.sequence),
            xid,
            action,
            owner: None,
            owner_number: 0,
            batch_end: to_position(log.len() + 1),
            round_number,
            previous_complete_number: round_number - 1,
        });
    }

    /// Without `has_rounds`, one round has every record, as after an outage of the archiver.
    fn run_events(events: &str, has_rounds: bool) -> Self {
        let (mut fleet, mut started_names) = (Self::default(), Vec::new());
        (0..EXPIRY_ROUND_COUNT).for_each(|_| fleet.write_round());
        for event in events.split_whitespace() {
            let (name, verb) = event.split_once(':').unwrap_or(("", event));
            let is_started = started_names.contains(&name);
            let action = match verb {
                "vote" => Some(Action::Prepare(Vec::new())),
                "read_only" => Some(Action::Finish(Outcome::ReadOnly)),
                "commit" => Some(Action::Finish(Outcome::Committed)),
                "rollback" if is_started => Some(Action::Finish(Outcome::RolledBack)),
                "rollback" => Some(Action::Finish(Outcome::RolledBackUnknown)),
                "heuristic_commit" => Some(Action::Finish(Outcome::HeuristicCommit)),
                "heuristic_rollback" => Some(Action::Finish(Outcome::HeuristicRollback)),
                "start" | "release" | "flush" | "unflushed" | "expire" => None,
                _ => panic!("unknown event {event:?}"),
            };
            started_names.retain(|started_name| *started_name != name);
            started_names.extend(matches!(verb, "start" | "vote").then_some(name));
            action.into_iter().for_each(|action| fleet.append_record(name, action));
            let round_count = if verb == "expire" { EXPIRY_ROUND_COUNT } else { 1 };
            (0..round_count * usize::from(has_rounds)).for_each(|_| fleet.write_round());
        }
        fleet.write_round();
        fleet
    }

    async fn plan_transaction(&self) -> PlannedTransaction {
        let archive = Archive::from_objects(Arc::new(InMemory::new()), None);
        for round in &self.rounds {
            archive.create_round(round).await.unwrap();
        }
        let round = self.rounds.last().unwrap();
        let planner = Planner { archive: &archive, source: self, round, examined_xids: &[] };
        planner.build_plan().await.unwrap().transactions.remove(0)
    }

    async fn describe_decision(&self) -> String {
        let assessment = self.plan_transaction().await.assessment;
        let suffix = if assessment.is_proven { "" } else { "?" };
        assessment.decision.map_or("unknown".into(), |decision| format!("{decision}{suffix}"))
    }
}

impl EventSource for Fleet {
    fn read_events<'a>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        _: u32,
    ) -> impl Future<Output = Result<Vec<Event>>> + use<'a> {
        let events = self.logs[usize::from(store.store_id.0[0])].iter();
        ready(Ok(events.filter(|event| event.round_number == round.number).cloned().collect()))
    }

    async fn query_base(&self, base: Base, xids: Option<Vec<Xid>>) -> Result<Vec<GetTransactionResponse>> {
        let response = GetTransactionResponse { store_id: base.store_id.0.into(), ..Default::default() };
        Ok(vec![response; xids.map_or(0, |xids| xids.len())])
    }
}

#[tokio::test]
async fn a_plan_decides_each_shared_case() {
    let lines = include_str!("../../../../proto/two-phase-cases.txt").lines();
    let (mut case_count, mut failures) = (0, Vec::new());
    for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let fields = Vec::from_iter(line.split('|').map(str::trim));
        let (events, expected) = (fields[0], fields[4]);
        if expected == "-" {
            continue;
        }
        let decision = Fleet::run_events(events, true).describe_decision().await;
        // One round does not order an earlier use of the XID with the vote.
        let unordered_decision = Fleet::run_events(events, false).describe_decision().await;
        let may_be_undecided = events.matches("a1:vote").count() > 1;
        if decision != expected
            || (unordered_decision != expected && !(may_be_undecided && unordered_decision == "unknown"))
        {
            failures.push(format!(
                "{events}: expected {expected}, got {decision}, and {unordered_decision} in one round"
            ));
        }
        case_count += 1;
    }
    assert!(case_count > 25 && failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn votes_are_recent_only_if_all_follow_the_previous_round() {
    let mut fleet = Fleet::run_events("a:vote", false);
    assert!(fleet.plan_transaction().await.has_only_recent_votes);
    fleet.append_record("b", Action::Prepare(Vec::new()));
    fleet.write_round();
    assert!(!fleet.plan_transaction().await.has_only_recent_votes);
}

#[tokio::test]
async fn votes_are_not_recent_in_the_first_round_after_an_outage() {
    for (outage_ms, is_expected) in [(15_000, true), (15_001, false)] {
        let mut fleet = Fleet::run_events("a:vote", false);
        fleet.rounds.last_mut().unwrap().unix_time_ms = outage_ms;
        assert_eq!(fleet.plan_transaction().await.has_only_recent_votes, is_expected, "{outage_ms}");
    }
}
