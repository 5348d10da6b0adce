//! `xalog demo`: bookings on three nodes, a failover, a crash between the two phases, recovery and an audit.

use std::{
    collections::{BTreeMap, HashSet},
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::try_join_all, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_client::{Branch, ClientOptions, find_leader_address, operation};
use xalog_coordinator::{Coordinator, CoordinatorOptions};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster, LocalNode, group::LocalGroup},
    session::{NodeSession, get_blocking_xid, list_in_doubt_xids},
};
use xalog_proto::{ErrorCode, Xid};

use super::freight::{
    BILLING_NODE, CUSTOMER_COUNT, ExpectedRows, FreightBooking, INVENTORY_NODE, NODE_NAMES, SAILING_COUNT,
    SHIPMENTS_NODE, SLOTS_PER_SAILING, build_decrement, format_customer_key, format_sailing_key,
    parse_counter,
};

const BOOKING_COUNT: usize = 2000;
/// The last of them.
const FAILOVER_BOOKING_COUNT: usize = 400;
const CONCURRENCY: usize = 8;
/// The first half get a commit decision before the crash.
const IN_DOUBT_COUNT: usize = 4;
const IN_DOUBT_SLOT_COUNT: i64 = 2;
const TIMEOUT: Duration = Duration::from_secs(20);

struct InDoubtBooking {
    booking: FreightBooking,
    xid: Xid,
    has_commit_decision: bool,
}

struct Demo<'a> {
    directory: &'a Path,
    cluster: LocalCluster,
    sessions: Vec<NodeSession>,
    expected_rows: ExpectedRows,
}

/// Keeps its files under `directory`, which must be empty. Fails at the first failed check.
pub async fn run_demo(executable: &Path, directory: &Path) -> Result<()> {
    let start_time = Instant::now();
    let mut demo = Demo::start_nodes(executable, directory).await?;
    let coordinator = demo.open_coordinator("coordinator").await?;
    demo.run_random_bookings(&coordinator).await?;
    demo.kill_leader(&coordinator).await?;
    let bookings = demo.crash_between_phases(coordinator).await?;
    demo.check_in_doubt_branches(&bookings).await?;
    demo.sell_sailing(bookings[IN_DOUBT_COUNT - 1].booking).await?;
    demo.resolve_bookings(&bookings).await?;
    demo.audit_rows().await?;
    Ok(writeln!(io::stdout(), "\nAll checks passed in {:.1} s.", start_time.elapsed().as_secs_f64())?)
}

fn list_random_bookings() -> impl Iterator<Item = FreightBooking> {
    let mut random = SmallRng::seed_from_u64(1);
    // The first sailings and customers are left for the bookings that stay in doubt.
    (0..BOOKING_COUNT).map(move |number| FreightBooking {
        number,
        sailing: random.random_range(IN_DOUBT_COUNT..SAILING_COUNT),
        customer: random.random_range(IN_DOUBT_COUNT..CUSTOMER_COUNT),
        slot_count: random.random_range(1..=4),
    })
}

fn print_step(title: &str) -> io::Result<()> {
    writeln!(io::stdout(), "\n{title}")
}

fn print_detail(text: String) -> io::Result<()> {
    writeln!(io::stdout(), "        {text}")
}

fn report_check(has_passed: bool, description: &str) -> Result<()> {
    writeln!(io::stdout(), "   {} {description}", if has_passed { "ok  " } else { "FAIL" })?;
    ensure!(has_passed, "this check failed: {description}");
    Ok(())
}

impl<'a> Demo<'a> {
    async fn start_nodes(executable: &Path, directory: &'a Path) -> Result<Self> {
        print_step("1. Start three nodes, each with its own log; shipments is a group of three members")?;
        let mut cluster = LocalCluster::start(&ClusterOptions::new(executable, directory, SHIPMENTS_NODE))?;
        let group_options = ClusterOptions::new(executable, directory, NODE_NAMES.len());
        cluster.groups.push(LocalGroup::start(&group_options, SHIPMENTS_NODE)?);
        let mut demo = Self {
            directory,
            cluster,
            sessions: Vec::new(),
            expected_rows: ExpectedRows::create_initial_rows(),
        };
        demo.connect_sessions().await?;
        for ((name, session), rows) in NODE_NAMES.iter().zip(&demo.sessions).zip(&demo.expected_rows.0) {
            session
                .commit_operations(|| {
                    rows.iter().map(|(key, value)| operation::put(&key[..], &value[..])).collect()
                })
                .await?;
            print_detail(format!("{name:<10} {}  {:3} rows", session.client.get_endpoint(), rows.len()))?;
        }
        Ok(demo)
    }

    async fn connect_sessions(&mut self) -> Result<()> {
        let endpoints = self.cluster.get_endpoints();
        self.sessions =
            try_join_all(endpoints.iter().map(|endpoint| NodeSession::connect(endpoint, TIMEOUT))).await?;
        Ok(())
    }

    async fn open_coordinator(&self, name: &str) -> Result<Coordinator> {
        // The demo repeats decisions, so the nodes must keep their outcomes.
        let options =
            CoordinatorOptions { release_interval: None, delivery_timeout: TIMEOUT, ..Default::default() };
        Ok(Coordinator::open(&self.directory.join(name), &self.cluster.get_endpoints(), options).await?)
    }

    async fn run_random_bookings(&mut self, coordinator: &Coordinator) -> Result<()> {
        let booking_count = BOOKING_COUNT - FAILOVER_BOOKING_COUNT;
        print_step(&format!(
            "2. Run {booking_count} bookings: each takes slots, charges a customer and adds a shipment"
        ))?;
        let bookings = list_random_bookings().take(booking_count);
        let start_time = Instant::now();
        let committed_count = self.run_bookings(coordinator, bookings).await?;
        print_detail(format!(
            "{committed_count} committed by two-phase commit in {:.2} s",
            start_time.elapsed().as_secs_f64()
        ))?;
        let refused_count = booking_count - committed_count;
        Ok(print_detail(format!(
            "{refused_count} found no free slots or no credit, and were rolled back on every node"
        ))?)
    }

    async fn kill_leader(&mut self, coordinator: &Coordinator) -> Result<()> {
        print_step(&format!(
            "3. Run {FAILOVER_BOOKING_COUNT} more, and kill the leader of shipments in the middle"
        ))?;
        let group = &mut self.cluster.groups[0];
        let (endpoint, leader_index) = (group.get_endpoint(), group.wait_for_redundancy()?);
        let mut leader = group.members.remove(leader_index);
        print_detail(format!(
            "kill -9 {} ({})",
            leader.get_process_id().unwrap_or_default(),
            leader.get_endpoint()
        ))?;
        let mut kill_result = Ok(());
        let bookings =
            list_random_bookings().skip(BOOKING_COUNT - FAILOVER_BOOKING_COUNT).inspect(|booking| {
                if booking.number == BOOKING_COUNT - FAILOVER_BOOKING_COUNT / 2 {
                    kill_result = leader.kill();
                }
            });
        let start_time = Instant::now();
        let committed_count = self.run_bookings(coordinator, bookings).await?;
        kill_result?;
        print_detail(format!(
            "{committed_count} committed and {} found no free slots or no credit in {:.2} s; none failed",
            FAILOVER_BOOKING_COUNT - committed_count,
            start_time.elapsed().as_secs_f64()
        ))?;
        let successor = find_leader_address(&endpoint, &ClientOptions::default()).await?;
        report_check(
            successor != leader.get_endpoint(),
            &format!("failed over: {successor} leads, without an operator"),
        )?;
        leader.start()?;
        let group = &mut self.cluster.groups[0];
        group.members.insert(leader_index, leader);
        group.wait_for_redundancy()?;
        Ok(print_detail("the killed member has restarted and caught up".into())?)
    }

    /// Returns the number that committed. The others failed a counter's bound.
    async fn run_bookings(
        &mut self,
        coordinator: &Coordinator,
        bookings: impl Iterator<Item = FreightBooking>,
    ) -> Result<usize> {
        let run_booking = |booking: FreightBooking| async move {
            let outcome = coordinator
                .run_with_retries(|transaction| transaction.execute_and_commit(booking.build_branches()));
            (booking, outcome.await.result)
        };
        let mut committed_count = 0;
        let mut outcomes = stream::iter(bookings).map(run_booking).buffer_unordered(CONCURRENCY);
        while let Some((booking, result)) = outcomes.next().await {
            if !result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::ConditionFailed)) {
                result?;
                self.expected_rows.apply_booking(&booking);
                committed_count += 1;
            }
        }
        Ok(committed_count)
    }

    async fn crash_between_phases(&mut self, coordinator: Coordinator) -> Result<Vec<InDoubtBooking>> {
        print_step(&format!(
            "4. Prepare {IN_DOUBT_COUNT} more bookings, then crash before any node hears a decision"
        ))?;
        let (mut bookings, mut decided_transactions) = (Vec::new(), Vec::new());
        for index in 0..IN_DOUBT_COUNT {
            let booking = FreightBooking {
                number: BOOKING_COUNT + index,
                sailing: index,
                customer: index,
                slot_count: IN_DOUBT_SLOT_COUNT,
            };
            let (prepared, _) = coordinator.begin().execute_and_prepare(booking.build_branches()).await?;
            let (xid, has_commit_decision) = (prepared.get_xid(), index < IN_DOUBT_COUNT / 2);
            let state = if has_commit_decision {
                decided_transactions.push(prepared.log_commit().await?);
                "prepared; the coordinator has logged its commit"
            } else {
                prepared.leave_undecided();
                "prepared; undecided"
            };
            print_detail(format!("booking {}: {state}", booking.number))?;
            bookings.push(InDoubtBooking { booking, xid, has_commit_decision });
        }
        coordinator.close().await;
        let node = &mut self.cluster.nodes[BILLING_NODE];
        print_detail(format!(
            "stop the coordinator; kill -9 {} (billing)",
            node.get_process_id().unwrap_or_default()
        ))?;
        node.kill()?;
        Ok(bookings)
    }

    async fn check_in_doubt_branches(&mut self, bookings: &[InDoubtBooking]) -> Result<()> {
        print_step("5. Restart billing")?;
        let start_time = Instant::now();
        self.cluster.nodes[BILLING_NODE].start()?;
        self.connect_sessions().await?;
        let billing = &self.sessions[BILLING_NODE];
        let listed_xids = list_in_doubt_xids(&billing.client).await?;
        print_detail(format!("Recover answers {} ms after the start:", start_time.elapsed().as_millis()))?;
        let mut lines: Vec<String> = listed_xids.iter().map(|xid| format!("  {xid}")).collect();
        lines.sort();
        lines.into_iter().try_for_each(print_detail)?;
        let expected_xids: HashSet<Xid> = bookings.iter().map(|booking| booking.xid.clone()).collect();
        report_check(listed_xids == expected_xids, "listed: exactly the prepared branches are in doubt")?;
        let (mut are_locked, mut are_invisible) = (true, true);
        for InDoubtBooking { booking, xid, .. } in bookings {
            for key in [format_customer_key(booking.customer), booking.format_invoice_key()] {
                are_locked &= get_blocking_xid(&billing.probe_write(key.clone().into()).await) == Some(xid);
                are_invisible &= get_blocking_xid(&billing.probe_read(key.into()).await) == Some(xid);
            }
        }
        report_check(are_locked, "locked: a delete of their keys is refused, naming the branch")?;
        report_check(are_invisible, "invisible: a read of their keys is refused too")?;
        let other_key = format_customer_key(IN_DOUBT_COUNT).into_bytes();
        let is_available = billing.probe_write(other_key.clone()).await.is_ok()
            && billing.probe_read(other_key.clone()).await?.as_ref()
                == self.expected_rows.0[BILLING_NODE].get(&other_key);
        report_check(is_available, "available: another customer's row can be locked and read at once")
    }

    async fn sell_sailing(&mut self, in_doubt_booking: FreightBooking) -> Result<()> {
        let FreightBooking { number, sailing, slot_count: held_count, .. } = in_doubt_booking;
        print_step(&format!(
            "6. Sell sailing {sailing} through a second coordinator, while booking {number} holds {held_count} of its {SLOTS_PER_SAILING} slots"
        ))?;
        let free_count = (SLOTS_PER_SAILING - held_count) as usize;
        // The bookings in doubt hold these customers' credit too.
        let bookings = (0..free_count).map(|index| FreightBooking {
            number: BOOKING_COUNT + IN_DOUBT_COUNT + index,
            sailing,
            customer: index % IN_DOUBT_COUNT,
            slot_count: 1,
        });
        let coordinator = self.open_coordinator("second-coordinator").await?;
        let sold_count = self.run_bookings(&coordinator, bookings).await?;
        coordinator.close().await;
        report_check(
            sold_count == free_count,
            &format!("still selling: the other {free_count} slots are sold"),
        )?;
        report_check(
            self.probe_slots(sailing, held_count).await == Err(Some(ErrorCode::LockConflict)),
            &format!("never oversold: a request for the last {held_count} gets a retryable refusal"),
        )?;
        report_check(
            self.probe_slots(sailing, held_count + 1).await == Err(Some(ErrorCode::ConditionFailed)),
            &format!("sold out: a request for {} fails, whatever the decision will be", held_count + 1),
        )
    }

    async fn probe_slots(&self, sailing: usize, slot_count: i64) -> Result<(), Option<ErrorCode>> {
        let decrement = build_decrement(format_sailing_key(sailing), slot_count);
        self.sessions[INVENTORY_NODE].probe_operation(decrement).await.map_err(|error| error.get_code())
    }

    async fn resolve_bookings(&mut self, bookings: &[InDoubtBooking]) -> Result<()> {
        print_step("7. Restart the coordinator: it commits what its log says and rolls back the rest")?;
        let coordinator = self.open_coordinator("coordinator").await?;
        let report = coordinator.recover(TIMEOUT).await;
        coordinator.close().await;
        let (committed_count, rolled_back_count) =
            (report.committed_branch_count, report.rolled_back_branch_count);
        print_detail(format!("{committed_count} branches committed, {rolled_back_count} rolled back"))?;
        let listings =
            try_join_all(self.sessions.iter().map(|session| list_in_doubt_xids(&session.client))).await?;
        report_check(
            report.is_complete() && listings.iter().all(HashSet::is_empty),
            "no node has a branch in doubt",
        )?;
        let (mut are_final, mut are_slots_free) = (true, true);
        for InDoubtBooking { booking, xid, has_commit_decision } in bookings {
            let branch = Branch::new(&self.sessions[BILLING_NODE].client, xid.clone());
            let (commit, rollback) = (branch.commit().await.map(drop), branch.rollback().await.map(drop));
            let (repeated, conflicting) =
                if *has_commit_decision { (commit, rollback) } else { (rollback, commit) };
            are_final &= repeated.is_ok()
                && conflicting.is_err_and(|error| error.get_code() == Some(ErrorCode::AlreadyDecided));
            if *has_commit_decision {
                self.expected_rows.apply_booking(booking);
            } else {
                are_slots_free &= self.probe_slots(booking.sailing, booking.slot_count).await.is_ok();
            }
        }
        report_check(are_slots_free, "the slots of the rolled-back bookings can be sold again")?;
        report_check(are_final, "a repeated decision succeeds, and a conflicting one is refused")
    }

    async fn audit_rows(&mut self) -> Result<()> {
        print_step("8. kill -9 every node, restart them, and audit every row")?;
        self.cluster.list_processes().try_for_each(LocalNode::kill)?;
        self.cluster.list_processes().try_for_each(LocalNode::start)?;
        self.connect_sessions().await?;
        for ((name, session), expected_rows) in
            NODE_NAMES.iter().zip(&self.sessions).zip(&self.expected_rows.0)
        {
            let (mut scan, mut rows) = (session.scan_range(Vec::new(), vec![u8::MAX]), BTreeMap::new());
            while let Some(page) = scan.read_page().await? {
                rows.extend(page.into_iter().map(|row| (row.key.to_vec(), row.value.to_vec())));
            }
            report_check(
                rows == *expected_rows,
                &format!("{name}: all {} rows match the committed bookings", rows.len()),
            )?;
        }
        let free_counts = self.expected_rows.0[INVENTORY_NODE].values().map(|value| parse_counter(value));
        report_check(free_counts.min() >= Some(0), "no sailing is oversold")
    }
}
