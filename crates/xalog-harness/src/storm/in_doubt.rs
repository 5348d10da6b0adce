//! The transactions that the storm catches in doubt: preparing, resending and auditing them.

use std::{
    collections::{BTreeMap, HashSet},
    ops::AddAssign,
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use serde::Serialize;
use xalog_client::{Client, ClientOptions, operation};
use xalog_coordinator::{Branch, Coordinator, DecidedTransaction};
use xalog_launcher::session::{NodeSession, list_in_doubt_xids, retry_until_admitted};
use xalog_proto::{BranchState, CommitRequest, ErrorCode, GetBranchRequest, Request, RollbackRequest, Xid};

use super::RECOVERY_TIMEOUT;
use crate::workload::{Bounds, Workload};

const KEY_PREFIX: &str = "storm/";
const KEY_RANGE_END: &str = "storm0";
const ROWS_PER_BRANCH: usize = 3;
/// One transaction in this many has no decision in the coordinator's log, and must roll back.
const UNDECIDED_PERIOD: usize = 11;
const CONTRADICTION_RATIO: f64 = 0.1;
const PREPARE_CONCURRENCY: usize = 1024;
const RESEND_CONCURRENCY: usize = 256;

/// Each transaction has branches on two nodes of the rack.
pub struct InDoubtSet {
    endpoints: Vec<String>,
    seed: u64,
    value_bytes: Bounds,
    /// By transaction index.
    xids: Vec<OnceLock<Xid>>,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct ResendCounts {
    pub duplicate_count: usize,
    pub refused_contradiction_count: usize,
}

impl AddAssign for ResendCounts {
    fn add_assign(&mut self, other: Self) {
        self.duplicate_count += other.duplicate_count;
        self.refused_contradiction_count += other.refused_contradiction_count;
    }
}

fn is_committed(transaction: usize) -> bool {
    !transaction.is_multiple_of(UNDECIDED_PERIOD)
}

impl InDoubtSet {
    pub fn new(workload: &Workload, endpoints: &[String], branch_count_per_node: usize) -> Self {
        let xids = vec![OnceLock::new(); endpoints.len() * branch_count_per_node.div_ceil(2)];
        Self { endpoints: endpoints.to_vec(), seed: workload.seed, value_bytes: workload.value_bytes, xids }
    }

    pub fn get_endpoints(&self) -> &[String] {
        &self.endpoints
    }

    pub fn get_branch_count(&self) -> usize {
        2 * self.xids.len()
    }

    /// Logs the commit decisions without sending them. Drop the result after closing the coordinator.
    pub async fn prepare_transactions(&self, coordinator: &Coordinator) -> Result<Vec<DecidedTransaction>> {
        let prepare_transaction = async |transaction: usize| {
            let build_branch = |node_index| {
                let rows = self.list_rows(transaction, node_index);
                Branch {
                    node_index,
                    operations: rows.map(|(key, value)| operation::put(key, value)).collect(),
                }
            };
            let (prepared, _) = retry_until_admitted(|| async {
                let branches = self.list_nodes(transaction).map(build_branch).into();
                Ok(coordinator.begin().execute_and_prepare(branches).await?)
            })
            .await?;
            self.xids[transaction].get_or_init(|| prepared.get_xid());
            if is_committed(transaction) {
                return anyhow::Ok(Some(prepared.log_commit().await?));
            }
            prepared.leave_undecided();
            Ok(None)
        };
        let results =
            stream::iter(0..self.xids.len()).map(prepare_transaction).buffer_unordered(PREPARE_CONCURRENCY);
        results.try_filter_map(async |decided| Ok(decided)).try_collect().await
    }

    /// Returns as soon as the node serves.
    pub async fn connect_node(&self, node: usize) -> Result<Client> {
        let options = ClientOptions { max_reconnect_backoff: Duration::from_millis(5), ..Default::default() };
        let client = Client::new(&self.endpoints[node], options)?;
        client.wait_until_ready(RECOVERY_TIMEOUT).await?;
        Ok(client)
    }

    pub async fn resend_all_decisions(&self, node: usize, client: &Client) -> Result<ResendCounts> {
        let mut total = ResendCounts::default();
        let mut resends = self.resend_decisions(node, client, usize::MAX);
        while let Some((_, counts)) = resends.try_next().await? {
            total += counts;
        }
        Ok(total)
    }

    /// Decides a random third of the node's branches, and returns their XIDs.
    pub async fn resend_some_decisions(&self, node: usize) -> Result<HashSet<&Xid>> {
        let client = self.connect_node(node).await?;
        let resends =
            self.resend_decisions(node, &client, self.get_branch_count() / self.endpoints.len() / 3);
        resends.map_ok(|(xid, _)| xid).try_collect().await
    }

    /// Returns when the coordinator, which delivers the oldest first, has committed one more branch.
    pub async fn wait_for_further_decision(&self, node: usize, decided_xids: &HashSet<&Xid>) -> Result<()> {
        let client = self.connect_node(node).await?;
        let mut xids = self
            .list_transactions(node)
            .filter(|index| is_committed(*index))
            .map(|index| self.get_xid(index));
        let Some(xid) = xids.find(|xid| !decided_xids.contains(xid)) else { return Ok(()) };
        let start_time = Instant::now();
        while client.get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await?.state()
            == BranchState::Prepared
        {
            ensure!(start_time.elapsed() < RECOVERY_TIMEOUT, "{xid} is in doubt after {RECOVERY_TIMEOUT:?}");
        }
        Ok(())
    }

    /// Fails if the node lists one of `decided_xids`.
    pub async fn count_listed_branches(&self, node: usize, decided_xids: &HashSet<&Xid>) -> Result<usize> {
        let listed: HashSet<Xid> = list_in_doubt_xids(&self.connect_node(node).await?).await?;
        if let Some(xid) = decided_xids.iter().find(|xid| listed.contains(**xid)) {
            bail!("rack node {node} acknowledged the decision for {xid}, and lists it after a crash");
        }
        Ok(self
            .list_transactions(node)
            .filter(|transaction| listed.contains(self.get_xid(*transaction)))
            .count())
    }

    /// Each node must list nothing, and hold exactly the rows of its committed branches.
    pub async fn audit_nodes(&self) -> Result<()> {
        let audit_node = async |node: usize| {
            let session = NodeSession::connect(&self.endpoints[node], RECOVERY_TIMEOUT).await?;
            let listed_count = list_in_doubt_xids(&session.client).await?.len();
            ensure!(listed_count == 0, "rack node {node} still has {listed_count} branches in doubt");
            let committed = self.list_transactions(node).filter(|transaction| is_committed(*transaction));
            let mut expected: BTreeMap<_, _> =
                committed.flat_map(|transaction| self.list_rows(transaction, node)).collect();
            let mut scan = session.scan_range(KEY_PREFIX.into(), KEY_RANGE_END.into());
            while let Some(rows) = scan.read_page().await? {
                for row in rows {
                    let is_expected = expected.remove(&row.key[..]).is_some_and(|value| value == row.value);
                    ensure!(
                        is_expected,
                        "row {} on rack node {node} is surplus or wrong",
                        row.key.escape_ascii()
                    );
                }
            }
            if let Some((key, _)) = expected.pop_first() {
                bail!("committed row {} is missing on rack node {node}", key.escape_ascii());
            }
            Ok(())
        };
        try_join_all((0..self.endpoints.len()).map(audit_node)).await.map(drop)
    }

    /// Sends up to `max_count` of the node's decisions in random order, and contradicts some afterwards.
    fn resend_decisions<'s: 'c, 'c>(
        &'s self,
        node: usize,
        client: &'c Client,
        max_count: usize,
    ) -> impl Stream<Item = Result<(&'s Xid, ResendCounts)>> + Unpin + 'c {
        let mut random = SmallRng::seed_from_u64(self.seed ^ node as u64);
        let mut transactions: Vec<usize> = self.list_transactions(node).collect();
        transactions.shuffle(&mut random);
        transactions.truncate(max_count);
        let resend_decision = move |transaction: usize| {
            let (xid, should_commit) = (self.get_xid(transaction), is_committed(transaction));
            let should_contradict = random.random_bool(CONTRADICTION_RATIO);
            async move {
                send_decision(client, xid, should_commit, should_commit).await?;
                if should_contradict {
                    send_decision(client, xid, !should_commit, should_commit).await?;
                }
                Ok((
                    xid,
                    ResendCounts {
                        duplicate_count: 1,
                        refused_contradiction_count: should_contradict.into(),
                    },
                ))
            }
        };
        stream::iter(transactions).map(resend_decision).buffer_unordered(RESEND_CONCURRENCY)
    }

    fn get_xid(&self, transaction: usize) -> &Xid {
        self.xids[transaction].get().expect("every transaction is prepared before the crash")
    }

    /// Gives every node the same number of branches, and every pair of nodes some transactions.
    fn list_nodes(&self, transaction: usize) -> [usize; 2] {
        let node_count = self.endpoints.len();
        let distance = 1 + transaction / node_count % (node_count - 1);
        [transaction % node_count, (transaction + distance) % node_count]
    }

    fn list_transactions(&self, node: usize) -> impl Iterator<Item = usize> {
        (0..self.xids.len()).filter(move |transaction| self.list_nodes(*transaction).contains(&node))
    }

    fn list_rows(&self, transaction: usize, node: usize) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let mut random =
            SmallRng::seed_from_u64(self.seed ^ (transaction * self.endpoints.len() + node) as u64);
        let Bounds { min, max } = self.value_bytes;
        (0..ROWS_PER_BRANCH).map(move |row| {
            let mut value = vec![0; random.random_range(min..=max)];
            random.fill_bytes(&mut value);
            (format!("{KEY_PREFIX}{transaction:016}/{row}").into(), value)
        })
    }
}

/// The coordinator releases an outcome once it has every acknowledgement, so either decision may get
/// `OUTCOME_RELEASED`.
async fn send_decision(client: &Client, xid: &Xid, should_commit: bool, is_committed: bool) -> Result<()> {
    let request = match should_commit {
        true => Request::Commit(CommitRequest { xid: Some(xid.clone()), ..Default::default() }),
        false => Request::Rollback(RollbackRequest {
            xid: Some(xid.clone()),
            heuristic_reason: None,
            ..Default::default()
        }),
    };
    let outcome = if is_committed { BranchState::Committed } else { BranchState::RolledBack };
    let result = client.send_request(request).await;
    let refusal = result.as_ref().err().and_then(|error| error.get_node_error());
    let is_correct = match refusal.map(|error| (error.code(), error.state())) {
        Some((ErrorCode::OutcomeReleased, _)) => true,
        Some((ErrorCode::AlreadyDecided, state)) => should_commit != is_committed && state == outcome,
        _ => result.is_ok() && should_commit == is_committed,
    };
    ensure!(
        is_correct,
        "{xid} is {outcome:?}, but a request with should_commit={should_commit} got {result:?}"
    );
    Ok(())
}
