//! A coordinator's recovery finds another application's vote under its XID before it finds its own.

use xalog_coordinator::{Coordinator, CoordinatorOptions};

use super::*;

const REPORT_TIMEOUT: Duration = Duration::from_millis(100);

async fn open_coordinator(fleet: &Fleet<4>, release_interval: Option<Duration>) -> Coordinator {
    let tls = Some(fleet.deployment.issue_certificate("operator"));
    let options = CoordinatorOptions { tls, takeover_timeout: None, release_interval, ..Default::default() };
    Coordinator::open(&fleet.deployment.directory.path().join("log"), &fleet.endpoints, options)
        .await
        .unwrap()
}

/// Billing's booking has voted on store 0, and has committed on store 1 if `is_committed`. Inventory has voted under
/// its XID on store 2, with the participants `foreign_indexes`. The log has the XID's epoch.
async fn prepare_votes(is_committed: bool, foreign_indexes: &[usize]) -> (Fleet<4>, Xid, Vec<u8>) {
    let fleet = Fleet::<4>::start_nodes();
    let coordinator = open_coordinator(&fleet, None).await;
    assert!(coordinator.recover(LONG_TIMEOUT).await.is_complete());
    let mut xid = coordinator.begin().get_xid();
    xid.global_transaction_id[16..].copy_from_slice(&1000_u64.to_be_bytes());
    coordinator.close().await;

    let (billing, inventory) = (fleet.connect_clients("billing"), fleet.connect_clients("inventory"));
    let context = create_participant_list(&billing[..2]).await;
    prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
    if is_committed {
        prepare_xid(&billing[1], &xid, operation::put("billing/1", ""), &context).await;
        commit_xid(&billing[1], &xid).await.unwrap();
    }
    let voters = Vec::from_iter(foreign_indexes.iter().map(|&index| inventory[index].clone()));
    let foreign_context = create_participant_list(&voters).await;
    prepare_xid(&inventory[2], &xid, operation::put("inventory/1", ""), &foreign_context).await;
    (fleet, xid, foreign_context)
}

/// Returns a coordinator that has adopted inventory's vote. The stores at `stopped_indexes` are down.
async fn adopt_foreign_vote(fleet: &mut Fleet<4>, stopped_indexes: &[usize]) -> Coordinator {
    stopped_indexes.iter().for_each(|&index| fleet.nodes[index].process.kill().unwrap());
    let coordinator = open_coordinator(fleet, Some(REPORT_TIMEOUT)).await;
    let is_adopted = async || !coordinator.recover(REPORT_TIMEOUT).await.unresolved.is_empty();
    wait_until("the foreign vote is adopted", is_adopted).await;
    coordinator
}

async fn assert_booking_outcome(fleet: &mut Fleet<4>, is_committed: bool) {
    fleet.nodes[..2].iter_mut().for_each(|node| node.process.restart().unwrap());
    for client in &fleet.connect_clients("billing")[..2] {
        let response = client.read(create_get("billing/1", LONG_TIMEOUT)).await.unwrap();
        assert_eq!(response.results[0].value.is_some(), is_committed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn own_vote_is_resolved_by_its_own_participants_beside_a_foreign_one() {
    let check_booking = async |is_committed| {
        let (mut fleet, ..) = prepare_votes(is_committed, &[2, 3]).await;
        let _coordinator = adopt_foreign_vote(&mut fleet, &[0, 1, 3]).await;
        assert_booking_outcome(&mut fleet, is_committed).await;
    };
    tokio::join!(check_booking(false), check_booking(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_of_a_foreign_vote_does_not_reach_the_next_epoch() {
    let (mut fleet, xid, foreign_context) = prepare_votes(false, &[0, 2, 3]).await;
    let inventory = fleet.connect_clients("inventory");
    prepare_xid(&inventory[3], &xid, operation::put("inventory/1", ""), &foreign_context).await;
    commit_xid(&inventory[3], &xid).await.unwrap();
    let coordinator = adopt_foreign_vote(&mut fleet, &[0, 1]).await;
    let response = inventory[2].read(create_get("inventory/1", LONG_TIMEOUT)).await.unwrap();
    assert!(response.results[0].value.is_some());
    coordinator.close().await;

    let _coordinator = open_coordinator(&fleet, None).await;
    assert_booking_outcome(&mut fleet, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_of_a_foreign_heuristic_branch_does_not_reach_the_own_vote() {
    let (mut fleet, xid, _) = prepare_votes(true, &[0, 2, 3]).await;
    let request =
        RollbackRequest { xid: Some(xid), heuristic_reason: Some("test".into()), ..Default::default() };
    fleet.connect_clients("operator")[2].rollback(request).await.unwrap();
    let _coordinator = adopt_foreign_vote(&mut fleet, &[0, 1]).await;
    assert_booking_outcome(&mut fleet, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_commit_of_a_foreign_branch_decides_no_unmarked_booking() {
    let fleet = Fleet::<2>::start_nodes();
    let (billing, [_, inventory]) = (fleet.connect_clients("billing"), fleet.connect_clients("inventory"));
    let (context, xid) = (create_unparticipant_list(&billing).await, create_coordinator_xid(0));
    prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
    prepare_xid(&inventory, &xid, operation::put("inventory/1", ""), &context).await;
    let request =
        CommitRequest { xid: Some(xid.clone()), heuristic_reason: Some("test".into()), ..Default::default() };
    fleet.connect_clients("operator")[1].commit(request).await.unwrap();
    inventory.forget(ForgetRequest { xid: Some(xid.clone()) }).await.unwrap();

    fleet.run_recovery();
    fleet.wait_for_resolver(1, &xid).await;
    assert_eq!(get_state(&billing[0], &xid).await, BranchState::Prepared);
}
