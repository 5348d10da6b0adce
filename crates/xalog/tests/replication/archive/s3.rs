//! An archive in SeaweedFS and in MinIO, on loopback. `weed` and `minio` must be on `PATH`.

use std::{fs, path::Path, process::Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::net::TcpSocket;

use super::fixture::*;
use crate::support::*;

const PORT_FLAGS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

/// `field` is `from` or `until`.
async fn wait_for_restorable_time(archive: &TestArchive, field: &str, earliest_time: &str) {
    wait_until("verify lists the time", async || {
        let report = serde_json::from_str::<Value>(&archive.run_verify().stdout).unwrap_or_default();
        let ranges = report["restorable_times"].as_array().cloned().unwrap_or_default();
        let range = if field == "from" { ranges.first() } else { ranges.last() };
        range.is_some_and(|range| range[field].as_str() >= Some(earliest_time))
    })
    .await;
    archive.run_verify().assert_success();
}

/// Returns the body of a successful response.
fn send_request(method: &str, url: &str) -> Option<String> {
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
    command.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
    let output = command.args(["--user", "test-key:test-secret", "--request", method, url]).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

/// A store's bases precede its chunks.
fn list_first_base_object(endpoint: &str) -> String {
    let listing =
        send_request("GET", &format!("{endpoint}/bucket?list-type=2&prefix=fleet%2Fstores%2F")).unwrap();
    let keys = listing.split("<Key>").skip(1).map(|rest| rest.split_once('<').unwrap().0);
    keys.min().unwrap().into()
}

fn create_seaweedfs_command(directory: &Path, ports: [u16; 8]) -> Command {
    let credentials = json!([{ "accessKey": "test-key", "secretKey": "test-secret" }]);
    let configuration =
        json!({ "identities": [{ "name": "test", "credentials": credentials, "actions": ["Admin"] }] });
    fs::write(directory.join("s3.json"), configuration.to_string()).unwrap();
    let mut command = Command::new("weed");
    command.args(["server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"]);
    command.args(["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]);
    command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
    command.args(PORT_FLAGS.iter().zip(ports).map(|(flag, port)| format!("-{flag}={port}")));
    command
}

fn create_minio_command(directory: &Path, ports: [u16; 8]) -> Command {
    let mut command = Command::new("minio");
    command.args(["server", "objects", "--address", &format!("127.0.0.1:{}", ports[0])]);
    command.envs([("MINIO_ROOT_USER", "test-key"), ("MINIO_ROOT_PASSWORD", "test-secret")]);
    command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).env("HOME", directory);
    command
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn full_scale_s3_archive_in_seaweedfs_survives_races_and_an_outage_and_is_pruned() {
    check_archive(create_seaweedfs_command).await;
}

/// Like S3 and unlike SeaweedFS, MinIO refuses a request body without a `Content-Length`.
#[tokio::test]
#[ignore = "needs MinIO"]
async fn full_scale_s3_archive_in_minio_survives_races_and_an_outage_and_is_pruned() {
    check_archive(create_minio_command).await;
}

/// The server must listen for S3 requests on the first of the ports.
async fn check_archive(create_server_command: fn(&Path, [u16; 8]) -> Command) {
    let (node, mut archive, server_directory) =
        (TestNode::start(), TestArchive::create(), create_directory());
    // The server binds its ports over several seconds, in which another test's connection could take a free one. A
    // bound socket that does not listen reserves its port.
    let reservations = PORT_FLAGS.map(|_| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    });
    let ports = reservations.each_ref().map(|socket| socket.local_addr().unwrap().port());
    let mut command = create_server_command(server_directory.path(), ports);
    command.current_dir(&server_directory);
    let log_path = server_directory.path().join("server.log");
    let mut server = ChildProcess::start(&mut command, &log_path);
    let endpoint = format!("http://127.0.0.1:{}", ports[0]);
    wait_until("the bucket is created", async || {
        assert!(server.0.try_wait().unwrap().is_none(), "{}", fs::read_to_string(&log_path).unwrap());
        send_request("PUT", &format!("{endpoint}/bucket")).is_some()
    })
    .await;
    archive.url = "s3://bucket/fleet".into();
    archive.variables = vec![
        ("AWS_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "test-key".into()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
        ("AWS_TIMEOUT", "3s".into()),
    ];

    let (client, endpoints) = (node.create_client(), [node.process.get_endpoint()]);
    let archivers = [(); 2].map(|()| archive.start_archiver(&endpoints, &[]));
    wait_for_restorable_time(&archive, "until", &format_time(get_unix_time_ms())).await;
    write_rows(&client, 0..300).await;
    kill_process(Pid::from_child(&server.0), Signal::STOP).unwrap();
    write_rows(&client, 300..700).await;
    archive.wait_for_message("cannot write a round").await;
    kill_process(Pid::from_child(&server.0), Signal::CONT).unwrap();
    wait_for_restorable_time(&archive, "until", &format_time(get_unix_time_ms())).await;
    drop(archivers);
    assert!(
        archive.replay_store(get_unix_time_ms(), node.process.read_store_id().unwrap()).await
            == read_rows(&client).await
    );

    let first_base_object = list_first_base_object(&archive.variables[0].1);
    // With the default timeouts, requests take another path.
    archive.variables.pop();
    let _archiver = archive.start_archiver(&endpoints, &["--retention", "2s", "--base-interval", "2s"]);
    wait_for_restorable_time(&archive, "from", &format_time(get_unix_time_ms())).await;
    wait_until("the first base is deleted", async || {
        assert!(!archive.read_log().contains("cannot prune"), "{}", archive.read_log());
        list_first_base_object(&archive.variables[0].1) != first_base_object
    })
    .await;
    archive.variables[3].1 = "wrong-secret".into();
    archive.run_verify().assert_failure(1, "SignatureDoesNotMatch");
}

#[tokio::test]
async fn a_failed_connection_to_the_bucket_names_its_cause() {
    let (socket, mut archive) = (TcpSocket::new_v4().unwrap(), TestArchive::create());
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    archive.url = "s3://bucket/fleet".into();
    archive.variables = vec![
        ("AWS_ENDPOINT", format!("https://{}", socket.local_addr().unwrap())),
        ("AWS_ACCESS_KEY_ID", "test-key".into()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
    ];
    archive.run_verify().assert_failure(1, "Connection refused");
}
