//! Who may join, inspect, decide, fence and release a branch.

use std::{
    collections::BTreeSet,
    process::{Child, Command, Stdio},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::SystemTime,
};

use xalog_client::operation;
use xalog_coordinator::{
    Branch, Coordinator, CoordinatorOptions, StoreKey, TransactionError,
    one_sync::{OrderedId, Voter, encode_participant_list},
};
use xalog_launcher::process::spawn_dependent_child;
use xalog_proto::{Request, *};

use super::*;

pub(super) fn create_series(random_bits: u128) -> impl Fn(u64) -> Xid {
    let start_time_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    move |sequence| OrderedId { start_time_unix_ms, random_bits, sequence }.encode_xid()
}

pub(super) async fn prepare_xid(client: &Client, xid: &Xid, operation: Operation, context: &[u8]) {
    let mut branch = xalog_client::Branch::new(client, xid.clone());
    branch.execute_and_prepare(vec![operation], context.into()).await.unwrap();
}

pub(super) fn create_release(start_xid: Xid, end_xid: Xid) -> ReleaseOutcomesRequest {
    let (start_id, end_id) = (start_xid.global_transaction_id, end_xid.global_transaction_id);
    ReleaseOutcomesRequest { format_id: start_xid.format_id, start_id, end_id, ..Default::default() }
}

pub(super) async fn commit_xid(client: &Client, xid: &Xid) -> Result<CommitResponse, ClientError> {
    client.commit(CommitRequest { xid: Some(xid.clone()), ..Default::default() }).await
}

pub(super) async fn create_participant_list(clients: &[Client]) -> Vec<u8> {
    let mut voters = Vec::new();
    for client in clients {
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        let HistoryPoint { store_id, incarnation, synced_position, .. } = client.get_history_point().unwrap();
        voters.push(Voter {
            store: StoreKey::from_store_id(&store_id.try_into().unwrap()),
            incarnation,
            synced_position,
        });
    }
    encode_participant_list(voters.into_iter())
}

impl Deployment {
    /// Also returns the directory of its certificate.
    pub(super) fn start_watcher(&self, name: &str, endpoints: &[String]) -> (Child, tempfile::TempDir) {
        let (directory, flags) = write_files(&self.issue_certificate(name));
        let mut command = Command::new(EXECUTABLE);
        command
            .args(["resolve", "--watch", "--endpoints", &endpoints.join(",")])
            .args(flags)
            .stdout(Stdio::null());
        (spawn_dependent_child(command).unwrap(), directory)
    }

    async fn open_coordinator(&self, endpoints: &[String]) -> Coordinator {
        let options = CoordinatorOptions {
            tls: Some(self.issue_certificate("billing")),
            request_timeout: LONG_TIMEOUT,
            retry_timeout: LONG_TIMEOUT,
            ..Default::default()
        };
        Coordinator::open(&self.directory.path().join("log"), endpoints, options).await.unwrap()
    }
}

/// Puts each key on the node with its index.
async fn run_booking(coordinator: &Coordinator, keys: [&str; 2]) -> Result<(), TransactionError> {
    let create_branch =
        |node_index: usize| Branch { node_index, operations: vec![operation::put(keys[node_index], "")] };
    let booking = coordinator
        .run_with_retries(|transaction| transaction.execute_and_commit([0, 1].map(create_branch).into()));
    booking.await.result.map(drop)
}

/// No refusal may have a state, which a resolver would take for an answer, or name a key.
pub(super) async fn assert_xid_is_foreign(client: &Client, xid: &Xid, branch_token: &[u8]) {
    let (xid, branch_token) = (Some(xid.clone()), branch_token.to_vec());
    let roll_back = |condition: RollbackCondition| {
        Request::Rollback(RollbackRequest {
            xid: xid.clone(),
            condition: condition.into(),
            ..Default::default()
        })
    };
    let prepare =
        PrepareRequest { xid: xid.clone(), branch_token: branch_token.clone(), ..Default::default() };
    for request in [
        Request::Execute(ExecuteRequest { xid: xid.clone(), branch_token, ..Default::default() }),
        Request::Prepare(PrepareRequest { new_xid: Some(create_xid("renamed").into()), ..prepare.clone() }),
        Request::Prepare(prepare),
        Request::Commit(CommitRequest { xid: xid.clone(), ..Default::default() }),
        Request::GetBranch(GetBranchRequest { xid: xid.clone() }),
        roll_back(RollbackCondition::Unspecified),
        roll_back(RollbackCondition::UnlessVoted),
        roll_back(RollbackCondition::UnlessFenced),
    ] {
        let error = assert_denied(client.send_request(request.clone()).await);
        assert!(
            error.state() == BranchState::Unspecified && !error.message.contains('/'),
            "{request:?}: {error:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_and_outcomes_stay_with_their_application_across_a_failover_and_restarts() {
    let deployment = Deployment::new();
    let mut group = TestGroup::create(3);
    group.add_arguments(&deployment.serve_arguments);
    group.restart_members();
    let (endpoint, names) = (group.get_endpoint(), ["billing", "billing-2", "inventory", "resolver"]);
    let [billing, _, inventory, _] = deployment.connect_clients(&endpoint, names);
    let operator = write_files(&deployment.issue_certificate("operator"));
    let run_command = |arguments: &[&str]| {
        run_xalog(
            &[arguments, &["--endpoint", &endpoint], &operator.1.each_ref().map(String::as_str)].concat(),
        )
    };
    let is_redundant = async || run_command(&["members"]).stdout.matches("counting").count() == 2;
    wait_until("all members are recovered", is_redundant).await;

    let create_id = create_series(1);
    let [committed, writer, reader, unused] = [0, 1, 2, 3].map(&create_id);
    let manager_xid = create_xid("manager");
    prepare_xid(&billing, &committed, operation::put("billing/0", ""), &[]).await;
    commit_xid(&billing, &committed).await.unwrap();
    prepare_xid(&billing, &writer, operation::put("billing/1", ""), &[]).await;
    // The other application could take this lock too.
    prepare_xid(&billing, &reader, operation::get("ports/1"), &[]).await;
    prepare_xid(&billing, &manager_xid, operation::put("billing/2", ""), &[]).await;
    let active = create_execute("active", vec![operation::get("ports/2")], Completion::Unspecified);
    let token = billing.execute(active).await.unwrap().branch_token;
    assert_xid_is_foreign(&inventory, &create_xid("active"), &token).await;

    for step in 0..3 {
        match step {
            0 => {}
            1 => drop(run_command(&["transfer-leadership"]).assert_success()),
            _ => {
                run_command(&["checkpoint"]).assert_success();
                group.restart_members();
            }
        }
        let [inventory] = deployment.connect_clients(&endpoint, ["inventory"]);
        inventory.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        for xid in [&committed, &writer, &reader, &unused, &manager_xid] {
            assert_xid_is_foreign(&inventory, xid, &[]).await;
        }
        assert_denied(inventory.forget(ForgetRequest { xid: Some(committed.clone()) }).await);
        let own_id = create_series(0);
        for release in [
            create_release(create_id(0), create_id(1)),
            create_release(
                own_id(0),
                Xid {
                    global_transaction_id: [&own_id(0).global_transaction_id[..8], &[9]].concat(),
                    ..own_id(0)
                },
            ),
            ReleaseOutcomesRequest { gap_start_id: vec![0; 32], ..create_release(own_id(0), own_id(1)) },
            create_release(create_xid("a"), create_xid("b")),
        ] {
            assert_denied(inventory.release_outcomes(release).await);
        }
        assert_eq!(inventory.recover_all().await.unwrap().branches.len(), 3);
    }

    let [billing, survivor, _, resolver] = deployment.connect_clients(&endpoint, names);
    commit_xid(&survivor, &manager_xid).await.unwrap();
    commit_xid(&survivor, &writer).await.unwrap();
    commit_xid(&resolver, &reader).await.unwrap();
    assert_denied(try_get(&resolver, "billing/1").await);
    billing.release_outcomes(create_release(create_id(0), create_id(3))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_subject_finishes_its_votes_and_a_successor_takes_over_its_series() {
    let deployment = Deployment::new();
    let mut node = deployment.start_node();
    let endpoint = node.process.get_endpoint();
    let [billing, successor, inventory] =
        deployment.connect_clients(&endpoint, ["billing", "billing-2", "inventory"]);
    let create_id = create_series(1);
    let xids = [create_xid("manager"), create_id(0), create_id(1)];
    for (index, xid) in xids.iter().enumerate() {
        prepare_xid(&billing, xid, operation::put(format!("billing/{index}"), ""), &[]).await;
    }
    deployment.replace_rules(&[&node.process], &RULES.replace(r#"{ CN = "billing" }, "#, "")).await;
    assert_denied(try_get(&billing, "billing/0").await);
    commit_xid(&billing, &xids[0]).await.unwrap();
    node.process.restart().unwrap();
    for client in [&billing, &successor, &inventory] {
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    commit_xid(&billing, &xids[1]).await.unwrap();

    prepare_xid(&successor, &create_id(2), operation::put("billing/3", ""), &[]).await;
    assert_xid_is_foreign(&inventory, &create_id(3), &[]).await;
    assert_xid_is_foreign(&inventory, &xids[2], &[]).await;
    commit_xid(&successor, &xids[2]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_backup_has_the_owners_of_votes_and_series() {
    let deployment = Deployment::new();
    let mut node = deployment.start_node();
    let endpoint = node.process.get_endpoint();
    let [billing] = deployment.connect_clients(&endpoint, ["billing"]);
    let create_id = create_series(1);
    let xids = [create_xid("manager"), create_id(0)];
    for xid in &xids {
        // The other application could take this lock too.
        prepare_xid(&billing, xid, operation::get("ports/1"), &[]).await;
    }
    let paths = ["backup", "restored"].map(|name| node.directory.path().join(name));
    let [backup_flag, data_flag] = [("backup", &paths[0]), ("data", &paths[1])]
        .map(|(name, path)| format!("--{name}-directory={}", path.display()));
    let (_directory, tls_flags) = write_files(&deployment.issue_certificate("operator"));
    let tls_flags = tls_flags.each_ref().map(String::as_str);
    node.run_command(&[&["backup", &backup_flag], &tls_flags[..]].concat()).assert_success();
    node.process.kill().unwrap();
    run_xalog(&["restore", &backup_flag, &data_flag, "--accept-data-loss"]).assert_success();
    node.process.data_directory = paths[1].clone();
    node.process.start().unwrap();

    let [billing, inventory] = deployment.connect_clients(&endpoint, ["billing", "inventory"]);
    inventory.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    assert_xid_is_foreign(&inventory, &create_id(1), &[]).await;
    for xid in &xids {
        assert_xid_is_foreign(&inventory, xid, &[]).await;
        commit_xid(&billing, xid).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_of_a_series_gives_no_access_to_its_earlier_votes() {
    let deployment = Deployment::new();
    let mut node = deployment.start_node();
    let serve_arguments = node.process.serve_arguments.clone();
    node.process.serve_arguments.retain(|argument| !argument.starts_with("--access-rules"));
    node.process.restart().unwrap();
    let (endpoint, create_id) = (node.process.get_endpoint(), create_series(1));
    let [billing] = deployment.connect_clients(&endpoint, ["billing"]);
    // A vote from before the rules has no owner.
    prepare_xid(&billing, &create_id(0), operation::put("billing/1", ""), &[]).await;
    node.process.serve_arguments = serve_arguments;
    node.process.restart().unwrap();
    let [billing, inventory] = deployment.connect_clients(&endpoint, ["billing", "inventory"]);
    prepare_xid(&inventory, &create_id(1), operation::put("inventory/1", ""), &[]).await;
    assert_xid_is_foreign(&inventory, &create_id(0), &[]).await;
    commit_xid(&billing, &create_id(0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn application_takes_no_listing_of_another_and_a_reader_cannot_mark_the_store_stale() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let clients =
        deployment.connect_clients(&node.process.get_endpoint(), ["inventory", "billing", "resolver"]);
    let filter = Some(BranchFilter { min_age_ms: u32::MAX, resolver_group: 1, ..Default::default() });
    for client in &clients {
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    for client in &clients {
        let page = client.recover(RecoverRequest { filter: filter.clone(), ..Default::default() }).await;
        assert!(!page.unwrap().is_skipped);
    }
    let point = HistoryPoint { synced_position: u64::MAX, ..clients[2].get_history_point().unwrap() };
    let request = GetStoreInfoRequest { known_point: Some(point), ..Default::default() };
    assert_refused(clients[2].get_store_info(request).await, ErrorCode::StaleStore);
    try_put(&clients[1], "billing/1", "").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_reports_a_refused_booking_as_rolled_back_and_does_not_retry_it() {
    let deployment = Deployment::new();
    let nodes = [(); 2].map(|()| deployment.start_node());
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint());
    let coordinator = deployment.open_coordinator(&endpoints).await;
    run_booking(&coordinator, ["billing/1"; 2]).await.unwrap();
    let [inventory, operator] = deployment.connect_clients(&endpoints[0], ["inventory", "operator"]);
    let owner_id = hex::decode(coordinator.get_id().to_string()).unwrap();
    let session = Some(Session { owner_id, epoch: u64::MAX });
    assert_denied(inventory.get_store_info(GetStoreInfoRequest { session, ..Default::default() }).await);

    for is_revoked in [false, true] {
        if is_revoked {
            deployment.replace_rules(&nodes.each_ref().map(|node| &node.process), "application = []").await;
        }
        let error = run_booking(&coordinator, ["billing/2", "inventory/1"]).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::PermissionDenied), "{error}");
        assert!(error.is_rolled_back() && !error.is_retryable());
        assert_eq!(
            operator.read(create_get("billing/2", LONG_TIMEOUT)).await.unwrap().results[0].value,
            None
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_finishes_only_the_bookings_that_its_certificate_may_decide() {
    let deployment = Deployment::new();
    let nodes = [(); 2].map(|()| deployment.start_node());
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint());
    let clients =
        endpoints.each_ref().map(|endpoint| deployment.connect_clients(endpoint, ["billing"])[0].clone());
    let (context, create_id) = (create_participant_list(&clients).await, create_series(1));
    let start_watcher = |name| deployment.start_watcher(name, &endpoints);
    let (mut foreign_watcher, _files) = start_watcher("inventory");
    for (index, name) in [(0, "billing-2"), (2, "resolver")] {
        // The first booking has both votes, and the second only one.
        for (sequence, voter_count) in [(index, 2), (index + 1, 1)] {
            for client in &clients[..voter_count] {
                prepare_xid(
                    client,
                    &create_id(sequence),
                    operation::put(format!("billing/{sequence}"), ""),
                    &context,
                )
                .await;
            }
        }
        wait_for_log_event(&nodes[1].process, "permission denied", "CN=inventory").await;
        assert_eq!(clients[0].recover_all().await.unwrap().branches.len(), 2);
        let (mut watcher, _files) = start_watcher(name);
        for client in &clients {
            for (sequence, is_committed) in [(index, true), (index + 1, false)] {
                let response =
                    client.read(create_get(&format!("billing/{sequence}"), LONG_TIMEOUT)).await.unwrap();
                assert_eq!(response.results[0].value.is_some(), is_committed);
            }
        }
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
    }
    foreign_watcher.kill().and_then(|()| foreign_watcher.wait()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_and_a_restart_under_load_split_no_booking_and_leave_no_lock() {
    // The second node has a file of its own, so that one store refuses what the other accepts.
    let deployment = Deployment::new();
    let fixed_rules_path = deployment.directory.path().join("fixed.toml");
    fs::write(&fixed_rules_path, RULES).unwrap();
    let mut nodes = [(); 2].map(|()| deployment.start_node());
    nodes[1].process.serve_arguments.retain(|argument| !argument.starts_with("--access-rules"));
    nodes[1].process.serve_arguments.push(format!("--access-rules={}", fixed_rules_path.display()));
    nodes[1].process.restart().unwrap();
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint());
    let coordinator = deployment.open_coordinator(&endpoints).await;
    let (outcomes, is_stopped) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let run_bookings = async |worker_index: usize| {
        for index in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            let key = format!("billing/{worker_index}/{index}");
            let result = run_booking(&coordinator, [&key; 2]).await;
            outcomes.lock().unwrap().push((key, result));
        }
    };
    let wait_for_outcome = async |expected_code: Option<ErrorCode>| {
        let start_index = outcomes.lock().unwrap().len();
        let is_expected = |(_, result): &(_, Result<(), TransactionError>)| match result {
            Ok(()) => expected_code.is_none(),
            Err(error) => expected_code.is_some() && error.get_code() == expected_code,
        };
        let has_outcome = async || outcomes.lock().unwrap()[start_index..].iter().any(is_expected);
        wait_until(&format!("a booking ends with {expected_code:?}"), has_outcome).await;
    };
    let change_rules = async {
        for (text, restarts) in
            [(&*RULES.replace("billing/", "invoices/"), false), ("application = []", true)]
        {
            wait_for_outcome(None).await;
            fs::write(&deployment.rules_path, text).unwrap();
            if restarts {
                nodes[0].process.restart().unwrap();
            }
            wait_for_outcome(Some(ErrorCode::PermissionDenied)).await;
            deployment.replace_rules(&[&nodes[0].process], RULES).await;
        }
        wait_for_outcome(None).await;
        is_stopped.store(true, Ordering::Relaxed);
    };
    tokio::join!(futures::future::join_all((0..16).map(run_bookings)), change_rules);

    let mut key_sets = Vec::new();
    for endpoint in &endpoints {
        let [client] = deployment.connect_clients(endpoint, ["billing"]);
        wait_until("no branch is in doubt", async || client.recover_all().await.unwrap().branches.is_empty())
            .await;
        let snapshot = Snapshot::create(&client, LONG_TIMEOUT).await.unwrap();
        let scan = Scan { start_key: "billing/".into(), end_key: "billing0".into(), ..Scan::default() };
        let rows = snapshot.scan(scan).flat_map(|page| futures::stream::iter(page.unwrap().rows));
        key_sets.push(rows.map(|row| row.key.to_vec()).collect::<BTreeSet<_>>().await);
    }
    assert!(key_sets[0] == key_sets[1]);
    for (key, result) in outcomes.into_inner().unwrap() {
        if !result.as_ref().is_err_and(TransactionError::is_outcome_unknown) {
            assert_eq!(key_sets[0].contains(key.as_bytes()), result.is_ok(), "{key}: {result:?}");
        }
    }
}
