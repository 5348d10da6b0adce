//! Archivers on slow or broken links.

use std::{fs, time::Duration};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    task::{JoinHandle, JoinSet},
    time::sleep,
};
use xalog_client::operation::put;

use super::fixture::*;
use crate::support::*;

/// Forwards at most 16 MB/s of responses for each connection. Aborting the task closes them all.
async fn start_slow_link(endpoint: String) -> (String, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forward_connections = async move {
        let mut connections = JoinSet::<std::io::Result<()>>::new();
        loop {
            let (mut client, endpoint) = (listener.accept().await.unwrap().0, endpoint.clone());
            connections.spawn(async move {
                let mut server = TcpStream::connect(endpoint).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                let ((mut requests, mut client), (mut responses, mut server)) =
                    (client.split(), server.split());
                let forward_responses = async {
                    let mut buffer = vec![0; 1 << 20];
                    while let length @ 1.. = responses.read(&mut buffer).await? {
                        client.write_all(&buffer[..length]).await?;
                        sleep(Duration::from_micros(length as u64 / 16)).await;
                    }
                    Ok(())
                };
                tokio::select! {
                    result = copy(&mut requests, &mut server) => result.map(drop),
                    result = forward_responses => result,
                }
            });
        }
    };
    (address, tokio::spawn(forward_connections))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_copies_a_backlog_beside_one_that_cannot_reach_the_store() {
    let (nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let (broken_address, broken_link) = start_slow_link(nodes[1].process.get_endpoint()).await;
    let (slow_address, _link) = start_slow_link(nodes[1].process.get_endpoint()).await;
    let _partitioned_archiver =
        archive.start_archiver(&[nodes[0].process.get_endpoint(), broken_address], &[]);
    archive.wait_for_restore_point().await;
    broken_link.abort();
    archive.wait_for_message("cannot read the position").await;
    let client = nodes[1].create_client();
    for index in 0..60 {
        let name = format!("row/{index}");
        prepare_branch(&client, &name, vec![put(name.as_str(), vec![7; 1_000_000])]).await;
        client.commit(create_commit(&name)).await.unwrap();
    }
    let _archiver = archive.start_archiver(&[nodes[0].process.get_endpoint(), slow_address], &[]);
    archive.wait_for_restore_point().await;
    archive.run_verify().assert_success();
}

#[tokio::test]
async fn verify_names_the_deleted_newest_round() {
    let (node, archive) = (TestNode::start(), TestArchive::create());
    let archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    let number = archive.wait_for_restore_point().await.round.number;
    // The marker of a round precedes the next round.
    archive.wait_for_restore_point().await;
    drop(archiver);
    for number in number..=*archive.open_reader().find_round_numbers().await.unwrap().end() {
        let group = number.next_multiple_of(1000);
        fs::remove_file(format!("{}/rounds/{group:012}/{number:012}.round", archive.url)).unwrap();
    }
    archive.run_verify().assert_failure(8, &format!("{number:012}.round is missing"));
    fs::remove_file(format!("{}/last-round/newest.marker", archive.url)).unwrap();
    archive.run_verify().assert_failure(8, "newest.marker is missing");
}

#[tokio::test]
async fn an_archiver_begins_no_new_archive_while_its_volume_is_unmounted() {
    let (node, archive) = (TestNode::start(), TestArchive::create());
    let _archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    let [file, mount_point] = ["file", "mount-point"].map(|name| archive.directory.path().join(name));
    fs::write(&file, "").and_then(|()| fs::create_dir(&mount_point)).unwrap();
    let exchange_archive = |path| renameat_with(CWD, &archive.url, CWD, path, RenameFlags::EXCHANGE).unwrap();
    // The file fails the running round, which could otherwise end in the mount point.
    exchange_archive(&file);
    archive.wait_for_message("cannot write a round").await;
    exchange_archive(&mount_point);
    archive.wait_for_message("the archive has lost its newest rounds").await;
    assert!(archive.open_reader().find_round_numbers().await.unwrap().is_empty());
    exchange_archive(&file);
    archive.wait_for_restore_point().await;
}
