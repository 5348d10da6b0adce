//! A real 1 GiB volume that fills up, under a node with default options.

use std::{
    cell::{Cell, RefCell},
    fs,
    io::{ErrorKind, Seek, SeekFrom, Write},
    os::unix::fs::{MetadataExt, symlink},
    path::PathBuf,
    process::Command,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::fs::FallocateFlags;
use tempfile::TempDir;
use xalog_client::{Client, operation::*};
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, TransactionError};
use xalog_harness::power_loss::{FileSystemType, PowerLossVolume};
use xalog_launcher::process::run_command;
use xalog_log::batch::BLOCK_SIZE;
use xalog_proto::ErrorCode;

use crate::{fixture::*, support::*};

const VOLUME_SIZE: usize = 1024 * MIB;
const IN_DOUBT_COUNT: usize = 6000;
const MAX_THROTTLED_DURATION: Duration = Duration::from_secs(10);

/// Branch `n` inserts the rows `load/n/*`.
struct Load {
    rows_per_branch: usize,
    value_length: usize,
    writer_count: usize,
    next_number: Cell<usize>,
    committed_numbers: RefCell<Vec<usize>>,
    deleted_step: Cell<Option<usize>>,
}

impl Load {
    fn new(rows_per_branch: usize, value_length: usize, writer_count: usize) -> Self {
        let (next_number, committed_numbers, deleted_step) = Default::default();
        Self { rows_per_branch, value_length, writer_count, next_number, committed_numbers, deleted_step }
    }

    fn list_keys(&self, number: usize) -> Vec<String> {
        create_names(&format!("load/{number:06}/"), self.rows_per_branch)
    }

    fn get_committed_bytes(&self) -> usize {
        self.committed_numbers.borrow().len() * self.rows_per_branch * self.value_length
    }

    async fn run_until_refused(&self, client: &Client) {
        let run_writer = async |_| {
            loop {
                let number = self.next_number.replace(self.next_number.get() + 1);
                let create_put = |key: String| put(&*key, create_value(&key, self.value_length));
                let operations = self.list_keys(number).into_iter().map(create_put).collect();
                let mut branch = create_branch(client, &format!("load-{number}"));
                match branch.execute_and_prepare(operations, Vec::new()).await {
                    Ok(_) => {
                        branch.commit().await.unwrap();
                        self.committed_numbers.borrow_mut().push(number);
                    }
                    Err(error) if error.get_code() == Some(ErrorCode::Overloaded) => {}
                    result => return assert!(assert_refused(result, ErrorCode::StorageFull).retryable),
                }
            }
        };
        join_all((0..self.writer_count).map(run_writer)).await;
    }

    async fn audit_rows(&self, client: &Client) {
        let audit_branch = async |number: usize| {
            let is_committed = self.committed_numbers.borrow().contains(&number);
            let is_present =
                |index| is_committed && self.deleted_step.get().is_none_or(|step| index % step != 0);
            let keys = self.list_keys(number).into_iter().enumerate();
            let mut expected_keys = keys.filter(|(index, _)| is_present(*index)).map(|(_, key)| key);
            let check_row = |key: String, value| {
                assert!(value == create_value(&key, self.value_length), "{key} has the wrong value");
                assert_eq!(Some(key), expected_keys.next());
            };
            let [start_key, end_key] = ['/', '0'].map(|suffix| format!("load/{number:06}{suffix}"));
            visit_rows(client, &start_key, &end_key, check_row).await.unwrap();
            assert_eq!(expected_keys.next(), None);
        };
        stream::iter(0..self.next_number.get()).for_each_concurrent(self.writer_count, audit_branch).await;
    }

    /// Deletes every `step`th row of each branch, in two phases. A refusal may only be temporary.
    async fn delete_rows(&self, client: &Client, step: usize) {
        let mut numbers = self.committed_numbers.borrow().clone();
        // In this order no segment has much dead data until all have.
        numbers.shuffle(&mut StdRng::seed_from_u64(20));
        let delete_rows = async |number: &usize| {
            wait_until("a delete-only branch is admitted", async || {
                let mut branch = create_branch(client, &format!("{:x}", rand::random::<u128>()));
                let operations = self.list_keys(*number).into_iter().step_by(step).map(delete).collect();
                match branch.execute_and_prepare(operations, Vec::new()).await {
                    Ok(_) => branch.commit().await.map(|_| true).unwrap(),
                    Err(error) => !error.get_node_error().unwrap().retryable && panic!("{error}"),
                }
            })
            .await;
        };
        stream::iter(&numbers).for_each_concurrent(self.writer_count, delete_rows).await;
        self.deleted_step.set(Some(step));
    }
}

struct Setup {
    node: VolumeNode,
    /// The volume to fill, if it is not that of the data directory.
    linked_volume: Option<(PowerLossVolume, TempDir)>,
    in_doubt_names: Vec<String>,
    load: Load,
}

impl Setup {
    async fn start(file_system_type: FileSystemType, load: Load) -> Self {
        let node = VolumeNode::start_with_type(VOLUME_SIZE, &[], file_system_type);
        let in_doubt_names = create_names("held", IN_DOUBT_COUNT);
        let log = node.process.read_log_tail();
        assert_eq!(log.contains("is not supported"), file_system_type == FileSystemType::Btrfs, "{log}");
        prepare_named_branches(&node.create_client(), &in_doubt_names).await;
        Self { node, linked_volume: None, in_doubt_names, load }
    }

    /// Moves a subdirectory of the store to a second volume, and leaves a symbolic link.
    async fn move_to_second_volume(&mut self, subdirectory_name: &str) {
        let parent = create_directory();
        let mount_point = parent.path().join("volume");
        let volume = PowerLossVolume::create_with_type(&mount_point, VOLUME_SIZE as u64, FileSystemType::Xfs);
        self.linked_volume = Some((volume.unwrap(), parent));
        self.node.process.kill().unwrap();
        let subdirectory = self.node.process.data_directory.join(subdirectory_name);
        run_command(Command::new("mv").arg(&subdirectory).arg(&mount_point)).unwrap();
        symlink(mount_point.join(subdirectory_name), &subdirectory).unwrap();
        fs::File::open(&self.node.process.data_directory).unwrap().sync_all().unwrap();
        self.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }

    fn get_filler_path(&self) -> PathBuf {
        let volume = self.linked_volume.as_ref().map_or(&self.node.volume, |(volume, _)| volume);
        volume.get_directory().join("filler")
    }

    /// Another process appends to a file until no block is left.
    async fn fill_volume(&self) {
        let mut command = Command::new("dd");
        command.args(["if=/dev/zero", "bs=1M", "oflag=append", "conv=notrunc"]).env("LC_ALL", "C");
        command.arg(format!("of={}", self.get_filler_path().display()));
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"), "{output:?}");
    }

    /// Takes every free block at once. `dd` leaves some, which were set aside for its delayed writes.
    fn allocate_free_space(&self) {
        let file = fs::File::options().create(true).append(true).open(self.get_filler_path()).unwrap();
        file.sync_all().unwrap();
        // XFS allocates nothing for a call that does not fit.
        let mut step = VOLUME_SIZE as u64;
        while step >= BLOCK_SIZE as u64 {
            match rustix::fs::fallocate(&file, FallocateFlags::empty(), file.metadata().unwrap().len(), step)
            {
                Err(rustix::io::Errno::NOSPC) => step /= 2,
                result => result.unwrap(),
            }
        }
    }

    async fn check_service_while_full(&mut self) {
        self.node.process.check_process().unwrap();
        self.node.process.kill().unwrap();
        // Unless the node has used up its reserve.
        if self.node.process.data_directory.join("reserve").exists() {
            self.allocate_free_space();
        }
        self.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        let client = self.node.lose_power_and_restart();
        assert_eq!(list_in_doubt(&client).await, self.in_doubt_names);
        self.load.audit_rows(&client).await;
        self.decide_branches(&client, &Cell::new(0)).await;
    }

    /// Each decision takes a block of the log, because they come singly.
    async fn decide_branches(&self, client: &Client, decided_count: &Cell<usize>) {
        for names in self.in_doubt_names.chunks(2) {
            client.commit(create_commit(&names[0])).await.unwrap();
            assert!(!settle_branch(client, &names[1]).await);
            decided_count.update(|count| count + 2);
        }
    }

    /// Nothing but time passes between freeing the space and this.
    async fn check_recovery(&mut self) {
        let client = self.node.create_client();
        let mut throttle_start_time = None;
        wait_until("new values are accepted", async || {
            let start_time = Instant::now();
            match try_put(&client, "new", vec![1; 8 * MIB]).await {
                Ok(()) => true,
                // The cleaner is still removing the deleted rows.
                Err(error) if error.get_code() == Some(ErrorCode::Overloaded) => {
                    let throttled_duration = throttle_start_time.get_or_insert(start_time).elapsed();
                    assert!(throttled_duration < MAX_THROTTLED_DURATION, "{error}");
                    false
                }
                result => !assert_refused(result, ErrorCode::StorageFull).retryable,
            }
        })
        .await;
        let client = self.node.lose_power_and_restart();
        self.load.audit_rows(&client).await;
        let mut rows = Rows::new();
        visit_rows(&client, "held", "helf", |key, value| drop(rows.insert(key, value))).await.unwrap();
        assert!(rows == get_named_rows(self.in_doubt_names.iter().step_by(2)));
        assert!(client.read_value("new").await.unwrap() == Some(vec![1; 8 * MIB]));
    }
}

async fn fill_with_own_load(file_system_type: FileSystemType, load: Load, min_usable_percent: usize) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, load).await;
    let client = setup.node.create_client();
    let mut previous_bytes = 0;
    // The first refusals may come before the node has cleaned and compacted.
    while {
        setup.load.run_until_refused(&client).await;
        setup.node.clean_log().await;
        setup.load.get_committed_bytes() > previous_bytes + VOLUME_SIZE / 100
    } {
        previous_bytes = setup.load.get_committed_bytes();
    }
    let usable_percent = 100 * setup.load.get_committed_bytes() / VOLUME_SIZE;
    println!("values of {} bytes fill {usable_percent}% of the volume", setup.load.value_length);
    let [available_bytes, reserve_bytes] =
        [setup.node.get_metric("volume_available_bytes").await, setup.node.get_metric("reserve_bytes").await];
    println!("{} MiB are free, and the reserve has {} MiB", available_bytes / MIB, reserve_bytes / MIB);
    assert!(usable_percent >= min_usable_percent);
    // What the node has left free is gone too.
    setup.fill_volume().await;
    setup.check_service_while_full().await;
    setup.load.delete_rows(&setup.node.create_client(), 2).await;
    setup.check_recovery().await;
}

async fn a_volume_full_of_small_rows_recovers_through_deletes(file_system_type: FileSystemType) {
    fill_with_own_load(file_system_type, Load::new(200, 500, 16), 60).await;
}

async fn a_volume_full_of_the_largest_branches_recovers_through_deletes(file_system_type: FileSystemType) {
    fill_with_own_load(file_system_type, Load::new(8, 8 * MIB, 3), 60).await;
}

async fn a_volume_that_another_process_fills_serves_decisions_until_space_is_freed(
    file_system_type: FileSystemType,
) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, Load::new(1, 1000, 1)).await;
    setup.fill_volume().await;
    setup.load.run_until_refused(&setup.node.create_client()).await;
    setup.check_service_while_full().await;
    assert_refused(
        try_put(&setup.node.create_client(), "new", vec![1; 8 * MIB]).await,
        ErrorCode::StorageFull,
    );
    fs::remove_file(setup.get_filler_path()).unwrap();
    setup.check_recovery().await;
}

async fn fill_during_load(file_system_type: FileSystemType, load: Load) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, load).await;
    let client = setup.node.create_client();
    let fill = async {
        wait_until("the load runs", async || setup.load.get_committed_bytes() >= 256 * MIB).await;
        setup.fill_volume().await;
    };
    tokio::join!(setup.load.run_until_refused(&client), fill);
    setup.check_service_while_full().await;
    setup.load.delete_rows(&setup.node.create_client(), 1).await;
    setup.check_recovery().await;
}

async fn a_volume_that_another_process_fills_under_load_recovers_through_deletes(
    file_system_type: FileSystemType,
) {
    fill_during_load(file_system_type, Load::new(20, 4000, 32)).await;
}

async fn a_volume_that_another_process_fills_under_the_largest_branches_recovers_through_deletes(
    file_system_type: FileSystemType,
) {
    fill_during_load(file_system_type, Load::new(8, 8 * MIB, 3)).await;
}

async fn a_process_that_keeps_writing_to_a_full_volume_blocks_no_decision_or_delete(
    file_system_type: FileSystemType,
) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, Load::new(200, 500, 16)).await;
    let mut file = fs::File::create(setup.get_filler_path()).unwrap();
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, VOLUME_SIZE as u64 / 2).unwrap();
    let client = setup.node.create_client();
    setup.load.run_until_refused(&client).await;
    setup.fill_volume().await;
    let initial_length = file.metadata().unwrap().len();
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let writer = thread::spawn(move || {
        while stop_receiver.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
            file.seek(SeekFrom::End(0)).unwrap();
            if let Err(error) = file.write_all(&vec![0; MIB]) {
                assert_eq!(error.kind(), ErrorKind::StorageFull);
            }
        }
    });
    setup.decide_branches(&client, &Cell::new(0)).await;
    setup.load.delete_rows(&client, 2).await;
    drop(stop_sender);
    writer.join().unwrap();
    let taken_bytes = fs::metadata(setup.get_filler_path()).unwrap().len() - initial_length;
    let reserve_bytes = setup.node.get_metric("reserve_bytes").await;
    println!("the writer took {} KiB, and the reserve has {} KiB", taken_bytes >> 10, reserve_bytes >> 10);
    setup.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fs::remove_file(setup.get_filler_path()).unwrap();
    setup.check_recovery().await;
}

async fn a_process_that_takes_the_reserve_too_only_delays_decisions(file_system_type: FileSystemType) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, Load::new(1, 1000, 1)).await;
    setup.node.process.kill().unwrap();
    fs::remove_file(setup.node.process.data_directory.join("reserve")).unwrap();
    setup.allocate_free_space();
    let client = setup.node.crash_and_restart();
    assert_eq!(list_in_doubt(&client).await, setup.in_doubt_names);
    let decided_count = Cell::new(0);
    let free_space_after_stall = async {
        wait_until("the spare segment has taken its decisions", async || decided_count.get() >= 1000).await;
        // The cleaner may free each segment in time. Decisions then wait for its passes, but none stalls.
        loop {
            let previous_count = decided_count.get();
            tokio::time::sleep(Duration::from_secs(2)).await;
            if decided_count.get() == previous_count {
                break;
            }
        }
        println!("{} branches were decided without free space", decided_count.get());
        fs::remove_file(setup.get_filler_path()).unwrap();
    };
    tokio::join!(setup.decide_branches(&client, &decided_count), free_space_after_stall);
    setup.check_recovery().await;
}

async fn a_large_prepare_that_arrives_as_the_volume_fills_blocks_no_decision(
    file_system_type: FileSystemType,
) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(file_system_type, Load::new(1, 1000, 1)).await;
    let client = setup.node.create_client();
    let mut branch = create_branch(&client, "large");
    branch.execute(create_puts(&create_rows("large", 8, 8 * MIB))).await.unwrap();
    // The node samples the free space periodically, so it usually has not noticed this.
    setup.allocate_free_space();
    match branch.prepare(Vec::new()).await {
        Ok(_) => drop(branch.rollback().await.unwrap()),
        result => drop(assert_refused(result, ErrorCode::StorageFull)),
    }
    setup.check_service_while_full().await;
    fs::remove_file(setup.get_filler_path()).unwrap();
    setup.check_recovery().await;
}

async fn fill_linked_volume(subdirectory_name: &str) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(FileSystemType::Ext4, Load::new(200, 500, 16)).await;
    setup.move_to_second_volume(subdirectory_name).await;
    let client = setup.node.create_client();
    let fill = async {
        wait_until("the load runs", async || setup.load.get_committed_bytes() >= 64 * MIB).await;
        setup.allocate_free_space();
    };
    tokio::join!(setup.load.run_until_refused(&client), fill);
    setup.check_service_while_full().await;
    setup.load.delete_rows(&setup.node.create_client(), 2).await;
    setup.node.clean_log().await;
    fs::remove_file(setup.get_filler_path()).unwrap();
    setup.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_log_on_its_own_volume_has_a_reserve_there() {
    fill_linked_volume("log").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn an_index_on_its_own_volume_has_a_reserve_there() {
    fill_linked_volume("index").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_without_a_free_inode_serves_restarts_and_decisions() {
    let mut setup = Setup::start(FileSystemType::Ext4, Load::new(200, 500, 16)).await;
    let directory = setup.get_filler_path();
    fs::create_dir(&directory).unwrap();
    let error = (0..).find_map(|number: u64| fs::File::create(directory.join(number.to_string())).err());
    assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
    fs::File::open(&directory).unwrap().sync_all().unwrap();
    setup.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    setup.decide_branches(&setup.node.create_client(), &Cell::new(0)).await;
    fs::remove_dir_all(&directory).unwrap();
    setup.check_recovery().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root"]
async fn bookings_that_every_participant_refuses_are_rolled_back_without_a_resolver() {
    let node = VolumeNode::start(128 * MIB, &["--segment-size=256KiB"]);
    let setup = Setup { node, linked_volume: None, in_doubt_names: Vec::new(), load: Load::new(1, 1, 1) };
    let directory = create_directory();
    let options = CoordinatorOptions { release_interval: None, ..Default::default() };
    let endpoints = [setup.node.process.get_endpoint()];
    let coordinator = Coordinator::open(directory.path(), &endpoints, options).await.unwrap();
    assert!(coordinator.recover(LONG_TIMEOUT).await.is_complete());
    let try_booking = async || {
        let operations = vec![put(format!("{:x}", rand::random::<u128>()), "value")];
        coordinator.begin().execute_and_commit(vec![Branch { node_index: 0, operations }]).await.err()
    };
    let client = setup.node.create_client();
    let is_rollback_refused = async || {
        let global_transaction_id = rand::random::<[u8; 16]>().into();
        let request = xalog_proto::RollbackRequest {
            xid: Some(xalog_proto::Xid { global_transaction_id, ..Default::default() }),
            condition: xalog_proto::RollbackCondition::UnlessFenced.into(),
            ..Default::default()
        };
        client.rollback(request).await.is_err_and(|error| error.get_code() == Some(ErrorCode::StorageFull))
    };
    let are_rollbacks_refused =
        async || !join_all((0..200).map(|_| is_rollback_refused())).await.contains(&false);
    setup.allocate_free_space();
    // The node is asked directly, because the coordinator can learn of a refusal without reporting it to any caller.
    wait_until("the node refuses rollbacks before and after a round of bookings", async || {
        let was_refusing = are_rollbacks_refused().await;
        join_all((0..200).map(|_| try_booking())).await;
        was_refusing && are_rollbacks_refused().await
    })
    .await;
    // The resolver of an unknown outcome would record a rollback in the reserve.
    for error in join_all((0..200).map(|_| try_booking())).await {
        assert!(error.as_ref().is_some_and(TransactionError::is_rolled_back), "{error:?}");
    }

    fs::remove_file(setup.get_filler_path()).unwrap();
    wait_until("a booking commits", async || try_booking().await.is_none()).await;
    coordinator.close().await;
}

/// As after an upgrade, there is no block for the directory of the inode reserve.
#[tokio::test]
#[ignore = "needs root"]
async fn a_full_volume_without_an_inode_reserve_serves_the_rollback_of_an_unknown_xid() {
    let mut setup = Setup::start(FileSystemType::Ext4, Load::new(1, 1000, 1)).await;
    setup.node.process.kill().unwrap();
    fs::remove_dir_all(setup.node.process.data_directory.join("reserve.inodes")).unwrap();
    fs::File::open(&setup.node.process.data_directory).unwrap().sync_all().unwrap();
    setup.allocate_free_space();
    fs::File::open(setup.get_filler_path()).unwrap().sync_all().unwrap();
    setup.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    create_branch(&setup.node.create_client(), "unknown").rollback().await.unwrap();
}

impl Setup {
    /// Makes a `cp -al` copy of the data directory, and fills the volume.
    fn link_copy_and_fill_volume(&self) {
        let copy_path = self.node.volume.get_directory().join("copy");
        run_command(Command::new("cp").arg("-al").arg(&self.node.process.data_directory).arg(copy_path))
            .unwrap();
        self.allocate_free_space();
        fs::File::open(self.get_filler_path()).unwrap().sync_all().unwrap();
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_store_with_a_hard_linked_copy_starts_on_a_full_volume() {
    let mut setup = Setup::start(FileSystemType::Ext4, Load::new(1, 1000, 1)).await;
    setup.node.process.kill().unwrap();
    setup.link_copy_and_fill_volume();
    setup.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    commit_branches(&setup.node.create_client(), &setup.in_doubt_names[..10]).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_node_without_a_reserve_waits_for_the_space_to_copy_a_hard_linked_head() {
    let setup = Setup::start(FileSystemType::Ext4, Load::new(1, 1000, 1)).await;
    let client = setup.node.connect_fail_fast_client().await;
    // The blocks stay allocated under the new name.
    let reserve_path = setup.node.process.data_directory.join("reserve");
    setup.allocate_free_space();
    fs::rename(reserve_path, setup.node.volume.get_directory().join("taken")).unwrap();
    let head_path = setup.node.process.data_directory.join("log/head-000000000000.segment");
    let link_path = setup.node.volume.get_directory().join("link");
    fs::hard_link(head_path, &link_path).unwrap();
    let free_space = async {
        let has_failed_copy =
            async || setup.node.process.read_log_tail().contains("head-000000000000.segment");
        wait_until("the copy lacks space", has_failed_copy).await;
        let linked_bytes = fs::read(&link_path).unwrap();
        fs::remove_file(setup.get_filler_path()).unwrap();
        linked_bytes
    };
    let (result, linked_bytes) =
        tokio::join!(client.commit(create_commit(&setup.in_doubt_names[0])), free_space);
    result.unwrap();
    assert!(fs::read(&link_path).unwrap() == linked_bytes, "the other link has changed");
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_reserve_that_a_copy_made_sparse_is_allocated_again() {
    let mut node = VolumeNode::start(VOLUME_SIZE, &[]);
    let length = node.get_metric("reserve_bytes").await as u64;
    node.process.kill().unwrap();
    let path = node.process.data_directory.join("reserve");
    fs::File::create(&path).unwrap().set_len(2 * length).unwrap();
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let allocated_bytes = fs::metadata(&path).unwrap().blocks() * 512;
    assert!(length > 0 && allocated_bytes >= length, "{allocated_bytes} of {length} bytes are allocated");
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_full_btrfs_volume_is_announced_as_unsupported_and_loses_nothing() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(FileSystemType::Btrfs, Load::new(1, 1000, 1)).await;
    let client = setup.node.connect_fail_fast_client().await;
    setup.allocate_free_space();
    let mut committed_names = Vec::new();
    let commit_until_failure = async {
        for name in setup.in_doubt_names.iter().step_by(2) {
            client.commit(create_commit(name)).await.ok()?;
            committed_names.push(name.clone());
        }
        Some(())
    };
    // The node may stop, or wait for space.
    let _ = tokio::time::timeout(Duration::from_secs(5), commit_until_failure).await;
    println!("{} commits were acknowledged\n{}", committed_names.len(), setup.node.process.read_log_tail());
    setup.node.process.kill().unwrap();
    fs::remove_file(setup.get_filler_path()).unwrap();
    let client = setup.node.crash_and_restart();
    let in_doubt_names = list_in_doubt(&client).await;
    assert!(committed_names.iter().all(|name| in_doubt_names.binary_search(name).is_err()));
    let names: Vec<_> = setup.in_doubt_names.iter().step_by(2).cloned().collect();
    commit_branches(&client, &names).await;
    assert_eq!(list_in_doubt(&client).await.len(), IN_DOUBT_COUNT / 2);
    commit_branches(&client, &setup.in_doubt_names).await;
    assert_rows(&client, &get_named_rows(&setup.in_doubt_names)).await;
}

/// An open bug: see `journal/bugs/k30-copy-on-write-volume-stops-decisions.md`.
#[tokio::test]
#[ignore = "needs root"]
#[should_panic(expected = "a decision is not served")]
async fn decisions_are_served_on_a_full_btrfs_volume_with_a_snapshot() {
    let _permit = acquire_large_test_permit().await;
    let setup = Setup::start(FileSystemType::Btrfs, Load::new(1, 1000, 1)).await;
    let client = setup.node.connect_fail_fast_client().await;
    // As a snapshot does, the copy shares the blocks of the spare segments and of the reserve.
    let mut command = Command::new("cp");
    command.args(["--recursive", "--reflink=always"]).arg(setup.node.process.data_directory.join("reserve"));
    let log_entries = fs::read_dir(setup.node.process.data_directory.join("log")).unwrap();
    let segment_paths = log_entries.map(|entry| entry.unwrap().path());
    command
        .args(segment_paths.filter(|path| path.extension().is_some_and(|extension| extension == "segment")));
    let copy_directory = setup.node.volume.get_directory().join("snapshot");
    fs::create_dir(&copy_directory).unwrap();
    run_command(command.arg(copy_directory)).unwrap();
    setup.allocate_free_space();
    for name in &setup.in_doubt_names {
        let result = tokio::time::timeout(LONG_TIMEOUT, client.commit(create_commit(name))).await;
        assert!(matches!(result, Ok(Ok(_))), "a decision is not served: {result:?}");
    }
}

/// Makes each scenario a test on each supported file system.
macro_rules! define_tests {
    ($($scenario:ident,)*) => {
        define_tests!(ext4: Ext4: $($scenario)*);
        define_tests!(xfs: Xfs: $($scenario)*);
    };
    ($module:ident: $file_system_type:ident: $($scenario:ident)*) => {
        mod $module {
            $(
                #[tokio::test]
                #[ignore = "needs root"]
                async fn $scenario() {
                    super::$scenario(super::FileSystemType::$file_system_type).await;
                }
            )*
        }
    };
}

define_tests!(
    a_volume_full_of_small_rows_recovers_through_deletes,
    a_volume_full_of_the_largest_branches_recovers_through_deletes,
    a_volume_that_another_process_fills_serves_decisions_until_space_is_freed,
    a_volume_that_another_process_fills_under_load_recovers_through_deletes,
    a_volume_that_another_process_fills_under_the_largest_branches_recovers_through_deletes,
    a_process_that_keeps_writing_to_a_full_volume_blocks_no_decision_or_delete,
    a_process_that_takes_the_reserve_too_only_delays_decisions,
    a_large_prepare_that_arrives_as_the_volume_fills_blocks_no_decision,
);

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root"]
async fn a_conditional_delete_commits_after_failed_ones_have_used_their_share_of_the_reserve() {
    let node = VolumeNode::start(128 * MIB, &["--segment-size=256KiB"]);
    let setup = Setup { node, linked_volume: None, in_doubt_names: Vec::new(), load: Load::new(1, 1, 1) };
    let client = setup.node.create_client();
    try_put(&client, "row", "value").await.unwrap();
    let try_delete = async |expected_value: &str| {
        let operations = vec![check("row", Some(expected_value.into())), delete("row")];
        commit_operations(&client, operations).await
    };
    setup.allocate_free_space();
    wait_until("failing deletes are refused before their start", async || {
        let results = join_all((0..200).map(|_| try_delete("other"))).await;
        results.into_iter().all(|result| result.unwrap_err().to_string().contains("would fail now"))
    })
    .await;
    wait_until("the row is deleted", async || try_delete("value").await.is_ok()).await;
}

#[tokio::test]
async fn an_archiver_starts_beside_a_full_staging_volume() {
    let (node, directory) = (TestNode::start(), create_directory());
    let volume = PowerLossVolume::create(&directory.path().join("staging"), 16 * MIB as u64).unwrap();
    // Each directory takes an inode and a block.
    let mut results = (0..).map(|index| fs::create_dir(volume.get_directory().join(index.to_string())));
    assert_eq!(results.find_map(Result::err).unwrap().kind(), ErrorKind::StorageFull);
    let [archive_path, log_path] = ["archive", "archiver.log"].map(|name| directory.path().join(name));
    fs::create_dir(&archive_path).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["archive", "--endpoints", &node.process.get_endpoint(), "--archive"]).arg(&archive_path);
    let _archiver =
        ChildProcess::start(command.arg("--staging-directory").arg(volume.get_directory()), &log_path);
    wait_until("the archiver writes a round", async || archive_path.join("rounds").exists()).await;
}
