//! Checks that the stores of a restored fleet belong together. Each machine restores its store alone, so only
//! a command that reaches them all can tell.

use anyhow::Result;
use futures::future::join_all;
use xalog_client::{AdminClient, ClientError, ClientOptions};
use xalog_proto::{GetTransactionResponse, NodeStatus, RestoredCut, StoreRestore, Xid};

use crate::{exit_status::ExitStatus, output::escape_bytes};

/// The response for any XID describes the store's history and its clock.
pub async fn describe_store(
    client: &AdminClient,
) -> Result<(NodeStatus, GetTransactionResponse), ClientError> {
    let xid = Xid { global_transaction_id: vec![0], ..Xid::default() };
    Ok((client.get_status().await?, client.get_transaction(xid).await?))
}

struct CheckedStore<'a> {
    endpoint: &'a str,
    store_id: &'a Vec<u8>,
    cut: Option<&'a RestoredCut>,
}

/// Fails if one store was restored from a cut that another, although it is part of it, does not serve. Otherwise
/// tells each store that has not voted about the others' restores, so that later checks need no clock.
pub async fn check_restored_cuts<'a>(
    nodes: impl Iterator<Item = (&'a str, &'a NodeStatus)>,
    options: &ClientOptions,
) -> Result<()> {
    let create_store = |(endpoint, status): (_, &'a NodeStatus)| {
        Some(CheckedStore {
            endpoint,
            store_id: &status.point.as_ref()?.store_id,
            cut: status.restored_cut.as_ref(),
        })
    };
    let stores: Vec<_> = nodes.filter_map(create_store).collect();
    compare_cuts(&stores)?;
    let record_or_warn = async |store: &CheckedStore<'_>| {
        if let Err(error) = record_restores(store, &stores, options).await {
            let message = format!(
                "{} has not recorded that the fleet's restores belong together; repeat this command as an operator \
                 before a transaction manager starts: {error}",
                store.endpoint
            );
            eprintln!("warning: {}", escape_bytes(message.as_bytes()));
        }
    };
    join_all(stores.iter().map(record_or_warn)).await;
    Ok(())
}

async fn record_restores(
    store: &CheckedStore<'_>,
    stores: &[CheckedStore<'_>],
    options: &ClientOptions,
) -> Result<(), ClientError> {
    let Some(cut) = store.cut.filter(|cut| cut.first_vote_time_unix_ms.is_none()) else { return Ok(()) };
    let describe_restore = |other: &CheckedStore<'_>| {
        let restore_time_unix_ms =
            other.cut.filter(|other_cut| other_cut.name == cut.name)?.restore_time_unix_ms;
        Some(StoreRestore { store_id: other.store_id.clone(), restore_time_unix_ms })
    };
    let others = stores
        .iter()
        .filter(|other| other.store_id != store.store_id && cut.store_ids.contains(other.store_id));
    let restores: Vec<_> = others.filter_map(describe_restore).collect();
    if restores.iter().all(|restore| cut.earlier_restores.contains(restore)) {
        return Ok(());
    }
    let options = ClientOptions { expected_store_id: Some(store.store_id.clone()), ..options.clone() };
    AdminClient::new(store.endpoint, options)?.record_restores(restores).await.map(drop)
}

/// Whether the store with `voter_cut` may have voted before store `store_id` was restored at `restore_time_unix_ms`.
fn may_have_voted_before(voter_cut: &RestoredCut, store_id: &[u8], restore_time_unix_ms: i64) -> bool {
    let Some(vote_time_unix_ms) = voter_cut.first_vote_time_unix_ms else { return false };
    let mut restores =
        voter_cut.earlier_restores.iter().filter(|restore| restore.store_id == store_id).peekable();
    match restores.peek() {
        Some(_) => restores.all(|restore| restore.restore_time_unix_ms != restore_time_unix_ms),
        // No check has passed before the vote, so only the clocks order the two.
        None => vote_time_unix_ms < restore_time_unix_ms,
    }
}

fn compare_cuts(stores: &[CheckedStore<'_>]) -> Result<()> {
    for &CheckedStore { endpoint, store_id: own_id, cut } in stores {
        let Some(cut) = cut else { continue };
        for CheckedStore { endpoint: other_endpoint, cut: other_cut, .. } in
            stores.iter().filter(|other| other.store_id != own_id && cut.store_ids.contains(other.store_id))
        {
            let difference = match other_cut {
                Some(other_cut) if other_cut.name == cut.name => {
                    match may_have_voted_before(other_cut, own_id, cut.restore_time_unix_ms) {
                        true => "had voted by then, after an earlier restore".into(),
                        false => continue,
                    }
                }
                // A loss from before this restore says nothing about the transactions that it splits.
                Some(other_cut) if other_cut.name.is_empty() => {
                    match other_cut.restore_time_unix_ms >= cut.restore_time_unix_ms {
                        true => continue,
                        false => "was not, and its loss was accepted before that restore".into(),
                    }
                }
                Some(other_cut) => format!("from cut {}", other_cut.name),
                None => "was not".into(),
            };
            let message = format!(
                "{endpoint} was restored from cut {}, but {other_endpoint} {difference}, so their transactions may be \
                 split; restore both from one backup with the same flags, as docs/backup.md describes",
                cut.name
            );
            return Err(ExitStatus::DamagedStore.with_message(escape_bytes(message.as_bytes())));
        }
    }
    Ok(())
}
