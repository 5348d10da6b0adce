//! Runs `proto/one-sync-cases.txt`, as the Java client's tests do.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use xalog_client::ClientError;
use xalog_coordinator::{
    StoreKey,
    one_sync::{
        OneSyncTransaction, OrderedId, ResponseResult, Transport, Undecided, Voter, encode_participant_list,
    },
    resolver::compute_resolver_group,
};
use xalog_proto::{
    BranchState, Error, ErrorCode, GetBranchResponse, Request, Response, RollbackCondition, RollbackResponse,
    Xid,
};

const CASES: &str = include_str!("../../../../proto/one-sync-cases.txt");

/// The other fields of each line whose first field is `kind`.
fn list_lines<const FIELD_COUNT: usize>(kind: &str) -> Vec<[&'static str; FIELD_COUNT]> {
    let lines = CASES.lines().map(|line| line.split('|').map(str::trim).collect::<Vec<_>>());
    let lines: Vec<_> =
        lines.filter(|fields| fields[0] == kind).map(|fields| fields[1..].try_into().unwrap()).collect();
    assert!(!lines.is_empty(), "no line is of kind {kind}");
    lines
}

fn create_xid() -> Xid {
    OrderedId { start_time_unix_ms: 1, random_bits: 2, sequence: 3 }.encode_xid()
}

/// The name of each store's state.
struct ScriptedStores(Vec<(StoreKey, &'static str)>);

impl Transport for ScriptedStores {
    fn list_stores(&self) -> Vec<StoreKey> {
        self.0.iter().map(|(store, _)| *store).collect()
    }

    fn send_request(&self, store: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>> {
        let (_, state_name) = self.0.iter().find(|(key, _)| *key == store).unwrap();
        let [_, get_branch, unless_voted, unless_fenced] =
            list_lines("state").into_iter().find(|fields| fields[0] == *state_name).unwrap();
        let text = match &request {
            Request::GetBranch(_) => get_branch,
            Request::Rollback(request) if request.condition() == RollbackCondition::UnlessVoted => {
                unless_voted
            }
            Request::Rollback(request) if request.condition() == RollbackCondition::UnlessFenced => {
                unless_fenced
            }
            _ => panic!("unexpected {request:?}"),
        };
        let words: Vec<_> = text.split(' ').collect();
        let state = format!("BRANCH_STATE_{}", words.get(1).unwrap_or(&"UNSPECIFIED"));
        let state = BranchState::from_str_name(&state).unwrap().into();
        let [is_listed, heuristic, is_lost] =
            ["listed", "heuristic", "lost"].map(|flag| words.contains(&flag));
        let result = match (words[0], request) {
            ("NOT_SENT", _) => return None,
            ("OK", Request::GetBranch(_)) => Ok(Response::GetBranch(GetBranchResponse {
                state,
                in_doubt: (is_listed && !heuristic).then(Default::default),
                heuristic: (is_listed && heuristic).then(Default::default),
                was_heuristic: heuristic,
                may_have_lost_records: is_lost,
                ..Default::default()
            })),
            ("OK", _) => Ok(Response::Rollback(RollbackResponse { state, heuristic, ..Default::default() })),
            (code, _) => {
                let code = ErrorCode::from_str_name(&format!("ERROR_CODE_{code}")).unwrap();
                let retryable = matches!(code, ErrorCode::Unavailable | ErrorCode::StorageFull);
                let error = Error { code: code.into(), retryable, state, heuristic, ..Default::default() };
                Err(ClientError::Node(error.into()))
            }
        };
        Some(std::future::ready(result).boxed())
    }
}

#[tokio::test(start_paused = true)]
async fn resolver_and_owner_follow_the_decision_table_in_every_rotation_of_the_participants() {
    for [states, expected_resolver_result, expected_owner_result] in list_lines("case") {
        let create_store = |(index, state)| (StoreKey::from_store_id(&[index as u8; 16]), state);
        let mut stores = ScriptedStores(states.split(' ').enumerate().map(create_store).collect());
        for _ in 0..stores.0.len() {
            stores.0.rotate_left(1);
            let create_voter = |store| Voter { store, incarnation: 1, synced_position: 1 };
            let voters = stores.list_stores().into_iter().map(create_voter).collect();
            let transaction = OneSyncTransaction::create_as_owner(create_xid(), voters);
            let resolver_result = match transaction.find_decision(&stores).await {
                Ok(decision) => &decision.to_string(),
                Err(Undecided::Unanswered(_)) => "wait",
                Err(Undecided::Unprovable(_)) => "operator",
                Err(Undecided::Finished) => "finished",
            };
            assert_eq!(resolver_result, expected_resolver_result, "resolver of {states}");
            let rollback =
                tokio::time::timeout(Duration::from_secs(5), transaction.roll_back_as_owner(&stores));
            let owner_result =
                rollback.await.ok().flatten().map_or("unknown".into(), |each| each.to_string());
            assert_eq!(owner_result, expected_owner_result, "owner of {states}");
        }
    }
}

#[test]
fn encodings_match_the_vectors() {
    for [start_time, random_bits, sequence, expected] in list_lines("xid") {
        let id = OrderedId {
            start_time_unix_ms: start_time.parse().unwrap(),
            random_bits: u128::from_str_radix(random_bits, 16).unwrap(),
            sequence: sequence.parse().unwrap(),
        };
        let global_id = id.encode_xid().global_transaction_id;
        assert_eq!(hex::encode(&global_id), expected);
        assert_eq!(xalog_proto::decode_start_time_ms(&global_id), Some(id.start_time_unix_ms));
    }
    let decode_voters = |context| {
        OneSyncTransaction::from_branch(&create_xid(), &hex::decode(context).unwrap()).map(|each| each.voters)
    };
    for [voters, expected] in list_lines("context") {
        let parse_voter = |text: &str| {
            let parts: Vec<_> = text.split(':').collect();
            let [incarnation, synced_position] = [parts[1], parts[2]].map(|part| part.parse().unwrap());
            Voter { store: parts[0].parse().unwrap(), incarnation, synced_position }
        };
        let voters: Vec<_> = voters.split(' ').map(parse_voter).collect();
        assert_eq!(hex::encode(encode_participant_list(voters.iter().copied())), expected);
        assert_eq!(decode_voters(expected), Some(voters));
    }
    for [context] in list_lines("unmarked") {
        assert_eq!(decode_voters(context), None);
    }
    for [stores, expected] in list_lines("group") {
        let group = compute_resolver_group(stores.split(' ').map(|store| store.parse().unwrap()));
        assert_eq!(format!("{group:016x}"), expected);
    }
}
