//! Fleet snapshots of real groups, under bookings, cleaning, a branch in doubt and failovers, and the change feeds
//! that continue them.

mod support;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{
    TryStreamExt,
    future::{join_all, try_join_all},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use support::{group::TestGroup, *};
use tokio::time::{sleep, timeout};
use xalog_client::{AdminClient, ChangeFeed, Client, ClientError, Snapshot, operation};
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, TransactionError};
use xalog_proto::{ErrorCode, Scan};

const STORE_COUNT: usize = 3;
const WRITER_COUNT: usize = 8;
/// Each is the bit mask of a booking's stores.
const ROUTES: [usize; 4] = [0b011, 0b101, 0b110, 0b111];
const SNAPSHOTS_PER_FAILOVER: usize = 20;
const COORDINATOR_LIFETIME: Duration = Duration::from_secs(3);

fn list_stores(route: usize) -> impl Iterator<Item = usize> {
    (0..STORE_COUNT).filter(move |index| route & 1 << index != 0)
}

/// What the application was told. Bookings have ascending numbers.
#[derive(Default)]
struct Ledger {
    last_number: Cell<i64>,
    /// The newest acknowledged booking of each key.
    acknowledged: RefCell<BTreeMap<String, i64>>,
    rolled_back: RefCell<BTreeSet<i64>>,
}

/// On each store of its route, a booking writes its number, counts itself, and changes `total`. Those changes sum to 0.
fn build_branches(key: &str, route: usize, number: i64) -> Vec<Branch> {
    let value = [&number.to_be_bytes()[..], &[0; 500]].concat();
    let deltas = [number * (1 - i64::from(route.count_ones())), number, number];
    let build_branch = |(node_index, delta)| Branch {
        node_index,
        operations: vec![
            operation::put(key, &value[..]),
            operation::increment(format!("route/{route}/count"), 1, None, None),
            operation::increment("total", delta, None, None),
        ],
    };
    list_stores(route).zip(deltas).map(build_branch).collect()
}

/// Returns whether it has committed.
async fn run_booking(
    coordinator: &Coordinator,
    branches: Vec<Branch>,
    random: &mut SmallRng,
) -> Result<bool, TransactionError> {
    if random.random_bool(0.6) {
        return coordinator.begin().execute_and_decide(branches).await.map(|_| true);
    }
    let (prepared, _) = coordinator.begin().execute_and_prepare(branches).await?;
    if random.random_bool(0.7) {
        prepared.commit().await.map(|_| true)
    } else {
        prepared.rollback().await.map(|_| false)
    }
}

async fn run_writer(coordinator: &Coordinator, writer_index: usize, ledger: &Ledger) {
    loop {
        ledger.last_number.set(ledger.last_number.get() + 1);
        let number = ledger.last_number.get();
        let random = &mut SmallRng::seed_from_u64(number as u64);
        let route = ROUTES[random.random_range(0..ROUTES.len())];
        let key = format!("route/{route}/{writer_index}");
        match run_booking(coordinator, build_branches(&key, route, number), random).await {
            Ok(true) => _ = ledger.acknowledged.borrow_mut().insert(key, number),
            Ok(false) => _ = ledger.rolled_back.borrow_mut().insert(number),
            Err(error) => {
                ledger.rolled_back.borrow_mut().extend(error.is_rolled_back().then_some(number));
                sleep(Duration::from_millis(5)).await;
            }
        }
    }
}

/// Each coordinator ends with its bookings unfinished. Those may commit late, so the next one has other keys.
async fn run_coordinators(endpoints: &[String], ledger: &Ledger) {
    let directory = create_directory();
    for first_index in (0..4 * WRITER_COUNT).step_by(WRITER_COUNT).cycle() {
        let coordinator =
            Coordinator::open(directory.path(), endpoints, CoordinatorOptions::default()).await.unwrap();
        let writers =
            (first_index..first_index + WRITER_COUNT).map(|index| run_writer(&coordinator, index, ledger));
        timeout(COORDINATOR_LIFETIME, join_all(writers)).await.unwrap_err();
        coordinator.close().await;
    }
}

#[derive(Debug, Default, PartialEq)]
struct StoreReport {
    /// Each row's number, and whether its page is flagged.
    rows: BTreeMap<String, (i64, bool)>,
    has_flagged_page: bool,
    total: i64,
}

async fn read_store(snapshot: &Snapshot) -> Result<StoreReport, ClientError> {
    let parse_number = |value: &[u8]| value.first_chunk().copied().map_or(0, i64::from_be_bytes);
    let stalled_row = snapshot.get("stalled").await?;
    assert!(stalled_row.value.is_none() && stalled_row.has_undecided_write, "{stalled_row:?}");
    let mut report =
        StoreReport { total: parse_number(snapshot.get("total").await?.value()), ..Default::default() };
    let mut pages = snapshot.scan(Scan {
        start_key: "route/".into(),
        end_key: "route0".into(),
        limit: 16,
        ..Scan::default()
    });
    while let Some(page) = pages.try_next().await? {
        report.has_flagged_page |= page.has_undecided_write;
        for row in page.rows {
            report.rows.insert(
                String::from_utf8(row.key.into()).unwrap(),
                (parse_number(&row.value), page.has_undecided_write),
            );
        }
    }
    Ok(report)
}

fn check_reports(reports: &[StoreReport], acknowledged: &BTreeMap<String, i64>) {
    assert_eq!(reports.iter().map(|report| report.total).sum::<i64>(), 0, "{reports:?}");
    for key in reports.iter().flat_map(|report| report.rows.keys()).chain(acknowledged.keys()) {
        let mut expected_number = None;
        for report in
            list_stores(key.split('/').nth(1).unwrap().parse().unwrap()).map(|index| &reports[index])
        {
            let (number, is_flagged) = report.rows.get(key).copied().unwrap_or((0, report.has_flagged_page));
            assert_eq!(number, *expected_number.get_or_insert(number), "{key} differs: {reports:?}");
            assert!(
                is_flagged || Some(&number) >= acknowledged.get(key),
                "{key} lacks an acknowledged booking"
            );
        }
    }
}

/// `XALOG_SNAPSHOT_COUNT` runs more snapshots.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fleet_snapshots_balance_under_cleaning_failovers_and_a_branch_in_doubt() {
    let snapshot_count = std::env::var("XALOG_SNAPSHOT_COUNT").map_or(80, |count| count.parse().unwrap());
    let mut groups = join_all((0..STORE_COUNT).map(|_| TestGroup::start())).await;
    let endpoints = Vec::from_iter(groups.iter().map(TestGroup::get_endpoint));
    let clients = Vec::from_iter(
        endpoints.iter().map(|endpoint| Client::new(endpoint, build_client_options()).unwrap()),
    );
    for client in &clients {
        prepare_branch(
            client,
            "stalled",
            vec![operation::put("stalled", ""), operation::increment("total", 1, None, None)],
        )
        .await;
    }
    let (ledger, checked_count, failover_count) = (Ledger::default(), Cell::new(0), Cell::new(0));
    let (mut shown_numbers, mut error_counts, mut flagged_count) = (BTreeSet::new(), BTreeMap::new(), 0);
    let mut cleaned_segment_count = 0.0;

    let kill_leaders = async {
        for group_index in (0..STORE_COUNT).cycle() {
            let (group, due_count) =
                (&mut groups[group_index], failover_count.get() * SNAPSHOTS_PER_FAILOVER + 10);
            wait_until("a failover is due", async || checked_count.get() >= due_count).await;
            let leader = group.wait_for_leader().await;
            let admin =
                AdminClient::new(&group.members[leader].get_endpoint(), build_client_options()).unwrap();
            cleaned_segment_count +=
                admin.clean_log().await.map_or(0.0, |status| status.metrics["cleaned_segments_total"]);
            group.members[leader].restart().unwrap();
            group.wait_until_redundant().await;
            failover_count.set(failover_count.get() + 1);
        }
    };
    let check_snapshots = async {
        while checked_count.get() < snapshot_count
            || failover_count.get() < snapshot_count / SNAPSHOTS_PER_FAILOVER
        {
            let acknowledged = ledger.acknowledged.borrow().clone();
            let snapshots = Snapshot::create_for_fleet(&clients, LONG_TIMEOUT).await.unwrap();
            let read_twice = async {
                let reports = try_join_all(snapshots.iter().map(read_store)).await?;
                check_reports(&reports, &acknowledged);
                sleep(Duration::from_millis(30)).await;
                assert_eq!(try_join_all(snapshots.iter().map(read_store)).await?, reports);
                Ok::<_, ClientError>(reports)
            };
            match read_twice.await {
                Ok(reports) => {
                    let rows = reports.iter().flat_map(|report| &report.rows);
                    shown_numbers
                        .extend(rows.filter(|(key, _)| !key.ends_with("count")).map(|(_, row)| row.0));
                    flagged_count += usize::from(reports.iter().any(|report| report.has_flagged_page));
                    checked_count.set(checked_count.get() + 1);
                }
                Err(error) => {
                    assert!(
                        error.is_retryable() || error.get_code() == Some(ErrorCode::SnapshotExpired),
                        "{error}"
                    );
                    *error_counts.entry(error.get_code()).or_insert(0) += 1;
                }
            }
        }
    };
    tokio::select! {
        () = check_snapshots => {}
        () = kill_leaders => {}
        () = run_coordinators(&endpoints, &ledger) => {}
    }

    let rolled_back = ledger.rolled_back.take();
    println!(
        "{} snapshots balanced, {flagged_count} with another flag than the stalled branch's; failed reads: {error_counts:?}; \
         {} failovers; {cleaned_segment_count} cleaned segments; {} bookings, {} rolled back and {} seen",
        checked_count.get(),
        failover_count.get(),
        ledger.last_number.get(),
        rolled_back.len(),
        shown_numbers.len()
    );
    assert_eq!(
        shown_numbers.intersection(&rolled_back).next(),
        None,
        "a snapshot has shown a rolled-back booking"
    );
    assert!(cleaned_segment_count > 0.0 && !rolled_back.is_empty() && !shown_numbers.is_empty());
}

/// One store's rows in a snapshot, and after the commits of its feed.
struct RowCopy {
    store_index: usize,
    position: String,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl RowCopy {
    /// Repeats a snapshot that a failover or a one-sync branch in doubt has made unreadable.
    async fn load_fleet(clients: &[Client]) -> Vec<Self> {
        let load_store = async |(store_index, snapshot): (usize, &Snapshot)| {
            let pages: Vec<_> = snapshot.scan(Scan::default()).try_collect().await?;
            let rows =
                pages.into_iter().flat_map(|page| page.rows).map(|row| (row.key.into(), row.value.into()));
            Ok::<_, ClientError>(Self {
                store_index,
                position: snapshot.get_position().into(),
                rows: rows.collect(),
            })
        };
        loop {
            let snapshots = Snapshot::create_for_fleet(clients, LONG_TIMEOUT).await.unwrap();
            match try_join_all(snapshots.iter().enumerate().map(load_store)).await {
                Ok(copies) => return copies,
                Err(error) => assert!(
                    error.is_retryable() || error.get_code() == Some(ErrorCode::SnapshotExpired),
                    "{error}"
                ),
            }
        }
    }

    /// Applies the commits up to that of the stalled branch. A gap or a duplicate would make a route's count jump or repeat.
    async fn follow_feed(mut self, endpoint: String) -> Self {
        let mut feed =
            ChangeFeed::subscribe(&endpoint, build_client_options(), Some(&self.position), "").await.unwrap();
        let parse_counter = |value: &[u8]| i64::from_be_bytes(value.try_into().unwrap());
        while !self.rows.contains_key(&b"stalled"[..]) {
            let commit = feed.read_commit().await.unwrap();
            for change in &commit.changes {
                let old_value = self.rows.insert(change.key.clone(), change.value().into());
                if change.key.ends_with(b"/count") {
                    let expected_count = old_value.as_deref().map_or(0, parse_counter) + 1;
                    assert_eq!(
                        parse_counter(change.value()),
                        expected_count,
                        "{commit:?} from {}",
                        self.position
                    );
                }
            }
        }
        self
    }
}

/// `XALOG_FAILOVER_COUNT` runs more failovers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_of_fleet_snapshots_have_the_rows_of_the_stores_after_failovers_with_skewed_clocks() {
    const SNAPSHOTS_PER_ROUND: usize = 4;
    let failover_count = std::env::var("XALOG_FAILOVER_COUNT").map_or(3, |count| count.parse().unwrap());
    let (directory, random) = (create_directory(), &mut SmallRng::seed_from_u64(0));
    let library_path = build_preload_library("clock_offset", directory.path());
    let mut groups = Vec::from_iter((0..STORE_COUNT).map(|_| TestGroup::create(3)));
    groups.iter_mut().for_each(|group| group.skew_clocks(&library_path, random));
    join_all(groups.iter_mut().map(TestGroup::start_members)).await;
    let endpoints = Vec::from_iter(groups.iter().map(TestGroup::get_endpoint));
    let clients = Vec::from_iter(groups.iter().map(TestGroup::create_client));
    for client in &clients {
        let operations = vec![operation::put("stalled", ""), operation::increment("total", 1, None, None)];
        prepare_branch(client, "stalled", operations).await;
    }
    let (ledger, log_directory) = (Ledger::default(), directory.path().join("coordinator"));
    let open_coordinator =
        async || Coordinator::open(&log_directory, &endpoints, Default::default()).await.unwrap();
    let (mut live_consumers, mut late_copies) = (Vec::new(), Vec::new());
    for round in 0..failover_count {
        let coordinator = open_coordinator().await;
        let run_round = async {
            for _ in 0..SNAPSHOTS_PER_ROUND {
                sleep(Duration::from_millis(50)).await;
                late_copies.extend(RowCopy::load_fleet(&clients).await);
            }
            // One consumer of each round reads during the faults, from the group or from one member.
            let copy = late_copies.swap_remove(late_copies.len() - 1 - round % STORE_COUNT);
            let group = &mut groups[copy.store_index];
            let endpoint = if round % 2 == 0 {
                group.get_endpoint()
            } else {
                group.members[random.random_range(0..3)].get_endpoint()
            };
            live_consumers.push(tokio::spawn(copy.follow_feed(endpoint)));
            let leader = group.wait_for_leader().await;
            let _ = AdminClient::new(&group.members[leader].get_endpoint(), build_client_options())
                .unwrap()
                .clean_log()
                .await;
            group.members[leader].restart().unwrap();
            group.wait_until_redundant().await;
        };
        tokio::select! {
            () = run_round => {}
            _ = join_all((0..WRITER_COUNT).map(|index| run_writer(&coordinator, index, &ledger))) => {}
        }
        coordinator.close().await;
    }
    let coordinator = open_coordinator().await;
    for client in &clients {
        wait_until("only the stalled branch is in doubt", async || {
            client.recover_all().await.unwrap().branches.len() == 1
        })
        .await;
        client.commit(create_commit("stalled")).await.unwrap();
    }
    coordinator.close().await;

    let expected_copies = RowCopy::load_fleet(&clients).await;
    let showing_count = late_copies.iter().filter(|copy| copy.position.contains(['.', '_'])).count();
    let mut copies = try_join_all(live_consumers).await.unwrap();
    for copy in late_copies {
        let endpoint = endpoints[copy.store_index].clone();
        copies.push(copy.follow_feed(endpoint).await);
    }
    println!(
        "{} copies, {showing_count} with a shown branch in doubt; {} bookings",
        copies.len(),
        ledger.last_number.get()
    );
    assert!(!ledger.acknowledged.borrow().is_empty());
    for copy in copies {
        assert!(
            copy.rows == expected_copies[copy.store_index].rows,
            "the copy from {} differs",
            copy.position
        );
    }
}
