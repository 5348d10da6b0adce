//! What each role may call, and the log of operator calls.

use xalog_proto::{CommitRequest, ErrorCode};

use super::*;

const HEURISTIC_COMMIT: [&str; 4] = ["commit", "1:stuck:", "--reason", "line 1\nline 2"];

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_runs_operator_calls_and_each_is_logged() {
    let authority = Authority::generate();
    let node = start_node(&authority.issue_certificate("127.0.0.1"));
    let application = authority.issue_certificate("application");
    let client = create_client(&node, Some(application.clone()));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    prepare_branch(&client, "stuck", vec![operation::put("key", "value")]).await;
    let backup_directory = node.directory.path().join("backup");
    let backup = ["backup", "--backup-directory", backup_directory.to_str().unwrap()];
    let endpoint = node.process.get_endpoint();
    let admit_member = ["admit-member", "--accept-data-loss-risk"];

    let other_roles = ["xalog-peer", "operator"].map(|unit| authority.issue_with_unit("other", unit));
    for tls in other_roles.iter().chain([&application, &authority.issue_certificate("xalog-operator")]) {
        for arguments in [
            &admit_member[..],
            &HEURISTIC_COMMIT,
            &["rollback", "1:stuck:", "--reason", "test"],
            &["transfer-leadership"],
            &["add-member", &endpoint],
            &["add-member", "--learner", &endpoint],
            &["remove-member", &endpoint],
            &["remove-member", "--accept-split-brain-risk", &endpoint],
            &["members"],
            &["branches"],
            &["top"],
            &["checkpoint"],
            &["clean"],
        ] {
            run_with_tls(&node, tls, arguments)
                .assert_failure(4, "needs a certificate with OU=xalog-operator");
        }
        run_with_tls(&node, tls, &["status"]).assert_success();
    }
    run_with_tls(&node, &application, &backup).assert_failure(4, "OU=xalog-operator");
    let options = ClientOptions { tls: Some(application), ..build_client_options() };
    let mut source = xalog_client::ArchiveSource::new(&endpoint, options.clone()).unwrap();
    assert_refused(source.get_log_end(false).await, ErrorCode::PermissionDenied);
    assert_refused(source.read_batches(Default::default()).await, ErrorCode::PermissionDenied);
    let transport = options.build_transport(&endpoint);
    let request = CommitRequest { heuristic_reason: Some(String::new()), ..create_commit("stuck") };
    assert_refused(client.commit(request.clone()).await, ErrorCode::PermissionDenied);
    let status = ResourceManagerClient::new(transport.unwrap().connect_lazy()).commit(request).await;
    assert_eq!(status.unwrap_err().code(), tonic::Code::PermissionDenied);
    assert_eq!(list_in_doubt(&client).await, ["stuck"]);
    assert_eq!(list_log_events(&node.process, "operator call"), Vec::<serde_json::Value>::new());
    wait_for_log_event(&node.process, "permission denied", "CN=application").await;

    let operator = authority.issue_with_unit("alice", "xalog-operator");
    for (arguments, expected_call) in [
        (&backup[..], "FileSet"),
        (&["checkpoint"], "/xalog.v1.Admin/WriteCheckpoint"),
        (&HEURISTIC_COMMIT, "heuristic Commit of 1:stuck:: line 1\nline 2"),
    ] {
        run_with_tls(&node, &operator, arguments).assert_success();
        let event = list_log_events(&node.process, "operator call").pop().unwrap();
        assert!(event["call"].as_str().unwrap().contains(expected_call), "{event}");
        assert_eq!(event["subject"], "CN=alice, OU=xalog-operator");
    }
    run_with_tls(&node, &operator, &admit_member);
    wait_for_log_event(&node.process, "operator call", "ForceAdmission").await;
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn only_a_peer_reaches_a_followers_log() {
    let authority = Authority::generate();
    let (group, address) = start_follower(&authority.issue_certificate("127.0.0.1"));
    for tls in
        [authority.issue_certificate("application"), authority.issue_with_unit("alice", "xalog-operator")]
    {
        let error = call_on_append_connection(&address, Some(tls.clone())).await.unwrap_err();
        assert!(error.to_string().contains("OU=xalog-peer"), "{error}");
        let peer =
            GrpcTransport(ClientOptions { tls: Some(tls), ..build_client_options() }).connect(&address);
        let call = Call {
            epoch: 0,
            request: Request::DiscardCopy { token: 0, file_set: None },
            data: Default::default(),
        };
        let error = peer.unwrap().call(call).await.unwrap_err();
        assert!(error.to_string().contains("OU=xalog-peer, but the caller's subject"), "{error}");
    }
    wait_for_log_event(&group.members[1], "permission denied", "a connection for appends").await;
}

#[tokio::test]
async fn a_group_of_peers_serves_applications_and_obeys_only_operators() {
    let authority = Authority::generate();
    let (_directory, flags) = write_files(&authority.issue_with_unit("127.0.0.1", "xalog-peer"));
    let mut group = crate::support::group::TestGroup::create(3);
    for member in &mut group.members {
        member.serve_arguments.extend(flags.clone());
        member.start().unwrap();
    }
    let endpoint = group.get_endpoint();
    let run_command = |tls: &TlsOptions, arguments: &[&str]| {
        let (_directory, flags) = write_files(tls);
        run_xalog(&[arguments, &[&endpoint], &flags.each_ref().map(String::as_str)].concat())
    };
    let application = authority.issue_certificate("application");
    let operator = authority.issue_with_unit("alice", "xalog-operator");
    wait_until("both followers count", async || {
        run_command(&application, &["status", "--endpoint"]).stdout.matches("following").count() == 2
            && run_command(&operator, &["members", "--endpoint"]).stdout.matches("counting").count() == 2
    })
    .await;
    run_command(&application, &["put", "key", "value", "--endpoint"]).assert_success();
    let backup_directory = group.directory.path().join("backup");
    let backup = [
        "backup",
        "--backup-directory",
        backup_directory.to_str().unwrap(),
        "--hold-timeout=5s",
        "--endpoints",
    ];
    for arguments in [&backup[..], &["transfer-leadership", "--endpoint"]] {
        run_command(&application, arguments).assert_failure(4, "OU=xalog-operator");
        run_command(&operator, arguments).assert_success();
    }
    assert_eq!(run_command(&application, &["get", "key", "--endpoint"]).assert_success(), "value\n");

    let archive_directory = create_directory();
    let archive_path = archive_directory.path().to_str().unwrap();
    let log_path = group.directory.path().join("archiver.log");
    let start_archiver = |flags: [String; 3]| {
        let mut command = std::process::Command::new(EXECUTABLE);
        command.args([
            "archive",
            "--round-interval=50ms",
            "--archive",
            archive_path,
            "--endpoints",
            &endpoint,
        ]);
        ChildProcess::start(
            command.arg("--staging-directory").arg(group.directory.path()).args(flags),
            &log_path,
        )
    };
    let [(_application_directory, application_flags), (_operator_directory, operator_flags)] =
        [&application, &operator].map(write_files);
    let archiver = start_archiver(application_flags);
    let is_refused = async || fs::read_to_string(&log_path).unwrap().contains("OU=xalog-operator");
    wait_until("the archiver names the missing role", is_refused).await;
    drop(archiver);
    let _archiver = start_archiver(operator_flags);
    let is_restorable = async || run_xalog(&["verify", "--archive", archive_path]).exit_code == Some(0);
    wait_until("a time is restorable", is_restorable).await;
    run_command(&operator, &["transfer-leadership", "--endpoint"]).assert_success();
    run_command(&application, &["put", "archived-key", "value", "--endpoint"]).assert_success();
    let has_write = async || {
        let arguments = ["-rqs", "--include=*.chunk", "archived-key", archive_path];
        std::process::Command::new("grep").args(arguments).status().unwrap().success()
    };
    wait_until("a chunk has the write", has_write).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_refuses_a_follower_without_the_peer_role() {
    let authority = Authority::generate();
    let (mut group, _) = start_follower(&authority.issue_certificate("127.0.0.1"));
    let (_directory, flags) = write_files(&authority.issue_with_unit("127.0.0.1", "xalog-peer"));
    group.members[0].serve_arguments.extend(flags.into_iter().chain(["--log-format=json".into()]));
    group.members[0].start().unwrap();
    wait_for_log_event(&group.members[0], "", "the server needs a certificate with OU=xalog-peer").await;
}

#[tokio::test]
async fn forget_and_the_list_of_mirrors_are_logged() {
    let authority = Authority::generate();
    let node = start_node(&authority.issue_certificate("127.0.0.1"));
    let application = authority.issue_certificate("application");
    run_with_tls(&node, &application, &["forget", "1:stuck:"]).assert_failure(4, "OU=xalog-operator");
    let operator = authority.issue_with_unit("alice", "xalog-operator");
    for (arguments, expected_call) in
        [(&["forget", "1:stuck:"][..], "Forget of 1:stuck:"), (&["members"], "ListMembers")]
    {
        run_with_tls(&node, &operator, arguments);
        let events = list_log_events(&node.process, "operator call");
        assert!(events.iter().any(|event| event["call"] == expected_call), "{events:?}");
    }
}

#[tokio::test]
async fn refusals_of_one_subject_keep_no_line_of_another_out_of_the_log() {
    let authority = Authority::generate();
    let node = start_node(&authority.issue_certificate("127.0.0.1"));
    let tls = Some(authority.issue_certificate("stranger"));
    create_client(&node, tls.clone()).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let transport =
        ClientOptions { tls, ..build_client_options() }.build_transport(&node.process.get_endpoint());
    let channel = transport.unwrap().connect_lazy();
    let call_unknown_method = async |index| {
        let mut client = tonic::client::Grpc::new(channel.clone());
        client.ready().await.unwrap();
        let path = format!("/example.v1.Service/Method{index}").try_into().unwrap();
        let result =
            client.unary(tonic::Request::new(()), path, tonic_prost::ProstCodec::<(), ()>::default());
        assert_eq!(result.await.unwrap_err().code(), tonic::Code::PermissionDenied);
    };
    futures::future::join_all((0..300).map(call_unknown_method)).await;
    run_with_tls(&node, &authority.issue_certificate("billing"), &["branches"]).assert_failure(4, "OU=");
    run_with_tls(&node, &authority.issue_with_unit("alice", "xalog-operator"), &["members"]).assert_success();
    wait_for_log_event(&node.process, "permission denied", "CN=billing").await;
    wait_for_log_event(&node.process, "operator call", "ListMembers").await;
    // The limit applies to each interval of 10 s.
    let has_omitted_lines = list_log_events(&node.process, "permission denied").len() <= 300;
    assert_eq!(has_omitted_lines, !list_log_events(&node.process, "omitting further log lines").is_empty());
}
