//! A store's timelines. Each accepted loss of data starts one. Their times can only add a refusal, and prove nothing.

mod dated_id;
mod format_3;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    directory::LogDirectory,
    error::LogError,
    manifest::{Incarnation, Manifest, StoreId},
};

/// The manifest's file has [`Timelines`] in this property, so that its fields are those of every format version.
const TIMELINES_PROPERTY: &str = "timelines";
/// Format 3 marked a stale store with this manifest property, whose value is the reason.
pub const STALE_PROPERTY: &str = "stale";
/// The sibling timelines whose loss this store has accepted, as hexadecimal IDs with commas, oldest first.
const ABANDONED_SIBLINGS_PROPERTY: &str = "abandoned-siblings";
/// Those for which it has marked itself stale, in the same form. The next accepted loss abandons them.
const CONFLICTING_SIBLINGS_PROPERTY: &str = "conflicting-siblings";
/// The hexadecimal ID of the last timeline that [`dated_id::encode_id`] has named. Release 0.3.0 leaves it outdated.
const DATED_TIMELINE_PROPERTY: &str = "dated-timeline";
/// The hexadecimal ID of the last restored timeline on which the store has voted. It may lag behind the row that says so.
const VOTED_TIMELINE_PROPERTY: &str = "voted-timeline";
/// Milliseconds since the Unix epoch. A store of release 0.3.0 or earlier lacks it.
const CREATION_TIME_PROPERTY: &str = "creation-time";
/// Of each property. Clients supply the IDs.
const MAX_SIBLING_COUNT: usize = 256;
/// Random IDs are at least this, and positive as signed integers. Those derived from format 3 are below it.
const MIN_RANDOM_ID: u64 = 1 << 62;

/// The history of a store from one accepted loss on. Timeline 0 precedes the first loss, and has no such value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub id: u64,
    pub parent_id: u64,
    /// The last record that it shares with its parent.
    pub fork_sequence: u64,
    /// Its incarnations are above this ID, and those that it shares with its parent below.
    pub incarnation_floor: u64,
    /// Set if a fleet restore started it, until the next timeline starts.
    pub cut: Option<Cut>,
}

/// A cut of a fleet backup, from which every one of its stores must be restored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Equal for two stores only if they were restored from the same cut with the same decisions.
    pub id: String,
    pub store_ids: Vec<StoreId>,
    /// The other stores' timelines that format 3 had recorded. Later records are rows.
    pub imported_timeline_ids: BTreeMap<StoreId, u64>,
    /// The store voted after its restore, under format 3.
    pub has_imported_vote: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines {
    /// Oldest first. The last one is current.
    pub ancestry: Vec<Timeline>,
    /// The incarnation and the last sequence number of a cut that a fleet restore has copied, until it has decided
    /// the branches in doubt and started the timeline. The store must not serve meanwhile.
    pub unfinished_cut: Option<(u64, u64)>,
}

/// Where a history point comes from, if the log lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PointOrigin {
    /// This disk is old.
    CurrentTimeline,
    /// A restored copy has served, and may have replaced this disk.
    Descendant,
    /// A history that an accepted loss of this store has left.
    OtherTimeline,
}

/// The engine that receives a point of a sibling timeline. Both times are from its wall clock.
#[derive(Clone, Copy, Debug)]
pub struct StoreRun {
    pub has_members: bool,
    pub start_time_unix_ms: i64,
    pub current_time_unix_ms: i64,
}

/// What a point of a sibling timeline means for a running store. Nothing in two such timelines proves their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiblingState {
    /// The manifest lists it as lost.
    Abandoned,
    /// A timeline's first start accepts the loss of every other history, but the manifest does not list this one yet.
    NewlyAbandoned,
    /// It may have started after this store first served, in which case this store is the abandoned one.
    Conflicting,
}

impl Timelines {
    /// Copies of a store replicate each other only if this is equal.
    pub fn get_current_id(&self) -> u64 {
        self.ancestry.last().map_or(0, |timeline| timeline.id)
    }

    pub fn get_current_cut(&self) -> Option<&Cut> {
        self.ancestry.last()?.cut.as_ref()
    }

    /// The `timeline_ids` of a history point. They omit a timeline of format 3, as that format's points do.
    pub fn list_point_ids(&self) -> Vec<u64> {
        self.ancestry.iter().map(|timeline| timeline.id).filter(|id| *id >= MIN_RANDOM_ID).collect()
    }
}

impl Manifest {
    /// Classifies a point for which [`Self::contains_point`] is false.
    pub fn find_point_origin(&self, timeline_ids: &[u64], incarnation_id: u64) -> PointOrigin {
        let own_ids = self.timelines.list_point_ids();
        // A listed incarnation identifies its timeline even if the client has dropped `timeline_ids`.
        if timeline_ids == own_ids || self.incarnations.iter().any(|listed| listed.id == incarnation_id) {
            match incarnation_id >= self.get_accepted_loss_bound() {
                true => PointOrigin::CurrentTimeline,
                false => PointOrigin::OtherTimeline,
            }
        } else if timeline_ids.starts_with(&own_ids) {
            PointOrigin::Descendant
        } else {
            PointOrigin::OtherTimeline
        }
    }

    /// Returns `None` unless `timeline_ids` are those of a sibling of this running store's timeline.
    pub fn find_sibling_state(&self, timeline_ids: &[u64], run: StoreRun) -> Option<SiblingState> {
        let own_ids = self.timelines.list_point_ids();
        own_ids.iter().zip(timeline_ids).find(|(own_id, id)| own_id != id)?;
        let starts =
            self.incarnations.iter().filter(|incarnation| incarnation.id >= self.get_accepted_loss_bound());
        // Only the last ID counts, because an accepted loss on an abandoned sibling may make that current again.
        let sibling_id = timeline_ids.last()?;
        // A group starts an engine at each election, so neither their number nor the last one's time says anything.
        let has_restarted = !run.has_members && starts.count() > 1;
        // The start of a process is an upper bound for the time of an undated timeline.
        let own_time_unix_ms =
            self.get_timeline_time().or((!run.has_members).then_some(run.start_time_unix_ms));
        // A time in the future shows only that the two clocks differ.
        let is_later = own_time_unix_ms.zip(dated_id::decode_time(self.store_id, *sibling_id)).is_some_and(
            |(own_time, sibling_time)| own_time < sibling_time && sibling_time <= run.current_time_unix_ms,
        );
        Some(if self.list_sibling_ids(ABANDONED_SIBLINGS_PROPERTY).contains(sibling_id) {
            SiblingState::Abandoned
        } else if has_restarted || is_later {
            SiblingState::Conflicting
        } else {
            SiblingState::NewlyAbandoned
        })
    }

    /// The Unix time in milliseconds at which the current timeline started, if its ID has that.
    pub fn get_timeline_time(&self) -> Option<i64> {
        let id = self.timelines.get_current_id();
        let is_dated = self.properties.get(DATED_TIMELINE_PROPERTY) == Some(&format!("{id:x}"));
        dated_id::decode_time(self.store_id, id).filter(|_| is_dated)
    }

    /// True only if the store has voted since its fleet restore. Unlike the rows, this needs no index.
    pub fn has_recorded_first_vote(&self) -> bool {
        self.properties.get(VOTED_TIMELINE_PROPERTY)
            == Some(&format!("{:x}", self.timelines.get_current_id()))
    }

    /// The Unix time in milliseconds at which the store was created.
    pub fn get_creation_time(&self) -> Option<i64> {
        self.properties.get(CREATION_TIME_PROPERTY)?.parse().ok()
    }

    pub(crate) fn set_creation_time(&mut self, unix_time_ms: i64) {
        self.properties.insert(CREATION_TIME_PROPERTY.into(), unix_time_ms.to_string());
    }

    fn list_sibling_ids(&self, property: &str) -> Vec<u64> {
        let texts = self.properties.get(property).into_iter().flat_map(|value| value.split(','));
        texts.filter_map(|text| u64::from_str_radix(text, 16).ok()).collect()
    }

    fn add_sibling_ids(&mut self, property: &str, timeline_ids: &[u64]) {
        let (own_ids, mut ids) = (self.timelines.list_point_ids(), self.list_sibling_ids(property));
        for id in &timeline_ids[timeline_ids.len().saturating_sub(MAX_SIBLING_COUNT)..] {
            if !own_ids.contains(id) && !ids.contains(id) {
                ids.push(*id);
            }
        }
        if !ids.is_empty() {
            let texts = ids[ids.len().saturating_sub(MAX_SIBLING_COUNT)..].iter().map(|id| format!("{id:x}"));
            self.properties.insert(property.into(), Vec::from_iter(texts).join(","));
        }
    }

    /// Returns `None` if the file needs no [`TIMELINES_PROPERTY`].
    pub(crate) fn copy_with_timelines_property(&self) -> Option<Self> {
        (self.timelines != Timelines::default()).then(|| {
            let bytes = postcard::to_allocvec(&self.timelines).expect("encoding into memory cannot fail");
            let mut manifest = self.clone();
            manifest.properties.insert(TIMELINES_PROPERTY.into(), hex::encode(bytes));
            manifest
        })
    }

    /// Moves the timelines out of the properties of a decoded file.
    pub(crate) fn extract_timelines(&mut self) -> Result<(), Box<dyn std::error::Error>> {
        self.timelines = match self.properties.remove(TIMELINES_PROPERTY) {
            Some(text) => postcard::from_bytes(&hex::decode(text)?)?,
            None => format_3::take_timelines(self),
        };
        Ok(())
    }
}

impl LogDirectory {
    /// The wall clock that dates this store's timelines.
    pub fn get_unix_time_ms(&self) -> i64 {
        self.environment.scheduler.get_unix_time_ms()
    }

    /// Durably sets [`Cut::has_imported_vote`] if format 3 has restored the current cut. That format sent the first
    /// vote to a follower's manifest only with the next checkpoint, so until then only the prepare record shows it.
    pub fn import_first_vote(&self) -> Result<(), LogError> {
        let timelines = &self.get_manifest().timelines;
        if timelines.get_current_id() >= MIN_RANDOM_ID
            || timelines.get_current_cut().is_none_or(|cut| cut.has_imported_vote)
        {
            return Ok(());
        }
        self.update_manifest(|manifest| {
            let cuts = manifest.timelines.ancestry.iter_mut().filter_map(|timeline| timeline.cut.as_mut());
            cuts.for_each(|cut| cut.has_imported_vote = true);
        })
    }

    /// Makes [`Manifest::has_recorded_first_vote`] true for the next write of the manifest, and for the next file set.
    pub fn record_first_vote(&self) {
        let manifest = self.get_manifest();
        if !manifest.has_recorded_first_vote() {
            let id = manifest.timelines.get_current_id();
            self.set_volatile_property(VOTED_TIMELINE_PROPERTY.into(), format!("{id:x}"));
        }
    }

    /// Durably lists the sibling with `timeline_ids`, so that it is [`SiblingState::Abandoned`] after a restart, or
    /// after the next accepted loss if it conflicts.
    pub fn record_sibling(&self, timeline_ids: &[u64], run: StoreRun) -> Result<(), LogError> {
        let property = match self.get_manifest().find_sibling_state(timeline_ids, run) {
            Some(SiblingState::NewlyAbandoned) => ABANDONED_SIBLINGS_PROPERTY,
            Some(SiblingState::Conflicting) => CONFLICTING_SIBLINGS_PROPERTY,
            Some(SiblingState::Abandoned) | None => return Ok(()),
        };
        let _guard = self.hold_ownership()?;
        self.update_manifest(|manifest| manifest.add_sibling_ids(property, timeline_ids))
    }

    /// Durably accepts the loss of every record after `fork_sequence`, which is the last one. It needs neither the
    /// index nor space in the log. The log must not be running.
    pub fn start_timeline(&self, fork_sequence: u64, cut: Option<Cut>) -> Result<(), LogError> {
        let (random, unix_time_ms) = (self.environment.scheduler.generate_random(), self.get_unix_time_ms());
        self.update_manifest(|manifest| {
            let dated_id = dated_id::encode_id(manifest.store_id, unix_time_ms, random);
            manifest
                .properties
                .extend(dated_id.map(|id| (DATED_TIMELINE_PROPERTY.into(), format!("{id:x}"))));
            let id = dated_id.unwrap_or(MIN_RANDOM_ID | random >> 2);
            let parent_id = manifest.timelines.get_current_id();
            let incarnation_floor = Incarnation::generate_id(manifest.get_incarnation_floor(), 0);
            let Timelines { ancestry, unfinished_cut } = &mut manifest.timelines;
            ancestry.iter_mut().for_each(|ancestor| ancestor.cut = None);
            ancestry.push(Timeline { id, parent_id, fork_sequence, incarnation_floor, cut });
            *unfinished_cut = None;
            manifest.properties.remove(STALE_PROPERTY);
            let conflicting_ids = manifest.list_sibling_ids(CONFLICTING_SIBLINGS_PROPERTY);
            manifest.add_sibling_ids(ABANDONED_SIBLINGS_PROPERTY, &conflicting_ids);
            manifest.properties.remove(CONFLICTING_SIBLINGS_PROPERTY);
        })
    }
}
