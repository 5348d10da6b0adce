//! Mutual TLS in the server, the Rust client and the command line.

mod access_rules;
mod rejections;
mod reload;
mod roles;

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
};

use futures::StreamExt;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use xalog_client::{Client, ClientError, ClientOptions, TlsOptions, operation};
use xalog_launcher::cluster::LocalNode;
use xalog_proto::{RecoverRequest, resource_manager_client::ResourceManagerClient};
use xalog_replication::{
    ReplicationError,
    grpc::GrpcTransport,
    protocol::{Call, Request, Transport},
};

use crate::support::{group::TestGroup, *};

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn generate() -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "test authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap())
    }

    fn issue_certificate(&self, name: &str) -> TlsOptions {
        self.issue_customized(name, |_| {})
    }

    fn issue_with_unit(&self, name: &str, unit: &str) -> TlsOptions {
        self.issue_customized(name, |parameters| {
            parameters.distinguished_name.push(DnType::OrganizationalUnitName, unit)
        })
    }

    fn issue_with_expiry(&self, name: &str, year: i32) -> TlsOptions {
        self.issue_customized(name, |parameters| parameters.not_after = rcgen::date_time_ymd(year, 1, 1))
    }

    fn issue_customized(
        &self,
        name: &str,
        customize_parameters: impl FnOnce(&mut CertificateParams),
    ) -> TlsOptions {
        let key = KeyPair::generate().unwrap();
        let mut parameters = CertificateParams::new([name.into()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        customize_parameters(&mut parameters);
        let certificate = parameters.signed_by(&key, &self.0).unwrap();
        TlsOptions {
            certificate_pem: certificate.pem().into(),
            key_pem: key.serialize_pem().into(),
            ca_pem: self.0.pem().into(),
        }
    }
}

/// Returns the files' directory and the flags that name them.
fn write_files(tls: &TlsOptions) -> (TempDir, [String; 3]) {
    let directory = create_directory();
    let flags = replace_files(directory.path(), tls);
    (directory, flags)
}

fn replace_files(directory: &Path, tls: &TlsOptions) -> [String; 3] {
    [("certificate", &tls.certificate_pem), ("key", &tls.key_pem), ("ca", &tls.ca_pem)].map(|(name, pem)| {
        let path = directory.join(name);
        fs::write(&path, pem).unwrap();
        format!("--tls-{name}={}", path.display())
    })
}

fn start_node(tls: &TlsOptions) -> TestNode {
    let (_directory, flags) = write_files(tls);
    TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat())
}

fn run_with_tls(node: &TestNode, tls: &TlsOptions, arguments: &[&str]) -> CommandResult {
    let (_directory, flags) = write_files(tls);
    node.run_command(&[arguments, &flags.each_ref().map(String::as_str)].concat())
}

/// The JSON events of `process` whose message contains `message`.
fn list_log_events(process: &LocalNode, message: &str) -> Vec<serde_json::Value> {
    let log = fs::read_to_string(&process.log_path).unwrap();
    let events = log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    events.filter(|event| event["message"].as_str().unwrap().contains(message)).collect()
}

async fn wait_for_log_event(process: &LocalNode, message: &str, expected_text: &str) {
    let is_logged = async || {
        list_log_events(process, message).iter().any(|event| event.to_string().contains(expected_text))
    };
    wait_until(&format!("{message:?} is logged with {expected_text:?}"), is_logged).await;
}

fn create_client(node: &TestNode, tls: Option<TlsOptions>) -> Client {
    let options =
        ClientOptions { tls, wait_for_ready: false, connect_timeout: LONG_TIMEOUT, ..build_client_options() };
    Client::new(&node.process.get_endpoint(), options).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_clients_with_a_certificate_from_the_authority_are_served() {
    let authority = Authority::generate();
    let node = start_node(&authority.issue_certificate("127.0.0.1"));
    let trusted = authority.issue_certificate("client");
    let client = create_client(&node, Some(trusted.clone()));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    try_put(&client, "key", "value").await.unwrap();

    let untrusted =
        TlsOptions { ca_pem: trusted.ca_pem.clone(), ..Authority::generate().issue_certificate("client") };
    for tls in [None, Some(untrusted)] {
        let error = try_put(&create_client(&node, tls), "key", "intruder").await.unwrap_err();
        assert!(matches!(error, ClientError::NotSent { .. }), "{error}");
    }
    let without_certificate = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&trusted.ca_pem));
    let endpoint = Endpoint::from_shared(format!("https://{}", node.process.get_endpoint())).unwrap();
    let channel = endpoint.tls_config(without_certificate).unwrap().connect_lazy();
    assert!(ResourceManagerClient::new(channel).recover(RecoverRequest::default()).await.is_err());

    let (_directory, flags) = write_files(&trusted);
    let run_command =
        |arguments: &[&str]| node.run_command(&[arguments, &flags.each_ref().map(String::as_str)].concat());
    assert_eq!(run_command(&["get", "key"]).assert_success(), "value\n");
    run_command(&["status"]).assert_success();
    node.run_command(&["get", "key"]).assert_failure(6, "does it require TLS?");
}

#[tokio::test]
async fn a_client_refuses_a_node_with_another_name_or_authority() {
    let authority = Authority::generate();
    for tls in
        [authority.issue_certificate("other-node"), Authority::generate().issue_certificate("127.0.0.1")]
    {
        let node = start_node(&TlsOptions { ca_pem: authority.0.pem().into(), ..tls });
        let error = try_get(&create_client(&node, Some(authority.issue_certificate("client"))), "key")
            .await
            .unwrap_err();
        assert!(error.to_string().contains("the server's certificate is invalid"), "{error}");
    }
}

#[test]
fn unusable_tls_files_are_refused_before_listening() {
    let authority = Authority::generate();
    let valid = authority.issue_certificate("127.0.0.1");
    let other_key_pem = authority.issue_certificate("127.0.0.1").key_pem;
    for tls in [
        TlsOptions { key_pem: other_key_pem, ..valid.clone() },
        TlsOptions { key_pem: b"not PEM".into(), ..valid.clone() },
        TlsOptions { certificate_pem: Vec::new(), ..valid.clone() },
        TlsOptions { ca_pem: Vec::new(), ..valid },
    ] {
        let (directory, flags) = write_files(&tls);
        let serve =
            ["serve", "--data-directory", directory.path().to_str().unwrap(), "--listen", "127.0.0.1:0"];
        let result = run_xalog(&[&serve[..], &flags.each_ref().map(String::as_str)].concat());
        assert_eq!(result.stdout, "");
        result.assert_failure(1, "invalid TLS");
    }
}

#[tokio::test]
async fn a_member_with_tls_answers_only_a_peer_with_a_certificate() {
    let (_files, flags) = write_files(&Authority::generate().issue_with_unit("127.0.0.1", "xalog-peer"));
    let mut group = TestGroup::start_with(2, &[]).await;
    try_put(&group.create_client(), "key", "value").await.unwrap();
    group.members[1].serve_arguments.extend(flags.clone());
    group.restart_members();
    assert_ne!(group.run_command(0, &["get", "key", "--timeout=2s"]).exit_code, Some(0));

    group.members[0].serve_arguments.extend(flags.clone());
    group.members[0].restart().unwrap();
    let endpoint = group.get_endpoint();
    let arguments =
        [&["get", "key", "--endpoint", &endpoint], &flags.each_ref().map(String::as_str)[..]].concat();
    wait_until("the group serves the row", async || run_xalog(&arguments).stdout == "value\n").await;
}

/// Returns a new group of two, whose member 0 is stopped, and the address of member 1.
fn start_follower(tls: &TlsOptions) -> (TestGroup, String) {
    let (mut group, (_files, flags)) = (TestGroup::create_with_spares(2, 0), write_files(tls));
    let follower = &mut group.members[1];
    follower.serve_arguments.extend(flags.into_iter().chain(["--log-format=json".into()]));
    follower.start().unwrap();
    let address = follower.get_endpoint();
    (group, address)
}

async fn call_on_append_connection(address: &str, tls: Option<TlsOptions>) -> Result<(), ReplicationError> {
    let options = ClientOptions { tls, connect_timeout: LONG_TIMEOUT, ..build_client_options() };
    let (send_call, mut replies) = GrpcTransport(options).connect(address)?.open_stream().await?;
    send_call(Call {
        epoch: 0,
        request: Request::Control(xalog_replication::protocol::ControlRequest::Heartbeat(Default::default())),
        data: Default::default(),
    });
    replies.next().await.unwrap().map(drop)
}

#[tokio::test]
async fn a_follower_accepts_an_append_connection_only_with_a_certificate_from_the_authority() {
    let authority = Authority::generate();
    let (_group, address) = start_follower(&authority.issue_certificate("127.0.0.1"));
    let trusted = authority.issue_with_unit("node", "xalog-peer");
    call_on_append_connection(&address, Some(trusted.clone())).await.unwrap();

    let untrusted =
        TlsOptions { ca_pem: trusted.ca_pem, ..Authority::generate().issue_with_unit("node", "xalog-peer") };
    call_on_append_connection(&address, Some(untrusted)).await.unwrap_err();

    let mut socket = TcpStream::connect(&address).unwrap();
    // The preface, and an empty frame in place of a TLS handshake.
    socket.write_all(b"xalog appends 1\n\0\0\0\0\0").unwrap();
    let mut response = Vec::new();
    // The follower may reset the connection.
    let _ = socket.read_to_end(&mut response);
    assert!(!response.starts_with(b"xalog"), "{response:?}");
}

#[tokio::test]
async fn a_leader_refuses_an_append_connection_to_a_follower_with_another_name_or_authority() {
    let authority = Authority::generate();
    for tls in [authority.issue_certificate("other"), Authority::generate().issue_certificate("127.0.0.1")] {
        let (_group, address) = start_follower(&TlsOptions { ca_pem: authority.0.pem().into(), ..tls });
        let result = call_on_append_connection(&address, Some(authority.issue_certificate("node"))).await;
        assert!(result.unwrap_err().to_string().contains("the server's certificate is invalid"));
    }
}

#[tokio::test]
async fn a_batch_that_exceeds_the_socket_buffers_is_replicated_with_and_without_tls() {
    let tls = Authority::generate().issue_with_unit("127.0.0.1", "xalog-peer");
    let (_files, flags) = write_files(&tls);
    for tls in [None, Some(tls)] {
        let mut group = TestGroup::create_with_spares(2, 0);
        group.add_arguments(if tls.is_some() { &flags[..] } else { &[] });
        group.restart_members();
        let client =
            Client::new(&group.get_endpoint(), ClientOptions { tls, ..build_client_options() }).unwrap();
        let value = "0123456789".repeat(800_000);
        let operations = ["a", "b", "c"].map(|key| operation::put(key, value.clone()));
        create_branch(&client, "large").execute_and_commit(operations.into()).await.unwrap();
        assert!(try_get(&group.serve_alone(1), "c").await.unwrap() == Some(value));
    }
}
