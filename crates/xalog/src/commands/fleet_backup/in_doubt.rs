//! Finds the decision of each transaction that is in doubt in a cut.
//!
//! The backup does this once, so that each store can later be restored by itself, on its own machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use xalog_engine::{Environment, StoreError, offline::OfflineStore};
use xalog_proto::{GetTransactionResponse, Xid};

use super::{
    ages::{CONCURRENT_QUERY_COUNT, FleetAges},
    directory::{BranchEntry, InDoubtTransaction, StoreEntry},
    later_commits::{LiveStores, assess_responses},
};

/// Each open store holds its log's tail in memory, and may take a quarter of the file descriptors.
const OPEN_STORE_COUNT: usize = 3;

async fn read_stores<T: Send + 'static>(
    paths: &[PathBuf],
    read_store: impl Fn(usize, &OfflineStore) -> Result<T, StoreError> + Clone + Send + 'static,
) -> Result<Vec<T>> {
    let results = stream::iter(paths).enumerate().map(async |(store_index, path)| {
        let (store_path, read_store) = (path.clone(), read_store.clone());
        let job = move || read_store(store_index, &OfflineStore::open(&Environment::from_os(), &store_path)?);
        tokio::task::spawn_blocking(job)
            .await?
            .with_context(|| format!("cannot read the branches of {path:?}"))
    });
    results.buffered(OPEN_STORE_COUNT).try_collect().await
}

/// A store has no branch of most transactions, so those responses share their memory.
fn collect_responses(
    store: &OfflineStore,
    xids: &[Xid],
    expiry_timestamp: Option<u32>,
) -> Result<Vec<Arc<GetTransactionResponse>>, StoreError> {
    let mut responses: Vec<Arc<GetTransactionResponse>> = Vec::new();
    for xid in xids {
        let response = store.get_transaction_with_expiry(xid, expiry_timestamp)?;
        let equal_response = responses.last().filter(|previous| ***previous == response).cloned();
        responses.push(equal_response.unwrap_or_else(|| response.into()));
    }
    Ok(responses)
}

/// For each of `stores`, `paths` has the backup directory, and `earlier_xids` the branches that may have been in doubt
/// since the command began. `ages` were read within `time_until_cut` before the cut.
pub async fn assess_in_doubt_transactions(
    stores: &[StoreEntry],
    paths: &[PathBuf],
    earlier_xids: &[BTreeSet<String>],
    ages: &FleetAges,
    time_until_cut: Duration,
    live_stores: &LiveStores,
) -> Result<Vec<InDoubtTransaction>> {
    let mut transactions: BTreeMap<String, (Xid, Vec<BranchEntry>)> = BTreeMap::new();
    for (store, xids) in stores.iter().zip(read_stores(paths, |_, store| store.list_in_doubt_xids()).await?) {
        for xid in xids {
            let transaction_xid = xid.to_transaction_xid();
            let (_, branches) =
                transactions.entry(transaction_xid.to_string()).or_insert((transaction_xid, Vec::new()));
            branches.push(BranchEntry { store_id: store.store_id.clone(), xid: xid.to_string() });
        }
    }
    let xids: Arc<[Xid]> = transactions.values().map(|(xid, _)| xid.clone()).collect();
    let expiry_timestamps: Arc<[Option<u32>]> = ages.expiry_timestamps[..].into();
    let read_responses = move |store_index: usize, store: &OfflineStore| {
        collect_responses(store, &xids, expiry_timestamps.get(store_index).copied().flatten())
    };
    let responses = read_stores(paths, read_responses).await?;
    let assess = async |(index, (xid, branches)): (usize, (Xid, Vec<BranchEntry>))| {
        let add_ages = |(store_index, responses): (usize, &Vec<Arc<GetTransactionResponse>>)| {
            ages.add_to_response(
                store_index,
                GetTransactionResponse::clone(&responses[index]),
                time_until_cut,
            )
        };
        let responses: Vec<_> = responses.iter().enumerate().map(add_ages).collect();
        let mut assessment = assess_responses(&xid, stores, &responses);
        if assessment.decision.is_none() {
            assessment = live_stores.prove_commit(&xid, stores, responses).await.unwrap_or(assessment);
        }
        let has_only_recent_votes =
            branches.iter().all(|branch| earlier_xids.iter().all(|xids| !xids.contains(&branch.xid)));
        InDoubtTransaction { xid: xid.to_string(), assessment, has_only_recent_votes, branches }
    };
    let transactions = stream::iter(transactions.into_values().enumerate());
    Ok(transactions.map(assess).buffered(CONCURRENT_QUERY_COUNT).collect().await)
}
