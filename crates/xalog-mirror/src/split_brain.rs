//! A node learns of a successor only from a mirror's promise. If the mirrors that could hold that
//! promise are gone, empty or rolled back, the node cannot distinguish a lost disk from a promotion.
//! It then acknowledges nothing until the operator accepts the risk of a split brain.
//!
//! A *witness* is an admitted member that has kept its promises: every successor needs its promise.

use xalog_log::{LogDirectory, LogTip, MAX_UNCONFIRMED_BATCH_COUNT};

use crate::{
    error::{Result, fail},
    protocol::ReplicaStatus,
    startup::Statuses,
    state::Membership,
};

/// Why a node does not use a mirror that may have forgotten a promise.
pub const NO_WITNESS_REASON: &str = "it is new, empty or rolled back, and no other mirror can show that this \
    node was not replaced; if no mirror was promoted and no other node serves this store, run `xalog \
    drop-mirror --accept-split-brain-risk` and then `xalog add-mirror` with its address";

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
    has_every_member_kept_promises: bool,
}

impl PromiseSurvey {
    /// `log` is the node's intact copy, which ends at `own_tip`.
    pub fn new(log: &LogDirectory, own_tip: Option<LogTip>, base: &Membership, statuses: &Statuses) -> Self {
        let own_epoch = own_tip.map_or(0, |tip| tip.incarnation);
        let has_kept_promises = |status: &ReplicaStatus| {
            // One of several mirrors may lag, but an only mirror has every confirmed batch.
            let is_rolled_back = base.members.len() == 1
                && status.is_admitted
                && status.tip.zip(own_tip).is_some_and(|(tip, own_tip)| {
                    let written_tip = skip_torn_batches(log, tip, own_tip, status.torn_tail_length);
                    has_confirmed_batch_after(log, written_tip, own_tip)
                });
            base.contains_id(status.id) && status.promised_epoch >= own_epoch && !is_rolled_back
        };
        let members: Vec<_> = statuses.values().filter(|status| has_kept_promises(status)).collect();
        Self {
            has_witness: members.iter().any(|status| status.is_admitted),
            has_every_member_kept_promises: members.len() == base.members.len(),
        }
    }

    /// Whether promises of the mirrors that answered supersede any successor of this node.
    pub fn can_supersede_successor(&self) -> bool {
        self.has_every_member_kept_promises || self.has_witness
    }
}

/// Returns the tip after the node's batches that start within `torn_tail_length` bytes of a mirror's `tip`.
/// The mirror's disk has remains of them, so it is not older than they are.
fn skip_torn_batches(log: &LogDirectory, tip: LogTip, own_tip: LogTip, torn_tail_length: u32) -> LogTip {
    if torn_tail_length == 0 {
        return tip;
    }
    let batches = log.read_batches_and_tip(tip.next_batch, own_tip.next_batch, torn_tail_length as usize);
    batches.ok().and_then(|(_, last_tip)| last_tip).unwrap_or(tip)
}

/// Whether the headers of a node's log prove that a mirror confirmed the batch after `tip`.
fn has_confirmed_batch_after(log: &LogDirectory, tip: LogTip, own_tip: LogTip) -> bool {
    let (mut location, mut incarnation, mut batch_count) = (tip.next_batch, tip.incarnation, 0);
    while tip < own_tip && location < own_tip.next_batch {
        let header =
            log.open_reader(location.segment).and_then(|mut reader| reader.read_header(location.offset));
        let Ok(Some(header)) = header else {
            // The cleaner removes only confirmed batches.
            return !log.get_manifest().segments.contains_key(&location.segment);
        };
        if header.incarnation != incarnation {
            (incarnation, batch_count) = (header.incarnation, 0);
        } else if header.body_length == 0 && !header.ends_segment && header.first_sequence > tip.sequence + 1
        {
            // The marker of an idle log waits until every record is confirmed.
            return true;
        }
        batch_count += usize::from(header.body_length > 0);
        if batch_count > MAX_UNCONFIRMED_BATCH_COUNT {
            return true;
        }
        location = location.skip_batch(header.get_batch_length(), header.ends_segment);
    }
    false
}
