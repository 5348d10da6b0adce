//! Decides whether the stores of a fleet belong together, and what each must log about the others' timelines.
//!
//! Each machine restores its store alone, so only a caller that reaches them all can tell. It sends every request of
//! [`FleetCheckPlan::records`], and the confirmations only after all of those have succeeded. A store thus votes only
//! once the others have logged its timeline, before any vote of their own.

use xalog_proto::{KnownTimeline, RecordTimelinesRequest, RestorePhase, TimelineStatus};

pub struct CheckedStore {
    /// Its name in messages.
    pub endpoint: String,
    pub store_id: Vec<u8>,
    pub status: TimelineStatus,
    /// The sequence number of its last record, or 0.
    pub last_sequence: u64,
}

pub struct FleetCheckPlan {
    pub records: Vec<PlannedRecord>,
    /// Stores that are neither listed nor waived, and without which a listed store stays unconfirmed.
    pub missing_store_ids: Vec<Vec<u8>>,
}

impl FleetCheckPlan {
    /// For a check that lacks the status of a listed store. Only an unconfirmed store refuses one that its cut lacks, so
    /// a confirmation would let that store pass the next check. Returns whether the plan had any.
    pub fn remove_confirmations(&mut self) -> bool {
        let had_confirmation = self.records.iter().any(|record| record.needs_confirmation);
        self.records.iter_mut().for_each(|record| record.needs_confirmation = false);
        self.records.retain(|record| !record.request.known_timelines.is_empty());
        had_confirmation
    }
}

pub struct PlannedRecord {
    pub store_index: usize,
    pub request: RecordTimelinesRequest,
    /// Whether [`build_confirmation`] follows for this store.
    pub needs_confirmation: bool,
}

/// `status` is the store's response to its [`PlannedRecord::request`].
pub fn build_confirmation(status: TimelineStatus) -> RecordTimelinesRequest {
    RecordTimelinesRequest {
        expected_status: Some(status),
        known_timelines: Vec::new(),
        confirms_restore: true,
    }
}

impl CheckedStore {
    fn get_cut_id(&self) -> &str {
        self.status.ancestry.last().map_or("", |timeline| &timeline.cut_id)
    }

    /// The other stores of its cut.
    fn list_partner_ids(&self) -> impl Iterator<Item = &Vec<u8>> {
        let cut_store_ids =
            self.status.ancestry.last().into_iter().flat_map(|timeline| &timeline.cut_store_ids);
        cut_store_ids.filter(|store_id| **store_id != self.store_id)
    }

    fn find_known_timeline(&self, store_id: &[u8]) -> Option<&KnownTimeline> {
        self.status.known_timelines.iter().find(|known| known.store_id == store_id)
    }

    /// Whether it has logged no record but those of checks. Their last one has its own sequence number in the store's
    /// entry for itself.
    fn is_empty(&self) -> bool {
        self.last_sequence <= self.find_known_timeline(&self.store_id).map_or(0, |own| own.timeline_id)
    }

    fn is_unconfirmed(&self) -> bool {
        self.status.phase() == RestorePhase::Unconfirmed
    }

    /// Whether `partner` matched this store's cut, and has accepted a loss of its own since.
    fn is_left_by(&self, partner: &Self) -> bool {
        let mut ancestors = partner.status.ancestry.iter().rev().skip(1);
        let known = self.find_known_timeline(&partner.store_id).filter(|_| !self.is_unconfirmed());
        known.is_some_and(|known| ancestors.any(|ancestor| ancestor.id == known.timeline_id))
    }

    /// Whether this store may have voted on a transaction whose branch the timeline of `partner` lacks.
    fn may_have_voted_without(&self, partner: &Self) -> bool {
        self.status.phase() == RestorePhase::Voted
            && match self.find_known_timeline(&partner.store_id) {
                Some(known) => known.timeline_id != partner.status.get_current_id(),
                // Format 3 let a store vote without a check.
                None => partner.is_unconfirmed(),
            }
    }

    /// The time of its fleet restore, unless release 0.3.0 has run that or serves the store.
    fn get_restore_time(&self) -> Option<i64> {
        self.status.timeline_time_unix_ms.filter(|_| !self.get_cut_id().is_empty())
    }

    /// Whether `other`, which the cut lacks, may have shared transactions that this store's restore has discarded.
    fn may_have_discarded_siblings(&self, other: &Self) -> bool {
        // It has shared no transaction since its restore, so any in `other` is one that it has discarded.
        if self.is_unconfirmed() {
            return true;
        }
        // The only store of a cut is confirmed from the start, so its first vote takes the place of the confirmation.
        let is_unused_sole_store =
            self.status.phase() == RestorePhase::Confirmed && self.list_partner_ids().next().is_none();
        // A check that accepts `other` logs its timeline. An undated store is of an earlier release than the restore.
        self.find_known_timeline(&other.store_id).is_none()
            && self.get_restore_time().is_some_and(|restore_time| {
                is_unused_sole_store
                    || other
                        .status
                        .creation_time_unix_ms
                        .is_none_or(|creation_time| creation_time < restore_time)
            })
    }

    fn check_unrelated_store(&self, other: &Self) -> Result<(), String> {
        if other.is_empty() || !self.may_have_discarded_siblings(other) {
            return Ok(());
        }
        let (endpoint, cut_id, other_id) = (&self.endpoint, self.get_cut_id(), hex::encode(&other.store_id));
        Err(format!(
            "{endpoint} was restored from cut {cut_id}, but {} has records, and its store {other_id} is not in that cut",
            other.endpoint
        ))
    }

    fn check_partner(&self, partner: &Self) -> Result<(), String> {
        let difference = match partner.get_cut_id() {
            "" => "was not".into(),
            cut_id if cut_id != self.get_cut_id() => format!("from cut {cut_id}"),
            _ if self.is_unconfirmed() && partner.may_have_voted_without(self) => {
                "had voted by then, after an earlier restore".into()
            }
            _ if self.may_have_voted_without(partner) => {
                format!("is not the restore with which {} had voted", self.endpoint)
            }
            _ => return Ok(()),
        };
        let (endpoint, cut_id) = (&self.endpoint, self.get_cut_id());
        Err(format!("{endpoint} was restored from cut {cut_id}, but {} {difference}", partner.endpoint))
    }
}

/// Returns what `store` must know of the others. Adds to `missing_ids` the partners that cannot be checked.
fn list_known_timelines(
    store: &CheckedStore,
    stores: &[CheckedStore],
    waived_ids: &[Vec<u8>],
    missing_ids: &mut Vec<Vec<u8>>,
) -> Result<Vec<KnownTimeline>, String> {
    let has_waiver = |store_id: &Vec<u8>| {
        waived_ids.contains(&store.store_id)
            || waived_ids.contains(store_id)
            || store.find_known_timeline(store_id).is_some_and(|known| known.is_waived)
    };
    let mut known_timelines = Vec::new();
    for other in stores.iter().filter(|other| other.store_id != store.store_id) {
        let is_partner = store.list_partner_ids().any(|store_id| *store_id == other.store_id);
        let is_waived = match is_partner {
            true => has_waiver(&other.store_id) || store.is_left_by(other),
            false => !store.get_cut_id().is_empty() && has_waiver(&other.store_id),
        };
        if is_partner && !is_waived {
            store.check_partner(other)?;
        } else if !is_waived {
            store.check_unrelated_store(other)?;
        }
        // Outside a cut, the entry proves that the other store's loss precedes this one's later votes, and that a check
        // has accepted that store since this one's restore.
        let timeline_id = other.status.get_current_id();
        if is_partner || is_waived || timeline_id != 0 || store.get_restore_time().is_some() {
            known_timelines.push(KnownTimeline { store_id: other.store_id.clone(), timeline_id, is_waived });
        }
    }
    for store_id in store.list_partner_ids().filter(|id| stores.iter().all(|other| other.store_id != **id)) {
        if has_waiver(store_id) {
            let timeline_id = store.find_known_timeline(store_id).map_or(0, |known| known.timeline_id);
            known_timelines.push(KnownTimeline { store_id: store_id.clone(), timeline_id, is_waived: true });
        } else if store.is_unconfirmed() {
            missing_ids.push(store_id.clone());
        }
    }
    Ok(known_timelines)
}

/// No store of `waived_ids` needs to match any other. The error names two stores whose transactions may be split.
pub fn plan_fleet_check(stores: &[CheckedStore], waived_ids: &[Vec<u8>]) -> Result<FleetCheckPlan, String> {
    let (mut records, mut missing_store_ids) = (Vec::new(), Vec::new());
    for (store_index, store) in stores.iter().enumerate() {
        let previous_missing_count = missing_store_ids.len();
        let mut known_timelines = list_known_timelines(store, stores, waived_ids, &mut missing_store_ids)?;
        known_timelines.retain(|known| !store.status.known_timelines.contains(known));
        if store.is_empty() && !known_timelines.is_empty() {
            let (store_id, timeline_id) = (store.store_id.clone(), store.last_sequence + 1);
            known_timelines.push(KnownTimeline { store_id, timeline_id, is_waived: false });
        }
        let expected_status = Some(store.status.clone());
        records.push(PlannedRecord {
            store_index,
            request: RecordTimelinesRequest { expected_status, known_timelines, confirms_restore: false },
            needs_confirmation: store.is_unconfirmed() && missing_store_ids.len() == previous_missing_count,
        });
    }
    // A status may show entries that are not durable yet, so a confirmation needs the response of every store.
    if records.iter().all(|record| !record.needs_confirmation) {
        records.retain(|record| !record.request.known_timelines.is_empty());
    }
    missing_store_ids.sort();
    missing_store_ids.dedup();
    Ok(FleetCheckPlan { records, missing_store_ids })
}
