//! A coordinator without its scheduling. It takes each step that can decide a transaction through
//! `xalog_coordinator::one_sync`, and releases each outcome as early as the rules permit.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use futures::future::{OptionFuture, join_all, try_join_all};
use tokio::time::{sleep, timeout};
use xalog_client::ClientError;
use xalog_coordinator::{
    Decision, FORMAT_ID, StoreKey,
    one_sync::{OneSyncTransaction, OrderedId, encode_participant_list, excludes_vote},
    resolver::list_one_sync_transactions,
};
use xalog_proto::{
    Completion, ExecuteRequest, PrepareRequest, ReleaseOutcomesRequest, Request, Response, Xid,
};

use super::{
    manager::Manager,
    network::{Link, NODE_COUNT},
};
use crate::requests::{build_decision, build_get, build_increment, build_put};

const MANAGER_FORMAT_ID: i32 = 1;
const CLIENT_COUNT: usize = 6;
const CONTENDED_KEY_COUNT: usize = 12;
const BRANCH_TIMEOUT_MS: u32 = 500;
const LOCK_TIMEOUT_MS: u32 = 5;
const MAX_RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
const ROLLBACK_TIMEOUT: Duration = Duration::from_millis(400);
pub const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Beside snapshots, each booking increments it on every store that it writes.
pub const BOOKING_COUNT_KEY: &[u8] = b"count";

#[derive(Clone, Default)]
pub struct Booking {
    /// Its global transaction ID is also the key that it writes on each of `written_stores`.
    pub xid: Xid,
    pub written_stores: Vec<StoreKey>,
    /// The XID under which a transaction manager prepares it, unless it is one-sync.
    pub manager_xid: Option<Xid>,
    /// What the application was told.
    pub reported_decision: Option<Decision>,
    /// Those on which a snapshot has shown it.
    pub showing_stores: BTreeSet<StoreKey>,
}

pub struct Owner {
    pub link: Link,
    pub counts_bookings: bool,
    /// It stands for JVMs, which issue ordered IDs and leave some bookings to their transaction manager.
    pub manager: Option<Manager>,
    pub bookings: RefCell<Vec<Booking>>,
    /// The commit records that are not known to be delivered.
    pub decision_log: RefCell<Vec<OneSyncTransaction>>,
}

impl Owner {
    /// One process, until this future is dropped.
    pub async fn run_process(&self) {
        let run_client = async |_| loop {
            sleep(self.link.cluster.choose_duration(RETRY_DELAY)).await;
            self.run_booking().await;
        };
        let run_recovery = async |store| loop {
            self.recover_store(store).await;
            sleep(self.link.cluster.choose_duration(MAX_RECOVERY_INTERVAL)).await;
        };
        let logged_commits = self.decision_log.borrow().clone();
        tokio::join!(
            join_all(
                logged_commits
                    .iter()
                    .map(|transaction| self.finish_transaction(transaction, Decision::Commit))
            ),
            join_all(self.link.cluster.list_stores().into_iter().map(run_recovery)),
            OptionFuture::from(self.manager.as_ref().map(|manager| manager.recover_bookings(&self.link))),
            join_all((0..CLIENT_COUNT).map(run_client)),
        );
    }

    /// It may also list a running booking, which stands for one of a predecessor that was only paused.
    async fn recover_store(&self, store: StoreKey) {
        for transaction in
            list_one_sync_transactions(&self.link, store, Duration::ZERO, 0).await.unwrap_or_default()
        {
            if let Ok(decision) = transaction.find_decision(&self.link).await {
                self.link.cluster.count_event(&format!("the owner's recovery finds {decision}"));
                self.finish_transaction(&transaction, decision).await;
            }
        }
    }

    async fn finish_transaction(&self, transaction: &OneSyncTransaction, decision: Decision) {
        let request = build_decision(transaction.xid.clone(), decision == Decision::Commit, None);
        let deliver_decision = async |store| {
            while self.link.call_store(store, request.clone()).await.is_err_and(|error| error.is_retryable())
                && decision == Decision::Commit
            {
                sleep(RETRY_DELAY).await;
            }
        };
        join_all(transaction.voters.iter().map(|voter| deliver_decision(voter.store))).await;
        self.decision_log.borrow_mut().retain(|logged| logged.xid != transaction.xid);
        self.release_outcomes(transaction);
    }

    fn release_outcomes(&self, transaction: &OneSyncTransaction) {
        let start_id = transaction.xid.global_transaction_id.clone();
        let request = ReleaseOutcomesRequest {
            format_id: transaction.xid.format_id,
            end_id: [&start_id[..], &[0]].concat(),
            start_id,
            ..Default::default()
        };
        for voter in &transaction.voters {
            drop(self.link.call_store(voter.store, Request::ReleaseOutcomes(request.clone())));
        }
    }

    fn create_xid(&self, booking_index: usize) -> Xid {
        if self.manager.is_none() {
            let global_transaction_id = format!("{booking_index:06}").into();
            return Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
        }
        let start_time_unix_ms = self.link.cluster.read_skewed_clock() as u64;
        OrderedId { start_time_unix_ms, random_bits: 0, sequence: booking_index as u64 }.encode_xid()
    }

    /// Returns `None` if the booking ends before it has requested a vote, or its outcome is unknown.
    async fn run_booking(&self) -> Option<()> {
        let cluster = &self.link.cluster;
        let node_indexes = (cluster.choose_index(NODE_COUNT)..).take(1 + cluster.choose_index(NODE_COUNT));
        let voters =
            node_indexes.map(|index| cluster.create_voter(index % NODE_COUNT)).collect::<Option<Vec<_>>>()?;
        let written_stores: Vec<_> =
            voters.iter().map(|voter| voter.store).filter(|_| cluster.choose_index(4) > 0).collect();
        let booking_index = self.bookings.borrow().len();
        let xid = self.create_xid(booking_index);
        let is_managed = self.manager.is_some() && cluster.choose_index(3) == 0;
        let manager_xid = is_managed.then(|| Xid { format_id: MANAGER_FORMAT_ID, ..xid.clone() });
        let transaction = OneSyncTransaction::create_as_owner(xid.clone(), voters);
        self.bookings.borrow_mut().push(Booking {
            xid,
            manager_xid: manager_xid.clone(),
            written_stores: written_stores.clone(),
            ..Default::default()
        });

        let requests = self.build_vote_requests(&transaction, &written_stores, &manager_xid).await.ok()?;
        let report_decision = |decision, event: &str| {
            cluster.count_event(event);
            self.bookings.borrow_mut()[booking_index].reported_decision = Some(decision);
        };
        if let Some((manager, manager_xid)) = self.manager.as_ref().zip(manager_xid) {
            let decision = manager.collect_votes(&self.link, &manager_xid, &transaction, requests).await;
            report_decision(decision, &format!("a manager decides {decision}"));
            // Its owner needs no outcome of the old XID, and a late release must not be what ends the branch.
            if cluster.choose_index(2) == 0 {
                self.release_outcomes(&transaction);
            }
            manager.deliver_decision(&self.link, &manager_xid).await;
            return Some(());
        }
        match self.call_voters(&transaction, requests).await {
            Ok(_) => {
                report_decision(Decision::Commit, "the owner has every vote");
                self.decision_log.borrow_mut().push(transaction.clone());
                self.finish_transaction(&transaction, Decision::Commit).await;
            }
            Err(error) if excludes_vote(&error) => {
                report_decision(Decision::Rollback, "a refusal excludes a vote");
                self.finish_transaction(&transaction, Decision::Rollback).await;
            }
            Err(_) => {
                match timeout(ROLLBACK_TIMEOUT, transaction.roll_back_as_owner(&self.link)).await.ok()? {
                    Some(Decision::Rollback) => {
                        report_decision(Decision::Rollback, "the owner's rollback succeeds");
                        self.release_outcomes(&transaction);
                    }
                    Some(Decision::Commit) => {
                        report_decision(Decision::Commit, "the owner's rollback is too late")
                    }
                    None => {}
                }
            }
        }
        Some(())
    }

    async fn call_voters(
        &self,
        transaction: &OneSyncTransaction,
        requests: Vec<Request>,
    ) -> Result<Vec<Response>, ClientError> {
        let calls = transaction.voters.iter().zip(requests);
        try_join_all(calls.map(|(voter, request)| self.link.call_store(voter.store, request))).await
    }

    /// One for each voter. An interactive booking runs its operations first, so that a branch can vote read-only.
    async fn build_vote_requests(
        &self,
        transaction: &OneSyncTransaction,
        written_stores: &[StoreKey],
        manager_xid: &Option<Xid>,
    ) -> Result<Vec<Request>, ClientError> {
        let (cluster, OneSyncTransaction { xid, voters, .. }) = (&self.link.cluster, transaction);
        let context =
            if manager_xid.is_some() { Vec::new() } else { encode_participant_list(voters.iter().copied()) };
        let new_xid = manager_xid.clone().map(Box::new);
        let completion = [Completion::Prepare, Completion::Unspecified][cluster.choose_index(2)];
        let build_execute = |store| {
            let key = [cluster.choose_index(CONTENDED_KEY_COUNT) as u8];
            let mut operations = vec![build_get(&key, written_stores.contains(&store))];
            operations
                .extend(written_stores.contains(&store).then(|| build_put(&xid.global_transaction_id, b"")));
            let is_counted = self.counts_bookings && written_stores.contains(&store);
            operations.extend(is_counted.then(|| build_increment(BOOKING_COUNT_KEY, 1, None, None)));
            Request::Execute(ExecuteRequest {
                xid: Some(xid.clone()),
                operations,
                completion: completion.into(),
                lock_timeout_ms: Some(LOCK_TIMEOUT_MS),
                branch_timeout_ms: Some(BRANCH_TIMEOUT_MS),
                remaining_time_ms: Some(BRANCH_TIMEOUT_MS),
                coordinator_context: context.clone(),
                new_xid: new_xid.clone().filter(|_| completion == Completion::Prepare),
                ..Default::default()
            })
        };
        let requests = voters.iter().map(|voter| build_execute(voter.store)).collect();
        if completion == Completion::Prepare {
            return Ok(requests);
        }
        let build_prepare = |response| {
            let Response::Execute(response) = response else {
                panic!("Execute got the response {response:?}")
            };
            Request::Prepare(PrepareRequest {
                xid: Some(xid.clone()),
                branch_token: response.branch_token,
                coordinator_context: context.clone(),
                new_xid: new_xid.clone(),
            })
        };
        Ok(self.call_voters(transaction, requests).await?.into_iter().map(build_prepare).collect())
    }
}
