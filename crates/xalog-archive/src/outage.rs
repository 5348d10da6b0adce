//! An *outage* is a sequence of rounds without a restore point. The preceding point is retained throughout, so no
//! earlier round limits the archive's size. This finds the objects of an outage that no restore needs.
//!
//! An earlier point needs no base that started at or after its round. A later one has each store's base of the outage's
//! last round, or a newer base, and needs only the chunks that follow that.

use std::{collections::BTreeSet, ops::Range};

use xalog_log::StoreId;

use crate::{
    Archive, ArchiveError, Result, Round,
    error::{MISSING_REASON, catch_damage},
    layout::{STORES_PREFIX, format_store_prefix},
};

/// The chunks of this much [`Round::uptime_ms`] after a point stay, because its plan reads them for rollbacks.
const LATER_DECISION_WINDOW_MS: u64 = 60_000;

/// One store's objects, by the round numbers in their names.
pub(crate) struct SupersededObjects {
    pub store_id: StoreId,
    pub base_numbers: Range<u64>,
    pub chunk_numbers: Range<u64>,
    /// Later plans read the operators' commits in these rounds.
    heuristic_round_numbers: BTreeSet<u64>,
}

impl SupersededObjects {
    pub fn contains_chunk(&self, round_number: u64) -> bool {
        self.chunk_numbers.contains(&round_number) && !self.heuristic_round_numbers.contains(&round_number)
    }

    fn contains_object(&self, round_number: u64, object: &str) -> bool {
        object.starts_with(&format_store_prefix(self.store_id))
            && match object.contains("/chunks/") {
                true => self.contains_chunk(round_number),
                false => self.base_numbers.contains(&round_number),
            }
    }
}

fn get_point_number(round: &Round) -> u64 {
    round.restore_point.map_or(0, |point| point.round.number)
}

impl Archive {
    /// Returns the objects of the outage up to `round`. Omits those for which it would need a damaged round.
    pub(crate) async fn list_superseded_objects(&self, round: &Round) -> Result<Vec<SupersededObjects>> {
        let (point_number, mut stores) = (get_point_number(round), Vec::new());
        let bases = round.stores.iter().filter_map(|store| store.base);
        let bases = Vec::from_iter(bases.filter(|base| base.round_number > point_number));
        if bases.is_empty() {
            return Ok(stores);
        }
        let first_chunk_number = self.find_decision_window_end(point_number, round.number).await? + 1;
        for base in bases {
            let mut objects = SupersededObjects {
                store_id: base.store_id,
                base_numbers: point_number..base.round_number,
                chunk_numbers: first_chunk_number..base.round_number,
                heuristic_round_numbers: BTreeSet::new(),
            };
            let mut number = base.round_number;
            while number >= first_chunk_number {
                let Ok(Round { checks, .. }) = catch_damage(self.read_round(number).await)? else {
                    objects.chunk_numbers.start = number + 1;
                    break;
                };
                let Some(&heuristic_number) = checks.heuristic_round_numbers.get(&base.store_id) else {
                    break;
                };
                objects.heuristic_round_numbers.insert(heuristic_number);
                number = heuristic_number - 1;
            }
            stores.push(objects);
        }
        Ok(stores)
    }

    /// Returns the last round within [`LATER_DECISION_WINDOW_MS`] of round `point_number`, up to `last_number`.
    async fn find_decision_window_end(&self, point_number: u64, last_number: u64) -> Result<u64> {
        // No plan reads the rounds after a missing or damaged point.
        let Ok(point_round) = catch_damage(self.read_round(point_number).await)? else {
            return Ok(point_number);
        };
        let is_in_window =
            |round: &Round| round.uptime_ms <= point_round.uptime_ms + LATER_DECISION_WINDOW_MS;
        let round = self.find_last_round(point_number..=last_number, is_in_window).await?;
        Ok(round.map_or(last_number, |round| round.number))
    }

    /// Removes the missing objects that pruning may have deleted from `damage`, which has their round numbers. Only an
    /// object of a round that `precedes_point` rejects costs a search.
    ///
    /// After each of `last_base_round_numbers`, a gap or a retirement has left a store without a base. Pruning may have
    /// used that round, whose superseded objects are no subset of a later one's.
    pub(crate) async fn remove_superseded_damage(
        &self,
        damage: &mut Vec<(u64, ArchiveError)>,
        last_base_round_numbers: &[u64],
        precedes_point: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let (numbers, mut outage_numbers, mut stores) = (self.find_round_numbers().await?, 0..0, Vec::new());
        for (number, error) in std::mem::take(damage) {
            if let ArchiveError::Damaged { object, reason } = &error
                && reason == MISSING_REASON
                && object.starts_with(STORES_PREFIX)
                && !precedes_point(number)
            {
                if !outage_numbers.contains(&number) {
                    let has_no_later_point = |round: &Round| get_point_number(round) <= number;
                    let round =
                        self.find_last_round(numbers.clone(), has_no_later_point).await?.unwrap_or_default();
                    outage_numbers = get_point_number(&round)..round.number + 1;
                    stores = self.list_superseded_objects(&round).await?;
                    for number in
                        last_base_round_numbers.iter().filter(|number| outage_numbers.contains(number))
                    {
                        if let Ok(round) = catch_damage(self.read_round(*number).await)? {
                            stores.extend(self.list_superseded_objects(&round).await?);
                        }
                    }
                }
                if stores.iter().any(|objects| objects.contains_object(number, object)) {
                    continue;
                }
            }
            damage.push((number, error));
        }
        Ok(())
    }
}
