//! The members of a group on real volumes of equal size, with default options.

use std::{cell::Cell, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Mutex,
    time::sleep,
};
use xalog_client::{AdminClient, Client, operation::*};
use xalog_harness::power_loss::PowerLossVolume;
use xalog_launcher::cluster::LocalNode;
use xalog_log::{Manifest, metadata_file};
use xalog_platform::file_system::OsFileSystem;
use xalog_proto::{ErrorCode, Operation};

use crate::{
    fixture::*,
    support::{group::TestGroup, *},
};

const VOLUME_SIZE: usize = 512 * MIB;
const VALUE_LENGTH: usize = 16 << 10;
const ROWS_PER_BRANCH: usize = 20;
const LINK_BYTES_PER_SECOND: f64 = 55e6;

/// Returns the address of a proxy that limits the bytes sent to `destination`, over all connections.
async fn start_slow_link(destination: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, link) = (listener.local_addr().unwrap().to_string(), Arc::new(Mutex::new(())));
    let forward_connection = async |mut source: TcpStream, destination: String, link: Arc<Mutex<()>>| {
        let mut destination = TcpStream::connect(destination).await?;
        source.set_nodelay(true).and(destination.set_nodelay(true))?;
        let ((mut calls, mut reply_sink), (mut replies, mut call_sink)) =
            (source.split(), destination.split());
        let forward_calls = async {
            let mut buffer = vec![0; MIB];
            while let length @ 1.. = calls.read(&mut buffer).await? {
                let guard = link.lock().await;
                sleep(Duration::from_secs_f64(length as f64 / LINK_BYTES_PER_SECOND)).await;
                drop(guard);
                call_sink.write_all(&buffer[..length]).await?;
            }
            Ok(0)
        };
        tokio::select! {
            result = forward_calls => result,
            result = tokio::io::copy(&mut replies, &mut reply_sink) => result,
        }
    };
    tokio::spawn(async move {
        while let Ok((source, _)) = listener.accept().await {
            tokio::spawn(forward_connection(source, destination.clone(), link.clone()));
        }
    });
    address
}

/// Member 0 leads. It and member 1, which is behind a slow link, each have a volume. The fields are dropped in this order.
struct Setup {
    group: TestGroup,
    volumes: [PowerLossVolume; 2],
    _directory: TempDir,
}

impl Setup {
    async fn start(follower_count: usize) -> Self {
        Self::start_with(follower_count, &[]).await
    }

    async fn start_with(follower_count: usize, serve_arguments: &[&str]) -> Self {
        let directory = create_directory();
        let volumes = ["leader", "follower"]
            .map(|name| PowerLossVolume::create(&directory.path().join(name), VOLUME_SIZE as u64).unwrap());
        let mut group = TestGroup::create_with_spares(follower_count + 1, 0);
        for (member, volume) in group.members.iter_mut().zip(&volumes) {
            member.data_directory = volume.get_directory().join("data");
        }
        group.members[0].create_store().unwrap();
        let mut addresses: Vec<_> = group.members.iter().map(LocalNode::get_endpoint).collect();
        addresses[1] = start_slow_link(addresses[1].clone()).await;
        for (member, address) in group.members.iter_mut().zip(&addresses) {
            member.serve_arguments = serve_arguments.iter().map(ToString::to_string).collect();
            member.set_member_addresses(address, &addresses);
        }
        let mut setup = Self { group, volumes, _directory: directory };
        setup.group.start_members().await;
        setup.group.ensure_leader(0).await;
        setup.wait_for_followers().await;
        setup
    }

    async fn connect_admin_client(&self) -> AdminClient {
        let leader = &self.group.members[self.group.wait_for_leader().await];
        AdminClient::new(&leader.get_endpoint(), build_client_options()).unwrap()
    }

    async fn get_metric(&self, name: &str) -> usize {
        self.connect_admin_client().await.get_status().await.unwrap().metrics[name] as usize
    }

    async fn wait_for_followers(&self) {
        let list_sealed_segments = |index: usize| {
            let path = self.group.members[index].data_directory.join("log/manifest");
            let manifest: Option<Manifest> = metadata_file::read(&OsFileSystem, &path).unwrap();
            manifest.map(|manifest| {
                Vec::from_iter(manifest.segments.keys().copied().filter(|segment| !segment.is_head()))
            })
        };
        wait_until("all followers count, and the first has the cleaner's output", async || {
            list_sealed_segments(0) == list_sealed_segments(1)
                && self.get_metric("counting_mirrors").await + 1 == self.group.member_count
                && self.get_metric("failing_mirrors").await == 0
                && self.get_metric("mirror_lag_records").await == 0
        })
        .await;
    }

    /// Loses every other member, and checks the rows of member 1.
    async fn audit_follower(&mut self, expected_keys: &[String], generation: usize) {
        let mut remaining_keys = expected_keys.iter();
        let check_row = |key: String, value| {
            assert!(value == create_row_value(&key, generation), "{key} has the wrong value");
            assert_eq!(Some(&key), remaining_keys.next());
        };
        visit_rows(&self.group.serve_alone(1), "row", "rox", check_row).await.unwrap();
        assert_eq!(remaining_keys.next(), None);
    }
}

fn create_keys(volume_percent: usize) -> Vec<String> {
    create_names("row", VOLUME_SIZE * volume_percent / 100 / VALUE_LENGTH)
}

fn create_row_value(key: &str, generation: usize) -> Vec<u8> {
    create_value(&format!("{key}/{generation}"), VALUE_LENGTH)
}

fn create_row_puts(keys: &[String], generation: usize) -> Vec<Operation> {
    keys.iter().map(|key| put(&**key, create_row_value(key, generation))).collect()
}

/// In this order every segment loses a third of its values at a time, so the cleaner has to copy.
fn scatter_keys(keys: &[String]) -> Vec<String> {
    (0..3).flat_map(|offset| keys.iter().skip(offset).step_by(3).cloned()).collect()
}

/// Repeats the branch after any retryable refusal, `STORAGE_FULL` included.
async fn commit_when_admitted(client: &Client, operations: Vec<Operation>) {
    wait_until("a branch is admitted", async || {
        let Err(error) = commit_operations(client, operations.clone()).await else { return true };
        assert!(error.get_node_error().is_some_and(|error| error.retryable), "{error}");
        false
    })
    .await;
}

async fn write_rows(client: &Client, keys: &[String], generation: usize) {
    let write_branch = |keys| commit_when_admitted(client, create_row_puts(keys, generation));
    stream::iter(keys.chunks(ROWS_PER_BRANCH)).for_each_concurrent(8, write_branch).await;
}

/// Returns the keys that remain.
async fn delete_every_fifth_row(client: &Client, keys: &[String]) -> Vec<String> {
    commit_when_admitted(client, keys.iter().step_by(5).map(|key| delete(&**key)).collect()).await;
    keys.chunks(5).flat_map(|keys| keys[1..].to_vec()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn the_only_follower_follows_a_cleaning_of_the_whole_store_and_commits_continue() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(1).await;
    let (client, keys) = (setup.group.create_client(), create_keys(70));
    write_rows(&client, &keys, 0).await;
    let remaining_keys = delete_every_fifth_row(&client, &keys).await;
    let (in_doubt_names, is_cleaned) = (create_names("held", 3000), Cell::new(false));
    prepare_named_branches(&client, &in_doubt_names).await;

    let clean_log = async {
        // One run ends when its output and its victims have filled the leader's volume.
        wait_until("the cleaner has rewritten the store", async || {
            clean_log(&setup.connect_admin_client().await).await;
            setup.get_metric("cleaner_written_bytes_total").await > VOLUME_SIZE / 2
        })
        .await;
        setup.wait_for_followers().await;
        is_cleaned.set(true);
    };
    let commit_singly = async {
        let mut max_latency = Duration::ZERO;
        for name in in_doubt_names.iter().take_while(|_| !is_cleaned.get()) {
            let start_time = std::time::Instant::now();
            client.commit(create_commit(name)).await.unwrap();
            max_latency = max_latency.max(start_time.elapsed());
            sleep(Duration::from_millis(10)).await;
        }
        println!("the slowest commit during the cleaning took {max_latency:?}");
    };
    tokio::join!(clean_log, commit_singly);
    setup.audit_follower(&remaining_keys, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn a_follower_that_missed_a_full_turnover_catches_up_across_a_power_loss() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(2).await;
    let (client, keys) = (setup.group.create_client(), create_keys(50));
    write_rows(&client, &keys, 0).await;
    setup.wait_for_followers().await;
    setup.group.members[1].kill().unwrap();
    write_rows(&client, &keys, 1).await;
    clean_log(&setup.connect_admin_client().await).await;

    let follower = &mut setup.group.members[1];
    follower.start().unwrap();
    let marker_path = follower.data_directory.join("log/incomplete");
    let has_staged_file = || {
        let paths = list_directory(&follower.data_directory.join("log"));
        paths.iter().any(|path| get_file_name(path).ends_with(".staged"))
    };
    wait_until("the follower replaces its copy", async || marker_path.exists() && has_staged_file()).await;
    setup.volumes[1].cut_power().unwrap();
    follower.kill().unwrap();
    setup.volumes[1].remount().unwrap();
    let result = CommandResult::from(follower.build_command("accept-data-loss").output().unwrap());
    assert!(result.exit_code != Some(0) && result.stderr.contains("incomplete"), "{result:?}");
    assert_eq!(setup.get_metric("counting_mirrors").await, 1);

    setup.group.members[1].start().unwrap();
    write_rows(&client, &keys, 2).await;
    setup.wait_for_followers().await;
    setup.audit_follower(&keys, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn the_only_follower_follows_a_full_leader_that_recovers_through_deletes() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(1).await;
    let (client, mut keys) = (setup.group.create_client(), Vec::new());
    for branch_keys in create_keys(100).chunks(4 * ROWS_PER_BRANCH) {
        let result = commit_operations(&client, create_row_puts(branch_keys, 0)).await;
        match result.map_err(|error| error.get_code()) {
            Ok(()) => keys.extend_from_slice(branch_keys),
            Err(Some(ErrorCode::StorageFull)) => break,
            Err(code) => assert_eq!(code, Some(ErrorCode::Overloaded)),
        }
    }
    assert!(keys.len() > create_keys(75).len(), "the volume was full after {} rows", keys.len());
    let remaining_keys = delete_every_fifth_row(&client, &keys).await;
    write_rows(&client, &scatter_keys(&remaining_keys), 1).await;
    setup.wait_for_followers().await;
    setup.audit_follower(&remaining_keys, 1).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn values_are_refused_before_the_only_follower_has_used_its_last_inode() {
    // From the first start, or the old rows would be in its large spare segments, and deleting them would free no inode.
    let setup = Setup::start_with(1, &["--segment-size=64KiB"]).await;
    let client = setup.group.create_client();
    const OLD_ROW_COUNT: usize = 400;
    for number in 0..OLD_ROW_COUNT {
        try_put(&client, &format!("old{number}"), "v".repeat(VALUE_LENGTH)).await.unwrap();
    }
    let volume_directory = setup.volumes[1].get_directory();
    let count_inodes =
        || std::fs::read_dir(volume_directory.join("data/reserve.inodes")).map_or(0, Iterator::count);
    wait_until("the follower has reserved its inodes", async || count_inodes() > 0).await;
    let file_count = std::fs::read_dir(volume_directory.join("data/log")).unwrap().count();
    assert!(file_count > OLD_ROW_COUNT / 8, "the old rows are in only {file_count} files");
    (0u64..).find(|number| std::fs::File::create(volume_directory.join(number.to_string())).is_err());
    let write_until_refused = async {
        for number in 0u64.. {
            if let Err(error) = try_put(&client, &format!("row{number}"), "v".repeat(VALUE_LENGTH)).await {
                assert_eq!(error.get_code(), Some(ErrorCode::StorageFull), "{error}");
                break;
            }
        }
    };
    let delete_rows = async {
        write_until_refused.await;
        for number in 0..OLD_ROW_COUNT {
            commit_when_admitted(&client, vec![delete(format!("old{number}"))]).await;
        }
        wait_until("values are admitted", async || try_put(&client, "last", "value").await.is_ok()).await;
    };
    tokio::select! {
        () = delete_rows => {}
        () = async { while count_inodes() > 0 { sleep(Duration::from_millis(10)).await } } => panic!("the follower has used its last inode"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn the_store_answers_after_other_files_take_the_inodes_of_the_only_follower_under_load() {
    let setup = Setup::start_with(1, &["--segment-size=64KiB"]).await;
    let (client, volume_directory) = (setup.group.create_client(), setup.volumes[1].get_directory());
    try_put(&client, "first", "value").await.unwrap();
    let create_file = |number: &u64| std::fs::File::create(volume_directory.join(number.to_string())).is_ok();
    let file_count = (0..).take_while(create_file).count() as u64;
    let last_numbers = file_count - 1000..file_count;
    for number in last_numbers.clone() {
        std::fs::remove_file(volume_directory.join(number.to_string())).unwrap();
    }
    // The leader gets a report of those inodes, and the writes follow their loss directly.
    sleep(Duration::from_secs(2)).await;
    commit_when_admitted(&client, vec![put("second", "value")]).await;
    (last_numbers.start..).take_while(create_file).for_each(drop);
    let write_until_refused = async |index| {
        loop {
            let result = try_put(&client, &format!("row{index}"), "v".repeat(3 * VALUE_LENGTH)).await;
            match result.map_err(|error| error.get_code()) {
                Ok(_) | Err(Some(ErrorCode::Overloaded)) => {}
                Err(code) => return assert_eq!(code, Some(ErrorCode::StorageFull)),
            }
        }
    };
    let write_and_delete = async {
        stream::iter(0..4).for_each_concurrent(None, write_until_refused).await;
        commit_when_admitted(&client, vec![delete("first")]).await;
    };
    tokio::time::timeout(LONG_TIMEOUT, write_and_delete).await.expect("a request hangs");
}
