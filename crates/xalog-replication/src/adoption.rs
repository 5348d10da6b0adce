//! Before a node starts an epoch, it copies the latest log of those that have promised it.

use tokio::time::Instant;
use xalog_log::{LogTip, MIN_SEGMENT_SIZE, STALE_PROPERTY};

use crate::{
    error::{MirrorError, Result, fail},
    history::CONFLICT_ADVICE,
    node::MirroredNode,
    protocol::{Link, Request},
    replica::Replica,
    startup::{Statuses, find_salt},
    transfer::{Pace, Transfer},
};

/// A snapshot replaces the whole of a damaged copy. Batches that only this copy has are probably unconfirmed, but
/// the mirror that confirmed them may have lost them. Keeping them is right in both cases, so this appends them to
/// the latest log, which has promised `epoch`.
pub async fn save_intact_tail(
    node: &MirroredNode,
    replica: &Replica,
    epoch: u64,
    statuses: &mut Statuses,
) -> Result<()> {
    let scanner = replica.create_scanner(find_salt(statuses));
    let latest = statuses.iter_mut().max_by_key(|(_, status)| status.tip);
    let Some((damage, (address, status))) = replica.get_damage().zip(latest) else { return Ok(()) };
    let (Some(mut tip), Some(own_tip)) = (status.tip, scanner.find_last_intact_tip()?) else { return Ok(()) };
    loop {
        let batches = scanner.read_batches_after(tip)?;
        if batches.is_empty() {
            break;
        }
        let result = node.connect(address, epoch)?.append_batches(tip, MIN_SEGMENT_SIZE, batches).await;
        tip = result.map_err(|error| MirrorError::Unreachable(format!("mirror {address}: {error}")))?;
        (status.tip, status.reached_tip) = (Some(tip), Some(tip));
    }
    if own_tip > tip && own_tip.sequence > tip.sequence {
        fail!(
            Incomplete,
            "{damage}; {:?} has records that may have been acknowledged, up to record {}, and the mirrors lack \
             those after record {}; {CONFLICT_ADVICE}",
            replica.files.data_directory,
            own_tip.sequence,
            tip.sequence
        );
    }
    Ok(())
}

/// Copies from the mirror with the most recent log, or from an equal one if that fails.
/// `destination` writes to `replica`, and has the epoch that the mirrors have promised.
pub async fn adopt_latest_log(
    node: &MirroredNode,
    replica: &Replica,
    destination: &Link,
    statuses: &Statuses,
) -> Result<()> {
    let best_tip = statuses.values().filter_map(|status| status.tip).max();
    let sources =
        statuses.iter().filter(|(_, status)| status.tip == best_tip && best_tip >= replica.get_tip());
    let mut result = Ok(());
    for (address, _) in sources {
        let Some(tip) = best_tip.filter(|tip| Some(*tip) > replica.get_tip()) else { break };
        let start_time = Instant::now();
        tracing::info!(address, last_record = tip.sequence, "catching up from a mirror");
        result =
            copy_from_mirror(node, replica, destination, address, tip).await.map_err(|error| match error {
                MirrorError::DamagedFile(name) => {
                    MirrorError::Incomplete(format!("{name} of mirror {address} is damaged"))
                }
                MirrorError::Refused(reason) => {
                    MirrorError::Unreachable(format!("mirror {address}: {reason}"))
                }
                error => error,
            });
        if result.is_ok() {
            tracing::info!(address, elapsed_ms = start_time.elapsed().as_millis() as u64, "caught up");
        }
    }
    result
}

async fn copy_from_mirror(
    node: &MirroredNode,
    replica: &Replica,
    destination: &Link,
    address: &str,
    best_tip: LogTip,
) -> Result<()> {
    let epoch = destination.epoch;
    let source = node.connect(address, epoch)?;
    // A snapshot also replaces the mark of a stale store.
    let is_stale =
        replica.get_manifest().is_some_and(|manifest| manifest.properties.contains_key(STALE_PROPERTY));
    let is_near =
        |tip: &LogTip| !is_stale && tip.next_batch.segment.get_successor() >= best_tip.last_batch.segment;
    while let Some(tip) = replica.get_tip().filter(is_near).filter(|tip| *tip < best_tip) {
        let batches = source.call(Request::ReadAfter { tip }).await?;
        if batches.is_empty() {
            break;
        }
        destination.append_batches(tip, MIN_SEGMENT_SIZE, batches).await?;
    }
    if replica.get_tip() < Some(best_tip) {
        let (snapshot, _) = source.open_snapshot().await?;
        let connect =
            || Ok((Link::new(node.transport.connect_for_files(address)?, epoch), destination.clone()));
        Transfer::new(Pace::CATCH_UP, connect)?.overwrite_copy(snapshot, &node.progress).await?;
    }
    if replica.get_tip() < Some(best_tip) {
        fail!(
            Unreachable,
            "the copy from mirror {address} is not complete yet: it lacks record {}",
            best_tip.sequence
        );
    }
    Ok(())
}
