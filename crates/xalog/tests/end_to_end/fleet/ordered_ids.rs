//! The marked transactions of JVMs that are gone. The tests send the requests of the Java client.

use std::process::{Command, Stdio};

use serde_json::{Value, json};
use xalog_coordinator::{
    Coordinator, StoreKey,
    one_sync::{OrderedId, Voter, encode_participant_list},
};
use xalog_launcher::process::spawn_dependent_child;
use xalog_proto::{ErrorCode, GetBranchRequest};

use super::*;

pub fn create_ordered_id(random_bits: u128) -> OrderedId {
    let start_time_unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    OrderedId { start_time_unix_ms, random_bits, sequence: 0 }
}

/// For each key, the numbers of the two stores that have voted and that have committed when the JVM dies.
const BOOKINGS: [(&str, usize, usize); 3] = [("one-vote", 1, 0), ("all-votes", 2, 0), ("one-commit", 2, 1)];

impl Fleet {
    /// Returns the XID of each of `BOOKINGS`.
    async fn abandon_bookings(&self) -> Vec<String> {
        let clients = [0, 1].map(|node_index| self.create_client(node_index));
        let (mut voters, mut xids) = (Vec::new(), Vec::new());
        for client in &clients {
            let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
            let store = StoreKey::from_store_id(&point.store_id.try_into().unwrap());
            voters.push(Voter {
                store,
                incarnation: point.incarnation,
                synced_position: point.synced_position,
            });
        }
        for (key, vote_count, commit_count) in BOOKINGS {
            let xid = create_ordered_id(xids.len() as u128).encode_xid();
            let mut branches = clients.each_ref().map(|client| Branch::new(client, xid.clone()));
            let votes = branches[..vote_count].iter_mut().map(|branch| {
                let context = encode_participant_list(voters.iter().copied());
                branch.execute_and_prepare(vec![operation::put(key, "value")], context)
            });
            futures::future::try_join_all(votes).await.unwrap();
            for branch in &mut branches[..commit_count] {
                branch.commit().await.unwrap();
            }
            xids.push(xid.to_string());
        }
        xids
    }

    async fn assert_bookings_finished(&self) {
        for client in [0, 1].map(|node_index| self.create_client(node_index)) {
            wait_until("no branch is in doubt", async || {
                client.recover_all().await.unwrap().branches.is_empty()
            })
            .await;
        }
        for (key, vote_count, _) in BOOKINGS {
            assert_eq!(self.find_key(key).await.len(), if vote_count == 2 { 2 } else { 0 }, "{key}");
        }
    }

    fn look_up_decision(&self, xid: &str) -> Value {
        self.run_command(&["transaction", "--json", xid]).parse_json()["decision"].take()
    }
}

#[tokio::test]
async fn coordinator_finishes_the_bookings_of_a_dead_jvm() {
    let fleet = Fleet::start(2, &[]).await;
    let (directory, endpoints) = (fleet.get_path("coordinator"), fleet.cluster.get_endpoints());
    let coordinator = Coordinator::open(&directory, &endpoints, Default::default()).await.unwrap();
    fleet.abandon_bookings().await;
    fleet.assert_bookings_finished().await;
    coordinator.close().await;
}

#[tokio::test]
async fn watcher_finishes_the_bookings_of_a_dead_jvm_beside_one_that_lacks_a_store() {
    let fleet = Fleet::start(2, &[]).await;
    let start_watcher = |endpoints: &str| {
        let mut command = Command::new(EXECUTABLE);
        command.args(["resolve", "--watch", "--endpoints", endpoints]).stdout(Stdio::null());
        spawn_dependent_child(command).unwrap()
    };
    let watchers =
        [start_watcher(&fleet.get_endpoint(0)), start_watcher(&fleet.cluster.get_endpoints().join(","))];
    fleet.abandon_bookings().await;
    let start_time = std::time::Instant::now();
    fleet.assert_bookings_finished().await;
    println!("every key was read {:?} after the JVM died", start_time.elapsed());
    for mut watcher in watchers {
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
    }
}

#[tokio::test]
async fn commands_and_restores_decide_the_bookings_of_a_dead_jvm_by_their_votes() {
    let mut fleet = Fleet::start(2, &["--outcome-retention=1s"]).await;
    let xids = fleet.abandon_bookings().await;
    for (xid, expected_decision) in xids.iter().zip(["rollback", "commit", "commit"]) {
        assert!(fleet.run_command(&["recover"]).stdout.contains(xid));
        assert_eq!(fleet.look_up_decision(xid), expected_decision);
    }
    run_xalog(&["rollback", &xids[1], "--endpoint", &fleet.get_endpoint(0)]).assert_failure(4, "one-sync");
    fleet.back_up().assert_success();
    fleet.restore_backup("restored", &[]).assert_success();
    fleet.serve_restored_stores().await;
    fleet.assert_bookings_finished().await;
}

#[tokio::test]
async fn expired_sibling_decides_nothing() {
    let fleet = Fleet::start(2, &["--ordered-id-retention=4s"]).await;
    let xids = fleet.abandon_bookings().await;
    let client = fleet.create_client(1);
    wait_until("the XID has expired", async || {
        let result = client.get_branch(GetBranchRequest { xid: xids[0].parse().ok() }).await;
        result.is_err_and(|error| error.get_code() == Some(ErrorCode::OutcomeExpired))
    })
    .await;
    let decisions: Value = xids[..2].iter().map(|xid| fleet.look_up_decision(xid)).collect();
    assert_eq!(decisions, json!([null, "commit"]));
    assert!(fleet.run_command(&["transaction", &xids[0]]).stdout.contains("  expired"));
    fleet.back_up().assert_success();
    fleet.restore_backup("restored", &[]).assert_failure(4, "may have discarded an expired outcome");
}
