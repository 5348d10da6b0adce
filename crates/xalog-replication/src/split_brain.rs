//! A node learns of a successor only from a mirror's promise. If the mirrors that could hold that
//! promise are gone, empty or rolled back, the node cannot distinguish a lost disk from a promotion.
//! It then acknowledges nothing until the operator accepts the risk of a split brain.
//!
//! Every successor needs the promise of each member that was ever admitted. Such a member is a *witness*
//! that there is none only if it shows that it is not old: it has its ID, its promise and, intact, the last
//! batch that it is known to have confirmed. A copy that shows nothing is no witness, whatever the reason.

use xalog_log::{Location, LogDirectory, LogTip, MAX_UNCONFIRMED_BATCH_COUNT};

use crate::{
    error::{Result, fail},
    protocol::ReplicaStatus,
    startup::Statuses,
    state::Membership,
};

/// Why a node does not use a mirror that may have forgotten a promise.
pub const NO_WITNESS_REASON: &str = "it is new, empty, rolled back or without its last batch, and no other \
    mirror can show that this node was not replaced; if no mirror was promoted and no other node serves this \
    store, run `xalog drop-mirror --accept-split-brain-risk` and then `xalog add-mirror` with its address";

/// Refuses a drop of `addresses` after which two nodes could serve the store, unless the operator accepts that.
pub fn require_accepted_risk(addresses: &str, accepts_split_brain_risk: bool) -> Result<()> {
    if !accepts_split_brain_risk {
        fail!(
            Refused,
            "dropping {addresses} risks a split brain: if it was promoted, or another node uses it, two nodes \
             acknowledge different writes to this store, and those of one must later be discarded; make sure \
             that no other node serves this store or can start again, then pass --accept-split-brain-risk"
        );
    }
    Ok(())
}

/// What the replies to a startup show about the members' promises.
pub struct PromiseSurvey {
    pub has_witness: bool,
    /// No member has ever been admitted, so none can have supplied a successor.
    are_all_members_new: bool,
}

impl PromiseSurvey {
    /// `log` is the node's intact copy, which ends at `own_tip`. See [`crate::state::ReplicaState::new_member_ids`].
    pub fn new(
        (log, own_tip): (&LogDirectory, Option<LogTip>),
        new_member_ids: &[u64],
        base: &Membership,
        statuses: &Statuses,
    ) -> Self {
        let own_epoch = own_tip.map_or(0, |tip| tip.incarnation);
        let (new_members, members): (Vec<_>, Vec<_>) = statuses
            .values()
            .filter(|status| base.contains_id(status.id) && status.promised_epoch >= own_epoch)
            .partition(|status| new_member_ids.contains(&status.id) && !status.is_admitted);
        // The node does not remember which member confirmed a batch, so one that lags looks rolled back.
        let has_confirmed_batches = |status: &ReplicaStatus| {
            status
                .reached_tip
                .zip(own_tip)
                .is_some_and(|(tip, own_tip)| !has_confirmed_batch_after(log, tip, own_tip))
        };
        Self {
            has_witness: members.into_iter().any(has_confirmed_batches),
            are_all_members_new: new_members.len() == base.members.len(),
        }
    }

    /// Whether promises of the mirrors that answered supersede any successor of this node.
    pub fn can_supersede_successor(&self) -> bool {
        self.has_witness || self.are_all_members_new
    }
}

/// Returns the start of the last head segment that begins before the epoch of `own_tip`.
fn find_segment_before_epoch(log: &LogDirectory, own_tip: LogTip) -> Option<Location> {
    let heads = log.list_used_segments(own_tip).into_iter().rev().filter(|(segment, _)| segment.is_head());
    heads.map(|(segment, _)| Location { segment, offset: 0 }).find(|start| {
        let header = log.open_reader(start.segment).and_then(|mut reader| reader.read_header(0));
        matches!(header, Ok(Some(header)) if header.incarnation != own_tip.incarnation)
    })
}

/// Returns false only if the headers of a node's log permit that no mirror confirmed a batch after `tip` in the
/// log's last epoch. A mirror's promise of that epoch is later than every batch of the earlier ones.
fn has_confirmed_batch_after(log: &LogDirectory, tip: LogTip, own_tip: LogTip) -> bool {
    let (mut location, mut incarnation, mut batch_count) = (tip.next_batch, tip.incarnation, 0);
    if incarnation != own_tip.incarnation {
        location = location.max(find_segment_before_epoch(log, own_tip).unwrap_or(location));
    }
    while tip < own_tip && location < own_tip.next_batch {
        let header =
            log.open_reader(location.segment).and_then(|mut reader| reader.read_header(location.offset));
        // The cleaner removes only confirmed batches, and an unreadable header may be the marker.
        let Ok(Some(header)) = header else { return true };
        if header.incarnation == own_tip.incarnation {
            // The marker of an idle log waits until every record is confirmed. An epoch's first batch is empty too.
            let is_marker =
                header.incarnation == incarnation && header.body_length == 0 && !header.ends_segment;
            batch_count += usize::from(header.body_length > 0);
            if (is_marker && header.first_sequence > tip.sequence + 1)
                || batch_count > MAX_UNCONFIRMED_BATCH_COUNT
            {
                return true;
            }
        }
        incarnation = header.incarnation;
        location = location.skip_batch(header.get_batch_length(), header.ends_segment);
    }
    false
}
