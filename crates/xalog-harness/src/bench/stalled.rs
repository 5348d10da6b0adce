//! Branches that stay in doubt for a whole run, on keys outside the workload and on its hottest counter.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use xalog_client::{Branch, Client, operation};
use xalog_launcher::session::{
    BENCH_FORMAT_ID, NodeSession, XidSequence, collect_xids, get_blocking_xid, list_in_doubt_xids,
    retry_request, retry_until_admitted,
};
use xalog_proto::{BranchState, RecoverResponse};

use super::{dataset::Dataset, ledger::NodeLedger};
use crate::workload::{RowCodec, RowKind};

/// As many as an ordinary branch writes.
const ROW_COUNT_PER_BRANCH: u64 = 3;
const CONCURRENCY: usize = 256;

pub struct StalledBranches {
    pub session: NodeSession,
    pub codec: RowCodec,
    counter_id: Option<u64>,
    xids: XidSequence,
}

/// Rolls back the in-doubt branches of an interrupted benchmark, and no others.
pub async fn roll_back_stalled_branches(client: &Client) -> Result<()> {
    let xids = list_in_doubt_xids(client).await?.into_iter().filter(|xid| xid.format_id == BENCH_FORMAT_ID);
    run_concurrently(xids, |xid| async {
        let branch = Branch::new(client, xid);
        retry_request(client, || branch.rollback()).await.map(drop)
    })
    .await
}

pub async fn run_concurrently<T, F: Future<Output = Result<()>>>(
    items: impl IntoIterator<Item = T>,
    action: impl FnMut(T) -> F,
) -> Result<()> {
    stream::iter(items).map(Ok).try_for_each_concurrent(CONCURRENCY, action).await
}

fn get_row_ids(branch_index: u64) -> Range<u64> {
    branch_index * ROW_COUNT_PER_BRANCH..(branch_index + 1) * ROW_COUNT_PER_BRANCH
}

fn is_committed_by_audit(branch_index: u64) -> bool {
    branch_index.is_multiple_of(2)
}

impl StalledBranches {
    pub fn new(dataset: &Dataset) -> Self {
        Self {
            session: dataset.session.clone(),
            codec: dataset.codec,
            counter_id: dataset.hottest_counter_id,
            xids: XidSequence::default(),
        }
    }

    pub fn get_count(&self) -> u64 {
        self.xids.get_allocated_count()
    }

    /// Prepares further branches until there are `total_count`.
    pub async fn prepare_branches(&self, total_count: u64) -> Result<()> {
        let branches = (self.get_count()..total_count).map(|index| (index, self.xids.allocate_xid()));
        run_concurrently(branches, |(index, xid)| async move {
            let build_put =
                |id| operation::put(self.build_key(id), self.codec.build_value(RowKind::Stalled, id));
            let increment = self.counter_id.map(|id| self.codec.build_increment(id));
            let operations: Vec<_> = get_row_ids(index).map(build_put).chain(increment).collect();
            retry_until_admitted(|| async {
                let mut branch = Branch::new(&self.session.client, xid.clone());
                Ok(branch.execute_and_prepare(operations.clone(), Vec::new()).await.map(drop)?)
            })
            .await
        })
        .await
    }

    pub async fn check_listed(&self) -> Result<()> {
        let client = &self.session.client;
        self.check_listing(retry_request(client, || client.recover_all()).await?)
    }

    pub fn check_listing(&self, listing: RecoverResponse) -> Result<()> {
        let listed_xids = collect_xids(listing);
        for xid in (0..self.get_count()).map(|index| self.xids.build_xid(index)) {
            ensure!(listed_xids.contains(&xid), "Recover does not list the stalled branch {xid}");
        }
        Ok(())
    }

    /// A write to the branch's first row must be refused because of this branch.
    pub async fn check_locked(&self, index: u64) -> Result<()> {
        let xid = self.xids.build_xid(index);
        let result = self.session.probe_write(self.build_key(get_row_ids(index).start)).await;
        ensure!(
            get_blocking_xid(&result) == Some(&xid),
            "a write to a key of stalled branch {xid} got {result:?}"
        );
        Ok(())
    }

    async fn check_invisible(&self, index: u64) -> Result<()> {
        let xid = self.xids.build_xid(index);
        for id in get_row_ids(index) {
            let result =
                self.session.probe_read(self.build_key(id)).await.map(|value| value.map(|value| value.len()));
            ensure!(
                get_blocking_xid(&result) == Some(&xid),
                "a read of a key of stalled branch {xid} got {result:?}"
            );
        }
        Ok(())
    }

    /// Checks that each branch is listed, locked and invisible. Then commits half, rolls back half,
    /// checks every value, and removes the rows and outcomes.
    pub async fn audit_and_resolve(&self) -> Result<()> {
        self.check_listed().await?;
        run_concurrently(0..self.get_count(), |index| async move {
            self.check_locked(index).await?;
            self.check_invisible(index).await?;
            self.resolve_branch(index, is_committed_by_audit(index)).await
        })
        .await?;
        let (start_key, end_key) = RowCodec::get_key_range(RowKind::Stalled);
        self.session.delete_range(start_key, end_key).await?;
        self.xids.release_outcomes(&self.session.client).await?;
        self.session.release_outcomes().await
    }

    /// Records the increments that [`audit_and_resolve`](Self::audit_and_resolve) commits.
    pub fn record_increments(&self, ledger: &mut NodeLedger) {
        if let Some(id) = self.counter_id {
            let commit_count = (0..self.get_count()).filter(|index| is_committed_by_audit(*index)).count();
            ledger.increments.add_weight(id, commit_count as i64);
        }
    }

    async fn resolve_branch(&self, index: u64, is_commit: bool) -> Result<()> {
        let client = &self.session.client;
        let branch = Branch::new(client, self.xids.build_xid(index));
        let (state, expected_state) = if is_commit {
            (retry_request(client, || branch.commit()).await?.state(), BranchState::Committed)
        } else {
            (retry_request(client, || branch.rollback()).await?.state(), BranchState::RolledBack)
        };
        let xid = branch.get_xid();
        ensure!(state == expected_state, "stalled branch {xid} is {state:?}, expected {expected_state:?}");
        for id in get_row_ids(index) {
            let key = self.build_key(id);
            let expected = is_commit.then(|| self.codec.build_value(RowKind::Stalled, id));
            let is_correct = self.session.get_value(&key).await? == expected;
            ensure!(
                is_correct,
                "row {} is wrong after stalled branch {xid} became {state:?}",
                key.escape_ascii()
            );
        }
        Ok(())
    }

    fn build_key(&self, id: u64) -> Vec<u8> {
        self.codec.build_key(RowKind::Stalled, id)
    }
}
