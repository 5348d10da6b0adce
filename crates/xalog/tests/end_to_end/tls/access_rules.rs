//! `--access-rules` against real processes: the file, and the keys of each request.

mod branches;
mod owners;

use std::{path::PathBuf, time::Duration};

use xalog_client::{ChangeFeed, Snapshot};
use xalog_proto::{BranchState, ErrorCode, ReadRequest, Scan};

use super::*;

const RULES: &str = r#"
[[application]]
name = "billing"
subjects = [{ CN = "billing" }, { CN = "billing-2" }]
read = ["ports/"]
write = ["billing/"]

[[application]]
name = "inventory"
subjects = [{ CN = "inventory" }]
write = ["inventory/", "ports/"]

[[application]]
name = "resolver"
subjects = [{ CN = "resolver" }]
decide_all = true
"#;

/// An authority, and the files that every node of a test shares.
struct Deployment {
    authority: Authority,
    rules_path: PathBuf,
    serve_arguments: Vec<String>,
    directory: TempDir,
}

impl Deployment {
    fn new() -> Self {
        let authority = Authority::generate();
        let (directory, flags) = write_files(&authority.issue_with_unit("127.0.0.1", "xalog-peer"));
        let rules_path = directory.path().join("rules.toml");
        fs::write(&rules_path, RULES).unwrap();
        let rules_flag = format!("--access-rules={}", rules_path.display());
        let serve_arguments = [&flags[..], &[rules_flag], &METRICS_ARGUMENTS.map(String::from)].concat();
        Self { authority, rules_path, serve_arguments, directory }
    }

    fn start_node(&self) -> TestNode {
        TestNode::start_with(&Vec::from_iter(self.serve_arguments.iter().map(String::as_str)))
    }

    /// The name `operator` has that role.
    fn issue_certificate(&self, name: &str) -> TlsOptions {
        self.authority.issue_with_unit(name, if name == "operator" { "xalog-operator" } else { "staff" })
    }

    fn build_options(&self, name: &str) -> ClientOptions {
        ClientOptions { tls: Some(self.issue_certificate(name)), ..build_client_options() }
    }

    fn connect_clients<const N: usize>(&self, endpoint: &str, names: [&str; N]) -> [Client; N] {
        names.map(|name| Client::new(endpoint, self.build_options(name)).unwrap())
    }

    /// Returns once each of `processes` uses `text`.
    async fn replace_rules(&self, processes: &[&LocalNode], text: &str) {
        fs::write(&self.rules_path, text).unwrap();
        for process in processes {
            wait_for_metric(process, "access_rules_checksum", crc32c::crc32c(text.as_bytes())).await;
        }
    }
}

async fn wait_for_metric(process: &LocalNode, name: &str, expected_value: u32) {
    let has_value = async || {
        let metrics = get_http(process, "/metrics");
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("xalog_{name} ")));
        value.unwrap().parse::<f64>() == Ok(expected_value.into())
    };
    wait_until(&format!("{name} is {expected_value}"), has_value).await;
}

#[track_caller]
fn assert_denied<T>(result: Result<T, ClientError>) -> xalog_proto::Error {
    let error = assert_refused(result.map(drop), ErrorCode::PermissionDenied);
    assert!(!error.retryable);
    error
}

#[tokio::test(flavor = "multi_thread")]
async fn each_operation_needs_its_keys_and_a_refusal_rolls_the_branch_back() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let [billing, operator, stranger] =
        deployment.connect_clients(&node.process.get_endpoint(), ["billing", "operator", "stranger\n"]);
    try_put(&operator, "inventory/1", "secret").await.unwrap();
    let list_reads = |key: &str| {
        let (get, end_key) = (operation::get(key), format!("{key}z"));
        let scans = [operation::scan(key, &*end_key, 0), operation::scan_reverse(key, end_key, 1)];
        [&scans[..], &[operation::get_committed(key), operation::check(key, None), get]].concat()
    };
    let list_writes = |key: &str| {
        let (add, increment) = (operation::add(key, 1, None), operation::increment(key, 1, None, None));
        vec![operation::get_for_update(key), add, increment, operation::put(key, ""), operation::delete(key)]
    };
    let permitted = [list_reads("ports/1"), list_reads("billing/1"), list_writes("billing/1")].concat();
    create_branch(&billing, "permitted").execute_and_commit(permitted).await.unwrap();

    let wide_scans = [("", ""), ("ports/", ""), ("billing/", "ports0"), ("billing", "billing0")];
    let wide_scans = wide_scans.map(|(start_key, end_key)| operation::scan(start_key, end_key, 1)).into();
    let add_to_field = |key| operation::update(key, [operation::add_to_field(0, 1, None, None)]);
    let check_field = |key| operation::update(key, [operation::check_field(0, [0])]);
    try_put(&operator, "ports/2", "\0").await.unwrap();
    let permitted =
        vec![check_field("ports/2"), operation::put("billing/3", [0; 8]), add_to_field("billing/3")];
    create_branch(&billing, "permitted fields").execute_and_commit(permitted).await.unwrap();
    let denied_fields = vec![add_to_field("ports/2"), check_field("inventory/1")];
    let denied = [
        wide_scans,
        denied_fields,
        list_reads("inventory/1"),
        list_writes("ports/1"),
        list_writes("billing"),
    ]
    .concat();
    for (index, operation) in denied.into_iter().enumerate() {
        let mut branch = create_branch(&billing, &format!("denied-{index}"));
        branch.execute(vec![operation::put("billing/2", "")]).await.unwrap();
        let operations = vec![operation::get("billing/2"), operation.clone()];
        let error = assert_denied(branch.execute_and_commit(operations).await);
        assert_eq!((error.state(), error.operation_index), (BranchState::RolledBack, Some(1)));
        assert_eq!(try_get(&billing, "billing/2").await.unwrap(), None);
        assert_denied(billing.read(ReadRequest { operations: vec![operation], lock_timeout_ms: None }).await);
    }

    let transport = deployment.build_options("billing").build_transport(&node.process.get_endpoint());
    let mut unary_client = ResourceManagerClient::new(transport.unwrap().connect_lazy());
    unary_client.read(create_get("ports/1", Duration::ZERO)).await.unwrap();
    let status = unary_client.read(create_get("inventory/1", Duration::ZERO)).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::PermissionDenied);

    let error = assert_denied(try_put(&stranger, "\n\x1b[2J", "").await);
    assert_eq!(
        error.message,
        r#"the subject { CN = "stranger\n", OU = "staff" } has no application in the access rules, so it may not write the key "\n\x1b[2J""#
    );
    assert_denied(stranger.recover_all().await);
    assert_denied(Snapshot::create(&stranger, LONG_TIMEOUT).await);
    wait_for_log_event(&node.process, "permission denied", "may not write the key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subject_matches_its_own_rule_in_every_string_type() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let wide_rule = "[[application]]\nname = 'staff'\nsubjects = [{ OU = 'staff' }]\nwrite = ['']\n";
    deployment.replace_rules(&[&node.process], &format!("{RULES}{wide_rule}")).await;
    for name in [
        rcgen::DnValue::TeletexString("billing".try_into().unwrap()),
        rcgen::DnValue::BmpString("billing".try_into().unwrap()),
        rcgen::DnValue::UniversalString("billing".try_into().unwrap()),
    ] {
        let tls = deployment.authority.issue_customized("billing", |parameters| {
            parameters.distinguished_name.push(DnType::CommonName, name);
            parameters.distinguished_name.push(DnType::OrganizationalUnitName, "staff");
        });
        let options = ClientOptions { tls: Some(tls), ..build_client_options() };
        let client = Client::new(&node.process.get_endpoint(), options).unwrap();
        try_put(&client, "billing/1", "").await.unwrap();
        assert_denied(try_put(&client, "inventory/1", "").await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_are_logged_at_a_limited_rate() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let [billing] = deployment.connect_clients(&node.process.get_endpoint(), ["billing"]);
    let start_time = std::time::Instant::now();
    for index in 0..50 {
        assert_denied(try_get(&billing, &format!("inventory/{index}")).await);
    }
    assert_denied(try_put(&billing, "ports/last", "").await);
    wait_for_log_event(&node.process, "permission denied", "ports/last").await;
    let events = list_log_events(&node.process, "permission denied");
    assert!(events.len() as u64 <= 2 + start_time.elapsed().as_secs() / 10, "{events:?}");
    assert!(events[0]["subject"].as_str().unwrap().contains("CN=billing"));
    assert!(events[0]["reason"].as_str().unwrap().contains("\"inventory/0\""));
}

#[tokio::test(flavor = "multi_thread")]
async fn reload_revokes_open_streams_branches_snapshots_and_feeds() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let endpoint = node.process.get_endpoint();
    let [billing, operator] = deployment.connect_clients(&endpoint, ["billing", "operator"]);
    try_put(&billing, "billing/1", "first").await.unwrap();
    let subscribe = async |prefix| {
        ChangeFeed::subscribe(&endpoint, deployment.build_options("billing"), None, prefix).await
    };
    for prefix in ["", "billing", "inventory/"] {
        assert_denied(subscribe(prefix).await);
    }
    let mut feed = subscribe("billing/").await.unwrap();
    let snapshot = Snapshot::create(&billing, LONG_TIMEOUT).await.unwrap();
    snapshot.get("billing/1").await.unwrap();
    assert_denied(snapshot.get("inventory/1").await);
    assert_denied(snapshot.scan(Scan::default()).next().await.unwrap());
    let mut branches = ["vote", "one-phase"].map(|name| create_branch(&billing, name));
    for (branch, key) in branches.iter_mut().zip(["billing/2", "billing/3"]) {
        branch.execute(vec![operation::put(key, "")]).await.unwrap();
    }

    fs::write(&deployment.rules_path, RULES.replace(r#"["ports/"]"#, "ports/")).unwrap();
    wait_for_metric(&node.process, "access_rules_reload_failed", 1).await;
    wait_for_log_event(&node.process, "cannot reload the access rules", "line 5").await;
    try_put(&billing, "billing/1", "second").await.unwrap();
    assert_denied(try_get(&billing, "inventory/1").await);
    feed.read_commit().await.unwrap();

    deployment.replace_rules(&[&node.process], &RULES.replace("billing/", "invoices/")).await;
    wait_for_metric(&node.process, "access_rules_reload_failed", 0).await;
    try_put(&operator, "billing/1", "third").await.unwrap();
    assert_denied(feed.read_commit().await);
    assert_denied(try_get(&billing, "billing/1").await);
    assert_denied(snapshot.get("billing/1").await);
    assert_eq!(assert_denied(branches[0].prepare(Vec::new()).await).state(), BranchState::RolledBack);
    assert_eq!(
        assert_denied(branches[1].execute_and_commit(Vec::new()).await).state(),
        BranchState::RolledBack
    );
    assert_eq!(try_get(&operator, "billing/3").await.unwrap(), None);
    try_put(&billing, "invoices/1", "").await.unwrap();
}

#[test]
fn commands_work_within_the_prefixes_and_exit_with_4_outside() {
    let deployment = Deployment::new();
    let node = deployment.start_node();
    let billing = deployment.issue_certificate("billing");
    let run_command = |arguments: &[&str]| run_with_tls(&node, &billing, arguments);
    let [own_path, foreign_path, export_path] =
        ["own.csv", "foreign.csv", "export.jsonl"].map(|name| deployment.directory.path().join(name));
    fs::write(&own_path, "key,value\nbilling/1,a\nbilling/2,b\n").unwrap();
    fs::write(&foreign_path, "key,value\ninventory/1,b\n").unwrap();
    let [own_path, foreign_path, export_path] =
        [&own_path, &foreign_path, &export_path].map(|path| path.to_str().unwrap());
    run_command(&["import", own_path]).assert_success();
    for arguments in [
        &["put", "ports/1", "a"][..],
        &["delete", "inventory/1"],
        &["delete", "--yes", "--prefix=ports/"],
        &["delete", "--yes", "--start=billing/", "--end=c"],
        &["estimate", "--prefix=inventory/"],
        &["scan", "--keys-only"],
        &["get", "inventory/1"],
        &["scan"],
        &["changes"],
        &["import", foreign_path],
        &["export", export_path],
        &["export", "--last-committed", "--prefix=inventory/", &format!("{export_path}-2")],
    ] {
        run_command(arguments).assert_failure(4, "application \"billing\" may not");
    }
    assert_eq!(run_command(&["scan", "--prefix=billing/"]).assert_success().matches("billing/").count(), 2);
    run_command(&["export", "--prefix=billing/", export_path]).assert_success();
    assert_eq!(fs::read_to_string(export_path).unwrap().lines().count(), 2);
    run_command(&["estimate", "--prefix=ports/"]).assert_success();
    assert_eq!(run_command(&["delete", "--yes", "--json", "--prefix=billing/"]).parse_json()["row_count"], 2);
}

#[test]
fn node_does_not_start_with_unusable_rules_or_without_tls() {
    let deployment = Deployment::new();
    let arguments = Vec::from_iter(deployment.serve_arguments.iter().map(String::as_str));
    let data_directory = deployment.directory.path().join("data");
    let serve = |arguments: &[&str]| {
        let common = ["serve", "--listen=127.0.0.1:0", "--data-directory", data_directory.to_str().unwrap()];
        run_xalog(&[&common, arguments].concat())
    };
    serve(&arguments[3..]).assert_failure(2, "--tls-certificate");
    fs::write(&deployment.rules_path, RULES.replace("read", "reads")).unwrap();
    serve(&arguments).assert_failure(2, "line 5: unknown field `reads`");
    fs::remove_file(&deployment.rules_path).unwrap();
    serve(&arguments).assert_failure(2, "cannot read the access rules");
}
