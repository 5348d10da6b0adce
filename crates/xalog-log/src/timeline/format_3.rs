//! Converts the manifest properties in which formats 1 to 3 described the last accepted loss.

use std::collections::BTreeMap;

use super::{Cut, Timeline, Timelines};
use crate::manifest::{Manifest, StoreId};

/// `text` has `STORE_ID:RESTORE_TIME` for each restore that a check has seen, in ascending order.
fn parse_earlier_restores(text: &str) -> BTreeMap<StoreId, u64> {
    let parse_restore = |field: &str| {
        let (store_id, time) = field.split_once(':')?;
        Some((store_id.parse().ok()?, time.parse().ok()?))
    };
    text.split(' ').filter_map(parse_restore).collect()
}

/// `text` has the store ID, the incarnation and the last sequence number.
fn parse_copied_cut(text: &str) -> Option<(u64, u64)> {
    let mut numbers = text.split(' ').skip(1).map(|field| field.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

/// Removes those properties. Every copy of a store derives the same timeline ID from them.
pub(super) fn take_timelines(manifest: &mut Manifest) -> Timelines {
    let [loss_counter, restore_time, restored_cut, earlier_restores, first_vote_time, copied_cut, _] = [
        "accepted_loss",
        "restore-time",
        "restored-cut",
        "earlier-restores",
        "first-vote-time",
        "copied-cut",
        "resolved-cut",
    ]
    .map(|name| manifest.properties.remove(name).unwrap_or_default());
    let incarnation_floor = loss_counter.parse::<u32>().map_or(0, |counter| u64::from(counter) << 32);
    // The accepted loss was the last step of a fleet restore.
    let unfinished_cut =
        parse_copied_cut(&copied_cut).filter(|(incarnation, _)| *incarnation >= incarnation_floor);
    let cut = restored_cut.split_once(' ').filter(|_| unfinished_cut.is_none()).map(|(id, store_ids)| Cut {
        id: id.into(),
        store_ids: store_ids.split(' ').filter_map(|field| field.parse().ok()).collect(),
        imported_timeline_ids: parse_earlier_restores(&earlier_restores),
        has_imported_vote: !first_vote_time.is_empty(),
    });
    let first_incarnation = manifest.incarnations.iter().find(|listed| listed.id >= incarnation_floor);
    let timeline = (incarnation_floor > 0).then(|| Timeline {
        // The other stores know the restore by this number. It is only ever compared for equality.
        id: restore_time.parse().ok().filter(|id| *id > 0).unwrap_or(incarnation_floor),
        parent_id: 0,
        // A lower bound if the manifest lists no later incarnation. `incarnation_floor` is always exact.
        fork_sequence: first_incarnation.map_or(manifest.synced_sequence, |first| first.first_sequence - 1),
        incarnation_floor,
        cut,
    });
    Timelines { ancestry: Vec::from_iter(timeline), unfinished_cut }
}
