//! Rounds are the archive's catalog. One is written after every object that it names.
//!
//! A round reads every store's position twice, linearizably: all *starts*, and then all *horizons*. Its chunks end at
//! the horizons. Whatever happened before a record within one start is therefore within the horizons.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use xalog_log::{HistoryPosition, Location, StoreId};

use crate::{
    Archive, ArchiveError, Base, Result,
    error::{MISSING_REASON, catch_damage},
    layout::{FIRST_ROUND_PREFIX, LAST_ROUND_PATH, ROUNDS_PREFIX, get_round_path},
    storage::{decode_value, encode_value},
};

const CONCURRENT_ROUND_READ_COUNT: usize = 32;

/// A time is restorable if a point precedes it by at most this much.
pub const MAX_POINT_DISTANCE_MS: u64 = 15_000;

/// Where a store's cut starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutStart {
    pub position: HistoryPosition,
    /// No branch that is in doubt at `position` has an earlier prepare record. No operator's commit that is not
    /// forgotten is earlier either, unless the node is of release 0.3.0.
    pub oldest_vote_sequence: u64,
}

/// One store in one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreEntry {
    pub store_id: StoreId,
    /// The archiver's endpoint of the store, with the leader's address.
    pub endpoint: String,
    /// See [`xalog_log::Identity::salt`].
    pub salt: u64,
    /// The round that started this *chain* of chunks, which has no gap and one timeline.
    pub chain_round_number: u64,
    /// Set in a complete round.
    pub start: Option<CutStart>,
    /// The last archived record, which ends a batch. In a complete round, this is the horizon.
    pub position: HistoryPosition,
    /// Where the next chunk starts.
    pub next_batch: Location,
    /// This round's chunks have the batches after the previous round's position, up to `position`.
    pub chunk_count: u32,
    /// Of the chain's batches, with their padding.
    pub log_bytes: u64,
    /// The chain's newest base that had finished before this round began.
    pub base: Option<Base>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundTime {
    pub number: u64,
    pub unix_time_ms: u64,
}

/// A complete round in which every store has a base.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub round: RoundTime,
    /// The lowest [`Base::round_number`] in `round`. The point needs nothing from earlier rounds.
    pub base_round_number: u64,
}

/// Follows the round in its object. Release 0.3.0 ignores it, and writes none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundChecks {
    /// Set in every complete round that has this value.
    pub has_passed_fleet_check: bool,
    /// The timelines that a store's current one has replaced.
    pub left_timelines: BTreeSet<(StoreId, u64)>,
    /// The last round, up to this one, in which the store's chunks have an operator's commit. The round before that
    /// names the previous one.
    pub heuristic_round_numbers: BTreeMap<StoreId, u64>,
    /// The marker of the last round was written before this round, so its absence is damage.
    pub has_marker: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// Counts from 1, without gaps.
    pub number: u64,
    pub id: u64,
    /// On the archiver's clock, between the starts and the horizons.
    pub unix_time_ms: u64,
    /// `unix_time_ms` has not decreased since this round.
    pub clock_round_number: u64,
    /// The time for which archivers have written rounds. No step of a clock overstates it, so it governs pruning.
    pub uptime_ms: u64,
    /// Every store's start was read after the previous round was written, its chunks reach its horizon, and the
    /// stores belong together. Otherwise the round only lists chunks.
    pub is_complete: bool,
    /// The last complete round before this one, or 0.
    pub previous_complete_number: u64,
    /// Every enrolled store, by ID.
    pub stores: Vec<StoreEntry>,
    /// The newest point, which may be this round.
    pub restore_point: Option<RestorePoint>,
    #[serde(skip)]
    pub checks: RoundChecks,
}

impl Round {
    pub fn find_store(&self, store_id: StoreId) -> Option<&StoreEntry> {
        self.stores.iter().find(|store| store.store_id == store_id)
    }

    pub fn get_time(&self) -> RoundTime {
        RoundTime { number: self.number, unix_time_ms: self.unix_time_ms }
    }

    /// `elapsed_ms` is the monotonic time since this archiver began its previous round, or has waited for space.
    pub(crate) fn set_times(&mut self, previous: &Self, clock_time_ms: u64, elapsed_ms: u64) {
        // Two archivers' clocks may differ a little. After a larger step back, holding the time would hide these rounds.
        (self.unix_time_ms, self.clock_round_number) =
            match clock_time_ms + MAX_POINT_DISTANCE_MS < previous.unix_time_ms {
                true => (clock_time_ms, self.number),
                false => (clock_time_ms.max(previous.unix_time_ms), previous.clock_round_number),
            };
        self.uptime_ms =
            previous.uptime_ms + self.unix_time_ms.saturating_sub(previous.unix_time_ms).min(elapsed_ms);
    }

    /// 0 if there is none.
    pub(crate) fn get_last_complete_number(&self) -> u64 {
        if self.is_complete { self.number } else { self.previous_complete_number }
    }

    /// Sets `previous_complete_number` and `restore_point` from the other fields.
    pub fn link_to_previous(&mut self, previous: &Self) {
        self.previous_complete_number = previous.get_last_complete_number();
        // `None`, for a store without a base, is the minimum.
        let base_round_number =
            self.stores.iter().map(|store| Some(store.base?.round_number)).min().flatten();
        let point = base_round_number
            .map(|base_round_number| RestorePoint { round: self.get_time(), base_round_number });
        self.restore_point = point.filter(|_| self.is_complete).or(previous.restore_point);
    }
}

impl Archive {
    /// Returns the numbers of the retained rounds. The range is empty for a new archive.
    pub async fn find_round_numbers(&self) -> Result<RangeInclusive<u64>> {
        let markers = self.list_numbered_children(&FIRST_ROUND_PREFIX.into()).await?;
        let first_number = markers.last().map_or(1, |(number, _)| 1.max(*number));
        for (_, group) in self.list_numbered_children(&ROUNDS_PREFIX.into()).await?.iter().rev() {
            if let Some((last_number, _)) = self.list_numbered_children(group).await?.pop() {
                return Ok(first_number..=last_number.max(first_number - 1));
            }
        }
        Ok(first_number..=first_number - 1)
    }

    pub async fn read_round(&self, number: u64) -> Result<Round> {
        let path = get_round_path(number);
        let bytes = self.read_object(&path).await?;
        Ok(match decode_value(&path, &bytes)? {
            (round, []) => round,
            (round, remaining_bytes) => Round { checks: decode_value(&path, remaining_bytes)?.0, ..round },
        })
    }

    pub(crate) async fn has_round(&self, number: u64, id: u64) -> Result<bool> {
        Ok(catch_damage(self.read_round(number).await)?.is_ok_and(|round| round.id == id))
    }

    /// Returns `false` if a round has that number already.
    pub async fn create_round(&self, round: &Round) -> Result<bool> {
        self.create_object(&get_round_path(round.number), encode_value(&(round, &round.checks))).await
    }

    /// Lets a verification detect the deletion of the newest rounds, which no other object names. Two archivers may
    /// overwrite it in any order, so it may name an earlier round.
    pub(crate) async fn write_last_round_marker(&self, number: u64) -> Result<()> {
        self.write_object(&LAST_ROUND_PATH.into(), encode_value(&number)).await
    }

    /// Returns 0 for a missing marker unless `is_required`, because release 0.3.0 writes none.
    pub(crate) async fn read_last_round_marker(&self, is_required: bool) -> Result<u64> {
        match self.read_value(&LAST_ROUND_PATH.into()).await {
            Err(ArchiveError::Damaged { reason, .. }) if reason == MISSING_REASON && !is_required => Ok(0),
            result => result,
        }
    }

    /// Continues after an error.
    pub fn stream_rounds(&self, numbers: RangeInclusive<u64>) -> impl Stream<Item = Result<Round>> + Send {
        stream::iter(numbers).map(|number| self.read_round(number)).buffered(CONCURRENT_ROUND_READ_COUNT)
    }

    pub(crate) async fn find_last_intact_round(&self, numbers: RangeInclusive<u64>) -> Result<Option<Round>> {
        for number in numbers.rev() {
            if let Ok(round) = catch_damage(self.read_round(number).await)? {
                return Ok(Some(round));
            }
        }
        Ok(None)
    }

    /// Returns the last intact round of `numbers` that satisfies `predicate`, which must hold for a prefix of them.
    pub(crate) async fn find_last_round(
        &self,
        numbers: RangeInclusive<u64>,
        predicate: impl Fn(&Round) -> bool,
    ) -> Result<Option<Round>> {
        let ((mut low_number, mut high_number), mut found_round) = (numbers.into_inner(), None);
        while low_number <= high_number {
            let middle_number = low_number.midpoint(high_number);
            match self.find_last_intact_round(low_number..=middle_number).await? {
                Some(round) if !predicate(&round) => high_number = round.number - 1,
                round => (found_round, low_number) = (round.or(found_round), middle_number + 1),
            }
        }
        Ok(found_round)
    }

    /// Returns the first round whose chunks may have record `sequence`. `None` if that may precede the chunks that follow
    /// `base`, and so only the base is sure to have its effect.
    pub(crate) async fn find_round_of_record(
        &self,
        base: Base,
        last_round_number: u64,
        sequence: u64,
    ) -> Result<Option<u64>> {
        let ends_earlier = |round: &Round| {
            round.find_store(base.store_id).is_some_and(|store| store.position.sequence < sequence)
        };
        let round = self.find_last_round(base.round_number..=last_round_number, ends_earlier).await?;
        Ok(round.map(|round| last_round_number.min(round.number + 1)))
    }
}
