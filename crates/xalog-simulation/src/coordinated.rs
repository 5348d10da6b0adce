//! Marked transactions on three nodes. Their owner and two resolvers pause and crash, the decision log
//! returns old or not at all, nodes lose power, and an operator decides branches.
//!
//! In the end the owner is gone for good. The resolvers must then free every key, and each booking must
//! be on all of its nodes or on none, as its caller was told.
//!
//! In half of the runs the owner issues ordered IDs, and renames some bookings for a transaction manager. Their
//! outcomes may expire within a second, and then a branch may stay in doubt if a sibling answers that it has expired.

mod change_feed;
mod manager;
mod network;
mod owner;
mod snapshots;

use std::{cell::RefCell, ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use manager::Manager;
use network::{Cluster, Link, NODE_COUNT};
use owner::{Booking, Owner};
use rand::Rng;
use snapshots::SnapshotReader;
use tokio::time::{sleep, timeout};
use xalog_coordinator::{Decision, StoreKey, one_sync::OneSyncTransaction, resolver::run_resolver};
use xalog_log::HistoryRetention;
use xalog_platform::simulated_scheduler::build_runtime;
use xalog_proto::{ErrorCode, ForgetRequest, Request, Response, Xid};

use crate::{World, catch_task_panics, requests::*};

const FAULT_COUNT: u64 = 60;
const MAX_FAULT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DOWNTIME: Duration = Duration::from_millis(30);
const MAX_PAUSE: Duration = Duration::from_millis(300);
const MAX_PROCESS_LIFETIME: Duration = Duration::from_secs(2);
/// Far shorter than the default, so that resolvers race with a live owner.
const MAX_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(60);
const ORDERED_ID_RETENTIONS: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(300);
/// Long enough for the last outcomes of a dead owner to expire.
const MAX_TIME_WITHOUT_RESOLVER: Duration = Duration::from_secs(3);
/// From the last fault until every key is free.
const MAX_RESOLUTION_TIME: Duration = Duration::from_secs(3);

struct Run {
    cluster: Arc<Cluster>,
    owner: Owner,
    resolver_links: [Link; 2],
    /// These branches alone may differ from their transactions.
    heuristic_branches: RefCell<Vec<(StoreKey, Xid)>>,
}

impl World {
    /// The error is a violation.
    pub fn run_coordinated_schedules(&mut self) -> Result<()> {
        catch_task_panics(|| {
            build_runtime().block_on(async {
                let mut options = self.options.clone();
                if self.random.random_bool(0.7) {
                    options.ordered_id_retention = self.random.random_range(ORDERED_ID_RETENTIONS);
                }
                if self.reads_snapshots {
                    options.history_retention = HistoryRetention { max_age: Duration::MAX, max_bytes: u64::MAX };
                }
                let manager = self.random.random_bool(0.5).then(Manager::default);
                let cluster = Cluster::start(self.random.random(), options, self.delays, self.is_traced)?;
                let run = Run {
                    owner: Owner {
                        link: Link::new(&cluster),
                        manager,
                        counts_bookings: self.reads_snapshots,
                        bookings: RefCell::default(),
                        decision_log: RefCell::default(),
                    },
                    resolver_links: [Link::new(&cluster), Link::new(&cluster)],
                    heuristic_branches: RefCell::default(),
                    cluster,
                };
                let result = tokio::select! {
                    biased;
                    result = run.check_schedule() => result,
                    _ = join_all(run.resolver_links.iter().map(restart_resolver)) => bail!("the resolvers have ended"),
                };
                self.coverage.merge_counts(&run.cluster.coverage.lock());
                self.coverage.add_count("total", "crash schedules", FAULT_COUNT);
                self.coverage.add_count("total", "seeds", 1);
                result
            })
        })?
    }
}

async fn restart_resolver(link: &Link) {
    let cluster = &link.cluster;
    let report_decision =
        |_: &Xid, decision: Decision| cluster.count_event(&format!("a resolver finds {decision}"));
    loop {
        let resolver =
            run_resolver(link, cluster.choose_duration(MAX_TAKEOVER_TIMEOUT), None, &report_decision);
        let _ = timeout(cluster.choose_duration(MAX_PROCESS_LIFETIME), resolver).await;
    }
}

impl Run {
    async fn check_schedule(&self) -> Result<()> {
        let (bookings, heuristic_branches) = (&self.owner.bookings, &self.heuristic_branches);
        let reader = SnapshotReader {
            link: Link::new(&self.cluster),
            bookings,
            heuristic_branches,
            loaded_copy: RefCell::default(),
        };
        tokio::select! {
            biased;
            result = self.inject_faults() => result?,
            result = reader.check_snapshots(), if self.owner.counts_bookings => match result? {},
            result = reader.check_feeds(), if self.owner.counts_bookings => match result? {},
            () = self.restart_owner() => {}
        }
        *self.cluster.fault_probability.lock() = 0.0;
        if let Some(manager) = &self.owner.manager {
            let resolver_pause = self.cluster.choose_duration(MAX_TIME_WITHOUT_RESOLVER);
            self.resolver_links.iter().for_each(|link| link.pause_process(resolver_pause));
            timeout(MAX_RESOLUTION_TIME, manager.recover_bookings(&self.owner.link)).await?;
            sleep(resolver_pause).await;
        }
        sleep(MAX_RESOLUTION_TIME).await;
        for store in self.cluster.list_stores() {
            self.check_remaining_votes(store).await?;
        }
        for booking in self.owner.bookings.take() {
            self.check_booking(booking).await?;
        }
        Ok(())
    }

    /// Exempts each vote from the later checks, since it is left to an operator.
    async fn check_remaining_votes(&self, store: StoreKey) -> Result<()> {
        let response = self.cluster.call_node(store, build_recover(0)).await;
        let Some(Response::Recover(page)) = response else { bail!("listing store {store} got {response:?}") };
        for vote in page.branches {
            let xid = vote.xid.unwrap_or_default();
            let transaction = OneSyncTransaction::from_branch(&xid, &vote.coordinator_context);
            let voters = transaction.into_iter().flat_map(|transaction| transaction.voters);
            let probes =
                voters.map(|voter| self.cluster.call_node(voter.store, build_get_branch(xid.clone())));
            let is_expired = |response| matches!(response, Some(Response::Error(error)) if error.code() == ErrorCode::OutcomeExpired);
            ensure!(join_all(probes).await.into_iter().any(is_expired), "store {store} still lists {xid}");
            self.cluster.count_event("an expiry leaves a vote in doubt");
            self.heuristic_branches.borrow_mut().push((store, xid));
        }
        Ok(())
    }

    async fn restart_owner(&self) {
        let (cluster, log) = (&self.cluster, &self.owner.decision_log);
        loop {
            let old_log = log.borrow().clone();
            let _ = timeout(cluster.choose_duration(MAX_PROCESS_LIFETIME), self.owner.run_process()).await;
            let mut choices = vec![("intact", log.take()), ("old", old_log), ("lost", Vec::new())];
            let (condition, next_log) = choices.swap_remove(cluster.choose_index(choices.len()));
            cluster.count_event(&format!("the owner restarts with its log {condition}"));
            log.replace(next_log);
        }
    }

    async fn inject_faults(&self) -> Result<()> {
        let cluster = &self.cluster;
        for _ in 0..FAULT_COUNT {
            sleep(cluster.choose_duration(MAX_FAULT_INTERVAL)).await;
            let (node_index, pause) = (cluster.choose_index(NODE_COUNT), cluster.choose_duration(MAX_PAUSE));
            match cluster.choose_index(8) {
                index @ 0..2 => self.resolver_links[index].pause_process(pause),
                2 => self.owner.link.pause_process(pause),
                3 | 4 => _ = self.decide_heuristically(cluster.list_stores()[node_index]).await,
                _ => cluster.restart_node(node_index, cluster.choose_duration(MAX_DOWNTIME)).await?,
            }
        }
        Ok(())
    }

    async fn list_in_doubt_xids(&self, store: StoreKey) -> Option<Vec<Xid>> {
        let Response::Recover(page) = self.cluster.call_node(store, build_recover(0)).await? else {
            return None;
        };
        page.branches.into_iter().map(|branch| branch.xid).collect()
    }

    /// An operator decides the newest branch that is in doubt on `store`, and forgets that at once.
    async fn decide_heuristically(&self, store: StoreKey) -> Option<Response> {
        let xid = self.list_in_doubt_xids(store).await?.pop()?;
        self.heuristic_branches.borrow_mut().push((store, xid.clone()));
        self.cluster.count_event("an operator decides a branch");
        let request = build_decision(xid.clone(), self.cluster.choose_index(2) == 0, Some("reason".into()));
        self.cluster.call_node(store, request).await;
        self.cluster.call_node(store, Request::Forget(ForgetRequest { xid: Some(xid) })).await
    }

    async fn check_booking(
        &self,
        Booking { xid, mut written_stores, manager_xid, reported_decision, showing_stores }: Booking,
    ) -> Result<()> {
        let vote_xid = manager_xid.unwrap_or(xid.clone());
        written_stores
            .retain(|&store| !self.heuristic_branches.borrow().contains(&(store, vote_xid.clone())));
        let mut expected_presence = reported_decision.map(|decision| decision == Decision::Commit);
        for store in written_stores {
            let request = build_read(vec![build_get(&xid.global_transaction_id, false)]);
            let is_present = match self.cluster.call_node(store, request).await {
                Some(Response::Read(response)) => response.results[0].value.is_some(),
                response => bail!("reading the key of {xid} on store {store} got {response:?}"),
            };
            ensure!(
                is_present || !showing_stores.contains(&store),
                "a snapshot of store {store} has shown {xid}, which is rolled back"
            );
            ensure!(
                is_present == *expected_presence.get_or_insert(is_present),
                "{xid} is split or contradicts the reported {reported_decision:?}: is_present is {is_present} on store {store}"
            );
        }
        Ok(())
    }
}
