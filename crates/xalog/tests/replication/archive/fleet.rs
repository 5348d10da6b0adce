//! Restores of a fleet that ran under load, failovers and skewed clocks.

use std::{
    collections::BTreeMap,
    fs,
    time::{Duration, Instant, UNIX_EPOCH},
};

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{task::block_in_place, time::sleep};
use xalog_archive::Round;
use xalog_coordinator::Coordinator;
use xalog_log::StoreId;

use super::{fixture::*, load::*};
use crate::support::{delaying_proxy::start_delaying_proxy, group::TestGroup, *};

/// For `xalog restore`. A failover keeps votes in doubt for several rounds.
const FAILOVER_ARGUMENTS: &[&str] = &["--presume-abort"];

struct History {
    archive: TestArchive,
    store_ids: Vec<StoreId>,
    bookings: Bookings,
    rounds: Vec<Round>,
    failover_count: usize,
}

/// Each member's clock is wrong by up to a day. Every 2 s or so, a leader is killed or paused. The first store is a
/// single node far from the archiver, so its starts are later than the others', and cuts must advance.
async fn run_history(duration: Duration, archiver_arguments: &[&str]) -> History {
    let (archive, mut random, mut groups) = (TestArchive::create(), StdRng::seed_from_u64(1), Vec::new());
    let library_path = build_preload_library("clock_offset", archive.directory.path());
    for store_index in 0..STORE_COUNT {
        let mut group = TestGroup::create_with_spares(if store_index == 0 { 1 } else { 3 }, 0);
        for member in &mut group.members {
            member.serve_arguments.retain(|argument| !argument.starts_with("--segment-size"));
            member.serve_arguments.push("--segment-size=4MiB".into());
        }
        group.skew_clocks(&library_path, &mut random);
        group.restart_members();
        groups.push(group);
    }
    for group in &groups {
        group.wait_until_redundant().await;
    }
    let endpoints = Vec::from_iter(groups.iter().map(TestGroup::get_endpoint));
    let mut archived_endpoints = endpoints.clone();
    archived_endpoints[0] = start_delaying_proxy(endpoints[0].clone(), Duration::from_millis(20));
    let archiver = archive.start_archiver(&archived_endpoints, archiver_arguments);
    archive.wait_for_restore_point().await;
    let coordinator_directory = archive.directory.path().join("coordinator");
    let coordinator =
        Coordinator::open(&coordinator_directory, &endpoints, Default::default()).await.unwrap();
    let load = Load::start(&coordinator, &Vec::from_iter(groups.iter().map(TestGroup::create_client)));
    let (start_time, mut failover_count) = (Instant::now(), 0);
    while start_time.elapsed() < duration {
        sleep(Duration::from_millis(random.random_range(500..1500))).await;
        let group = &mut groups[random.random_range(0..STORE_COUNT)];
        let (leader, is_paused) = (group.wait_for_leader().await, random.random_bool(0.3));
        let member = &mut group.members[leader];
        if is_paused { member.pause() } else { member.kill() }.unwrap();
        sleep(Duration::from_millis(if is_paused { 1200 } else { 200 })).await;
        block_in_place(|| if is_paused { member.resume() } else { member.start() }).unwrap();
        group.wait_until_redundant().await;
        failover_count += 1;
    }
    let bookings = load.stop().await;
    archive.wait_for_restore_point().await;
    drop(archiver);
    archive.run_verify().assert_success();
    let reader = archive.open_reader();
    let rounds =
        reader.stream_rounds(reader.find_round_numbers().await.unwrap()).try_collect().await.unwrap();
    let store_ids = groups.iter().map(|group| group.members[0].read_store_id().unwrap()).collect();
    History { archive, store_ids, bookings, rounds, failover_count }
}

impl History {
    fn list_points(&self) -> Vec<&Round> {
        let is_point =
            |round: &&Round| round.restore_point.is_some_and(|point| point.round.number == round.number);
        self.rounds.iter().filter(is_point).collect()
    }

    async fn audit_restores(&self, restore_count: usize) {
        let (points, mut counts) = (self.list_points(), BTreeMap::<&str, usize>::new());
        for round in points.choose_multiple(&mut StdRng::seed_from_u64(2), restore_count) {
            self.archive.run_plan(round.unix_time_ms).assert_success();
            let plan = self.archive.read_plan();
            let mut rows = Vec::new();
            for store_id in &self.store_ids {
                let node = self.archive.start_restored_node(*store_id, FAILOVER_ARGUMENTS);
                assert_eq!(list_in_doubt(&node.create_client()).await, [""; 0]);
                rows.push(read_rows(&node.create_client()).await);
            }
            let earlier_time_ms = self.rounds[round.number as usize - 2].unix_time_ms;
            *counts.entry("bookings").or_default() +=
                audit_rows(&self.bookings, &rows, earlier_time_ms, round.unix_time_ms);
            *counts.entry("restores").or_default() += 1;
            for transaction in plan["in_doubt_transactions"].as_array().unwrap() {
                let case = match (transaction["decision"] == "commit", transaction["is_proven"] == true) {
                    (true, true) => "committed by a sibling",
                    (true, false) => "committed by all votes",
                    (false, _) => "rolled back",
                };
                *counts.entry(case).or_default() += 1;
            }
            let stores = round.stores.iter().zip(plan["stores"].as_array().unwrap());
            *counts.entry("advanced cuts").or_default() += stores
                .filter(|(store, cut)| cut["last_record"] != store.start.unwrap().position.sequence)
                .count();
        }
        println!(
            "{} attempts, {} failovers, {} points: {counts:?}",
            self.bookings.len(),
            self.failover_count,
            points.len()
        );
        assert!(counts["restores"] == restore_count && counts["bookings"] > 0, "{counts:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_to_random_times_pass_the_audit() {
    run_history(Duration::from_secs(4), &["--base-interval=1s"]).await.audit_restores(8).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes 10 minutes"]
async fn full_scale_200_restores_to_random_times_pass_the_audit() {
    run_history(Duration::from_secs(60), &["--base-interval=4s"]).await.audit_restores(200).await;
}

/// Had the site been lost just before a point's round was written, the previous point would be the latest.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes 5 minutes"]
async fn full_scale_loss_of_a_site_at_the_default_round_interval() {
    let history = run_history(Duration::from_secs(60), &["--round-interval=1s", "--base-interval=10s"]).await;
    let (points, mut losses_ms) = (history.list_points(), Vec::new());
    for pair in points.windows(2) {
        let path = format!("{}/rounds/{:012}/{:012}.round", history.archive.url, 1000, pair[1].number);
        let write_time = fs::metadata(path).unwrap().modified().unwrap().duration_since(UNIX_EPOCH).unwrap();
        history.archive.run_plan(pair[0].unix_time_ms).assert_success();
        let mut keys = Rows::new();
        for store_id in &history.store_ids {
            keys.extend(
                read_rows(
                    &history.archive.start_restored_node(*store_id, FAILOVER_ARGUMENTS).create_client(),
                )
                .await,
            );
        }
        let lost_bookings = history.bookings.iter().filter(|(key, _)| !keys.contains_key(*key));
        let first_loss_ms =
            lost_bookings.filter_map(|(_, booking)| booking.outcome.filter(|outcome| outcome.0)).min();
        let first_loss_ms = first_loss_ms.map_or(u64::MAX, |(_, report_time_ms)| report_time_ms);
        assert!(first_loss_ms >= history.rounds[pair[0].number as usize - 2].unix_time_ms);
        losses_ms.push((write_time.as_millis() as u64).saturating_sub(first_loss_ms));
    }
    losses_ms.sort_unstable();
    println!(
        "{} failovers. The oldest lost booking's age at each round, in ms: {losses_ms:?}",
        history.failover_count
    );
}
