//! A real 1 GiB volume that fills up, under a node with default options.

use std::{
    cell::{Cell, RefCell},
    fs,
    io::{ErrorKind, Seek, SeekFrom, Write},
    path::PathBuf,
    process::Command,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::fs::FallocateFlags;
use xalog_client::{Client, operation::*};
use xalog_proto::ErrorCode;

use crate::{fixture::*, support::*};

const VOLUME_SIZE: usize = 1024 * MIB;
const IN_DOUBT_COUNT: usize = 6000;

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
    in_doubt_names: Vec<String>,
    load: Load,
}

impl Setup {
    async fn start(load: Load) -> Self {
        let (node, in_doubt_names) =
            (VolumeNode::start(VOLUME_SIZE, &[]), create_names("held", IN_DOUBT_COUNT));
        prepare_named_branches(&node.create_client(), &in_doubt_names).await;
        Self { node, in_doubt_names, load }
    }

    fn get_filler_path(&self) -> PathBuf {
        self.node.volume.get_directory().join("filler")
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
        let result = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, VOLUME_SIZE as u64);
        assert_eq!(result, Err(rustix::io::Errno::NOSPC));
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
        wait_until("new values are accepted", async || {
            match try_put(&client, "new", vec![1; 8 * MIB]).await {
                Ok(()) => true,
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

async fn fill_with_own_load(load: Load, min_usable_percent: usize) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(load).await;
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

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_full_of_small_rows_recovers_through_deletes() {
    fill_with_own_load(Load::new(200, 500, 16), 60).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_full_of_the_largest_branches_recovers_through_deletes() {
    fill_with_own_load(Load::new(8, 8 * MIB, 3), 60).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_that_another_process_fills_serves_decisions_until_space_is_freed() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(Load::new(1, 1000, 1)).await;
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

async fn fill_during_load(load: Load) {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(load).await;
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

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_that_another_process_fills_under_load_recovers_through_deletes() {
    fill_during_load(Load::new(20, 4000, 32)).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_volume_that_another_process_fills_under_the_largest_branches_recovers_through_deletes() {
    fill_during_load(Load::new(8, 8 * MIB, 3)).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_process_that_keeps_writing_to_a_full_volume_blocks_no_decision_or_delete() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(Load::new(200, 500, 16)).await;
    let mut file = fs::File::create(setup.get_filler_path()).unwrap();
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, VOLUME_SIZE as u64 / 2).unwrap();
    let client = setup.node.create_client();
    setup.load.run_until_refused(&client).await;
    setup.fill_volume().await;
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
    fs::remove_file(setup.get_filler_path()).unwrap();
    setup.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_process_that_takes_the_reserve_too_only_delays_decisions() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(Load::new(1, 1000, 1)).await;
    setup.node.process.kill().unwrap();
    fs::remove_file(setup.node.process.data_directory.join("reserve")).unwrap();
    setup.allocate_free_space();
    let client = setup.node.crash_and_restart();
    assert_eq!(list_in_doubt(&client).await, setup.in_doubt_names);
    let decided_count = Cell::new(0);
    let free_space_after_stall = async {
        // Now and then the cleaner frees segments in time, and every decision is made without a stall.
        wait_until("the spare segments are used up, or every branch is decided", async || {
            let previous_count = decided_count.get();
            tokio::time::sleep(Duration::from_secs(2)).await;
            (1000..=IN_DOUBT_COUNT).contains(&previous_count) && decided_count.get() == previous_count
        })
        .await;
        fs::remove_file(setup.get_filler_path()).unwrap();
    };
    tokio::join!(setup.decide_branches(&client, &decided_count), free_space_after_stall);
    setup.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_large_prepare_that_arrives_as_the_volume_fills_blocks_no_decision() {
    let _permit = acquire_large_test_permit().await;
    let mut setup = Setup::start(Load::new(1, 1000, 1)).await;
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
