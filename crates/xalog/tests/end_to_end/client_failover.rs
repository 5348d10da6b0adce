//! Bookings with retries while a group loses its leader in every way.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
};

use futures::future::try_join_all;
use xalog_client::{Branch, Client, ClientOptions, operation, run_with_retries};
use xalog_coordinator::{Coordinator, CoordinatorOptions};

use crate::support::{group::TestGroup, *};

const WORKER_COUNT: usize = 9;

/// `worker_index` selects one of three ways to commit. Each adds 1 to the counter of the first store.
async fn run_booking(worker_index: usize, coordinator: &Coordinator, client: &Client) {
    let build_operations = || vec![operation::increment("counter", 1, None, None)];
    let build_branch = |node_index| xalog_coordinator::Branch { node_index, operations: build_operations() };
    match worker_index % 3 {
        0 => {
            let booking = coordinator.run_with_retries(|transaction| {
                transaction.execute_and_commit([0, 1].map(build_branch).into())
            });
            booking.await.result.unwrap();
        }
        1 => {
            let booking =
                coordinator.run_with_retries(|transaction| transaction.commit_one_phase(build_branch(0)));
            booking.await.result.unwrap();
        }
        _ => {
            let booking = run_with_retries(LONG_TIMEOUT, |attempt| async move {
                let xid = format!("1:{}:", rand::random::<u64>()).parse().unwrap();
                let mut branch = Branch::new(client, xid).with_attempt(attempt).with_stream_binding();
                branch.execute(build_operations()).await?;
                branch.execute_and_commit(Vec::new()).await
            });
            booking.await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_booking_commits_once_across_a_kill_a_pause_and_a_transfer() {
    let (mut group, other_group) = tokio::join!(TestGroup::start(), TestGroup::start());
    let (directory, endpoints) = (create_directory(), [group.get_endpoint(), other_group.get_endpoint()]);
    let options = CoordinatorOptions { retry_timeout: LONG_TIMEOUT, ..Default::default() };
    let coordinator = Coordinator::open(directory.path(), &endpoints, options).await.unwrap();
    let follower_address = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    let options = ClientOptions { connect_timeout: LONG_TIMEOUT, ..Default::default() };
    let clients =
        [&follower_address, &endpoints[1]].map(|endpoint| Client::new(endpoint, options.clone()).unwrap());

    let (commit_counts, is_stopped) =
        (Arc::<[AtomicI64; WORKER_COUNT]>::default(), Arc::<AtomicBool>::default());
    let spawn_worker = |index: usize| {
        let (coordinator, client) = (coordinator.clone(), clients[0].clone());
        let (commit_counts, is_stopped) = (commit_counts.clone(), is_stopped.clone());
        tokio::spawn(async move {
            while !is_stopped.load(Relaxed) {
                run_booking(index, &coordinator, &client).await;
                commit_counts[index].fetch_add(1, Relaxed);
            }
        })
    };
    let workers: Vec<_> = (0..WORKER_COUNT).map(spawn_worker).collect();
    let wait_for_commits = async || {
        for count in commit_counts.iter() {
            let expected_count = count.load(Relaxed) + 3;
            wait_until("each worker commits", async || count.load(Relaxed) >= expected_count).await;
        }
    };

    wait_for_commits().await;
    let leader = group.wait_for_leader().await;
    group.members[leader].kill().unwrap();
    wait_for_commits().await;
    let status = run_xalog(&["status", "--endpoints", &endpoints.join(",")]).assert_success();
    assert_eq!((status.lines().count(), status.matches(" serving ").count()), (7, 2), "{status}");
    group.members[leader].start().unwrap();
    group.transfer_leadership(leader).await;
    group.wait_until_redundant().await;
    wait_for_commits().await;
    group.members[leader].pause().unwrap();
    wait_for_commits().await;
    run_xalog(&["checkpoint", "--endpoint", &endpoints[0]]).assert_success();
    is_stopped.store(true, Relaxed);
    try_join_all(workers).await.unwrap();

    for (client, worker_step) in clients.iter().zip([1, 3]) {
        let expected_sum: i64 =
            commit_counts.iter().step_by(worker_step).map(|count| count.load(Relaxed)).sum();
        let counter = run_with_retries(LONG_TIMEOUT, |_| client.read_value("counter")).await;
        assert_eq!(counter.unwrap().unwrap(), expected_sum.to_be_bytes());
    }
}
