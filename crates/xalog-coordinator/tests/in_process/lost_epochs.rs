//! An old copy of the decision log must keep the outcomes of every run that it lacks.

use xalog_coordinator::*;
use xalog_proto::{
    BranchState::{Committed, Prepared},
    Xid,
};

use crate::cluster::*;

fn encode_global_id(coordinator_id: &[u8], epoch: u64, sequence: u64) -> Vec<u8> {
    [coordinator_id, &epoch.to_be_bytes(), &sequence.to_be_bytes()].concat()
}

/// A participant that the log does not know may still need the commit of `xid`.
async fn assert_commit_is_kept(cluster: &Cluster, xid: &Xid) {
    let coordinator = cluster.open_with(build_release_options()).await;
    cluster.nodes[0].wait_for_release(&commit_puts(&coordinator, [0], "later").await).await;
    assert_eq!(cluster.nodes[0].get_state(xid).await, Some(Committed), "the commit was released");
    coordinator.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_without_release_interval() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let lost = cluster.open_with(CoordinatorOptions { release_interval: None, ..build_options() }).await;
    let xid = commit_puts(&lost, [0], "k").await;
    lost.close().await;
    backup.restore();
    assert_commit_is_kept(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_an_earlier_release_keeps_the_outcomes_of_every_run_that_it_has_not_recorded() {
    for (format_id, logged_epoch) in [(i32::from_be_bytes(*b"xalg"), 1000), (FORMAT_ID, (1 << 63) + 1000)] {
        let cluster = Cluster::start(1).await;
        let id = [7; 8];
        cluster.create_log_of_earlier_release(id, logged_epoch).await;
        let xids = [logged_epoch - 100, logged_epoch, logged_epoch + 100].map(|epoch| Xid {
            format_id,
            global_transaction_id: encode_global_id(&id, epoch, 0),
            branch_qualifier: Vec::new(),
        });
        for xid in &xids {
            cluster.nodes[0].prepare_put(xid).await;
            cluster.nodes[0].decide(xid, Decision::Commit, None).await;
        }
        assert_commit_is_kept(&cluster, &xids[2]).await;
        cluster.nodes[0].wait_for_release(&xids[1]).await;
        assert_commit_is_kept(&cluster, &xids[0]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_with_a_replacement_log() {
    let cluster = Cluster::start(1).await;
    let first = cluster.open_coordinator().await;
    first.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    let options = CoordinatorOptions {
        coordinator_id: Some(first.get_id()),
        release_interval: None,
        ..build_options()
    };
    let replacement = cluster.open_with(options).await;
    let xid = commit_puts(&replacement, [0], "k").await;
    replacement.close().await;
    backup.restore();
    assert_commit_is_kept(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_lost_run_after_a_run_with_a_slow_clock() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let slow = cluster.open_coordinator().await;
    let global_id = slow.begin().get_xid().global_transaction_id;
    slow.close().await;
    let (id, slow_epoch) = (&global_id[..8], u64::from_be_bytes(global_id[8..16].try_into().unwrap()));
    // The test cannot set the clock, so it gives the lost run an epoch after this one.
    let global_transaction_id = encode_global_id(id, slow_epoch + 100, 0);
    let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.nodes[0].decide(&xid, Decision::Commit, None).await;
    assert_commit_is_kept(&cluster, &xid).await;
}

/// The log is copied before the second endpoint of `cluster` first answers an owner with `options`.
async fn check_omitted_endpoint(
    mut cluster: Cluster,
    options: CoordinatorOptions,
    retired_stores: Vec<StoreKey>,
) {
    cluster.nodes[1].stop().await;
    let owner = cluster.open_without_waiting(options).await;
    commit_puts(&owner, [0], "first").await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    cluster.nodes[1].start().await;
    // The owner's options do not list `retired_stores`.
    if retired_stores.is_empty() {
        assert!(owner.recover(TIMEOUT).await.is_complete());
    }
    wait_until(async || owner.begin().execute_and_commit(build_puts([1], "second")).await.is_ok()).await;
    let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
    owner.close().await;
    cluster.nodes[0].decide(&decided.get_xid(), Decision::Commit, None).await;
    backup.restore();

    let options = CoordinatorOptions { retired_stores, ..build_release_options() };
    for _ in 0..2 {
        let partial = cluster.open_at(&cluster.get_endpoints()[..1], options.clone()).await;
        assert!(partial.recover(TIMEOUT).await.is_complete());
        cluster.nodes[0].wait_for_release(&commit_puts(&partial, [0], "later").await).await;
        let state = cluster.nodes[0].get_state(&decided.get_xid()).await;
        assert_eq!(state, Some(Committed), "the commit was released");
        partial.close().await;
    }
    let logged_endpoints =
        Coordinator::list_logged_endpoints(&cluster.get_coordinator_directory(), &[]).await;
    assert_eq!(logged_endpoints.unwrap().unwrap(), cluster.get_endpoints()[..1]);

    let _complete = cluster.open_with(build_release_options()).await;
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
    cluster.nodes[0].wait_for_release(&decided.get_xid()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_whose_unanswered_endpoint_is_omitted() {
    check_omitted_endpoint(Cluster::start(2).await, build_options(), Vec::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_that_has_repinned_an_omitted_endpoint() {
    let mut cluster = Cluster::start(2).await;
    cluster.open_coordinator().await.close().await;
    let (replaced_store, directory) = (cluster.nodes[1].get_store_key().await, cluster.get_path("new"));
    cluster.nodes[1].replace_directory(directory).await;
    let options = CoordinatorOptions { repin_endpoints: true, ..build_options() };
    check_omitted_endpoint(cluster, options, vec![replaced_store]).await;
}

const EARLIER_COORDINATOR_ID: [u8; 8] = [7; 8];

/// Prepares, on the first `voter_count` nodes, a two-phase transaction of an earlier release across all nodes.
async fn prepare_earlier_transaction(
    cluster: &Cluster,
    format_id: i32,
    epoch: u64,
    voter_count: usize,
) -> Xid {
    let global_transaction_id = encode_global_id(&EARLIER_COORDINATOR_ID, epoch, 0);
    let xid = Xid { format_id, global_transaction_id, branch_qualifier: Vec::new() };
    let mut context = vec![1];
    for node in &cluster.nodes {
        context.extend(hex::decode(node.get_store_key().await.to_string()).unwrap());
    }
    for node in &cluster.nodes[..voter_count] {
        let mut branch = xalog_client::Branch::new(&node.create_client(), xid.clone());
        branch
            .execute_and_prepare(vec![xalog_client::operation::put("k", "v")], context.clone())
            .await
            .unwrap();
    }
    xid
}

async fn assert_recovery_rolls_back(cluster: &Cluster, xid: &Xid) {
    let coordinator = cluster.open_without_waiting(build_options()).await;
    // Recovery repeats a refused rollback until the timeout.
    let wait_for_refusal = async {
        let is_refusal = |node: &UnreachableNode| node.reason.contains("INVALID_STATE");
        while !coordinator.recover(SHORT_WAIT).await.refusing.iter().any(is_refusal) {
            tokio::time::sleep(SHORT_WAIT).await;
        }
    };
    tokio::select! {
        _ = coordinator.recover(TIMEOUT) => {}
        () = wait_for_refusal => {}
    }
    assert_ne!(cluster.nodes[0].get_state(xid).await, Some(Prepared), "the branch waits for the operator");
}

async fn recover_from_compacted_log(run_age_ms: u64) {
    let (cluster, logged_epoch) = (Cluster::start(2).await, (1 << 63) + 1000);
    cluster.create_log_of_earlier_release(EARLIER_COORDINATOR_ID, logged_epoch).await;
    let xid = prepare_earlier_transaction(&cluster, FORMAT_ID, logged_epoch - run_age_ms, 2).await;
    assert_recovery_rolls_back(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compacted_log_of_an_earlier_release_rolls_back_a_transaction_of_its_last_run() {
    recover_from_compacted_log(0).await;
}

/// An open bug: see `journal/bugs/upgraded-log-forgets-earlier-runs.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the branch waits for the operator")]
async fn compacted_log_of_an_earlier_release_rolls_back_a_transaction_of_an_earlier_run() {
    recover_from_compacted_log(100).await;
}

/// The second node has never voted, which proves the rollback.
async fn recover_vote_from_before_accepted_loss(format_id: i32, epoch: u64) {
    let mut cluster = Cluster::start(2).await;
    cluster.create_log_of_earlier_release(EARLIER_COORDINATOR_ID, epoch).await;
    let xid = prepare_earlier_transaction(&cluster, format_id, epoch, 1).await;
    let backup = cluster.copy_disk(0);
    xalog_replication::accept_data_loss(&xalog_platform::Environment::from_os(), &backup).unwrap();
    cluster.nodes[0].replace_directory(backup).await;
    assert_recovery_rolls_back(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn proven_rollback_of_a_vote_of_release_0_2_is_delivered_after_an_accepted_loss() {
    recover_vote_from_before_accepted_loss(FORMAT_ID, (1 << 63) + 1000).await;
}

/// An open bug: see `journal/bugs/node-refuses-coordinator-rollback-of-0.1.0-vote.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the branch waits for the operator")]
async fn proven_rollback_of_a_vote_of_release_0_1_is_delivered_after_an_accepted_loss() {
    recover_vote_from_before_accepted_loss(i32::from_be_bytes(*b"xalg"), 1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_vote_of_release_0_1_follows_the_rollback_of_its_sibling() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_log_of_earlier_release(EARLIER_COORDINATOR_ID, 1000).await;
    let xid = prepare_earlier_transaction(&cluster, i32::from_be_bytes(*b"xalg"), 1000, 2).await;
    let backup = cluster.copy_disk(0);
    cluster.nodes[1].decide(&xid, Decision::Rollback, None).await;
    xalog_replication::accept_data_loss(&xalog_platform::Environment::from_os(), &backup).unwrap();
    cluster.nodes[0].replace_directory(backup).await;
    assert_recovery_rolls_back(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_vote_of_release_0_1_stays_in_doubt_after_the_commit_of_its_sibling_has_expired() {
    let mut cluster = Cluster::start(2).await;
    cluster.nodes[1].stop().await;
    cluster.nodes[1].outcome_retention = Some(std::time::Duration::from_secs(1));
    cluster.nodes[1].start().await;
    cluster.create_log_of_earlier_release(EARLIER_COORDINATOR_ID, 1000).await;
    let xid = prepare_earlier_transaction(&cluster, i32::from_be_bytes(*b"xalg"), 1000, 2).await;
    let backup = cluster.copy_disk(0);
    for node in &cluster.nodes {
        node.decide(&xid, Decision::Commit, None).await;
    }
    let admin_client =
        xalog_client::AdminClient::new(&cluster.get_endpoints()[1], Default::default()).unwrap();
    wait_until(async || {
        let mut branch = xalog_client::Branch::new(
            &cluster.nodes[1].create_client(),
            Xid {
                format_id: 1,
                global_transaction_id: format!("{:?}", std::time::Instant::now()).into(),
                branch_qualifier: Vec::new(),
            },
        );
        branch.execute_and_commit(vec![xalog_client::operation::put("other", VALUE)]).await.unwrap();
        admin_client.write_checkpoint().await.unwrap();
        cluster.nodes[1].get_state(&xid).await != Some(Committed)
    })
    .await;
    xalog_replication::accept_data_loss(&xalog_platform::Environment::from_os(), &backup).unwrap();
    cluster.nodes[0].replace_directory(backup).await;

    let report = cluster.open_without_waiting(build_options()).await.recover(TIMEOUT).await;
    assert_eq!(cluster.nodes[0].get_state(&xid).await, Some(Prepared), "{report:?}");
    assert!(matches!(&report.unresolved[..], [transaction] if transaction.decision.is_none()), "{report:?}");
}

/// The second node answers as it would after the commit has expired.
#[tokio::test(flavor = "multi_thread")]
async fn logged_commit_of_release_0_1_is_not_reported_as_discarded() {
    let mut cluster = Cluster::start(2).await;
    let mut participants = Vec::new();
    for node in &cluster.nodes {
        let store_key: [u8; 8] = hex::FromHex::from_hex(node.get_store_key().await.to_string()).unwrap();
        participants.push((store_key, (0u64, 0u64)));
    }
    // `Record::Epoch` is variant 0, and `Record::Commit` variant 3.
    let epoch_record = xalog_log::RecordBuffer::encode(&(0u8, EARLIER_COORDINATOR_ID, 1000u64), 64);
    let commit_record = xalog_log::RecordBuffer::encode(&(3u8, (1000u64, 0u64), participants), 64);
    cluster.create_decision_log(&[epoch_record, commit_record]).await;
    let backup = cluster.copy_disk(0);
    xalog_replication::accept_data_loss(&xalog_platform::Environment::from_os(), &backup).unwrap();
    cluster.nodes[0].replace_directory(backup).await;

    let report = cluster.open_without_waiting(build_options()).await.recover(TIMEOUT).await;
    assert!(report.discarded_xids.is_empty() && !report.conflicts.is_empty(), "{report:?}");
}
