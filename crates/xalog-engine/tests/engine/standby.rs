//! A promoted standby must equal an ordinary recovery of the same files.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, RecoveryReport, Standby, replication::StorePin};
use xalog_log::{FollowerLog, PinHolder, SegmentId, SegmentPin};
use xalog_platform::{
    Environment,
    simulated_disk::{IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::{Completion, GetBranchRequest, Operation, Request};

use crate::support::*;

const LOG_DIRECTORY: &str = "/data/log";
const INDEX_DIRECTORY: &str = "/data/index";
/// Simulated time, in which the standby reaches the tip.
const SETTLING_TIME: Duration = Duration::from_millis(120);
const KEY_COUNT: u32 = 200;
const COUNTER_COUNT: u32 = 3;

/// A leader under random work, and a follower that gets its batches and checkpoints.
struct Pair {
    leader: TestNode,
    options: EngineOptions,
    disk: Arc<SimulatedDisk>,
    scheduler: Arc<SimulatedScheduler>,
    environment: Environment,
    log: FollowerLog,
    standby: Standby,
    /// Keeps the batches that the follower lacks.
    pin: SegmentPin,
    random: SmallRng,
    branch_count: usize,
    prepared_names: Vec<String>,
}

impl Pair {
    async fn create(seed: u64, options: EngineOptions) -> Self {
        let leader = TestNode::create(options.clone());
        leader.engine.write_checkpoint().await.unwrap();
        let disk = Arc::new(leader.disk.fork(seed));
        disk.crash_process();
        let scheduler = SimulatedScheduler::new(seed);
        let environment = scheduler.create_environment(&disk);
        let log = FollowerLog::open(&environment, Path::new(LOG_DIRECTORY), None).unwrap();
        let standby = Standby::start(environment.clone(), Path::new(DATA_DIRECTORY), options.clone());
        standby.report_installation(&log);
        let (pin, random) = (
            SegmentPin::new(leader.engine.get_log().get_directory(), PinHolder::Follower),
            SmallRng::seed_from_u64(seed),
        );
        Self {
            leader,
            options,
            disk,
            scheduler,
            environment,
            log,
            standby,
            pin,
            random,
            branch_count: 0,
            prepared_names: Vec::new(),
        }
    }

    fn create_operation(&mut self) -> Operation {
        let key_number = self.random.random_range(0..KEY_COUNT);
        let key = format!("key-{key_number:03}");
        let row_key = format!("row-{}", key_number % COUNTER_COUNT);
        match self.random.random_range(0..13) {
            10 if self.prepared_names.len() < 4 => put(&row_key, encode_fields(&[20, 20, 7])),
            10.. => {
                let add = add_field(8 * self.random.random_range(0..2), self.random.random_range(-5..8));
                update(&row_key, [check_field(16, 7), add])
            }
            0 => get(&key),
            1 => delete(&key),
            2 => scan(&key, &format!("key-{:03}", key_number + 3), 10),
            3..6 => {
                increment(&format!("counter-{}", key_number % COUNTER_COUNT), self.random.random_range(-5..8))
            }
            _ => put(&key, vec![self.branch_count as u8; self.random.random_range(1..3000)]),
        }
    }

    /// Many requests are refused, which is logged too.
    async fn run_request(&mut self) {
        if self.random.random_range(0..20) < self.prepared_names.len() {
            // The oldest stay in doubt for long enough to be relocated.
            let index =
                self.random.random_range(0..self.prepared_names.len() * 4).min(self.prepared_names.len() - 1);
            let name = self.prepared_names.remove(index);
            match self.random.random_range(0..8) {
                0 => drop(self.leader.roll_back(&name, Some("a reason")).await.unwrap()),
                1 => drop(self.leader.roll_back(&name, None).await.unwrap()),
                _ => drop(self.leader.commit(&name).await.unwrap()),
            }
            return;
        }
        let name = format_branch_name(self.branch_count);
        self.branch_count += 1;
        let operations = (0..self.random.random_range(1..4)).map(|_| self.create_operation()).collect();
        let completion = if self.random.random() { Completion::Prepare } else { Completion::Commit };
        let result = self.leader.start(&name, operations, completion).await;
        if result.is_ok_and(|response| response.state() == xalog_proto::BranchState::Prepared) {
            self.prepared_names.push(name);
        } else if self.random.random_ratio(1, 10) {
            self.leader.release(&name, &format_branch_name(self.branch_count)).await.unwrap();
        }
    }

    fn send_batches(&mut self) {
        let source = self.leader.engine.get_log();
        while let Some(tip) = self.log.get_tip().filter(|tip| *tip < source.get_tip()) {
            let batches = source.read_batches(tip.next_batch, source.get_tip().next_batch, 16 << 10).unwrap();
            self.log.append_batches(&batches, self.options.segment_size).unwrap().unwrap();
            self.standby.report_append(&self.log);
        }
        self.pin = SegmentPin::new(source.get_directory(), PinHolder::Follower);
    }

    async fn stage_checkpoint(&mut self) -> StorePin {
        sleep(SETTLING_TIME).await;
        self.send_batches();
        let pin = self.leader.engine.pin_store(PinHolder::Follower).unwrap().unwrap();
        self.standby.stage_checkpoint(pin.checkpoint.as_ref().unwrap());
        pin
    }

    /// No simulated time may have passed since `pin` was taken.
    fn install_checkpoint(&mut self, pin: &StorePin) {
        let copy_file = |path: PathBuf| self.disk.write_file(&path, &self.leader.disk.read_file(&path));
        self.disk.list_files(INDEX_DIRECTORY).iter().for_each(|path| self.disk.delete_file(path));
        self.leader.disk.list_files(INDEX_DIRECTORY).into_iter().for_each(copy_file);
        let (directory, mut manifest) = (self.log.get_directory(), pin.segments.get_manifest().clone());
        let own_manifest = directory.get_manifest();
        manifest.next_head_number = self.log.get_tip().unwrap().last_batch.segment.get_number() + 1;
        let mut lengths = BTreeMap::new();
        for (&segment, &length) in &manifest.segments {
            if let Some(own_length) = own_manifest.segments.get(&segment) {
                lengths.insert(segment, *own_length);
            } else if !segment.is_head() {
                copy_file(directory.get_segment_path(segment));
                lengths.insert(segment, length);
            }
        }
        directory.adopt_manifest(&manifest, lengths).unwrap();
        self.standby.report_installation(&self.log);
    }

    async fn run_random_work(&mut self, step_count: usize) {
        for _ in 0..step_count {
            match self.random.random_range(0..100) {
                0 => self.leader.engine.clean_log().await.unwrap(),
                1 => self.leader.engine.write_checkpoint().await.unwrap(),
                2 => drop(self.stage_checkpoint().await),
                3..6 => {
                    let pin = self.stage_checkpoint().await;
                    self.install_checkpoint(&pin);
                }
                6..20 => self.send_batches(),
                20..30 => sleep(Duration::from_millis(3)).await,
                _ => self.run_request().await,
            }
        }
    }

    /// Returns the promotion's report, and the number of reads that it made.
    async fn compare_promotion_with_recovery(mut self) -> (RecoveryReport, u64) {
        self.send_batches();
        let incarnation = Some(self.leader.engine.get_status().incarnation + (1 << 32));
        let options = EngineOptions { is_cleaner_enabled: false, incarnation, ..self.options };
        let copy = Arc::new(self.disk.fork(1));
        copy.crash_process();
        let recovered = TestNode::open(copy, options.clone());

        // The timing of merges would determine the tables of the compared checkpoints.
        let _holds = [&self.scheduler, &recovered.scheduler]
            .map(|scheduler| scheduler.hold_point("compaction.before_step"));

        let initial_read_count = self.disk.get_operation_count(Some(IoKind::Read));
        let (promotion, progress) =
            (Some(self.standby.stop_for_promotion(self.log)), RecoveryProgress::default());
        let mut promoted = recovered.clone();
        promoted.engine =
            Engine::open_promoted(self.environment, Path::new(DATA_DIRECTORY), options, &progress, promotion)
                .unwrap();
        let read_count = self.disk.get_operation_count(Some(IoKind::Read)) - initial_read_count;
        promoted.disk = self.disk;

        let listed_count = promoted.recover(1000, Vec::new()).await.branches.len();
        assert_eq!(listed_count, self.prepared_names.len());
        let describe = |node| describe_node(node, self.branch_count, &self.prepared_names);
        let (actual_lines, expected_lines) = tokio::join!(describe(&promoted), describe(&recovered));
        assert_eq!(actual_lines.len(), expected_lines.len());
        for (actual, expected) in actual_lines.iter().zip(&expected_lines) {
            assert_eq!(actual, expected);
        }
        let report = promoted.engine.get_status().recovery;
        assert_eq!(report.replayed_bytes, recovered.engine.get_status().recovery.replayed_bytes);
        for node in [promoted, recovered, self.leader] {
            node.engine.close().await;
        }
        (report, read_count)
    }
}

fn format_branch_name(number: usize) -> String {
    format!("branch-{number:05}")
}

/// Lists the locks, segment liveness, outcomes and reservations, and the rows once `prepared_names` commit.
async fn describe_node(node: &TestNode, branch_count: usize, prepared_names: &[String]) -> Vec<String> {
    let branches = node.engine.list_branches(1000, 1000).into_iter();
    let mut lines: Vec<String> = branches
        .map(|branch| format!("{:?}", (branch.xid, branch.state, branch.heuristic_reason, branch.locks)))
        .collect();
    lines.sort();
    // It has each segment's live bytes, each table's checksum, the released ranges, and the prepared
    // branches with their locations and counters.
    node.engine.write_checkpoint().await.unwrap();
    lines.push(format!("checkpoint {:?}", node.disk.read_file("/data/index/checkpoint")));
    lines.push(format!("branch memory {}", node.engine.get_status().branch_memory_bytes));
    for number in 0..branch_count {
        let request = Request::GetBranch(GetBranchRequest { xid: to_xid(&format_branch_name(number)) });
        lines.push(format!("{number}: {:?}", node.engine.handle_durably(request, &"test".into()).await));
    }
    for key in (0..COUNTER_COUNT).map(|number| format!("counter-{number}")) {
        for delta in 1..400 {
            let name = format!("probe-{key}-{delta}");
            let result = node.start(&name, vec![increment(&key, -delta)], Completion::Unspecified).await;
            lines.push(format!("{name}: {:?}", result.as_ref().map(drop).map_err(|error| error.code())));
            node.roll_back(&name, None).await.unwrap();
            if result.is_err_and(|error| !error.retryable) {
                break;
            }
        }
    }
    for name in prepared_names {
        node.commit(name).await.unwrap();
    }
    lines.extend(node.read(scan("", "", 1000)).await.unwrap().rows.iter().map(|row| format!("{row:?}")));
    lines
}

#[tokio::test(start_paused = true)]
async fn a_promoted_standby_equals_a_recovery() {
    let (mut cleaned_segment_count, mut partial_count) = (0, 0);
    for seed in 0..24 {
        println!("seed {seed}");
        let mut pair = Pair::create(seed, get_small_options()).await;
        pair.run_random_work(300 + 20 * seed as usize).await;
        // Promotion comes just before an installation, just after one, or at a random moment.
        if seed % 4 < 2 {
            // Staging advances the replay of the installed checkpoint by only one step.
            pair.send_batches();
            let pin = pair.stage_checkpoint().await;
            if seed % 4 == 0 {
                pair.install_checkpoint(&pin);
            }
        }
        cleaned_segment_count += pair.leader.engine.get_status().cleaned_segment_count;
        let (report, _) = pair.compare_promotion_with_recovery().await;
        assert!(report.standby_bytes > 0, "{report:?}");
        assert!(seed % 4 >= 2 || report.standby_bytes == report.replayed_bytes, "{report:?}");
        partial_count += usize::from(report.standby_bytes < report.replayed_bytes);
    }
    assert!(cleaned_segment_count > 100 && partial_count > 2, "{cleaned_segment_count}, {partial_count}");
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_stages_a_checkpoint_with_an_unreplayed_log_equals_a_recovery() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut pair = Pair::create(seed, get_small_options()).await;
        pair.run_random_work(300 + 20 * seed as usize).await;
        let pin = pair.stage_checkpoint().await;
        if seed % 2 == 0 {
            pair.install_checkpoint(&pin);
        }
        drop(pin);
        pair.compare_promotion_with_recovery().await;
    }
}

/// Returns a pair whose follower has only the empty store's checkpoint, and a tail of many segments.
async fn create_pair_with_long_tail(options: EngineOptions) -> Pair {
    let mut pair = Pair::create(1, options).await;
    for number in 0..100 {
        let operations = (0..100).map(|index| put(&format!("{number:050}-{index:050}"), "value")).collect();
        pair.leader.start(&format!("load-{number}"), operations, Completion::Commit).await.unwrap();
        pair.send_batches();
    }
    sleep(SETTLING_TIME).await;
    pair
}

#[tokio::test(start_paused = true)]
async fn promotion_reads_only_the_checkpoint() {
    let (report, read_count) =
        create_pair_with_long_tail(get_small_options()).await.compare_promotion_with_recovery().await;
    assert!(report.standby_bytes > 1 << 20, "{report:?}");
    assert_eq!(read_count, 1);
}

#[tokio::test(start_paused = true)]
async fn promotion_replays_what_exceeds_the_memory_limit_of_a_standby() {
    let options = EngineOptions { checkpoint_memtable_bytes: 200 << 10, ..get_small_options() };
    let (report, _) = create_pair_with_long_tail(options).await.compare_promotion_with_recovery().await;
    assert!((1..report.replayed_bytes * 2 / 3).contains(&report.standby_bytes), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn promotion_rebuilds_a_lost_index_from_a_cleaned_log() {
    let mut pair = Pair::create(1, get_small_options()).await;
    pair.run_random_work(600).await;
    assert!(!pair.log.get_directory().get_manifest().segments.contains_key(&SegmentId::from_head_number(0)));
    delete_index(&pair.disk);
    assert!(pair.compare_promotion_with_recovery().await.0.was_rebuilt);
}

#[tokio::test(start_paused = true)]
async fn a_standby_forgets_a_discarded_tail() {
    let mut pair = Pair::create(1, get_small_options()).await;
    let old_disk = pair.disk.fork(1);
    pair.leader.start("discarded", vec![put("key", "value")], Completion::Prepare).await.unwrap();
    pair.send_batches();
    sleep(SETTLING_TIME).await;

    drop(pair.log);
    for path in old_disk.list_files(LOG_DIRECTORY) {
        pair.disk.write_file(&path, &old_disk.read_file(&path));
    }
    pair.log = FollowerLog::open(&pair.environment, Path::new(LOG_DIRECTORY), None).unwrap();
    pair.standby.report_installation(&pair.log);
    old_disk.crash_process();
    pair.leader = TestNode::open(Arc::new(old_disk), get_small_options());
    let (report, _) = pair.compare_promotion_with_recovery().await;
    assert_eq!(report.standby_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_damaged_after_its_tip_was_compared_is_not_cut() {
    for case in ["damaged checkpoint", "missing checkpoint", "restart"] {
        let mut pair = Pair::create(1, get_small_options()).await;
        sleep(SETTLING_TIME).await;
        pair.leader.start("confirmed", vec![put("key", "value")], Completion::Prepare).await.unwrap();
        pair.send_batches();
        let Pair { environment, standby, log, mut options, disk, .. } = pair;
        let tip = log.get_tip().unwrap();
        disk.flip_bit(
            log.get_directory().get_segment_path(tip.last_batch.segment),
            tip.last_batch.offset.into(),
            0,
        );
        let mut promotion = Some(standby.stop_for_promotion(log));
        if case != "restart" {
            let copies =
                disk.list_files("/data/index").into_iter().filter(|path| path.ends_with("checkpoint.copy"));
            copies.for_each(|path| disk.delete_file(path));
        }
        match case {
            "damaged checkpoint" => disk.flip_bit("/data/index/checkpoint", 20, 0),
            "missing checkpoint" => disk.delete_file("/data/index/checkpoint"),
            _ => (promotion, options.agreed_sequence) = (None, tip.sequence),
        }
        let progress = RecoveryProgress::default();
        let error =
            Engine::open_promoted(environment, Path::new(DATA_DIRECTORY), options, &progress, promotion)
                .err();
        assert!(
            error.as_ref().is_some_and(|error| error.to_string().contains("corruption in")),
            "{case}: {error:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_tail_delays_no_branch_until_the_first_checkpoint() {
    let Pair { scheduler, environment, standby, log, options, mut leader, .. } =
        create_pair_with_long_tail(get_small_options()).await;
    let _hold = scheduler.hold_point("checkpoint.before_cut");
    let (promotion, progress) = (Some(standby.stop_for_promotion(log)), RecoveryProgress::default());
    leader.engine =
        Engine::open_promoted(environment, Path::new(DATA_DIRECTORY), options, &progress, promotion).unwrap();
    sleep(SETTLING_TIME).await;
    leader.start("new", vec![put("key", "value")], Completion::Commit).await.unwrap();
    let status = leader.engine.get_status();
    assert_eq!((status.checkpoint_count, status.is_throttled), (0, false));
}
