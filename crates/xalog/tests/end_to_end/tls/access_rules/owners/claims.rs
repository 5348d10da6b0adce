//! A claim protects its series' unused XIDs, and remembers who has held it.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn resolver_rolls_back_no_unused_xid_of_another_applications_series() {
    let fleet = Fleet::<2>::start_nodes();
    let (billing, inventory, create_id) =
        (fleet.connect_clients("billing"), fleet.connect_clients("inventory"), create_series(1));
    prepare_xid(&billing[1], &create_id(0), operation::put("billing/0", ""), &[]).await;
    let context = create_marked_context(&inventory).await;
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
        (create_marked_context(&billing).await, [0, 1].map(create_coordinator_xid));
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
    for (key, expected) in [("billing/0", true), ("billing/1", false)] {
        let response = billing[0].read(create_get(key, LONG_TIMEOUT)).await.unwrap();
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
