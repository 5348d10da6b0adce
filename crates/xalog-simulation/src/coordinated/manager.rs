//! A transaction manager with presumed abort and an intact log, whose branches vote under its XIDs.

use std::{cell::RefCell, collections::BTreeMap};

use futures::future::{join_all, try_join_all};
use tokio::time::sleep;
use xalog_coordinator::{Decision, one_sync::OneSyncTransaction};
use xalog_proto::{Request, Xid};

use super::{network::Link, owner::RETRY_DELAY};
use crate::requests::build_decision;

#[derive(Clone)]
struct ManagedBooking {
    manager_xid: Xid,
    /// The XID under which its branches started, and their stores.
    transaction: OneSyncTransaction,
    decision: Decision,
}

/// The bookings whose decision a store has not acknowledged, by global transaction ID. The manager scans no store,
/// so a vote that follows an acknowledged rollback stays in doubt.
#[derive(Default)]
pub struct Manager(RefCell<BTreeMap<Vec<u8>, ManagedBooking>>);

impl Manager {
    /// `requests` has one for each voter of `transaction`. An unanswered `Prepare` is repeated once.
    pub async fn collect_votes(
        &self,
        link: &Link,
        manager_xid: &Xid,
        transaction: &OneSyncTransaction,
        requests: Vec<Request>,
    ) -> Decision {
        let log_decision = |decision| {
            let booking = ManagedBooking {
                manager_xid: manager_xid.clone(),
                transaction: transaction.clone(),
                decision,
            };
            self.0.borrow_mut().insert(manager_xid.global_transaction_id.clone(), booking);
            decision
        };
        log_decision(Decision::Rollback);
        let votes = transaction.voters.iter().zip(requests).map(async |(voter, request)| {
            match link.call_store(voter.store, request.clone()).await {
                Err(error) if error.is_outcome_unknown() && matches!(request, Request::Prepare(_)) => {
                    link.cluster.count_event("a manager repeats a prepare");
                    link.call_store(voter.store, request).await
                }
                result => result,
            }
        });
        log_decision(if try_join_all(votes).await.is_ok() { Decision::Commit } else { Decision::Rollback })
    }

    pub async fn deliver_decision(&self, link: &Link, manager_xid: &Xid) {
        let ManagedBooking { transaction, decision, .. } =
            self.0.borrow()[&manager_xid.global_transaction_id].clone();
        let request = build_decision(manager_xid.clone(), decision == Decision::Commit, None);
        let deliveries = transaction.voters.iter().map(async |voter| {
            if decision == Decision::Rollback {
                drop(link.call_store(voter.store, build_decision(transaction.xid.clone(), false, None)));
            }
            while link.call_store(voter.store, request.clone()).await.is_err_and(|error| error.is_retryable())
            {
                sleep(RETRY_DELAY).await;
            }
        });
        join_all(deliveries).await;
        self.0.borrow_mut().remove(&manager_xid.global_transaction_id);
    }

    /// Finishes the bookings that are unfinished at this call.
    pub fn recover_bookings(&self, link: &Link) -> impl Future<Output = Vec<()>> {
        let xids: Vec<_> = self.0.borrow().values().map(|booking| booking.manager_xid.clone()).collect();
        join_all(xids.into_iter().map(move |xid| async move { self.deliver_decision(link, &xid).await }))
    }
}
