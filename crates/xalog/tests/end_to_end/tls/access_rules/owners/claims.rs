//! A claim protects its series' unused XIDs, and remembers who has held it.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn resolver_rolls_back_no_unused_xid_of_another_applications_series() {
    let fleet = Fleet::<2>::start_nodes();
    let (billing, inventory, create_id) =
        (fleet.connect_clients("billing"), fleet.connect_clients("inventory"), create_series(1));
    prepare_xid(&billing[1], &create_id(0), operation::put("billing/0", ""), &[]).await;
    let context = create_participant_list(&inventory).await;
    prepare_xid(&inventory[0], &create_id(1), operation::put("inventory/1", ""), &context).await;

    let (mut watcher, _files) = fleet.deployment.start_watcher("resolver", &fleet.endpoints);
    fleet.wait_for_resolver(1, &create_id(1)).await;
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
    prepare_xid(&billing[1], &create_id(1), operation::put("billing/1", ""), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn votes_of_a_former_claimant_are_resolved_after_its_labels_have_become_unknown() {
    let mut fleet = Fleet::<2>::start_nodes();
    let billing = fleet.connect_clients("billing");
    let (context, [committed_xid, incomplete_xid]) =
        (create_participant_list(&billing).await, [0, 1].map(create_coordinator_xid));
    for client in &billing {
        prepare_xid(client, &committed_xid, operation::put("billing/0", ""), &context).await;
    }
    commit_xid(&billing[1], &committed_xid).await.unwrap();
    prepare_xid(&billing[0], &incomplete_xid, operation::put("billing/1", ""), &context).await;

    let rules = RULES
        .replace(r#"name = "billing""#, r#"name = "invoices""#)
        .replace(r#"["billing/"]"#, r#"["billing/", "a/"]"#);
    fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), &rules).await;
    let [_, successor] = fleet.connect_clients("billing-2");
    prepare_xid(&successor, &create_coordinator_xid(2), operation::put("a/1", ""), &[]).await;
    fs::write(&fleet.deployment.rules_path, rules.replace(r#"{ CN = "billing" }, "#, "")).unwrap();
    fleet.nodes[1].process.restart().unwrap();

    let advice = fleet.inspect_transaction(&committed_xid);
    assert!(advice.contains("Decision: commit"), "{advice}");
    let (mut watcher, _files) = fleet.deployment.start_watcher("resolver", &fleet.endpoints);
    // Node 0 may reload the rules at any time, and then refuses the revoked subject.
    let [operator, _] = fleet.connect_clients("operator");
    for (key, expected) in [("billing/0", true), ("billing/1", false)] {
        let response = operator.read(create_get(key, LONG_TIMEOUT)).await.unwrap();
        assert_eq!(response.results[0].value.is_some(), expected, "{key}");
    }
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_resumes_an_applications_import_and_another_application_cannot() {
    let fleet = Fleet::<1>::start_nodes();
    let ([billing], xid) = (fleet.connect_clients("billing"), create_xid("blocker"));
    let path = fleet.deployment.directory.path().join("rows.jsonl");
    fs::write(&path, r#"{"key":"billing/1","value":"v"}"#).unwrap();
    let run_import = |name, retry_flag| {
        let (_directory, flags) = write_files(&fleet.deployment.issue_certificate(name));
        let arguments = ["import", path.to_str().unwrap(), "--endpoint", &fleet.endpoints[0], retry_flag];
        run_xalog(&[&arguments[..], &flags.each_ref().map(String::as_str)].concat()).stderr
    };
    prepare_xid(&billing, &xid, operation::put("billing/1", ""), &[]).await;
    let has_claimed_series = async || run_import("billing", "--retry-timeout=1s").contains("LOCK_CONFLICT");
    wait_until("the import has reached the locked row", has_claimed_series).await;
    roll_back_xid(&billing, &xid).await.unwrap();
    let message = run_import("inventory", "--retry-timeout=60s");
    assert!(message.contains("only with an operator's certificate"), "{message}");
    let message = run_import("operator", "--retry-timeout=60s");
    assert!(!message.contains("PERMISSION_DENIED"), "{message}");
    assert!(billing.read(create_get("billing/1", LONG_TIMEOUT)).await.unwrap().results[0].value.is_some());
}

/// Returns the state in which a resolver leaves a vote whose subject has moved to another application.
async fn resolve_moved_subjects_vote(has_committed_sibling: bool) -> BranchState {
    let fleet = Fleet::<2>::start_nodes();
    let ([_, claimant], voters) = (fleet.connect_clients("billing"), fleet.connect_clients("billing-2"));
    let (context, xid) = (create_participant_list(&voters).await, create_coordinator_xid(1));
    prepare_xid(&claimant, &create_coordinator_xid(0), operation::put("billing/0", ""), &[]).await;
    prepare_xid(&voters[0], &xid, operation::put("billing/1", ""), &context).await;
    if has_committed_sibling {
        prepare_xid(&claimant, &xid, operation::put("billing/1", ""), &context).await;
        commit_xid(&claimant, &xid).await.unwrap();
    }
    let rules = RULES
        .replace(r#", { CN = "billing-2" }"#, "")
        .replace(r#"{ CN = "inventory" }"#, r#"{ CN = "inventory" }, { CN = "billing-2" }"#);
    fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), &rules).await;

    let (mut watcher, _files) = fleet.deployment.start_watcher("resolver", &fleet.endpoints);
    fleet.wait_for_resolver(1, &xid).await;
    let state = get_state(&fleet.connect_clients("operator")[0], &xid).await;
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
    state
}

#[tokio::test(flavor = "multi_thread")]
async fn only_vote_is_rolled_back_after_its_subject_has_moved_to_another_application() {
    let state = resolve_moved_subjects_vote(false).await;
    assert_ne!(state, BranchState::Committed);
    assert_eq!(state, BranchState::RolledBack, "the vote is still in doubt");
}

#[tokio::test(flavor = "multi_thread")]
async fn vote_follows_its_committed_sibling_after_its_subject_has_moved_to_another_application() {
    assert_eq!(resolve_moved_subjects_vote(true).await, BranchState::Committed, "the vote is still in doubt");
}

#[tokio::test(flavor = "multi_thread")]
async fn former_claimants_do_not_exceed_the_size_limit_of_a_snapshots_messages() {
    // 17 subjects of 900 bytes for each branch are more than 32 MiB.
    const BRANCH_COUNT: u64 = 2300;
    let fleet = Fleet::<2>::start_nodes();
    let rules = "[[application]]\nname = 'staff'\nsubjects = [{ OU = 'staff' }]\nwrite = ['billing/']\n";
    fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), rules).await;
    let connect_claimant = |index: u64| fleet.connect_clients(&format!("{index:x>900}"));
    for index in 0..16 {
        let ([_, client], xid) = (connect_claimant(index), create_coordinator_xid(BRANCH_COUNT + index));
        prepare_xid(&client, &xid, operation::put("billing/first", ""), &[]).await;
        commit_xid(&client, &xid).await.unwrap();
    }
    let clients = &connect_claimant(16);
    for first_index in (0..BRANCH_COUNT).step_by(100) {
        futures::future::join_all((first_index..first_index + 100).map(|index| async move {
            let xid = create_coordinator_xid(index);
            for client in clients {
                prepare_xid(client, &xid, operation::put(format!("billing/{index}"), ""), &[]).await;
            }
            commit_xid(&clients[1], &xid).await.unwrap();
        }))
        .await;
    }

    let clients = fleet.connect_clients("operator");
    let ids = create_fleet_snapshot(&clients, |index, request| clients[index].send_request(request)).await;
    // The last question is beyond the limit for former claimants.
    let key = format!("billing/{}", BRANCH_COUNT - 1);
    for (client, snapshot_id) in clients.iter().zip(ids) {
        let get = Get { key: key.clone().into(), snapshot_id, ..Default::default() };
        let operations = vec![Operation { kind: Some(xalog_proto::operation::Kind::Get(get)) }];
        let response = client.read(ReadRequest { operations, lock_timeout_ms: Some(0) }).await.unwrap();
        assert!(response.results[0].value.is_some());
    }
}
