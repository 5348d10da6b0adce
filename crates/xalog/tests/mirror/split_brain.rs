//! Two nodes serve one store only after an operator's decision, and neither overwrites the other.

use super::*;

const CONFLICT_MESSAGE: &str = "Two histories of one store";

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

fn build_mirror_arguments(mirror: &LocalNode) -> Vec<String> {
    vec![format!("--mirror={}", mirror.get_endpoint())]
}

/// The node may announce its address before it fails.
async fn assert_start_fails(process: &mut LocalNode, expected_code: i32, expected_message: &str) {
    process.kill().unwrap();
    fs::write(&process.log_path, "").unwrap();
    let mut result = process.start();
    let client = connect(process);
    let has_exited = async || {
        result = std::mem::replace(&mut result, Ok(())).and_then(|()| process.check_process());
        let is_serving =
            result.is_ok() && matches!(timeout(SHORT_TIMEOUT, try_get(&client, "row")).await, Ok(Ok(_)));
        assert!(!is_serving, "the node has started");
        result.is_err()
    };
    wait_until("the node exits", has_exited).await;
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains(&format!("exit status: {expected_code}")) && message.contains(expected_message),
        "{message}"
    );
}

async fn assert_awaits_decision(node: &TestNode) {
    let needs_decision = async || {
        let listing = node.run_command(&["mirrors"]).assert_success();
        assert!(!listing.contains("counting"), "{listing}");
        listing.contains(RISK_FLAG)
    };
    wait_until("the node asks for a decision", needs_decision).await;
    let client = node.create_client();
    let (read, write) = tokio::join!(
        timeout(SHORT_TIMEOUT, try_get(&client, "row")),
        timeout(SHORT_TIMEOUT, try_put(&client, "key", "value")),
    );
    assert!(!matches!(read, Ok(Ok(_))) && !matches!(write, Ok(Ok(()))), "{read:?}, {write:?}");
}

/// Moves the directory of the node's first mirror to `successor`, and promotes it.
fn promote_first_mirror(node: &mut TestNode, successor: &mut LocalNode, arguments: &[&str]) {
    node.process.mirrors[0].kill().unwrap();
    fs::rename(&node.process.mirrors[0].data_directory, &successor.data_directory).unwrap();
    run_on_directory(&[&["promote"], arguments].concat(), &successor.data_directory).assert_success();
    successor.serve_arguments.clear();
}

/// Returns the old node, which has no mirror and has written "old-write", and its running successor,
/// which has a new mirror and has committed "in-doubt".
async fn split_store(is_drop_online: bool) -> (TestNode, LocalNode) {
    let (mut node, mut spares) = start_cluster(2, 1);
    let mut successor = spares.remove(0);
    fill_store(&node.create_client()).await;
    promote_first_mirror(&mut node, &mut successor, &[]);
    successor.mirrors[0].start().unwrap();
    successor.serve_arguments = build_mirror_arguments(&successor.mirrors[0]);
    successor.start().unwrap();
    connect(&successor).commit(create_commit("in-doubt")).await.unwrap();

    node.process.serve_arguments.clear();
    let arguments = ["drop-mirror", &node.process.mirrors[0].get_endpoint(), RISK_FLAG];
    if is_drop_online {
        node.run_command(&arguments[..2]).assert_failure(4, "split brain");
        node.run_command(&arguments).assert_success();
    } else {
        node.process.kill().unwrap();
        run_on_directory(&arguments, &node.process.data_directory).assert_success();
        node.process.start().unwrap();
    }
    try_put(&node.create_client(), "old-write", "value").await.unwrap();
    (node, successor)
}

async fn check_both_histories(node: &mut TestNode, successor: &LocalNode) {
    assert_eq!(try_get(&connect(successor), "locked").await.unwrap().as_deref(), Some("pending"));
    node.process.serve_arguments.clear();
    assert!(try_get(&node.crash_and_restart(), "old-write").await.unwrap().is_some());
}

#[tokio::test]
async fn neither_of_two_histories_overwrites_the_other_whichever_has_the_later_epoch() {
    for (is_drop_online, restart_count) in [(true, 0), (false, 0), (true, 2)] {
        let (mut node, successor) = split_store(is_drop_online).await;
        for _ in 0..restart_count {
            node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        }
        node.process.serve_arguments = successor.serve_arguments.clone();
        assert_start_fails(&mut node.process, 8, CONFLICT_MESSAGE).await;
        check_both_histories(&mut node, &successor).await;
        node.run_command(&["add-mirror", &successor.mirrors[0].get_endpoint()])
            .assert_failure(4, CONFLICT_MESSAGE);
    }
}

#[tokio::test]
async fn emptying_a_directory_discards_its_history() {
    let (mut node, mut successor) = split_store(true).await;
    let endpoints = format!("--endpoints={},{}", node.process.get_endpoint(), successor.get_endpoint());
    let store_id = node.process.read_store_id().unwrap();
    for arguments in [&["status", &endpoints][..], &["status", &endpoints, "--json"]] {
        run_xalog(arguments).assert_failure(8, &format!("store {store_id} is served by"));
    }
    successor.kill().unwrap();
    empty_directory(&mut node.process);
    node.process.serve_arguments =
        [&successor.serve_arguments[..], &[format!("--store-id={store_id}")]].concat();
    let client = node.crash_and_restart();
    assert_eq!(try_get(&client, "locked").await.unwrap().as_deref(), Some("pending"));
    assert_eq!(try_get(&client, "old-write").await.unwrap(), None);
}

#[tokio::test]
async fn a_damaged_copy_is_not_repaired_from_another_history() {
    let (mut node, mut successor) = split_store(false).await;
    node.process.kill().unwrap();
    node.process.serve_arguments = successor.serve_arguments.clone();
    let manifest_path = node.process.data_directory.join("log/manifest");
    let manifest = fs::read(&manifest_path).unwrap();
    damage_manifest(&node.process);
    // The two memberships have epochs with equal counters, so either check can come first.
    assert_start_fails(&mut node.process, 8, "manifest").await;
    fs::write(manifest_path, manifest).unwrap();

    successor.kill().unwrap();
    successor.mirrors[0].kill().unwrap();
    fs::write(successor.mirrors[0].data_directory.join("log/identity"), "damaged").unwrap();
    successor.mirrors[0].start().unwrap();
    assert_start_fails(&mut node.process, 8, "has a damaged copy").await;
    successor.start().unwrap();
    check_both_histories(&mut node, &successor).await;
}

#[tokio::test]
async fn copies_of_a_node_and_its_mirror_that_diverge_without_any_command_are_not_overwritten() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let copy = &mut spares[0];
    fill_store(&node.create_client()).await;
    node.process.kill().unwrap();
    node.process.mirrors[0].kill().unwrap();
    copy_directory(&node.process.data_directory, &copy.data_directory);
    copy_directory(&node.process.mirrors[0].data_directory, &copy.mirrors[0].data_directory);
    copy.serve_arguments = build_mirror_arguments(&copy.mirrors[0]);
    copy.mirrors[0].start().unwrap();
    copy.start().unwrap();
    try_put(&connect(copy), "row", "copy").await.unwrap();
    copy.kill().unwrap();
    copy.mirrors[0].kill().unwrap();
    node.process.mirrors[0].start().unwrap();
    for _ in 0..2 {
        try_put(&node.crash_and_restart(), "row", "original").await.unwrap();
    }
    copy.serve_arguments = node.process.serve_arguments.clone();
    assert_start_fails(copy, 8, CONFLICT_MESSAGE).await;

    // The running node finds the other history at its mirror's address, with the same mirror ID.
    node.process.mirrors[0].data_directory = copy.mirrors[0].data_directory.clone();
    node.process.mirrors[0].kill().unwrap();
    wait_for_states(&node, &["unreachable"]).await;
    node.process.mirrors[0].start().unwrap();
    assert_awaits_decision(&node).await;
    assert_start_fails(&mut node.process, 8, CONFLICT_MESSAGE).await;
}

#[tokio::test]
async fn a_running_node_does_not_overwrite_another_history_at_the_address_of_its_second_mirror() {
    let (mut node, mut successor) = split_store(true).await;
    let (_other_node, mut spares) = start_cluster(2, 1);
    node.process.mirrors.push(spares[0].mirrors.remove(0));
    node.process.mirrors.iter_mut().for_each(|mirror| mirror.start().unwrap());
    node.process.serve_arguments = node.process.mirrors.iter().flat_map(build_mirror_arguments).collect();
    for _ in 0..2 {
        node.crash_and_restart();
        wait_for_states(&node, &["counting", "counting"]).await;
    }
    successor.kill().unwrap();
    successor.mirrors[0].kill().unwrap();
    node.process.mirrors[0].data_directory = successor.mirrors[0].data_directory.clone();
    node.process.mirrors[0].restart().unwrap();
    let is_refused = async || node.run_command(&["mirrors"]).assert_success().contains(CONFLICT_MESSAGE);
    wait_until("the node refuses the mirror", is_refused).await;
    try_put(&node.create_client(), "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_replaced_node_does_not_serve_with_an_empty_or_old_mirror_at_the_promoted_address() {
    for is_empty in [true, false] {
        let (mut node, mut spares) = start_cluster(2, 1);
        let (mirror_directory, image) =
            (node.process.mirrors[0].data_directory.clone(), node.directory.path().join("image"));
        wait_for_states(&node, &["counting"]).await;
        node.process.mirrors[0].kill().unwrap();
        copy_directory(&mirror_directory, &image);
        node.process.mirrors[0].start().unwrap();
        let client = node.create_client();
        for _ in 0..=xalog_log::MAX_UNCONFIRMED_BATCH_COUNT {
            try_put(&client, "row", "value").await.unwrap();
        }
        promote_first_mirror(&mut node, &mut spares[0], &[]);
        spares[0].start().unwrap();
        try_put(&connect(&spares[0]), "row", "newer").await.unwrap();
        // A running successor would fence the old mirror.
        spares[0].kill().unwrap();

        wait_for_states(&node, &["unreachable"]).await;
        if !is_empty {
            fs::rename(image, mirror_directory).unwrap();
        }
        node.process.mirrors[0].start().unwrap();
        assert_awaits_decision(&node).await;
        node.crash_and_restart();
        assert_awaits_decision(&node).await;
    }
}

#[tokio::test]
async fn an_only_mirror_that_lost_its_disk_is_replaced_after_the_decision() {
    for should_restart in [false, true] {
        let (mut node, _) = start_cluster(1, 1);
        let address = node.process.mirrors[0].get_endpoint();
        fill_store(&node.create_client()).await;
        empty_directory(&mut node.process.mirrors[0]);
        node.process.mirrors[0].start().unwrap();
        if should_restart {
            node.crash_and_restart();
            wait_for_states(&node, &["awaited"]).await;
        }
        node.run_command(&["drop-mirror", &address]).assert_failure(4, RISK_FLAG);
        node.run_command(&["drop-mirror", &address, RISK_FLAG]).assert_success();
        node.run_command(&["add-mirror", &address]).assert_success();
        empty_directory(&mut node.process);
        check_store(&node.crash_and_restart()).await;
    }
}

#[tokio::test]
async fn adding_a_mirror_to_a_replaced_node_does_not_avoid_the_decision() {
    let (mut node, mut spares) = start_cluster(2, 1);
    fill_store(&node.create_client()).await;
    promote_first_mirror(&mut node, &mut spares[0], &[]);
    spares[0].mirrors[0].start().unwrap();
    let (old_address, new_address) =
        (node.process.mirrors[0].get_endpoint(), spares[0].mirrors[0].get_endpoint());
    let peer = GrpcTransport(build_client_options()).connect(&node.process.get_endpoint()).unwrap();
    Link::new(peer, 0).call_for_mirrors(Request::AddMirror { address: new_address }).await.unwrap();
    let is_listed =
        async || fs::read_to_string(&node.process.log_path).unwrap().contains("mirrors have changed");
    wait_until("the new mirror is a member", is_listed).await;
    node.run_command(&["drop-mirror", &old_address]).assert_failure(4, RISK_FLAG);
    node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    node.run_command(&["drop-mirror", &old_address]).assert_failure(4, RISK_FLAG);
    node.process.mirrors[0].start().unwrap();
    assert_awaits_decision(&node).await;
}

#[tokio::test]
async fn two_empty_mirrors_are_no_witnesses_for_each_other() {
    let (mut node, mut spares) = start_cluster(2, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.mirrors[0].kill().unwrap();
    empty_directory(&mut node.process.mirrors[1]);
    let drop_argument = format!("--drop-mirror={}", node.process.mirrors[1].get_endpoint());
    run_on_directory(&["promote", &drop_argument], &node.process.mirrors[0].data_directory)
        .assert_failure(4, RISK_FLAG);
    promote_first_mirror(&mut node, &mut spares[0], &[&drop_argument, RISK_FLAG]);
    wait_for_states(&node, &["unreachable", "unreachable"]).await;
    node.process.mirrors.iter_mut().for_each(|mirror| mirror.start().unwrap());
    assert_awaits_decision(&node).await;
    node.crash_and_restart();
    assert_awaits_decision(&node).await;
}

#[tokio::test]
async fn a_start_drops_one_of_two_mirrors_without_the_flag_unless_it_replaces_a_node() {
    let (mut node, mut spares) = start_cluster(2, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.kill().unwrap();
    node.process.mirrors[1].kill().unwrap();
    let arguments = ["drop-mirror", &node.process.mirrors[1].get_endpoint()];
    let mut replacement = TestNode { process: spares.remove(0), directory: create_directory() };
    replacement.process.serve_arguments = node.process.serve_arguments.clone();
    replacement.crash_and_restart();
    wait_for_states(&replacement, &["awaited"]).await;
    replacement.run_command(&arguments).assert_failure(4, RISK_FLAG);
    drop(replacement);

    node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    node.run_command(&arguments).assert_success();
    wait_for_states(&node, &["counting"]).await;
}

#[tokio::test]
async fn a_mirror_that_was_dropped_while_unreachable_is_told_when_it_returns() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let (old_node, address) = (&mut spares[0], node.process.mirrors[0].get_endpoint());
    fill_store(&node.create_client()).await;
    node.process.kill().unwrap();
    node.process.mirrors[0].kill().unwrap();
    copy_directory(&node.process.data_directory, &old_node.data_directory);
    old_node.serve_arguments = std::mem::take(&mut node.process.serve_arguments);
    let client = node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    node.run_command(&["drop-mirror", &address, RISK_FLAG]).assert_success();
    try_put(&client, "row", "newer").await.unwrap();
    node.crash_and_restart();

    node.process.mirrors[0].start().unwrap();
    let link = Link::new(GrpcTransport(build_client_options()).connect(&address).unwrap(), 0);
    let is_told = async || !link.call_for_status(Request::GetStatus).await.unwrap().is_admitted;
    wait_until("the mirror has lost its admission", is_told).await;
    assert_start_fails(old_node, 8, "went on without mirrors").await;
    node.process.mirrors[0].kill().unwrap();
    run_on_directory(&["promote"], &node.process.mirrors[0].data_directory).assert_failure(8, "was dropped");
}

#[tokio::test]
async fn an_empty_directory_takes_over_only_the_store_that_the_flag_names() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let (client, replacement) = (node.create_client(), &mut spares[0]);
    fill_store(&client).await;
    let other_store_argument = format!("--store-id={}", "ab".repeat(16));
    replacement.serve_arguments = build_mirror_arguments(&node.process.mirrors[0]);
    assert_start_fails(replacement, 4, "--store-id does not name one").await;
    replacement.serve_arguments.push(other_store_argument.clone());
    assert_start_fails(replacement, 4, "not to store abab").await;
    check_store(&client).await;

    replacement.create_store().unwrap();
    for process in [replacement, &mut node.process] {
        process.serve_arguments = vec![other_store_argument.clone()];
        assert_start_fails(process, 4, "but --store-id is abab").await;
    }
}

#[tokio::test]
async fn a_replaced_node_keeps_the_records_that_its_mirror_lacks_until_it_is_emptied() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let client = node.create_client();
    fill_store(&client).await;
    node.process.mirrors[0].kill().unwrap();
    let put = tokio::spawn(async move { try_put(&client, "key", "a recognizable value").await });
    let list_files = || fs::read_dir(node.process.data_directory.join("log")).unwrap();
    let is_written = async || list_files().any(|entry| find_value_offset(&entry.unwrap().path()).is_some());
    wait_until("the node has written the record", is_written).await;
    put.abort();
    node.process.kill().unwrap();
    node.process.mirrors[0].start().unwrap();
    spares[0].serve_arguments = node.process.serve_arguments.clone();
    spares[0].start().unwrap();
    try_put(&connect(&spares[0]), "last", "value").await.unwrap();

    // The disks would be the same if the mirror had confirmed the record, and had been rolled back.
    assert_start_fails(&mut node.process, 8, CONFLICT_MESSAGE).await;
    let mut entries = fs::read_dir(node.process.data_directory.join("log")).unwrap();
    assert!(entries.any(|entry| find_value_offset(&entry.unwrap().path()).is_some()));
    fs::remove_dir_all(&node.process.data_directory).unwrap();
    let client = node.crash_and_restart();
    assert_eq!(try_get(&client, "key").await.unwrap(), None);
    assert!(try_get(&client, "last").await.unwrap().is_some());
}

#[tokio::test]
async fn a_replaced_node_does_not_take_over_a_mirror_that_its_successor_has_not_filled_yet() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let successor = &mut spares[0];
    fill_store(&node.create_client()).await;
    promote_first_mirror(&mut node, successor, &[]);
    successor.start().unwrap();
    try_put(&connect(successor), "row", "newer").await.unwrap();
    successor.mirrors[0].start().unwrap();
    // With a file of this name, the mirror refuses every snapshot.
    let index_path = successor.mirrors[0].data_directory.join("index");
    fs::write(&index_path, "").unwrap();
    successor.serve_arguments = build_mirror_arguments(&successor.mirrors[0]);
    successor.restart().unwrap();
    wait_until("a snapshot has failed", async || successor.read_log_tail().contains("cannot use a mirror"))
        .await;
    successor.kill().unwrap();
    fs::remove_file(index_path).unwrap();
    successor.mirrors[0].restart().unwrap();

    node.process.serve_arguments = successor.serve_arguments.clone();
    let client = node.crash_and_restart();
    assert!(timeout(SHORT_TIMEOUT, client.wait_until_ready(LONG_TIMEOUT)).await.is_err());
    assert!(node.run_command(&["mirrors"]).assert_success().contains("its copy is incomplete"));
}

#[tokio::test]
async fn a_drop_from_a_stopped_node_needs_the_decision_once_its_disk_proves_old() {
    let (mut node, mut spares) = start_cluster(2, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.kill().unwrap();
    spares[0].serve_arguments = std::mem::take(&mut node.process.serve_arguments);
    spares[0].start().unwrap();
    let successor_client = connect(&spares[0]);
    successor_client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    node.process.mirrors[1].kill().unwrap();
    fill_store(&successor_client).await;

    let arguments = ["drop-mirror", &node.process.mirrors[1].get_endpoint()];
    run_on_directory(&arguments, &node.process.data_directory).assert_success();
    node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    node.run_command(&arguments).assert_failure(4, RISK_FLAG);
    check_store(&successor_client).await;
}

/// Restarts the node, or replaces it and writes. Then the first mirror loses its disk, the second has the
/// new epoch's promise but none of its batches, and the first node starts with its log from before that epoch.
async fn start_with_promise_only(has_successor: bool) -> TestNode {
    let (mut node, mut spares) = start_cluster(2, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.kill().unwrap();
    node.process.mirrors[1].kill().unwrap();
    let directories = [node.process.data_directory.clone(), node.process.mirrors[1].data_directory.clone()];
    directories.iter().for_each(|directory| copy_directory(directory, &directory.with_extension("old")));
    node.process.mirrors[1].start().unwrap();

    spares[0].serve_arguments = node.process.serve_arguments.clone();
    let latest_node = if has_successor { &mut spares[0] } else { &mut node.process };
    latest_node.start().unwrap();
    connect(latest_node).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    if has_successor {
        fill_store(&connect(latest_node)).await;
    }
    latest_node.kill().unwrap();

    empty_directory(&mut node.process.mirrors[0]);
    node.process.mirrors[1].kill().unwrap();
    for directory in directories {
        let old_directory = directory.with_extension("old");
        fs::copy(directory.join("log/replica"), old_directory.join("log/replica")).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(old_directory, directory).unwrap();
    }
    node.process.mirrors.iter_mut().for_each(|mirror| mirror.start().unwrap());
    node.crash_and_restart();
    node
}

#[tokio::test]
async fn a_replaced_node_recognizes_its_successor_by_a_promise_alone() {
    let node = start_with_promise_only(true).await;
    let is_waiting = async || {
        let listing = node.run_command(&["mirrors"]).assert_success();
        assert!(!listing.contains("counting"), "the node serves without its successor's records: {listing}");
        listing.contains("its copy is incomplete")
    };
    wait_until("the node waits for the emptied mirror", is_waiting).await;
    node.run_command(&["drop-mirror", &node.process.mirrors[0].get_endpoint()]).assert_failure(4, RISK_FLAG);
}

#[tokio::test]
async fn a_node_recognizes_the_promise_of_its_own_interrupted_start() {
    let node = start_with_promise_only(false).await;
    wait_for_states(&node, &["awaited"]).await;
    let address = node.process.mirrors[0].get_endpoint();
    // After a foreign promise, the drop would need the flag.
    node.run_command(&["drop-mirror", &address]).assert_success();
    wait_for_states(&node, &["counting"]).await;
    node.run_command(&["add-mirror", &address]).assert_success();
}

#[tokio::test]
async fn a_drop_from_a_starting_node_needs_the_decision_once_a_successor_has_started() {
    let (mut node, mut spares) = start_cluster(2, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.kill().unwrap();
    node.process.mirrors[1].kill().unwrap();
    spares[0].serve_arguments = node.process.serve_arguments.clone();
    // A third mirror, which is stopped, keeps the node from finishing its start.
    node.process.serve_arguments.extend(build_mirror_arguments(&spares[0].mirrors[0]));
    node.crash_and_restart();
    wait_for_states(&node, &["awaited", "awaited"]).await;
    let arguments = ["drop-mirror", &node.process.mirrors[1].get_endpoint()];
    node.run_command(&arguments).assert_success();
    wait_for_states(&node, &["awaited"]).await;

    node.process.mirrors[1].start().unwrap();
    spares[0].start().unwrap();
    let successor_client = connect(&spares[0]);
    successor_client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fill_store(&successor_client).await;
    node.process.mirrors[1].kill().unwrap();
    spares[0].mirrors[0].start().unwrap();
    let is_waiting = async || {
        let listing = node.run_command(&["mirrors"]).assert_success();
        assert!(!listing.contains("counting"), "the node serves without fencing a member: {listing}");
        listing.lines().any(|line| line.contains(arguments[1]) && line.contains("awaited"))
    };
    wait_until("the node waits for the dropped mirror", is_waiting).await;
    node.run_command(&arguments).assert_failure(4, RISK_FLAG);
    check_store(&successor_client).await;
}
