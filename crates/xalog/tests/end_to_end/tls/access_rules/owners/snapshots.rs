//! Snapshots beside commits whose owner is not the same subject.

use std::sync::atomic::AtomicUsize;

use super::*;

async fn has_row(client: &Client, snapshot_id: u64, key: &str) -> Result<bool, ClientError> {
    let get = Get { key: key.into(), snapshot_id, ..Default::default() };
    let operations = vec![Operation { kind: Some(xalog_proto::operation::Kind::Get(get)) }];
    Ok(client.read(ReadRequest { operations, lock_timeout_ms: Some(0) }).await?.results[0].value.is_some())
}

/// Billing's branch is in doubt at the first store's cut, and inventory has committed a sibling on the second. After
/// the cuts, billing leaves its own sibling there in `late_state`, and commits on the first store.
async fn read_branch_beside_foreign_commit(
    late_state: BranchState,
    idle_clients: &[Client],
) -> Result<bool, ClientError> {
    let (fleet, xid) = (Fleet::<2>::start_nodes(), create_xid("manager"));
    let [billing, inventory, operator] =
        ["billing", "inventory", "operator"].map(|name| fleet.connect_clients(name));
    let operator = [&operator, idle_clients].concat();
    let sibling = Xid { branch_qualifier: "inventory".into(), ..xid.clone() };
    prepare_xid(&billing[0], &xid, operation::put("billing/1", ""), &[]).await;
    prepare_xid(&inventory[1], &sibling, operation::put("inventory/1", ""), &[]).await;
    commit_xid(&inventory[1], &sibling).await.unwrap();

    let (step_number, finished) = (AtomicUsize::new(0), tokio::sync::OnceCell::new());
    let finish_transaction = || async {
        if late_state != BranchState::Unspecified {
            prepare_xid(&billing[1], &xid, operation::put("billing/1", ""), &[]).await;
        }
        if late_state == BranchState::Committed {
            commit_xid(&billing[1], &xid).await.unwrap();
        }
        commit_xid(&billing[0], &xid).await.unwrap();
    };
    let (step_number, finished, operator) = (&step_number, &finished, &operator);
    let send_request = |index: usize, request: Request| {
        match request {
            Request::CreateSnapshot(_) => step_number.store(1, Ordering::Relaxed),
            Request::AdvanceSnapshot(_) if index == 0 => _ = step_number.fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
        // Step 3 has taken both cuts.
        let follows_cuts = step_number.load(Ordering::Relaxed) == 4;
        let response = (!follows_cuts).then(|| operator[index].send_request(request.clone()));
        async move {
            if let Some(response) = response {
                return response.await;
            }
            finished.get_or_init(finish_transaction).await;
            operator[index].send_request(request).await
        }
    };
    let ids = create_fleet_snapshot(operator, send_request).await;
    assert!(finished.initialized() && has_row(&operator[1], ids[1], "inventory/1").await.unwrap());
    has_row(&operator[0], ids[0], "billing/1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_shows_a_transaction_of_two_applications_unless_it_has_a_vote_after_the_cuts() {
    assert!(read_branch_beside_foreign_commit(BranchState::Unspecified, &[]).await.unwrap());
    for late_state in [BranchState::Prepared, BranchState::Committed] {
        assert_refused(read_branch_beside_foreign_commit(late_state, &[]).await, ErrorCode::LockConflict);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_shows_a_transaction_of_two_applications_beside_a_store_without_rules() {
    let node = TestNode::start_with(&[]);
    let idle_client = Client::new(&node.process.get_endpoint(), build_client_options()).unwrap();
    assert!(read_branch_beside_foreign_commit(BranchState::Unspecified, &[idle_client]).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_shows_many_branches_whose_commits_only_a_former_claimant_proves() {
    // With 17 subjects of 900 bytes for each branch, 4 MiB would cover 270.
    const BRANCH_COUNT: u64 = 400;
    let fleet = Fleet::<2>::start_nodes();
    let replace_rules = async |name: &str, subjects: &str, prefix: &str| {
        let rules =
            format!("[[application]]\nname = '{name}'\nsubjects = [{subjects}]\nwrite = ['{prefix}']\n");
        fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), &rules).await;
    };
    let connect_claimant = |index: u64| fleet.connect_clients(&format!("{index:x>900}"));
    let claim_series = async |client: &Client, index| {
        let xid = create_coordinator_xid(BRANCH_COUNT + index);
        prepare_xid(client, &xid, operation::put("billing/first", ""), &[]).await;
        commit_xid(client, &xid).await.unwrap();
    };
    replace_rules("staff", "{ OU = 'staff' }", "billing/").await;
    for index in 0..15 {
        claim_series(&connect_claimant(index)[1], index).await;
    }
    let clients = &connect_claimant(15);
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
    replace_rules("orders", "{ OU = 'staff' }, { CN = 'successor' }", "b").await;
    claim_series(&fleet.connect_clients("successor")[1], 16).await;
    replace_rules("orders", "{ CN = 'successor' }", "b").await;

    let clients = fleet.connect_clients("operator");
    let ids = create_fleet_snapshot(&clients, |index, request| clients[index].send_request(request)).await;
    for index in 0..BRANCH_COUNT {
        assert!(has_row(&clients[0], ids[0], &format!("billing/{index}")).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriptions_of_another_application_leave_a_share() {
    let fleet = Fleet::<1>::start_nodes();
    let mut feeds = Vec::new();
    // Three applications and the operators have 16 each.
    for (name, expected_count) in [("inventory", 64), ("billing", 16), ("billing-2", 0), ("operator", 16)] {
        let options = fleet.deployment.build_options(name);
        let transport = options.build_transport(&fleet.endpoints[0]).unwrap();
        let mut client = change_feed_client::ChangeFeedClient::new(transport.connect_lazy());
        let request = SubscribeRequest { key_prefix: "ports/".into(), ..Default::default() };
        for index in 0..=expected_count {
            let result = async {
                let mut feed = client.subscribe(request.clone()).await?.into_inner();
                feed.message().await.map(|_| feed)
            };
            let result = result.await;
            assert_eq!(result.is_ok(), index < expected_count, "subscription {index} of {name}: {result:?}");
            feeds.extend(result);
        }
    }
}
