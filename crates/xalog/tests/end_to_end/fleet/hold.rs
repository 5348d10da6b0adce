//! Faults between the steps of a cut, which these tests take one at a time.

use futures::FutureExt;
use xalog_backup::StoreBackup;
use xalog_engine::Environment;
use xalog_proto::{Completion, ReleaseOutcomesRequest, Request};
use xalog_replication::grpc::GrpcTransport;

use super::*;

const LONG_HOLD_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs `action` while the node at `endpoint` holds commits.
async fn run_under_hold(
    endpoint: String,
    hold_timeout: Duration,
    action: impl AsyncFnOnce(&mut StoreBackup<'_>),
) {
    let (directory, transport) = (create_directory(), GrpcTransport(build_client_options()));
    let mut backup =
        StoreBackup::new(&Environment::from_os(), &transport, &endpoint, LONG_TIMEOUT, directory.path())
            .unwrap();
    backup.open_file_set().await.unwrap();
    backup.hold_commits(hold_timeout).await.unwrap();
    action(&mut backup).await;
}

#[tokio::test]
async fn a_hold_delays_votes_commits_and_releases_and_nothing_else() {
    let fleet = Fleet::start(1, &[]).await;
    let client = fleet.create_client(0);
    prepare_branch(&client, "two-phase", vec![operation::put("a", "value")]).await;
    let active_request =
        create_execute("active", vec![operation::put("b", "value")], Completion::Unspecified);
    let branch_token = client.execute(active_request).await.unwrap().branch_token;
    let branch_to_roll_back = fleet.prepare_branch("rolled-back", 0).await;
    run_under_hold(fleet.get_endpoint(0), LONG_HOLD_TIMEOUT, async |backup| {
        let requests = [
            Request::Commit(create_commit("two-phase")),
            Request::Prepare(xalog_proto::PrepareRequest {
                xid: Some(create_xid("active")),
                branch_token,
                ..Default::default()
            }),
            Request::Execute(create_execute("vote", vec![operation::put("c", "value")], Completion::Prepare)),
            Request::Execute(create_execute(
                "one-phase",
                vec![operation::put("d", "value")],
                Completion::Commit,
            )),
            Request::ReleaseOutcomes(ReleaseOutcomesRequest {
                format_id: 2,
                start_id: "a".into(),
                end_id: "b".into(),
                ..Default::default()
            }),
        ];
        let mut responses = requests.map(|request| client.send_request(request));
        // It follows them on their stream, and its sync would cover their records.
        Branch::new(&client, branch_to_roll_back.get_xid().clone()).rollback().await.unwrap();
        assert_eq!(try_get(&client, "d").await.unwrap(), None);
        assert_eq!(list_in_doubt(&client).await, ["two-phase"]);
        assert!(responses.iter_mut().all(|response| response.now_or_never().is_none()));
        backup.take_cut().await.unwrap();
        futures::future::try_join_all(responses).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn an_abandoned_hold_ends_at_its_timeout_and_yields_no_cut() {
    let fleet = Fleet::start(1, &[]).await;
    run_under_hold(fleet.get_endpoint(0), Duration::from_secs(3), async |backup| {
        try_put(&fleet.create_client(0), "key", "value").await.unwrap();
        assert!(backup.take_cut().await.unwrap_err().to_string().contains("resumed commits before the cut"));
        assert!(
            backup
                .hold_commits(Duration::from_secs(31))
                .await
                .unwrap_err()
                .to_string()
                .contains("exceeds the limit")
        );
    })
    .await;
}

#[tokio::test]
async fn a_node_that_restarts_during_its_hold_yields_no_cut() {
    let mut fleet = Fleet::start(1, &[]).await;
    run_under_hold(fleet.get_endpoint(0), LONG_HOLD_TIMEOUT, async |backup| {
        fleet.cluster.nodes[0].restart().unwrap();
        try_put(&fleet.create_client(0), "key", "value").await.unwrap();
        // The first attempts may fail on the old connection.
        let is_refused = async || backup.take_cut().await.unwrap_err().to_string().contains("has restarted");
        wait_until("the restarted node refuses the cut", is_refused).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_yields_no_cut_across_a_failover_and_restores_from_its_next_leader() {
    let directory = create_directory();
    let options =
        ClusterOptions { has_failover: true, ..ClusterOptions::new(EXECUTABLE, directory.path(), 1) };
    let mut fleet = Fleet { cluster: LocalCluster::start(&options).unwrap(), directory };
    let create_client = |endpoint: String| Client::new(&endpoint, build_client_options()).unwrap();
    fleet.back_up().assert_success();
    let group = &mut fleet.cluster.groups[0];
    let leader_index = group.wait_for_redundancy().unwrap();
    let (leader, follower) = (&group.members[leader_index], &group.members[(leader_index + 1) % 3]);
    run_under_hold(leader.get_endpoint(), LONG_HOLD_TIMEOUT, async |backup| {
        run_xalog(&[
            "transfer-leadership",
            "--endpoint",
            &leader.get_endpoint(),
            "--to",
            &follower.get_endpoint(),
        ])
        .assert_success();
        try_put(&create_client(group.get_endpoint()), "key", "value").await.unwrap();
        backup.take_cut().await.unwrap_err();
    })
    .await;

    fleet.back_up().assert_success();
    let store_id = fleet.cluster.groups[0].members[0].read_store_id().unwrap().to_string();
    fleet.cluster.list_processes().for_each(|member| member.kill().unwrap());
    fleet
        .cluster
        .list_processes()
        .for_each(|member| std::fs::remove_dir_all(&member.data_directory).unwrap());
    fleet.restore_backup("node-0-member-0", &["--store-id", &store_id]).assert_success();
    fleet.cluster = LocalCluster::start(&options).unwrap();
    let client = create_client(fleet.cluster.groups[0].get_endpoint());
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("value"));
}
