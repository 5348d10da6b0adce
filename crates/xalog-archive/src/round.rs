//! Rounds are the archive's catalog. One is written after every object that it names.

use std::ops::RangeInclusive;

use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use xalog_log::{HistoryPosition, Location, StoreId};

use crate::{
    Archive, Base, Result,
    error::catch_damage,
    layout::{FIRST_ROUND_PREFIX, ROUNDS_PREFIX, get_round_path},
    storage::encode_value,
};

const CONCURRENT_ROUND_READ_COUNT: usize = 32;

/// One store in one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreEntry {
    pub store_id: StoreId,
    /// See [`xalog_log::Identity::salt`].
    pub salt: u64,
    /// The round that started this *chain* of chunks, which has no gap and one timeline.
    pub chain_round_number: u64,
    /// The last archived record, which ends a batch.
    pub position: HistoryPosition,
    /// Where the next chunk starts.
    pub next_batch: Location,
    /// This round's chunks have the batches after the previous round's position, up to `position`.
    pub chunk_count: u32,
    /// The chain's newest base that had finished before this round began.
    pub base: Option<Base>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundTime {
    pub number: u64,
    pub unix_time_ms: u64,
}

/// Two consecutive complete rounds with the same stores and chains. Every store of `start` has a base.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint {
    /// A cut starts at this round's positions.
    pub start: RoundTime,
    /// The cut's fixed point is at or before this round's positions.
    pub horizon_round_number: u64,
    /// The lowest [`Base::round_number`] in `start`. The point needs nothing from earlier rounds.
    pub base_round_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// Counts from 1, without gaps.
    pub number: u64,
    pub id: u64,
    /// On the archiver's clock, after the last position was read. It never decreases.
    pub unix_time_ms: u64,
    /// Every store's position was read linearizably, after the previous round was written. Otherwise the round only
    /// lists chunks.
    pub is_complete: bool,
    /// Every enrolled store, by ID.
    pub stores: Vec<StoreEntry>,
    /// What the next complete round makes restorable, except for its `horizon_round_number`.
    pub pending_point: Option<RestorePoint>,
    /// The newest point whose horizon is this round or an earlier one.
    pub restore_point: Option<RestorePoint>,
}

impl Round {
    pub fn find_store(&self, store_id: StoreId) -> Option<&StoreEntry> {
        self.stores.iter().find(|store| store.store_id == store_id)
    }

    /// Sets `pending_point` and `restore_point` from the other fields.
    pub fn derive_points(&mut self, previous: &Self) {
        let get_chain = |store: &StoreEntry| (store.store_id, store.chain_round_number);
        let has_same_chains = self.stores.iter().map(get_chain).eq(previous.stores.iter().map(get_chain));
        self.pending_point = previous.pending_point.filter(|_| has_same_chains);
        self.restore_point = previous.restore_point;
        if self.is_complete {
            let horizon_round_number = self.number;
            if let Some(point) = self.pending_point {
                self.restore_point = Some(RestorePoint { horizon_round_number, ..point });
            }
            let start = RoundTime { number: self.number, unix_time_ms: self.unix_time_ms };
            // `None`, for a store without a base, is the minimum.
            let base_round_number = self.stores.iter().map(|store| Some(store.base?.round_number)).min();
            self.pending_point = base_round_number.flatten().map(|base_round_number| RestorePoint {
                start,
                horizon_round_number,
                base_round_number,
            });
        }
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
        self.read_value(&get_round_path(number)).await
    }

    pub(crate) async fn has_round(&self, number: u64, id: u64) -> Result<bool> {
        Ok(catch_damage(self.read_round(number).await)?.is_ok_and(|round| round.id == id))
    }

    /// Returns `false` if a round has that number already.
    pub async fn create_round(&self, round: &Round) -> Result<bool> {
        self.create_object(&get_round_path(round.number), encode_value(round)).await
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

    /// Returns the newest retained point whose start round had ended by `unix_time_ms`; `u64::MAX` gives the latest.
    /// After an outage or a gap, it may be much older than that time. Reads no base or chunk.
    pub async fn find_restore_point(&self, unix_time_ms: u64) -> Result<Option<RestorePoint>> {
        let (first_number, mut high_number) = self.find_round_numbers().await?.into_inner();
        let (mut low_number, mut found_point) = (first_number, None);
        while low_number <= high_number {
            let middle_number = low_number.midpoint(high_number);
            match self.find_last_intact_round(low_number..=middle_number).await? {
                Some(Round { number, restore_point: Some(point), .. })
                    if point.start.unix_time_ms > unix_time_ms =>
                {
                    high_number = number - 1
                }
                round => {
                    found_point = round.and_then(|round| round.restore_point).or(found_point);
                    low_number = middle_number + 1;
                }
            }
        }
        Ok(found_point.filter(|point| point.base_round_number >= first_number))
    }
}
