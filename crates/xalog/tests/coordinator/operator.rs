//! What the commands do with a branch whose decision they cannot prove.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, watch},
};
use xalog_client::{Branch, Client, ClientOptions, operation};
use xalog_coordinator::{
    FORMAT_ID, StoreKey,
    one_sync::{Voter, encode_participant_list},
};
use xalog_launcher::process::spawn_dependent_child;

use crate::{EXECUTABLE, NOT_ATOMIC, Setup, child::Step, run_xalog};

#[tokio::test]
async fn rollback_refuses_a_vote_of_a_one_sync_transaction_unless_the_risk_is_accepted() {
    decide_marked_vote("rollback").await;
}

#[tokio::test]
async fn commit_refuses_a_vote_of_a_one_sync_transaction_unless_the_risk_is_accepted() {
    decide_marked_vote("commit").await;
}

async fn decide_marked_vote(command: &str) {
    let setup = Setup::start();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let client = Client::new(&endpoint, ClientOptions::default()).unwrap();
    client.wait_until_ready(Duration::from_secs(60)).await.unwrap();
    let voter = Voter { store: StoreKey::from_store_id(&[1; 16]), incarnation: 1, synced_position: 1 };
    let xid = format!("{FORMAT_ID}:booking:");
    let mut branch = Branch::new(&client, xid.parse().unwrap());
    branch
        .execute_and_prepare(vec![operation::put("k", "v")], encode_participant_list([voter].into_iter()))
        .await
        .unwrap();

    let output = run_xalog(&[command, &xid, "--endpoint", &endpoint]);
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(client.recover_all().await.unwrap().branches.len(), 1);
    assert!(run_xalog(&[command, &xid, "--endpoint", &endpoint, "--accept-split-risk"]).status.success());
    assert_eq!(client.recover_all().await.unwrap().heuristic_branches.len(), 1);
}

#[tokio::test]
async fn commit_does_not_decide_a_vote_that_arrives_after_its_check() {
    const REASON: &str = "only the commit request has this text";
    let setup = Setup::start();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let client = Client::new(&endpoint, ClientOptions::default()).unwrap();
    client.wait_until_ready(Duration::from_secs(60)).await.unwrap();
    let xid = format!("{FORMAT_ID}:booking:");
    let mut branch = Branch::new(&client, xid.parse().unwrap());
    branch.execute(vec![operation::put("k", "v")]).await.unwrap();

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_endpoint = listener.local_addr().unwrap().to_string();
    let command = tokio::task::spawn_blocking(move || {
        run_xalog(&["commit", &xid, "--endpoint", &proxy_endpoint, "--reason", REASON])
    });
    let vote_signal = Arc::new(Notify::new());
    let (voted_sender, voted_receiver) = watch::channel(false);
    let run_proxy = async {
        loop {
            let (mut input, mut output) = listener.accept().await.unwrap().0.into_split();
            let (mut node_input, mut node_output) = TcpStream::connect(&endpoint).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut node_input, &mut output).await });
            let (vote_signal, mut voted_receiver) = (vote_signal.clone(), voted_receiver.clone());
            tokio::spawn(async move {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(length @ 1..) = input.read(&mut buffer).await {
                    if String::from_utf8_lossy(&buffer[..length]).contains(REASON) {
                        vote_signal.notify_one();
                        voted_receiver.wait_for(|&has_voted| has_voted).await.unwrap();
                    }
                    let _ = node_output.write_all(&buffer[..length]).await;
                }
            });
        }
    };
    let vote_before_commit = async {
        vote_signal.notified().await;
        let voter = Voter { store: StoreKey::from_store_id(&[1; 16]), incarnation: 1, synced_position: 1 };
        branch.execute_and_prepare(Vec::new(), encode_participant_list([voter].into_iter())).await.unwrap();
        voted_sender.send_replace(true);
        std::future::pending().await
    };
    let output = tokio::select! {
        output = command => output.unwrap(),
        never = run_proxy => never,
        never = vote_before_commit => never,
    };
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert!(client.recover_all().await.unwrap().heuristic_branches.is_empty());
}

#[test]
fn resolve_names_a_transaction_whose_decision_is_lost_with_the_log_and_then_follows_the_operator() {
    let setup = Setup::start();
    let xid = setup.start_coordinator(Some("booking")).advance_to(Step::Logged);
    fs::remove_dir_all(&setup.coordinator_directory).unwrap();
    let (global_id, endpoints) = (xid.split(':').nth(1).unwrap(), setup.cluster.get_endpoints());
    let report =
        setup.resolve(NOT_ATOMIC, &["--coordinator-id", global_id, "--endpoints", &endpoints.join(",")]);
    assert_eq!(report["unresolved"][0]["xid"], xid);
    assert_eq!(report["unresolved"][0]["is_unprovable"], true);

    assert!(run_xalog(&["commit", &xid, "--endpoint", &endpoints[0]]).status.success());
    setup.resolve(0, &[]);
    setup.assert_presence("booking", true);
}

#[test]
fn watcher_reports_a_node_that_is_down() {
    let mut setup = Setup::start();
    setup.cluster.nodes[0].kill().unwrap();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let mut command = Command::new(EXECUTABLE);
    command.args(["resolve", "--watch", "--endpoints", &endpoint]).stderr(Stdio::piped());
    let mut watcher = spawn_dependent_child(command).unwrap();
    let (stderr, (sender, receiver)) = (watcher.stderr.take().unwrap(), std::sync::mpsc::channel());
    std::thread::spawn(move || sender.send(BufReader::new(stderr).lines().next()));
    let line = receiver.recv_timeout(Duration::from_secs(60));
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
    assert!(line.unwrap().unwrap().unwrap().contains(&endpoint));
}

#[tokio::test]
async fn watcher_resolves_while_its_output_is_not_read_and_prints_its_lines_later() {
    let setup = Setup::start();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let client = Client::new(&endpoint, ClientOptions::default()).unwrap();
    client.wait_until_ready(Duration::from_secs(60)).await.unwrap();
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["resolve", "--watch", "--endpoints", &endpoint]).stdout(OwnedFd::from(writer));
    let mut watcher = spawn_dependent_child(command).unwrap();

    let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
    let store = StoreKey::from_store_id(&point.store_id.try_into().unwrap());
    let voter = Voter { store, incarnation: point.incarnation, synced_position: point.synced_position };
    let xids = ["first", "second"].map(|name| format!("{FORMAT_ID}:{name}:"));
    for xid in &xids {
        let mut branch = Branch::new(&client, xid.parse().unwrap());
        let context = encode_participant_list([voter].into_iter());
        branch.execute_and_prepare(vec![operation::put("k", "v")], context).await.unwrap();
        let wait_for_decision = async {
            while !client.recover_all().await.unwrap().branches.is_empty() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_decision).await.expect(xid);
    }
    let mut lines = BufReader::new(reader).lines().map(Result::unwrap).filter(|line| !line.is_empty());
    assert_eq!([lines.next().unwrap(), lines.next().unwrap()], xids.map(|xid| format!("commit {xid}")));
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
}

/// The two listeners stand for members that are gone for good.
#[tokio::test]
async fn resolve_accepts_the_data_loss_of_the_last_member_of_a_group() {
    let mut setup = Setup::start();
    setup.start_coordinator(Some("k")).advance_to(Step::Delivered);
    let node = &mut setup.cluster.nodes[0];
    node.kill().unwrap();
    let output = run_xalog(&["accept-data-loss", "--data-directory", node.data_directory.to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    node.start().unwrap();
    let mut endpoints = setup.cluster.get_endpoints();
    let client = Client::new(&endpoints[0], ClientOptions::default()).unwrap();
    let store_id = client.get_store_info(Default::default()).await.unwrap().point.unwrap().store_id;
    let store_key = StoreKey::from_store_id(&store_id.try_into().unwrap()).to_string();
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    for listener in &listeners {
        endpoints[0] += &format!("+{}", listener.local_addr().unwrap());
    }
    setup.resolve(0, &["--accept-data-loss", &store_key, "--endpoints", &endpoints.join(",")]);
}

#[test]
fn resolve_replaces_a_lost_log_in_the_format_of_the_previous_release() {
    let setup = Setup::start();
    let endpoints = setup.cluster.get_endpoints().join(",");
    for _ in 0..2 {
        setup.resolve(0, &["--coordinator-id", "0123456789abcdef", "--endpoints", &endpoints]);
        for name in [xalog_log::IDENTITY_FILE_NAME, xalog_log::MANIFEST_FILE_NAME] {
            let bytes = fs::read(setup.coordinator_directory.join("decisions").join(name)).unwrap();
            assert_eq!(xalog_log::metadata_file::peek_version(&bytes), Some(4), "{name}");
        }
    }
}

#[test]
fn resolve_names_the_remedy_for_a_copy_whose_synced_position_is_newer_than_its_segments() {
    let setup = Setup::start();
    setup.start_coordinator(Some("booking")).advance_to(Step::Logged);
    let log_directory = setup.coordinator_directory.join("decisions");
    let synced_path = log_directory.join(xalog_log::SYNCED_POSITION_FILE_NAME);
    let list_paths = || fs::read_dir(&log_directory).unwrap().map(|entry| entry.unwrap().path());
    let earlier_files = Vec::from_iter(
        list_paths().filter(|path| *path != synced_path).map(|path| (fs::read(&path).unwrap(), path)),
    );
    setup.resolve(0, &[]);
    list_paths().filter(|path| *path != synced_path).for_each(|path| fs::remove_file(path).unwrap());
    earlier_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let output = setup.run_resolve(&[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("delete decisions/synced"), "{output:?}");
    fs::remove_file(synced_path).unwrap();
    setup.resolve(0, &[]);
    setup.assert_presence("booking", true);
}

#[test]
fn resolve_that_is_refused_for_its_arguments_leaves_the_log_lost() {
    let setup = Setup::start();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let repeated_endpoints = format!("{endpoint},{endpoint}");
    let output =
        setup.run_resolve(&["--coordinator-id", "0123456789abcdef", "--endpoints", &repeated_endpoints]);
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    let output = setup.run_resolve(&["--endpoints", &endpoint]);
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    setup.resolve(0, &["--coordinator-id", "0123456789abcdef", "--endpoints", &endpoint]);
}
