//! `xalog plan-restore` and `xalog restore --plan` in particular cases.

use std::{
    fs,
    os::unix::process::ExitStatusExt,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use xalog_client::{
    Branch,
    operation::{get, increment, put},
};
use xalog_proto::{BranchState, CommitRequest, ReleaseOutcomesRequest, Xid};

use super::fixture::*;
use crate::support::*;

#[tokio::test]
async fn a_branch_in_doubt_since_before_the_base_follows_its_evidence_or_needs_a_flag() {
    let (nodes, archive) =
        ([(); 2].map(|()| TestNode::start_with(&["--segment-size=1MiB"])), TestArchive::create());
    let clients = nodes.each_ref().map(TestNode::create_client);
    for name in ["before-base", "after-base", "released-before", "released-after", "heuristic", "undecided"] {
        for client in &clients {
            prepare_branch(client, name, vec![put(name, ""), increment("count", 1, None, None)]).await;
        }
    }
    let commit_and_release = async |suffix: &str| {
        let name = format!("released-{suffix}");
        for name in [&name, &format!("{suffix}-base")] {
            clients[0].commit(create_commit(name)).await.unwrap();
        }
        let (start_id, end_id) = (name.clone().into(), format!("{name}\0").into());
        clients[0]
            .release_outcomes(ReleaseOutcomesRequest { format_id: 1, start_id, end_id, ..Default::default() })
            .await
            .unwrap();
    };
    commit_and_release("before").await;
    let heuristic_reason = Some("the manager is down".into());
    clients[0].commit(CommitRequest { heuristic_reason, ..create_commit("heuristic") }).await.unwrap();
    // The plan then downloads only some of each base's segments.
    for (node, client) in nodes.iter().zip(&clients) {
        write_rows(client, 0..100).await;
        node.run_command(&["clean"]).assert_success();
    }
    let _archiver = archive.start_archiver(&nodes.each_ref().map(|node| node.process.get_endpoint()), &[]);
    archive.wait_for_restore_point().await;
    commit_and_release("after").await;
    let result = archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms);
    let warnings = Vec::from_iter(result.stderr.lines());
    assert!(
        matches!(warnings[..], [first, second, third] if first.contains("1:heuristic:") && second.contains("1:released-before:") && third.contains("--presume-abort")),
        "{result:?}"
    );
    result.assert_success();
    let data_directory = archive.directory.path().join("restored");
    archive.run_restore(&data_directory, &["--rehearsal"]).assert_failure(4, "1:released-before: (");
    archive
        .run_restore(&data_directory, &["--rehearsal", "--rollback=1:after-base:"])
        .assert_failure(2, "has committed");
    let flags = ["--commit=1:released-before:", "--commit=1:heuristic:"];
    archive
        .run_restore(&data_directory, &["--rehearsal", flags[0], flags[1]])
        .assert_failure(4, "1:undecided: (");
    let flags = [flags[0], flags[1], "--presume-abort"];
    for node in &nodes {
        let restored_node = archive.start_restored_node(node.process.read_store_id().unwrap(), &flags);
        let mut rows = read_rows(&restored_node.create_client()).await;
        assert_eq!(rows.remove(&b"count"[..]).unwrap(), 5_i64.to_be_bytes());
        rows.retain(|_, value| value.is_empty());
        let keys = Vec::from_iter(rows.keys().map(|key| str::from_utf8(key).unwrap()));
        assert_eq!(keys, ["after-base", "before-base", "heuristic", "released-after", "released-before"]);
    }
}

async fn start_archived_nodes() -> ([TestNode; 2], TestArchive, ChildProcess) {
    let (nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let archiver = archive.start_archiver(&nodes.each_ref().map(|node| node.process.get_endpoint()), &[]);
    archive.wait_for_restore_point().await;
    (nodes, archive, archiver)
}

#[tokio::test]
async fn a_vote_after_the_previous_round_needs_no_flag() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    let (client, reader) = (nodes[0].create_client(), archive.open_reader());
    let start_time = Instant::now();
    // A vote that overlaps a round may count as an earlier one, and an incomplete round is no restore point.
    for attempt_number in 0.. {
        let name = format!("recent-{attempt_number}");
        let first_number = archive.wait_for_restore_point().await.round.number;
        prepare_branch(&client, &name, vec![put(name.clone(), "")]).await;
        let last_number = archive.wait_for_restore_point().await.round.number;
        for number in first_number..=last_number {
            let point = reader.read_round(number).await.unwrap().restore_point.unwrap();
            archive.run_plan(point.round.unix_time_ms).assert_success();
            if archive.read_plan()["in_doubt_transactions"].to_string().contains(&name) {
                break;
            }
        }
        assert_eq!(archive.read_plan()["in_doubt_transactions"][0]["is_presumed_abort"], true);
        let result = archive.run_restore(&archive.directory.path().join(&name), &["--rehearsal"]);
        if result.exit_code == Some(0) {
            return;
        }
        assert!(
            start_time.elapsed() < LONG_TIMEOUT,
            "the first point after each vote needs a flag: {result:?}"
        );
        result.assert_failure(4, "--presume-abort");
        let request = xalog_proto::RollbackRequest { xid: Some(create_xid(&name)), ..Default::default() };
        client.rollback(request).await.unwrap();
    }
}

#[tokio::test]
async fn an_operators_commit_long_before_a_vote_needs_a_flag() {
    for steps in [
        "commit vote",
        "commit forget other vote",
        "commit new-archive vote",
        "commit new-archive vote forget",
    ] {
        let (nodes, mut archive, mut archiver) = start_archived_nodes().await;
        let commit_branch = async |name: &str| {
            prepare_branch(&nodes[0].create_client(), name, vec![put(name, "")]).await;
            nodes[0]
                .run_command(&["commit", &format!("1:{name}:"), "--reason=the manager hangs"])
                .assert_success();
        };
        for step in steps.split(' ') {
            match step {
                "commit" => commit_branch("booking").await,
                "other" => commit_branch("other").await,
                "forget" => _ = nodes[0].run_command(&["forget", "1:booking:"]).assert_success(),
                "vote" => {
                    prepare_branch(&nodes[1].create_client(), "booking", vec![put("booking", "")]).await
                }
                _ => {
                    drop(archiver);
                    archive = TestArchive::create();
                    archiver = archive
                        .start_archiver(&nodes.each_ref().map(|node| node.process.get_endpoint()), &[]);
                }
            }
            // The next step is over a round later.
            for _ in 0..2 {
                archive.wait_for_restore_point().await;
            }
        }
        archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
        let data_directory = archive.directory.path().join("restored");
        archive.run_restore(&data_directory, &["--rehearsal"]).assert_failure(4, "an operator has committed");
        drop(archiver);
    }
}

#[tokio::test]
async fn a_plan_presumes_no_rollback_if_it_cannot_read_an_operators_commit() {
    let (nodes, archive, archiver) = start_archived_nodes().await;
    prepare_branch(&nodes[0].create_client(), "booking", vec![put("booking", "")]).await;
    nodes[0].run_command(&["commit", "1:booking:", "--reason=the manager hangs"]).assert_success();
    nodes[0].run_command(&["forget", "1:booking:"]).assert_success();
    for _ in 0..3 {
        archive.wait_for_restore_point().await;
    }
    let time_before_vote = archive.wait_for_restore_point().await.round.unix_time_ms;
    let chunks_directory = format!("{}/stores/{}", archive.url, nodes[0].process.read_store_id().unwrap());
    prepare_branch(&nodes[1].create_client(), "booking", vec![put("booking", "")]).await;
    archive.wait_for_restore_point().await;
    let time_after_vote = archive.wait_for_restore_point().await.round.unix_time_ms;
    drop(archiver);

    let mut command = std::process::Command::new("find");
    command.args([&chunks_directory, "-name", "*.chunk", "-exec", "truncate", "--size=1", "{}", "+"]);
    assert!(command.status().unwrap().success());
    archive.run_plan(time_after_vote).assert_failure(8, ".chunk");
    archive.run_plan(time_before_vote).assert_success();
}

#[tokio::test]
async fn a_vote_whose_sibling_is_not_in_the_archive_needs_a_flag() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    let java_context = format!("{} {}/00:01", "f".repeat(32), "ab".repeat(16));
    let mut branch = create_branch(&nodes[0].create_client(), "booking");
    branch.execute_and_prepare(vec![put("booking", "")], java_context.into()).await.unwrap();
    let result = archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms);
    assert!(result.stderr.contains("needs --commit or --rollback for 1:booking:"), "{result:?}");
}

#[tokio::test]
async fn a_plan_prints_a_time_from_before_its_round_has_read_any_position() {
    let (_nodes, archive, _archiver) = start_archived_nodes().await;
    let output = archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let round_number = archive.read_plan()["cut_number"].as_u64().unwrap();
    let time_ms = archive.open_reader().read_round(round_number - 1).await.unwrap().unix_time_ms;
    assert!(output.contains(&format!("acknowledged before {}", format_time(time_ms))), "{output}");
}

#[tokio::test]
async fn a_failed_plan_names_the_earlier_one_that_remains() {
    let (_nodes, archive, _archiver) = start_archived_nodes().await;
    let time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    archive.run_plan(time_ms).assert_success();
    archive
        .run_plan(time_ms - 3_600_000)
        .assert_failure(3, &format!("still has a plan for {}", format_time(time_ms)));
}

#[tokio::test]
async fn a_plan_that_cannot_be_written_leaves_the_earlier_one_intact() {
    let (_nodes, archive, _archiver) = start_archived_nodes().await;
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let plan = archive.read_plan();
    let mut command = Command::new("prlimit");
    command
        .args(["--fsize=100", "--core=0", EXECUTABLE])
        .args(archive.build_command("plan-restore").get_args());
    let output = command.arg("--until=latest").arg(archive.get_plan_path()).output().unwrap();
    assert_eq!(output.status.signal(), Some(rustix::process::Signal::XFSZ.as_raw()), "{output:?}");
    assert_eq!(archive.read_plan(), plan);
}

#[tokio::test]
async fn a_vote_with_a_truncated_list_of_siblings_needs_a_flag() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    let java_context = format!("{} {}/00:01 ...", "f".repeat(32), nodes[1].process.read_store_id().unwrap());
    let mut branch = create_branch(&nodes[0].create_client(), "booking");
    branch.execute_and_prepare(vec![put("booking", "")], java_context.into()).await.unwrap();
    let result = archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms);
    assert_eq!(result.exit_code, Some(0), "{result:?}");
    let needs_flag = result.stderr.contains("needs --commit or --rollback for 1:booking:");
    assert!(needs_flag, "the plan has decided the vote");
}

#[tokio::test]
async fn a_commit_flag_is_refused_only_if_the_whole_log_lacks_a_participants_vote() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    // The context of an unmarked transaction of xalog's coordinator lists its participants.
    let store_keys = nodes.iter().flat_map(|node| node.process.read_store_id().unwrap().0[..8].to_vec());
    let context = Vec::from_iter([1].into_iter().chain(store_keys));
    let xids =
        ["read", "unvoted"].map(|name| Xid { format_id: xalog_coordinator::FORMAT_ID, ..create_xid(name) });
    let mut reader = Branch::new(&nodes[0].create_client(), xids[0].clone());
    reader.execute(vec![get("tariff")]).await.unwrap();
    assert_eq!(reader.prepare(context.clone()).await.unwrap(), BranchState::ReadOnly);
    for _ in 0..2 {
        archive.wait_for_restore_point().await;
    }
    for xid in &xids {
        let mut writer = Branch::new(&nodes[1].create_client(), xid.clone());
        writer
            .execute_and_prepare(vec![put(xid.global_transaction_id.clone(), "")], context.clone())
            .await
            .unwrap();
    }
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let flags = xids.map(|xid| format!("--commit={xid}"));
    let data_directory = archive.directory.path().join("restored");
    archive.run_restore(&data_directory, &["--rehearsal", &flags[1]]).assert_failure(2, "has not voted");
    let node = archive.start_restored_node(nodes[1].process.read_store_id().unwrap(), &[&flags[0]]);
    assert!(read_rows(&node.create_client()).await.keys().eq([b"read"]));

    // Once the votes precede the previous round, the plan itself finds that the reader has voted.
    archive.wait_for_restore_point().await;
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let result = archive.run_restore(&data_directory, &["--rehearsal"]);
    assert!(!result.stderr.contains(":unvoted:"), "{result:?}");
    result.assert_failure(4, ":read: (");
}

/// Returns the XID of a one-sync transaction for each of `names`, which puts that key on every node.
async fn prepare_one_sync_transactions(nodes: &[TestNode; 2], names: &[&str]) -> Vec<Xid> {
    let (clients, mut voters) = (nodes.each_ref().map(TestNode::create_client), Vec::new());
    for client in &clients {
        let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
        let store = xalog_proto::StoreKey(point.store_id[..8].try_into().unwrap());
        voters.push(xalog_proto::Voter {
            store,
            incarnation: point.incarnation,
            synced_position: point.synced_position,
        });
    }
    let mut branches = Vec::new();
    for (number, &name) in (1_u8..).zip(names) {
        let global_transaction_id = [vec![7; 31], vec![number]].concat();
        let xid = Xid {
            format_id: xalog_coordinator::ONE_SYNC_FORMAT_IDS[0],
            global_transaction_id,
            ..Xid::default()
        };
        for client in &clients {
            let context = xalog_proto::encode_participant_list(voters.iter().copied());
            Branch::new(client, xid.clone()).execute_and_prepare(vec![put(name, "")], context).await.unwrap();
        }
        branches.push(xid);
    }
    branches
}

async fn withdraw_vote(node: &TestNode, xid: &Xid) {
    let condition = xalog_proto::RollbackCondition::UnlessFenced.into();
    let request = xalog_proto::RollbackRequest { xid: Some(xid.clone()), condition, ..Default::default() };
    node.create_client().rollback(request).await.unwrap();
}

#[tokio::test]
async fn a_copy_lacks_a_one_sync_transaction_that_is_rolled_back_after_its_plan() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    let xids = prepare_one_sync_transactions(&nodes, &["booking"]).await;
    let unix_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    archive.run_plan(unix_time_ms).assert_success();
    withdraw_vote(&nodes[1], &xids[0]).await;
    let data_directory = archive.directory.path().join("copy");
    archive
        .run_restore(&data_directory, &["--rehearsal"])
        .assert_failure(4, "the plan has no decision of it");
    assert!(!data_directory.exists());
    let store_id = nodes[0].process.read_store_id().unwrap();
    let read_row_count = async |flags: &[&str]| {
        let copy = archive.start_restored_node(store_id, &[&["--rehearsal"], flags].concat());
        read_rows(&copy.create_client()).await.len()
    };
    assert_eq!(read_row_count(&[&format!("--rollback={}", xids[0])]).await, 0);
    assert_eq!(read_row_count(&[&format!("--commit={}", xids[0])]).await, 1);
    archive.wait_for_restore_point().await;
    archive.run_plan(unix_time_ms).assert_success();
    assert_eq!(read_row_count(&[]).await, 0);
}

#[tokio::test]
async fn a_copy_of_a_fleet_backup_commits_an_undecided_one_sync_transaction_only_with_a_flag() {
    let (nodes, mut copy) = ([TestNode::start(), TestNode::start()], TestNode::start());
    let xids = prepare_one_sync_transactions(&nodes, &["withdrawn", "undecided"]).await;
    let backup_flag = format!("--backup-directory={}", copy.directory.path().join("backup").display());
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint()).join(",");
    run_xalog(&["backup", &backup_flag, "--endpoints", &endpoints, "--hold-timeout=30s"]).assert_success();
    withdraw_vote(&nodes[1], &xids[0]).await;
    let store_flag = format!("--store-id={}", nodes[0].process.read_store_id().unwrap());
    let data_directory = copy.process.data_directory.clone();
    let directory_flag = format!("--data-directory={}", data_directory.display());
    let restore_store = |flags: &[&str]| {
        run_xalog(&[&["restore", &backup_flag, &store_flag, &directory_flag], flags].concat())
    };
    let rollback_flag = format!("--rollback={}", xids[0]);
    for (flags, expected_keys) in [
        (&["--rehearsal", "--presume-commit", &rollback_flag][..], &["undecided"][..]),
        (&["--rehearsal", "--presume-commit"], &["undecided", "withdrawn"]),
        (&["--accept-data-loss"], &["undecided", "withdrawn"]),
    ] {
        copy.process.kill().unwrap();
        fs::remove_dir_all(&data_directory).unwrap();
        restore_store(&["--rehearsal"]).assert_failure(4, "the backup has no decision of it");
        assert!(!data_directory.exists());
        restore_store(flags).assert_success();
        copy.process.start().unwrap();
        let keys = Vec::from_iter(read_rows(&copy.create_client()).await.into_keys());
        assert_eq!(keys, Vec::from_iter(expected_keys.iter().map(|key| key.as_bytes())), "{flags:?}");
    }
}

#[tokio::test]
async fn a_plan_follows_the_later_decision_of_a_one_sync_transaction_that_has_all_of_its_votes() {
    let (nodes, archive, _archiver) = start_archived_nodes().await;
    let branches = prepare_one_sync_transactions(&nodes, &["committed", "rolled-back", "undecided"]).await;
    let unix_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    archive.wait_for_restore_point().await;
    nodes[1]
        .create_client()
        .commit(CommitRequest { xid: Some(branches[0].clone()), ..Default::default() })
        .await
        .unwrap();
    withdraw_vote(&nodes[1], &branches[1]).await;
    archive.wait_for_restore_point().await;

    let rows = archive.replay_store(unix_time_ms, nodes[0].process.read_store_id().unwrap()).await;
    assert_eq!(
        Vec::from_iter(rows.keys().map(|key| str::from_utf8(key).unwrap())),
        ["committed", "undecided"]
    );
    let result = archive.run_restore(&archive.directory.path().join("copy"), &["--rehearsal"]);
    assert_eq!(result.stderr.matches("the plan has no decision").count(), 1, "{result:?}");
    result.assert_failure(4, &branches[2].to_string());
}

#[tokio::test]
async fn a_repeated_restore_reports_a_damaged_segment_of_its_base() {
    let (node, archive) = (TestNode::start_with(&["--segment-size=1MiB"]), TestArchive::create());
    let (client, store_id) = (node.create_client(), node.process.read_store_id().unwrap().to_string());
    try_put(&client, "row", "damaged value").await.unwrap();
    write_rows(&client, 0..50).await;
    let _archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let directory = archive.directory.path().join("copy");
    let restore_store = || archive.run_restore(&directory, &["--rehearsal", "--store-id", &store_id]);
    restore_store().assert_success();
    let path = directory.join("log/head-000000000000.segment");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(13).position(|window| window == b"damaged value").unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    restore_store().assert_failure(8, "head-000000000000.segment");
}

#[tokio::test]
async fn a_restore_that_is_killed_at_any_time_resumes_and_never_serves_early() {
    let (mut node, archive) = (TestNode::start_with(&["--segment-size=1MiB"]), TestArchive::create());
    let (client, store_id) = (node.create_client(), node.process.read_store_id().unwrap().to_string());
    write_rows(&client, 0..100).await;
    let archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    write_rows(&client, 100..400).await;
    let expected_rows = read_rows(&client).await;
    prepare_branch(&client, "undecided", vec![put("undecided", "")]).await;
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    drop((archiver, client));
    node.process.kill().unwrap();
    fs::remove_dir_all(&node.process.data_directory).unwrap();
    let arguments = ["--store-id", &store_id, "--accept-data-loss", "--presume-abort"];
    for attempt_number in 0.. {
        let mut command = archive.build_restore_command(&node.process.data_directory, &arguments);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(5).mul_f64(1.2_f64.powi(attempt_number)));
        child.kill().unwrap();
        let restore_result = CommandResult::from(child.wait_with_output().unwrap());
        // That succeeds only once the restore has made its decisions, and would start another timeline.
        let copy = create_directory();
        if node.process.data_directory.exists() {
            replace_directory(&node.process.data_directory, copy.path());
        }
        let result = run_xalog(&["accept-data-loss", "--data-directory", copy.path().to_str().unwrap()]);
        if result.exit_code == Some(0) {
            let records =
                run_xalog(&["dump", "--data-directory", copy.path().to_str().unwrap(), "--xid=1:undecided:"]);
            assert!(records.assert_success().contains("rolled_back"));
        }
        if restore_result.exit_code.is_some() {
            restore_result.assert_success();
            result.assert_success();
            break;
        }
    }
    run_xalog(&["verify", "--data-directory", node.process.data_directory.to_str().unwrap()])
        .assert_success();
    node.process.start().unwrap();
    assert!(read_rows(&node.create_client()).await == expected_rows);
    assert!(!node.process.read_log_tail().contains("was_rebuilt=true"), "{}", node.process.read_log_tail());
}

#[tokio::test]
async fn a_wrong_plan_archive_or_directory_is_refused() {
    let (node, archives) = (TestNode::start(), [(); 2].map(|()| TestArchive::create()));
    let _archivers =
        archives.each_ref().map(|archive| archive.start_archiver(&[node.process.get_endpoint()], &[]));
    let [archive, other_archive] = &archives;
    let point = archive.wait_for_restore_point().await;
    let (unix_time_ms, data_directory) =
        (point.round.unix_time_ms, archive.directory.path().join("restored"));
    fs::write(archive.get_plan_path(), "notes").unwrap();
    archive.run_plan(unix_time_ms).assert_failure(2, "refusing to overwrite");
    archive.run_restore(&data_directory, &["--rehearsal"]).assert_failure(2, "not an intact result");
    fs::remove_file(archive.get_plan_path()).unwrap();
    archive.run_plan(unix_time_ms).assert_success();
    archive.run_restore(&data_directory, &[]).assert_failure(4, "needs --accept-data-loss");
    archive
        .run_restore(&data_directory, &["--rehearsal", "--store-id", &"0".repeat(32)])
        .assert_failure(4, "has no store");
    let arguments = ["--accept-data-loss", "--store-id", &node.process.read_store_id().unwrap().to_string()];
    assert_ne!(archive.run_restore(&node.process.data_directory, &arguments).exit_code, Some(0));
    try_put(&node.create_client(), "key", "value").await.unwrap();

    while other_archive.wait_for_restore_point().await.round.number < point.round.number {}
    let plan = fs::read_to_string(archive.get_plan_path()).unwrap();
    fs::write(other_archive.get_plan_path(), &plan).unwrap();
    other_archive
        .run_restore(&data_directory, &["--rehearsal"])
        .assert_failure(4, "a plan of another archive");
    fs::write(archive.get_plan_path(), plan.replace("\"last_record\": ", "\"last_record\": 1")).unwrap();
    archive.run_restore(&data_directory, &["--rehearsal"]).assert_failure(2, "not an intact result");
    assert!(!data_directory.exists());
}

#[tokio::test]
async fn a_plan_names_the_damaged_round_that_may_have_been_a_later_point() {
    let (node, archive) = (TestNode::start(), TestArchive::create());
    let archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    archive.wait_for_restore_point().await;
    drop(archiver);
    let (time_ms, round_numbers) =
        (get_unix_time_ms(), archive.open_reader().find_round_numbers().await.unwrap());
    assert!(!archive.run_plan(time_ms).stderr.contains("warning"));

    let number = round_numbers.end();
    let name = format!("rounds/{:012}/{number:012}.round", number.next_multiple_of(1000));
    fs::write(format!("{}/{name}", archive.url), "damaged").unwrap();
    let result = archive.run_plan(time_ms);
    assert!(result.stderr.contains(&name), "{}", result.stderr);
    result.assert_success();
}
