//! An application cannot affect another's transactions by reusing its XIDs, whatever happens to the rules.

use std::{
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
};

use xalog_client::operation;
use xalog_coordinator::FORMAT_ID;
use xalog_launcher::process::spawn_dependent_child;
use xalog_proto::{Request, *};

use super::{branches::*, *};

mod claims;
mod identity;
mod recovery;
mod snapshots;

/// The part of a refusal's message that shows that a resolver has found a branch of another transaction.
const MISMATCH_TEXT: &str = "expected_vote";

struct Fleet<const N: usize> {
    deployment: Deployment,
    nodes: [TestNode; N],
    endpoints: [String; N],
}

impl<const N: usize> Fleet<N> {
    fn start_nodes() -> Self {
        let deployment = Deployment::new();
        let nodes = [(); N].map(|()| deployment.start_node());
        Self { endpoints: nodes.each_ref().map(|node| node.process.get_endpoint()), deployment, nodes }
    }

    fn connect_clients(&self, name: &str) -> [Client; N] {
        self.endpoints.each_ref().map(|endpoint| self.deployment.connect_clients(endpoint, [name])[0].clone())
    }

    /// Returns the output of `xalog transaction`.
    fn inspect_transaction(&self, xid: &Xid) -> String {
        let (_directory, flags) = write_files(&self.deployment.issue_certificate("operator"));
        let arguments = ["transaction", &xid.to_string(), "--endpoints", &self.endpoints.join(",")];
        run_xalog(&[&arguments[..], &flags.each_ref().map(String::as_str)].concat()).stdout
    }

    /// Runs `xalog resolve` on a new log of `COORDINATOR_ID`.
    fn run_recovery(&self) {
        let (_directory, flags) = write_files(&self.deployment.issue_certificate("operator"));
        let log_path = self.deployment.directory.path().join("log");
        let own_flags = [
            format!("--directory={}", log_path.display()),
            format!("--coordinator-id={}", hex::encode(COORDINATOR_ID)),
            format!("--endpoints={}", self.endpoints.join(",")),
        ];
        let flags = own_flags.iter().chain(&flags).map(String::as_str);
        run_xalog(&Vec::from_iter(["resolve", "--timeout=3s"].into_iter().chain(flags)));
    }

    /// Waits until the node at `node_index` has refused a resolver, or `xid` is decided on the first node.
    async fn wait_for_resolver(&self, node_index: usize, xid: &Xid) {
        let operator = &self.connect_clients("operator")[0];
        let has_acted = async || {
            let events = list_log_events(&self.nodes[node_index].process, "permission denied");
            events.iter().any(|event| event["reason"].as_str().unwrap().contains(MISMATCH_TEXT))
                || get_state(operator, xid).await != BranchState::Prepared
        };
        wait_until("the resolver has acted", has_acted).await;
    }
}

async fn get_state(client: &Client, xid: &Xid) -> BranchState {
    client.get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await.unwrap().state()
}

async fn roll_back_xid(client: &Client, xid: &Xid) -> Result<RollbackResponse, ClientError> {
    client.rollback(RollbackRequest { xid: Some(xid.clone()), ..Default::default() }).await
}

const COORDINATOR_ID: [u8; 8] = [7; 8];

fn create_coordinator_xid(sequence: u64) -> Xid {
    let parts = [COORDINATOR_ID, (1 << 63 | 1_u64).to_be_bytes(), sequence.to_be_bytes()];
    Xid { format_id: FORMAT_ID, global_transaction_id: parts.concat(), ..Default::default() }
}

async fn create_unparticipant_list(clients: &[Client]) -> Vec<u8> {
    let mut context = vec![1];
    for client in clients {
        context
            .extend(&client.get_store_info(Default::default()).await.unwrap().point.unwrap().store_id[..8]);
    }
    context
}

async fn start_session(client: &Client, epoch: u64) -> Result<GetStoreInfoResponse, ClientError> {
    let session = Some(Session { owner_id: COORDINATOR_ID.into(), epoch });
    client.get_store_info(GetStoreInfoRequest { session, ..Default::default() }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn another_applications_vote_on_a_store_without_a_claim_decides_no_booking() {
    let check_forgery = async |forged_state| {
        let fleet = Fleet::<2>::start_nodes();
        let (billing, [_, inventory]) =
            (fleet.connect_clients("billing"), fleet.connect_clients("inventory"));
        let (context, xid) = (create_participant_list(&billing).await, create_series(1)(0));
        prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
        // `Recover` on the first store shows the XID and the context to every application.
        prepare_xid(&inventory, &xid, operation::put("inventory/1", ""), &context).await;
        if forged_state == BranchState::Committed {
            commit_xid(&inventory, &xid).await.unwrap();
        }

        let (mut watcher, _files) = fleet.deployment.start_watcher("resolver", &fleet.endpoints);
        fleet.wait_for_resolver(1, &xid).await;
        let advice = fleet.inspect_transaction(&xid);
        let rollback = roll_back_xid(&billing[0], &xid).await;
        let response = billing[0].read(create_get("billing/1", LONG_TIMEOUT)).await.unwrap();
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
        assert!(response.results[0].value.is_none(), "the booking has committed on one of its two stores");
        rollback.unwrap();
        assert!(advice.contains(r#"to "inventory", so they may be different transactions"#), "{advice}");
        assert!(!advice.contains("Decision: commit"), "{advice}");
    };
    tokio::join!(check_forgery(BranchState::Prepared), check_forgery(BranchState::Committed));
}

#[tokio::test(flavor = "multi_thread")]
async fn resolver_applies_another_applications_list_of_participants_only_to_its_branches() {
    // With the third store, the forged transaction lacks a vote, and is rolled back.
    let check_forgery = async |voter_count| {
        let fleet = Fleet::<3>::start_nodes();
        let (billing, inventory) = (fleet.connect_clients("billing"), fleet.connect_clients("inventory"));
        let (context, xid) =
            (create_participant_list(&inventory[..voter_count]).await, create_coordinator_xid(0));
        prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &[]).await;
        prepare_xid(&inventory[1], &xid, operation::put("inventory/1", ""), &context).await;

        let (mut watcher, _files) = fleet.deployment.start_watcher("resolver", &fleet.endpoints);
        fleet.wait_for_resolver(0, &xid).await;
        if voter_count == 3 {
            assert_eq!(
                inventory[1].read(create_get("inventory/1", LONG_TIMEOUT)).await.unwrap().results[0].value,
                None
            );
        }
        let commit = CommitRequest { xid: Some(xid), unless_fenced: true, ..Default::default() };
        let state = get_state(&billing[0], commit.xid.as_ref().unwrap()).await;
        let result = billing[0].commit(commit).await;
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
        assert_eq!(state, BranchState::Prepared, "with {voter_count} voters");
        result.unwrap();
    };
    tokio::join!(check_forgery(2), check_forgery(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinators_recovery_counts_no_commit_of_another_application() {
    let fleet = Fleet::<2>::start_nodes();
    let (billing, [_, inventory]) = (fleet.connect_clients("billing"), fleet.connect_clients("inventory"));
    let (context, xid) = (create_unparticipant_list(&billing).await, create_coordinator_xid(0));
    prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
    prepare_xid(&inventory, &xid, operation::put("inventory/1", ""), &context).await;
    commit_xid(&inventory, &xid).await.unwrap();

    fleet.run_recovery();
    fleet.wait_for_resolver(1, &xid).await;
    assert_eq!(get_state(&billing[0], &xid).await, BranchState::Prepared);
}

#[tokio::test(flavor = "multi_thread")]
async fn resolver_finishes_a_booking_of_two_subjects_after_the_revocation_of_one() {
    let fleet = Fleet::<2>::start_nodes();
    let ([first, _], [_, second]) = (fleet.connect_clients("billing"), fleet.connect_clients("billing-2"));
    let (clients, create_id) = ([first, second], create_series(1));
    let context = create_participant_list(&clients).await;
    for sequence in 0..2 {
        for client in &clients {
            prepare_xid(
                client,
                &create_id(sequence),
                operation::put(format!("billing/{sequence}"), ""),
                &context,
            )
            .await;
        }
    }
    commit_xid(&clients[0], &create_id(1)).await.unwrap();
    let rules =
        RULES.replace(r#"{ CN = "billing" }, "#, "").replace(r#"name = "billing""#, r#"name = "invoices""#);
    fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), &rules).await;

    let (mut watcher, _files) = fleet.deployment.start_watcher("billing-2", &fleet.endpoints);
    for client in fleet.connect_clients("billing-2") {
        for key in ["billing/0", "billing/1"] {
            assert!(client.read(create_get(key, LONG_TIMEOUT)).await.unwrap().results[0].value.is_some());
        }
    }
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_and_removed_applications_keep_their_branches_and_outcomes() {
    let mut fleet = Fleet::<1>::start_nodes();
    let owners = [("operator", create_series(1)), ("billing", create_series(2))];
    for (name, create_id) in &owners {
        let [client] = fleet.connect_clients(name);
        for xid in [create_xid(name), create_id(0), create_id(1)] {
            // The other application could take this lock too.
            prepare_xid(&client, &xid, operation::get("ports/1"), &[]).await;
        }
        commit_xid(&client, &create_id(0)).await.unwrap();
    }
    let rules =
        "application = [{ name = 'inventory', subjects = [{ CN = 'inventory' }], write = ['ports/'] }]";
    fs::write(&fleet.deployment.rules_path, rules).unwrap();
    fleet.nodes[0].process.restart().unwrap();

    let [inventory] = fleet.connect_clients("inventory");
    for (name, create_id) in &owners {
        for xid in [create_xid(name), create_id(0), create_id(1), create_id(2)] {
            assert_xid_is_foreign(&inventory, &xid, &[]).await;
        }
        assert_denied(inventory.release_outcomes(create_release(create_id(0), create_id(1))).await);
        commit_xid(&fleet.connect_clients(name)[0], &create_id(1)).await.unwrap();
    }

    // This hands an operator's series over.
    let rules = rules.replace("{ CN", "{ OU = 'xalog-operator' }, { CN");
    fleet.deployment.replace_rules(&[&fleet.nodes[0].process], &rules).await;
    prepare_xid(&inventory, &owners[0].1(2), operation::get("ports/1"), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_uses_an_applications_series_only_if_the_rules_join_them() {
    let fleet = Fleet::<1>::start_nodes();
    let [[billing], [inventory], [operator]] =
        ["billing", "inventory", "operator"].map(|name| fleet.connect_clients(name));
    prepare_xid(&billing, &create_coordinator_xid(0), operation::get("ports/1"), &[]).await;
    // Billing may have claimed the operator's series, in order to release its outcomes.
    assert_denied(
        operator.execute(ExecuteRequest { xid: Some(create_coordinator_xid(1)), ..Default::default() }).await,
    );

    let rules = RULES.replace(r#"{ CN = "billing" }"#, r#"{ CN = "billing" }, { OU = "xalog-operator" }"#);
    fleet.deployment.replace_rules(&[&fleet.nodes[0].process], &rules).await;
    prepare_xid(&operator, &create_coordinator_xid(1), operation::put("inventory/1", ""), &[]).await;
    assert_xid_is_foreign(&inventory, &create_coordinator_xid(1), &[]).await;
    commit_xid(&billing, &create_coordinator_xid(1)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn vote_under_a_new_xid_claims_its_series_and_keeps_its_owner() {
    let mut fleet = Fleet::<1>::start_nodes();
    let [[billing], [resolver]] = ["billing", "resolver"].map(|name| fleet.connect_clients(name));
    let send_vote = async |client: &Client, name, operations, sequence| {
        let request = create_execute(name, operations, Completion::Prepare);
        client
            .execute(ExecuteRequest { new_xid: Some(create_coordinator_xid(sequence).into()), ..request })
            .await
    };
    send_vote(&billing, "first", vec![operation::get("ports/1")], 0).await.unwrap();
    assert_denied(send_vote(&resolver, "second", Vec::new(), 1).await);
    fleet.nodes[0].process.restart().unwrap();
    let [[billing], [inventory]] = ["billing", "inventory"].map(|name| fleet.connect_clients(name));
    for sequence in [0, 2] {
        assert_xid_is_foreign(&inventory, &create_coordinator_xid(sequence), &[]).await;
    }
    commit_xid(&billing, &create_coordinator_xid(0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn series_stays_with_its_application_when_a_former_subject_moves_to_another() {
    let mut fleet = Fleet::<1>::start_nodes();
    let [[former], [current]] = ["billing", "billing-2"].map(|name| fleet.connect_clients(name));
    let (idle_id, xid) = (create_series(1), create_coordinator_xid(1));
    for former_xid in [idle_id(0), create_coordinator_xid(0)] {
        prepare_xid(&former, &former_xid, operation::put("billing/0", ""), &[]).await;
        commit_xid(&former, &former_xid).await.unwrap();
    }
    prepare_xid(&current, &xid, operation::put("billing/1", ""), &[]).await;
    let rules = RULES.replace(r#"{ CN = "billing" }, "#, "");
    let rules = rules.replace(r#"{ CN = "inventory" }"#, r#"{ CN = "inventory" }, { CN = "billing" }"#);
    fs::write(&fleet.deployment.rules_path, rules).unwrap();
    fleet.nodes[0].process.restart().unwrap();

    let [[current], [inventory]] = ["billing-2", "inventory"].map(|name| fleet.connect_clients(name));
    start_session(&current, 2).await.unwrap();
    prepare_xid(&current, &idle_id(1), operation::put("billing/2", ""), &[]).await;
    for xid in [&xid, &create_coordinator_xid(2), &idle_id(2)] {
        assert_xid_is_foreign(&inventory, xid, &[]).await;
    }
    commit_xid(&current, &xid).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_certificate_fences_only_its_own_sessions() {
    let fleet = Fleet::<1>::start_nodes();
    let connect_client = |name| fleet.connect_clients(name)[0].clone();
    let [early, first, second, third] = ["billing"; 4].map(connect_client);
    for sequence in 0..2 {
        prepare_xid(&early, &create_coordinator_xid(sequence), operation::get("ports/1"), &[]).await;
    }
    start_session(&early, 5).await.unwrap();
    let rules = RULES.replace(r#"{ CN = "billing" }, "#, "");
    fleet.deployment.replace_rules(&[&fleet.nodes[0].process], &rules).await;
    assert_refused(start_session(&first, 4).await, ErrorCode::InvalidState);
    start_session(&second, u64::MAX).await.unwrap();
    assert_refused(commit_xid(&early, &create_coordinator_xid(0)).await, ErrorCode::InvalidState);
    commit_xid(&second, &create_coordinator_xid(0)).await.unwrap();

    let successor = connect_client("billing-2");
    start_session(&successor, 1).await.unwrap();
    assert_refused(commit_xid(&second, &create_coordinator_xid(1)).await, ErrorCode::InvalidState);
    let error = assert_refused(start_session(&third, u64::MAX).await, ErrorCode::InvalidState);
    assert!(error.message.contains("has no application"), "{error:?}");
    commit_xid(&successor, &create_coordinator_xid(1)).await.unwrap();
    start_session(&connect_client("operator"), 2).await.unwrap();
    assert_refused(successor.recover_all().await, ErrorCode::InvalidState);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_reads_and_forgets_an_operators_decision() {
    let mut fleet = Fleet::<1>::start_nodes();
    let ([[billing], [operator]], xid) =
        (["billing", "operator"].map(|name| fleet.connect_clients(name)), create_xid("manager"));
    prepare_xid(&billing, &xid, operation::put("billing/1", ""), &[]).await;
    let heuristic_reason = Some("ticket".into());
    operator
        .rollback(RollbackRequest { xid: Some(xid.clone()), heuristic_reason, ..Default::default() })
        .await
        .unwrap();
    let request = ForgetRequest { xid: Some(xid.clone()) };
    for _ in 0..2 {
        let [inventory] = fleet.connect_clients("inventory");
        assert_denied(inventory.forget(request.clone()).await);
        assert_eq!(inventory.recover_all().await.unwrap().heuristic_branches[0].reason, "");
        assert_xid_is_foreign(&inventory, &xid, &[]).await;
        fleet.nodes[0].process.restart().unwrap();
    }
    let [survivor] = fleet.connect_clients("billing-2");
    assert_eq!(survivor.recover_all().await.unwrap().heuristic_branches[0].reason, "ticket");
    survivor.forget(request).await.unwrap();
    assert!(survivor.recover_all().await.unwrap().heuristic_branches.is_empty());
}

/// Billing's branch is in doubt, and inventory has committed one with the same global transaction ID.
async fn commit_foreign_sibling<const N: usize>(fleet: &Fleet<N>) -> Xid {
    let ([billing, inventory], xid) =
        (["billing", "inventory"].map(|name| fleet.connect_clients(name)[0].clone()), create_xid("manager"));
    prepare_xid(&billing, &xid, operation::put("billing/1", ""), &[]).await;
    let sibling = Xid { branch_qualifier: "inventory".into(), ..xid.clone() };
    prepare_xid(&inventory, &sibling, operation::put("inventory/1", ""), &[]).await;
    commit_xid(&inventory, &sibling).await.unwrap();
    xid
}

/// Returns the snapshot's ID on each store.
async fn create_fleet_snapshot<F: Future<Output = Result<Response, ClientError>>>(
    clients: &[Client],
    send_request: impl Fn(usize, Request) -> F,
) -> Vec<u64> {
    let request = CreateSnapshotRequest { store_count: clients.len() as u32, ..Default::default() };
    loop {
        match xalog_client::create_snapshot_ids(request.clone(), &send_request).await {
            // A store's hold can time out on a loaded machine.
            Err(error) if error.is_retryable() => tokio::time::sleep(Duration::from_millis(200)).await,
            result => return result.unwrap().into_iter().map(|(snapshot_id, _)| snapshot_id).collect(),
        }
    }
}

/// Does not wait for a decision.
async fn has_snapshot_row(client: &Client, snapshot_id: u64) -> Result<bool, ClientError> {
    let get = Get { key: "billing/1".into(), snapshot_id, ..Default::default() };
    let operations = vec![Operation { kind: Some(xalog_proto::operation::Kind::Get(get)) }];
    Ok(client.read(ReadRequest { operations, lock_timeout_ms: Some(0) }).await?.results[0].value.is_some())
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_refuses_a_branch_in_doubt_beside_another_applications_commit() {
    for (name, is_committed) in [("billing", false), ("billing", true), ("operator", true)] {
        let fleet = Fleet::<2>::start_nodes();
        let (billing, xid) = (fleet.connect_clients("billing"), commit_foreign_sibling(&fleet).await);
        let clients = fleet.connect_clients(name);
        let ids =
            create_fleet_snapshot(&clients, |index, request| clients[index].send_request(request)).await;
        // The sibling votes after the cut.
        prepare_xid(&billing[1], &xid, operation::put("billing/1", ""), &[]).await;
        for client in &billing {
            match is_committed {
                true => drop(commit_xid(client, &xid).await.unwrap()),
                false => drop(roll_back_xid(client, &xid).await.unwrap()),
            }
        }
        assert_refused(has_snapshot_row(&clients[0], ids[0]).await, ErrorCode::LockConflict);
        assert!(!has_snapshot_row(&clients[1], ids[1]).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_snapshot_shows_a_branch_whose_own_sibling_has_committed() {
    for xid in [create_xid("manager"), create_coordinator_xid(0)] {
        let fleet = Fleet::<2>::start_nodes();
        let ([first, _], [_, second]) =
            (fleet.connect_clients("billing"), fleet.connect_clients("billing-2"));
        for client in [&first, &second] {
            prepare_xid(client, &xid, operation::put("billing/1", ""), &[]).await;
        }
        commit_xid(&second, &xid).await.unwrap();
        let clients = fleet.connect_clients("operator");
        let ids =
            create_fleet_snapshot(&clients, |index, request| clients[index].send_request(request)).await;
        for (client, snapshot_id) in clients.iter().zip(ids) {
            assert!(has_snapshot_row(client, snapshot_id).await.unwrap(), "{xid}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_shows_a_branch_whose_sibling_has_committed_before_a_restart() {
    let (mut fleet, xid) = (Fleet::<2>::start_nodes(), create_xid("manager"));
    for client in &fleet.connect_clients("billing") {
        prepare_xid(client, &xid, operation::put("billing/1", ""), &[]).await;
    }
    commit_xid(&fleet.connect_clients("billing")[1], &xid).await.unwrap();
    fleet.nodes[1].process.restart().unwrap();
    let clients = fleet.connect_clients("operator");
    let ids = create_fleet_snapshot(&clients, |index, request| clients[index].send_request(request)).await;
    assert!(
        has_snapshot_row(&clients[0], ids[0]).await.expect("the restart has lost the owner of the commit")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn altered_snapshot_message_shows_no_undecided_write() {
    /// The variant `Evidence`, a list with `Inconclusive` for the only branch in doubt, and `SupportsLateVotes`.
    const EVIDENCE_SUFFIX: [u8; 4] = [3, 1, 0, 2];
    const COMMITTED_EVIDENCE: u8 = 3;
    let fleet = Fleet::<2>::start_nodes();
    let (clients, xid) = (fleet.connect_clients("billing"), create_xid("manager"));
    prepare_xid(&clients[0], &xid, operation::put("billing/1", ""), &[]).await;
    let is_altered = AtomicBool::new(false);
    let send_request = |index: usize, mut request| {
        if let Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages }) = &mut request
            && messages.iter().all(|message| message.ends_with(&EVIDENCE_SUFFIX))
        {
            *messages[1].iter_mut().nth_back(1).unwrap() = COMMITTED_EVIDENCE;
            is_altered.store(true, Ordering::Relaxed);
        }
        clients[index].send_request(request)
    };
    let snapshot_id = create_fleet_snapshot(&clients, send_request).await[0];
    assert!(is_altered.into_inner());
    roll_back_xid(&clients[0], &xid).await.unwrap();
    let get = Get { key: "billing/1".into(), snapshot_id, ..Default::default() };
    let operations = vec![Operation { kind: Some(xalog_proto::operation::Kind::Get(get)) }];
    let response = clients[0].read(ReadRequest { operations, lock_timeout_ms: None }).await.unwrap();
    assert_eq!(response.results[0].value, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_applications_commit_outside_a_series_is_no_evidence() {
    let fleet = Fleet::<1>::start_nodes();
    let advice = fleet.inspect_transaction(&commit_foreign_sibling(&fleet).await);
    assert!(
        advice.contains("Decision: unknown") && advice.contains("may be different transactions"),
        "{advice}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn another_applications_commit_outside_a_series_is_no_evidence_after_a_restart() {
    let mut fleet = Fleet::<1>::start_nodes();
    let xid = commit_foreign_sibling(&fleet).await;
    fleet.nodes[0].process.restart().unwrap();
    let advice = fleet.inspect_transaction(&xid);
    assert!(!advice.contains("Decision: commit"), "another application's commit has decided the transaction");
}

/// An open bug: see `journal/bugs/unused-xids-belong-to-their-first-user.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another application has taken the XID")]
async fn another_application_cannot_take_an_unused_xid() {
    let fleet = Fleet::<1>::start_nodes();
    let [[billing], [inventory]] = ["billing", "inventory"].map(|name| fleet.connect_clients(name));
    drop(roll_back_xid(&inventory, &create_xid("next")).await);
    let request = create_execute("next", vec![operation::put("billing/1", "")], Completion::Prepare);
    billing.send_request(Request::Execute(request)).await.expect("another application has taken the XID");
}

/// Billing has committed the XID, in two phases or in one.
async fn commit_outside_a_series(fleet: &Fleet<1>, completion: Completion) -> Xid {
    let ([billing], xid) = (fleet.connect_clients("billing"), create_xid(completion.as_str_name()));
    billing
        .execute(create_execute(completion.as_str_name(), vec![operation::put("billing/1", "")], completion))
        .await
        .unwrap();
    commit_xid(&billing, &xid).await.unwrap();
    xid
}

#[tokio::test(flavor = "multi_thread")]
async fn another_application_cannot_read_a_recent_commit_outside_a_series() {
    let fleet = Fleet::<1>::start_nodes();
    let [[billing], [inventory]] = ["billing-2", "inventory"].map(|name| fleet.connect_clients(name));
    for completion in [Completion::Prepare, Completion::Commit] {
        let xid = commit_outside_a_series(&fleet, completion).await;
        inventory
            .execute(create_execute(
                &format!("{completion:?}"),
                vec![operation::put("inventory/1", "")],
                Completion::Commit,
            ))
            .await
            .unwrap();
        assert_eq!(get_state(&billing, &xid).await, BranchState::Committed);
        assert_denied(inventory.get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await);
        assert_denied(commit_xid(&inventory, &xid).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_application_cannot_read_an_outcome_outside_a_series() {
    let mut fleet = Fleet::<1>::start_nodes();
    let xid = commit_outside_a_series(&fleet, Completion::Prepare).await;
    fleet.nodes[0].process.restart().unwrap();
    let result = fleet.connect_clients("inventory")[0].get_branch(GetBranchRequest { xid: Some(xid) }).await;
    assert!(result.is_err(), "another application has read the outcome");
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_or_read_only_vote_under_a_new_xid_keeps_the_owner_of_both_outcomes() {
    for is_read_only in [false, true] {
        let (fleet, xid) = (Fleet::<2>::start_nodes(), create_xid("manager"));
        let [[billing, foreign_reader], [_, inventory]] =
            ["billing", "inventory"].map(|name| fleet.connect_clients(name));
        prepare_xid(&billing, &xid, operation::put("billing/1", ""), &[]).await;
        let operation =
            if is_read_only { operation::get("inventory/1") } else { operation::put("inventory/1", "") };
        let response =
            inventory.execute(create_execute("old", vec![operation], Completion::Unspecified)).await;
        if !is_read_only {
            // The vote is then refused after the branch has taken the new XID.
            let rules = RULES.replace("inventory/", "stock/");
            fleet.deployment.replace_rules(&[&fleet.nodes[1].process], &rules).await;
        }
        let vote = inventory.prepare(PrepareRequest {
            xid: Some(create_xid("old")),
            new_xid: Some(xid.clone().into()),
            branch_token: response.unwrap().branch_token,
            ..Default::default()
        });
        assert_eq!(vote.await.is_ok(), is_read_only);
        let expected_state = if is_read_only { BranchState::ReadOnly } else { BranchState::RolledBack };
        assert_eq!(get_state(&inventory, &xid).await, expected_state);
        let advice = fleet.inspect_transaction(&xid);
        assert!(advice.contains("not proven"), "{advice}");
        for xid in [xid, create_xid("old")] {
            assert_denied(foreign_reader.get_branch(GetBranchRequest { xid: Some(xid) }).await);
        }
    }
}

/// An open bug: see `journal/bugs/metadata-crosses-applications.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another application has seen the XID")]
async fn another_application_sees_no_xid_of_a_branch_in_doubt() {
    let fleet = Fleet::<1>::start_nodes();
    let [[billing], [inventory]] = ["billing", "inventory"].map(|name| fleet.connect_clients(name));
    prepare_xid(&billing, &create_xid("manager"), operation::put("billing/1", ""), &[]).await;
    assert!(
        inventory.recover_all().await.unwrap().branches.is_empty(),
        "another application has seen the XID"
    );
}

/// An open bug: see `journal/bugs/application-marks-store-stale.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another application has stopped the store")]
async fn invented_history_point_stops_no_other_application() {
    let fleet = Fleet::<1>::start_nodes();
    let [[billing], [inventory]] = ["billing", "inventory"].map(|name| fleet.connect_clients(name));
    let point = inventory.get_store_info(Default::default()).await.unwrap().point.unwrap();
    let known_point = Some(HistoryPoint { synced_position: u64::MAX, ..point });
    drop(inventory.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await);
    try_put(&billing, "billing/1", "").await.expect("another application has stopped the store");
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_counts_no_vote_of_another_application() {
    tokio::join!(
        check_plan("inventory", BranchState::Prepared, false),
        check_plan("inventory", BranchState::Committed, false)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_takes_the_owner_of_a_one_phase_commit_outside_a_series_from_its_number() {
    for is_claim_in_base in [false, true] {
        tokio::join!(
            check_plan("inventory", BranchState::Active, is_claim_in_base),
            check_plan("billing-2", BranchState::Active, is_claim_in_base)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_own_applications_rollback_outside_a_series_proves_the_decision() {
    for name in ["inventory", "billing-2"] {
        let (fleet, xid) = (Fleet::<2>::start_nodes(), create_xid("manager"));
        let ([billing, _], [_, sibling]) = (fleet.connect_clients("billing"), fleet.connect_clients(name));
        prepare_xid(&billing, &xid, operation::put("billing/1", ""), &[]).await;
        prepare_xid(&sibling, &xid, operation::put(format!("{}/1", name.trim_end_matches("-2")), ""), &[])
            .await;
        roll_back_xid(&sibling, &xid).await.unwrap();
        let advice = fleet.inspect_transaction(&xid);
        assert!(advice.contains("Decision: rollback"), "{advice}");
        assert_eq!(advice.contains("not proven"), name == "inventory", "{advice}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_takes_only_the_own_applications_rollback_outside_a_series_for_a_proof() {
    let state = BranchState::RolledBack;
    tokio::join!(check_plan("inventory", state, false), check_plan("billing-2", state, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_commits_a_transaction_of_two_applications_unless_it_has_a_vote_after_the_cut() {
    for (has_late_vote, has_restart) in [(false, false), (true, false), (false, true)] {
        let mut fleet = Fleet::<2>::start_nodes();
        let (billing, xid) = (fleet.connect_clients("billing"), commit_foreign_sibling(&fleet).await);
        let store_id = billing[0].get_store_info(Default::default()).await.unwrap().point.unwrap().store_id;
        let (directory, tls_flags) = write_files(&fleet.deployment.issue_certificate("operator"));
        let backup_path = directory.path().join("backup");
        let mut command = Command::new(EXECUTABLE);
        command.args([
            "backup",
            "--timeout=120s",
            "--hold-timeout=5s",
            "--endpoints",
            &fleet.endpoints.join(","),
        ]);
        command.arg("--backup-directory").arg(&backup_path).args(tls_flags).stdout(Stdio::null());
        let mut backup = spawn_dependent_child(command).unwrap();
        let index_path = backup_path.join("cut-1").join(hex::encode(store_id)).join("index");
        let has_copied_file =
            async || fs::read_dir(&index_path).is_ok_and(|mut files| files.next().is_some());
        wait_until("the copy that follows the cut has started", has_copied_file).await;
        if has_restart {
            let has_copies = async || {
                let paths =
                    fs::read_dir(backup_path.join("cut-1")).unwrap().map(|entry| entry.unwrap().path());
                paths.filter(|path| path.join("log/manifest").exists()).count() == 2
            };
            wait_until("both stores are copied", has_copies).await;
            fleet.nodes[1].process.kill().unwrap();
        }
        if has_late_vote {
            prepare_xid(&billing[1], &xid, operation::put("billing/1", ""), &[]).await;
            commit_xid(&billing[1], &xid).await.unwrap();
        }
        commit_xid(&billing[0], &xid).await.unwrap();
        if has_restart {
            fleet.nodes[1].process.start().unwrap();
        }

        assert!(backup.wait().unwrap().success());
        let manifest = fs::read_to_string(backup_path.join("fleet.json")).unwrap();
        let expected_reason = match has_late_vote {
            true => "may be different transactions; the latter has committed",
            false => "its manager has committed since the cut",
        };
        assert!(manifest.contains(expected_reason), "{manifest}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_takes_the_owner_of_a_read_only_vote_from_its_claim() {
    for is_claim_in_base in [false, true] {
        let state = BranchState::ReadOnly;
        tokio::join!(
            check_plan("inventory", state, is_claim_in_base),
            check_plan("billing-2", state, is_claim_in_base)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_commits_a_transaction_of_two_applications_that_a_later_round_shows_whole() {
    check_plan_before_decision("inventory", BranchState::Active, false, Some(LaterDecision::Commit)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_leaves_a_transaction_of_two_applications_undecided_after_a_later_vote_or_rollback() {
    tokio::join!(
        check_plan_before_decision(
            "inventory",
            BranchState::Active,
            false,
            Some(LaterDecision::VoteAndCommit)
        ),
        check_plan_before_decision("inventory", BranchState::Active, false, Some(LaterDecision::Rollback)),
    );
}

#[derive(Clone, Copy, PartialEq)]
enum LaterDecision {
    Commit,
    /// A further branch votes on the second store first.
    VoteAndCommit,
    Rollback,
}

async fn check_plan(name: &str, state: BranchState, is_claim_in_base: bool) {
    check_plan_before_decision(name, state, is_claim_in_base, None).await;
}

/// Billing's booking has voted on the first store. The certificate `name` has a branch in `state` on the second.
/// `Active` stands for a one-phase commit outside a series. The archive has billing's `later_decision` in a
/// round after the plan's.
async fn check_plan_before_decision(
    name: &str,
    state: BranchState,
    is_claim_in_base: bool,
    later_decision: Option<LaterDecision>,
) {
    let fleet = Fleet::<2>::start_nodes();
    let (billing, [_, sibling], create_id) =
        (fleet.connect_clients("billing"), fleet.connect_clients(name), create_series(1));
    let send_read_only_vote = async |xid| {
        let mut branch = xalog_client::Branch::new(&sibling, xid);
        branch.execute(vec![operation::get("ports/1")]).await.unwrap();
        assert_eq!(branch.prepare(Vec::new()).await.unwrap(), BranchState::ReadOnly);
    };
    let commit_in_one_phase = async |xid_name| {
        let request = create_execute(
            xid_name,
            vec![operation::get("ports/1"), operation::put(format!("{}/1", name.trim_end_matches("-2")), "")],
            Completion::Commit,
        );
        sibling.execute(request).await.unwrap();
    };
    if is_claim_in_base {
        commit_in_one_phase("earlier").await;
        send_read_only_vote(create_id(1)).await;
    }
    let (directory, tls_flags) = write_files(&fleet.deployment.issue_certificate("operator"));
    let [archive_path, plan_path] = ["archive", "plan.json"].map(|name| directory.path().join(name));
    fs::create_dir(&archive_path).unwrap();
    let archive_flag = format!("--archive={}", archive_path.display());
    let mut command = Command::new(EXECUTABLE);
    command.args(["archive", &archive_flag, "--endpoints", &fleet.endpoints.join(",")]).args(tls_flags);
    command.arg("--staging-directory").arg(directory.path()).stdout(Stdio::null());
    let mut archiver = spawn_dependent_child(command).unwrap();
    let create_plan = || {
        drop(fs::remove_file(&plan_path));
        run_xalog(&["plan-restore", &archive_flag, "--until=latest", plan_path.to_str().unwrap()]).stdout
    };
    wait_until("both stores have a base", async || create_plan().contains("The plan restores")).await;

    let (context, xid) = match state {
        BranchState::Active | BranchState::RolledBack => (Vec::new(), create_xid("manager")),
        _ => (create_participant_list(&billing).await, create_id(0)),
    };
    // In a real transaction the commit follows the vote.
    if state == BranchState::Active {
        prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
    }
    match state {
        BranchState::Active => commit_in_one_phase("manager").await,
        BranchState::ReadOnly => send_read_only_vote(xid.clone()).await,
        BranchState::RolledBack => {
            let key = format!("{}/1", name.trim_end_matches("-2"));
            prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
            prepare_xid(&sibling, &xid, operation::put(key, ""), &context).await;
            roll_back_xid(&sibling, &xid).await.unwrap();
        }
        _ => prepare_xid(&sibling, &xid, operation::put("inventory/1", ""), &context).await,
    }
    if state == BranchState::Committed {
        commit_xid(&sibling, &xid).await.unwrap();
    }
    if ![BranchState::Active, BranchState::RolledBack].contains(&state) {
        prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &context).await;
    }
    let vote_positions =
        [&billing[0], &sibling].map(|client| client.get_history_point().unwrap().synced_position);
    let has_both_votes = async || {
        let output = create_plan();
        fleet.endpoints.iter().zip(vote_positions).all(|(endpoint, position)| {
            let mut rows = output.lines().map(|line| Vec::from_iter(line.split_whitespace()));
            // The third column is LAST_RECORD.
            rows.any(|row| row.first() == Some(&&endpoint[..]) && row[2].parse::<u64>().unwrap() >= position)
        })
    };
    wait_until("the plan has both votes", has_both_votes).await;
    if let Some(later_decision) = later_decision {
        let plan: serde_json::Value = serde_json::from_slice(&fs::read(&plan_path).unwrap()).unwrap();
        if later_decision == LaterDecision::VoteAndCommit {
            let late_xid = Xid { branch_qualifier: "late".into(), ..xid.clone() };
            prepare_xid(&billing[1], &late_xid, operation::put("billing/1", ""), &[]).await;
            commit_xid(&billing[1], &late_xid).await.unwrap();
        }
        match later_decision {
            LaterDecision::Rollback => drop(roll_back_xid(&billing[0], &xid).await.unwrap()),
            _ => drop(commit_xid(&billing[0], &xid).await.unwrap()),
        }
        let has_commit = async || {
            create_plan();
            fs::read_to_string(&plan_path).is_ok_and(|plan| !plan.contains("different transactions"))
        };
        wait_until("the archive has billing's commit", has_commit).await;
        let read_cut_time = || {
            serde_json::from_slice::<serde_json::Value>(&fs::read(&plan_path).unwrap()).unwrap()["cut_time"]
                .clone()
        };
        let decision_time = read_cut_time();
        let has_later_round = async || {
            create_plan();
            read_cut_time() != decision_time
        };
        wait_until("a complete round follows the decision", has_later_round).await;
        archiver.kill().and_then(|()| archiver.wait()).unwrap();
        fs::remove_file(&plan_path).unwrap();
        let until_flag = format!("--until={}", plan["cut_time"].as_str().unwrap());
        let result = run_xalog(&["plan-restore", &archive_flag, &until_flag, plan_path.to_str().unwrap()]);
        assert!(fs::read_to_string(&plan_path).unwrap().contains("1:manager:"), "{result:?}");
        return assert_eq!(
            result.stdout.contains("1 committed"),
            later_decision == LaterDecision::Commit,
            "{result:?}"
        );
    }
    archiver.kill().and_then(|()| archiver.wait()).unwrap();
    let output = create_plan();
    if state == BranchState::RolledBack {
        let plan = fs::read_to_string(&plan_path).unwrap();
        return assert_eq!(plan.contains("has rolled back"), name != "inventory", "{name}: {plan}");
    }
    assert_eq!(output.contains("1 committed"), name != "inventory", "{name}, {state:?}: {output}");
}
