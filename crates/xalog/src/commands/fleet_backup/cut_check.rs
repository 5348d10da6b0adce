//! Checks that the stores of a restored fleet belong together. Each machine restores its store alone, so only
//! a command that reaches them all can tell.

use anyhow::Result;
use xalog_client::{AdminClient, ClientError};
use xalog_proto::{GetTransactionResponse, NodeStatus, Xid};

use crate::{exit_status::ExitStatus, output::escape_bytes};

/// The response for any XID describes the store's history and its clock.
pub async fn describe_store(
    client: &AdminClient,
) -> Result<(NodeStatus, GetTransactionResponse), ClientError> {
    let xid = Xid { global_transaction_id: vec![0], ..Xid::default() };
    Ok((client.get_status().await?, client.get_transaction(xid).await?))
}

/// Fails if one store was restored from a cut that another, although it is part of it, does not serve.
pub fn check_restored_cuts<'a>(nodes: impl Iterator<Item = (&'a str, &'a NodeStatus)>) -> Result<()> {
    let stores: Vec<_> = nodes
        .filter_map(|(endpoint, status)| {
            Some((endpoint, &status.point.as_ref()?.store_id, &status.restored_cut))
        })
        .collect();
    for (endpoint, own_id, cut) in &stores {
        let Some(cut) = cut else { continue };
        for (other_endpoint, _, other_cut) in
            stores.iter().filter(|(_, store_id, _)| store_id != own_id && cut.store_ids.contains(store_id))
        {
            let difference = match other_cut {
                Some(other_cut) if other_cut.name == cut.name => match other_cut.first_vote_time_unix_ms {
                    Some(time) if time < cut.restore_time_unix_ms => {
                        "had voted by then, after an earlier restore".into()
                    }
                    _ => continue,
                },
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
