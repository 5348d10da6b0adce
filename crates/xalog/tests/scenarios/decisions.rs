//! Decisions that race, repeat, come early or come from another connection.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use futures::future::join_all;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::sleep,
};
use xalog_client::{Client, operation::*};
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions};
use xalog_proto::{BranchState, ErrorCode, RecoverRequest, RollbackRequest};

use crate::{fixture::*, support::*, tracer::Tracer};

/// A client whose socket the node sees end, with FIN or RST, when the returned task is aborted.
async fn connect_through_relay(node: &TestNode, ends_with_reset: bool) -> (Client, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), build_client_options()).unwrap();
    let mut node_socket = TcpStream::connect(node.process.get_endpoint()).await.unwrap();
    node_socket.set_nodelay(true).unwrap();
    if ends_with_reset {
        node_socket.set_zero_linger().unwrap();
    }
    let relay = tokio::spawn(async move {
        let (mut client_socket, _) = listener.accept().await.unwrap();
        client_socket.set_nodelay(true).unwrap();
        let _ = copy_bidirectional(&mut client_socket, &mut node_socket).await;
    });
    (client, relay)
}

#[tokio::test]
async fn a_prepared_branch_outlives_its_connection_and_every_default_timeout() {
    let node = TestNode::start();
    for (name, ends_with_reset) in [("closed", false), ("reset", true)] {
        let (client, relay) = connect_through_relay(&node, ends_with_reset).await;
        prepare_branch(&client, name, vec![put(name, "1")]).await;
        relay.abort();
    }
    // The timeout of this later branch is as long as the one for a silent connection.
    let client = node.create_client();
    create_branch(&client, "active").execute(vec![put("active", "1")]).await.unwrap();
    assert_eq!(client.read(create_get("active", LONG_TIMEOUT)).await.unwrap().results[0].value, None);
    assert_eq!(list_in_doubt(&client).await, ["closed", "reset"]);
    for name in ["closed", "reset"] {
        assert_blocked(&client, name).await;
        client.commit(create_commit(name)).await.unwrap();
    }
    assert_rows(&client, &build_rows(&[("closed", "1"), ("reset", "1")])).await;
}

#[tokio::test]
async fn any_connection_decides_a_branch_while_its_first_one_is_open_or_closing() {
    let node = TestNode::start();
    let (second_client, mut expected) = (node.create_client(), Rows::new());
    for (index, name) in create_names("x", 40).iter().enumerate() {
        let (commits, closes) = (index & 1 == 0, index & 2 == 0);
        let (first_client, relay) = connect_through_relay(&node, index & 4 == 0).await;
        prepare_branch(&first_client, name, vec![put(&**name, &**name)]).await;
        assert_eq!(list_in_doubt(&second_client).await, [&**name]);
        if closes {
            relay.abort();
        }
        if commits {
            second_client.commit(create_commit(name)).await.unwrap();
            expected.extend(get_named_rows([name]));
        } else {
            assert!(!create_branch(&second_client, name).rollback().await.unwrap().was_unknown);
        }
        assert_free(if closes { &second_client } else { &first_client }, name).await;
    }
    assert_rows(&second_client, &expected).await;
}

#[tokio::test]
async fn a_rollback_that_comes_first_prevents_the_yes_vote() {
    let mut node = TestNode::start();
    let (first_client, second_client) = (node.create_client(), node.create_client());
    let mut branch = create_branch(&first_client, "x");
    branch.execute(vec![put("a", "1")]).await.unwrap();
    assert!(!settle_branch(&second_client, "x").await);
    assert_refused(branch.prepare(Vec::new()).await, ErrorCode::AlreadyDecided);
    assert_free(&first_client, "a").await;

    assert!(create_branch(&second_client, "y").rollback().await.unwrap().was_unknown);
    for _ in 0..2 {
        let client = node.create_client();
        for name in ["x", "y"] {
            assert_refused(
                create_branch(&client, name).execute(vec![put("b", "1")]).await,
                ErrorCode::DuplicateXid,
            );
            assert_refused(create_branch(&client, name).prepare(Vec::new()).await, ErrorCode::AlreadyDecided);
        }
        assert!(list_in_doubt(&client).await.is_empty());
        assert_rows(&client, &Rows::new()).await;
        node.crash_and_restart();
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_rollback_that_races_a_slow_prepare_survives_power_loss() {
    const RACES_PER_POWER_LOSS: usize = 20;
    let mut node = VolumeNode::start(256 * MIB, &SMALL_SEGMENTS);
    let yes_vote_count = Cell::new(0);
    for names in create_names("x", 1000).chunks(RACES_PER_POWER_LOSS) {
        let clients = [node.connect_fail_fast_client().await, node.connect_fail_fast_client().await];
        let tracer = Tracer::attach(&node, "fdatasync", "delay_enter=10ms").await;
        let run_race = async |(index, name): (usize, &String)| {
            let mut branch = create_branch(&clients[0], name);
            branch.execute(vec![put(&**name, "1")]).await.unwrap();
            // Either request may lead, by up to a few milliseconds.
            let delay = async |is_delayed: bool| {
                if is_delayed {
                    sleep(Duration::from_millis(index as u64 / 3)).await;
                }
            };
            let prepare = async {
                delay(index % 3 == 1).await;
                match branch.prepare(Vec::new()).await {
                    Ok(_) => yes_vote_count.update(|count| count + 1),
                    result => drop(assert_refused(result, ErrorCode::AlreadyDecided)),
                }
            };
            let roll_back = async {
                delay(index % 3 == 2).await;
                create_branch(&clients[1], name).rollback().await.unwrap();
            };
            tokio::join!(prepare, roll_back);
        };
        join_all(names.iter().enumerate().map(run_race)).await;
        node.volume.cut_power().unwrap();
        assert!(tracer.read_trace().contains("DELAYED"));
        drop(tracer);
        let client = node.lose_power_and_restart();
        assert!(list_in_doubt(&client).await.is_empty());
        assert_rows(&client, &Rows::new()).await;
        for name in names {
            assert_refused(client.commit(create_commit(name)).await, ErrorCode::AlreadyDecided);
        }
        join_all(names.iter().map(|name| assert_free(&client, name))).await;
    }
    assert!((1..1000).contains(&yes_vote_count.get()), "{yes_vote_count:?} of 1000 prepares won");
}

#[tokio::test]
async fn decisions_whose_replies_were_lost_keep_their_outcomes_through_cleaning() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    prepare_branch(&client, "x", vec![put("a", "1")]).await;
    prepare_branch(&client, "y", vec![put("b", "1")]).await;
    drop(client.commit(create_commit("x")));
    drop(client.rollback(RollbackRequest {
        xid: Some(create_xid("y")),
        heuristic_reason: None,
        ..Default::default()
    }));
    wait_until("both are decided", async || list_in_doubt(&client).await.is_empty()).await;
    run_churn(&node).await;
    try_put(&node.crash_and_restart(), "a", "newer").await.unwrap();
    for _ in 0..2 {
        let client = node.create_client();
        let [x, y, z] = ["x", "y", "z"].map(|name| create_branch(&client, name));
        assert_eq!(x.commit().await.unwrap().state(), BranchState::Committed);
        assert!(!y.rollback().await.unwrap().was_unknown);
        assert_eq!(
            assert_refused(x.rollback().await, ErrorCode::AlreadyDecided).state(),
            BranchState::Committed
        );
        assert_eq!(
            assert_refused(y.commit().await, ErrorCode::AlreadyDecided).state(),
            BranchState::RolledBack
        );
        assert_refused(z.commit().await, ErrorCode::UnknownXid);
        assert_rows(&client, &build_rows(&[("a", "newer")])).await;
        node.crash_and_rebuild();
    }
}

#[tokio::test]
async fn recover_is_exact_while_commits_and_rollbacks_race() {
    let node = TestNode::start();
    let clients = [node.create_client(), node.create_client(), node.create_client()];
    let [undecided, decided, committed] = [(); 3].map(|()| RefCell::new(BTreeSet::<String>::new()));
    let (names, checked_count) = (create_names("x", 4000), Cell::new(0));
    let run_branches = async |names: &[String]| {
        for names in names.chunks(10) {
            for name in names {
                prepare_branch(&clients[0], name, vec![put(&**name, &**name)]).await;
                undecided.borrow_mut().insert(name.clone());
            }
            for name in names {
                undecided.borrow_mut().remove(name);
                let branches = [0, 1].map(|index| create_branch(&clients[index], name));
                let (commit, rollback) = tokio::join!(branches[0].commit(), branches[1].rollback());
                if commit.is_ok() {
                    assert_refused(rollback, ErrorCode::AlreadyDecided);
                    committed.borrow_mut().insert(name.clone());
                } else {
                    assert_refused(commit, ErrorCode::AlreadyDecided);
                    rollback.unwrap();
                }
                decided.borrow_mut().insert(name.clone());
            }
        }
    };
    let check_listings = async {
        while decided.borrow().len() < names.len() {
            let (undecided_before, decided_before) = (undecided.borrow().clone(), decided.borrow().clone());
            let (mut listed, mut page_token) = (BTreeSet::new(), Some(Vec::new()));
            while let Some(token) = page_token {
                let page = clients[2]
                    .recover(RecoverRequest { page_size: 50, page_token: token, filter: None })
                    .await
                    .unwrap();
                for branch in page.branches {
                    assert!(
                        listed.insert(String::from_utf8(branch.xid.unwrap().global_transaction_id).unwrap())
                    );
                }
                page_token = Some(page.next_page_token).filter(|token| !token.is_empty());
            }
            assert!(listed.is_disjoint(&decided_before));
            for name in undecided_before.intersection(&undecided.borrow()) {
                assert!(listed.contains(name), "{name} is not listed");
                checked_count.update(|count| count + 1);
            }
        }
    };
    tokio::join!(join_all(names.chunks(200).map(run_branches)), check_listings);
    assert!(checked_count.get() > 0);
    assert_rows(&clients[0], &get_named_rows(&committed.into_inner())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinator_recovery_in_a_loop_disturbs_no_running_booking() {
    let nodes = [(); 3].map(|()| TestNode::start());
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint());
    let options = CoordinatorOptions {
        request_timeout: LONG_TIMEOUT,
        delivery_timeout: LONG_TIMEOUT,
        recovery_interval: Duration::from_millis(1),
        ..CoordinatorOptions::default()
    };
    let directory = create_directory();
    let coordinator = Coordinator::open(directory.path(), &endpoints, options).await.unwrap();
    assert!(coordinator.recover(LONG_TIMEOUT).await.is_complete());
    let names = create_names("booking", 2000);
    let run_bookings = async |names: &[String]| {
        for (index, name) in names.iter().enumerate() {
            let create_branch = |node_index| Branch { node_index, operations: vec![put(&**name, &**name)] };
            let transaction = coordinator.begin();
            let (prepared, _) =
                transaction.execute_and_prepare((0..3).map(create_branch).collect()).await.unwrap();
            sleep(Duration::from_millis(2)).await;
            if index % 4 == 0 { prepared.rollback().await } else { prepared.commit().await }.unwrap();
        }
    };
    let run_recovery = async {
        loop {
            assert!(coordinator.recover(LONG_TIMEOUT).await.conflicts.is_empty());
        }
    };
    tokio::select! {
        _ = join_all(names.chunks(100).map(run_bookings)) => {}
        () = run_recovery => {}
    }
    let committed = names.iter().enumerate().filter(|(index, _)| index % 4 != 0).map(|(_, name)| name);
    let expected = get_named_rows(committed);
    for node in &nodes {
        let client = node.create_client();
        wait_until("every decision is delivered", async || list_in_doubt(&client).await.is_empty()).await;
        assert_rows(&client, &expected).await;
    }
    coordinator.close().await;
}
