//! Reads every retained object, and finds the times that a restore can reach without the damaged ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use futures::{StreamExt, TryStreamExt, stream};
use xalog_log::{HistoryPosition, LogTip, StoreId};

use crate::{
    Archive, ArchiveError, Base, MAX_POINT_DISTANCE_MS, Result, Round, RoundTime, StoreEntry,
    chunk::CONCURRENT_CHUNK_READ_COUNT,
    error::catch_damage,
    layout::{get_chunk_path, get_round_path},
};

/// Whether the archiver has checked the fleet, and each store's base and whether the store has a record.
type CutCheckKey = (bool, Vec<(Option<Base>, bool)>);

const WINDOW_ROUND_COUNT: u64 = 128;

/// The archive lacks a store's records between two positions.
pub struct Gap {
    pub store_id: StoreId,
    pub last_position: HistoryPosition,
    pub next_position: HistoryPosition,
    /// The first one after the gap.
    pub round: RoundTime,
}

impl Gap {
    pub(crate) fn list_between(previous_round: &Round, round: &Round) -> impl Iterator<Item = Self> {
        round.stores.iter().filter_map(|store| {
            let previous = previous_round.find_store(store.store_id)?;
            (previous.chain_round_number != store.chain_round_number).then_some(Self {
                store_id: store.store_id,
                last_position: previous.position,
                next_position: store.position,
                round: round.get_time(),
            })
        })
    }
}

#[derive(Default)]
pub struct VerificationReport {
    pub round_count: u64,
    /// Each [`ArchiveError::Damaged`], with the round number in its object's name.
    pub damage: Vec<(u64, ArchiveError)>,
    pub gaps: Vec<Gap>,
    /// In Unix milliseconds, oldest first.
    pub restorable_times: Vec<RangeInclusive<u64>>,
    /// Intact times that a plan refuses without a waiver, each with its [`crate::CutFindings::difference`].
    pub mismatched_times: Vec<(RangeInclusive<u64>, String)>,
}

#[derive(Default)]
struct Verifier {
    report: VerificationReport,
    first_number: u64,
    last_damaged_round_number: u64,
    /// The last round with a damaged chunk.
    damaged_chunk_round_numbers: BTreeMap<StoreId, u64>,
    checked_base_ids: BTreeSet<u64>,
    intact_base_ids: BTreeSet<u64>,
    /// Those whose end has been compared with the chunk of the next record.
    continued_base_ids: BTreeSet<u64>,
    previous_round: Round,
    /// Of any round, because a later one may be of release 0.3.0.
    has_marker: bool,
    /// No gap or unrestorable point has followed the last restorable one.
    is_range_open: bool,
    /// In ascending order.
    point_numbers: Vec<u64>,
    /// See [`Archive::remove_superseded_damage`].
    last_base_round_numbers: Vec<u64>,
    /// The result of the last cut check, and its inputs.
    last_cut_check: Option<(CutCheckKey, Option<String>)>,
}

async fn check_base(archive: &Archive, base: Base) -> Result<()> {
    archive.stream_parts(base, &archive.read_file_set(base).await?).map_ok(drop).try_collect().await
}

/// Checks that the store's chunks lead from its entry in `previous_round`, if that is known, to this one.
async fn check_chunks(
    archive: &Archive,
    previous_round: Option<&Round>,
    round: &Round,
    store: &StoreEntry,
) -> Result<()> {
    let get_tip = |&StoreEntry { next_batch, position, .. }: &StoreEntry| LogTip {
        incarnation: position.incarnation,
        last_batch: next_batch,
        next_batch,
        sequence: position.sequence,
    };
    let previous_store = previous_round.and_then(|round| round.find_store(store.store_id));
    let mut tip = previous_store.filter(|_| store.chain_round_number != round.number).map(get_tip);
    for index in 0..store.chunk_count {
        let mut chunk = archive.read_chunk(get_chunk_path(round, store, index), store.salt).await?;
        tip.as_mut().map_or(Ok(()), |tip| chunk.continue_from(tip))?;
    }
    if tip.is_some_and(|tip| (tip.next_batch, tip.sequence) != (store.next_batch, store.position.sequence)) {
        let reason = format!("has a position of store {} at which its chunks do not end", store.store_id);
        return Err(ArchiveError::from_damage(&get_round_path(round.number), reason));
    }
    Ok(())
}

impl Verifier {
    /// Returns whether `result` is intact.
    fn record_result(&mut self, round_number: u64, result: Result<()>) -> Result<bool> {
        Ok(catch_damage(result)?.map_err(|error| self.report.damage.push((round_number, error))).is_ok())
    }

    fn is_base_usable(&self, base: Base) -> bool {
        let chunk_round_number = self.damaged_chunk_round_numbers.get(&base.store_id).copied().unwrap_or(0);
        self.intact_base_ids.contains(&base.id)
            && base.round_number >= self.last_damaged_round_number.max(chunk_round_number)
    }

    async fn find_cut_difference(&mut self, archive: &Archive, round: &Round) -> Result<Option<String>> {
        let stores = round.stores.iter().map(|store| (store.base, store.position.sequence > 0));
        let key = (round.checks.has_passed_fleet_check, stores.collect());
        let difference = match self.last_cut_check.take() {
            Some((last_key, difference)) if last_key == key => difference,
            _ => archive.find_cut_difference(round, &[]).await?,
        };
        self.last_cut_check = Some((key, difference.clone()));
        Ok(difference)
    }

    async fn add_point(&mut self, archive: &Archive, round: &Round) -> Result<()> {
        let Round { unix_time_ms, stores, .. } = round;
        let was_range_open = std::mem::take(&mut self.is_range_open);
        if !stores.iter().all(|store| store.base.is_some_and(|base| self.is_base_usable(base))) {
            return Ok(());
        }
        match catch_damage(self.find_cut_difference(archive, round).await)? {
            Ok(None) => {}
            Ok(Some(difference)) => {
                let earlier_times =
                    self.report.mismatched_times.pop_if(|(_, earlier)| *earlier == difference);
                let first_time = earlier_times.map_or(*unix_time_ms, |(times, _)| *times.start());
                self.report.mismatched_times.push((first_time..=*unix_time_ms, difference));
                return Ok(());
            }
            // Pruning may have deleted a base since its check.
            Err(error) => {
                let base_numbers = stores.iter().filter_map(|store| Some(store.base?.round_number));
                self.report.damage.push((base_numbers.min().unwrap_or(round.number), error));
                return Ok(());
            }
        }
        let adjacent_times = self.report.restorable_times.pop_if(|times| {
            was_range_open && (*times.end()..=times.end() + MAX_POINT_DISTANCE_MS).contains(unix_time_ms)
        });
        let first_time = adjacent_times.map_or(*unix_time_ms, |times| *times.start());
        self.report.restorable_times.push(first_time..=*unix_time_ms);
        self.is_range_open = true;
        Ok(())
    }

    async fn add_round(
        &mut self,
        archive: &Archive,
        round: Round,
        chunk_results: Vec<Result<()>>,
    ) -> Result<()> {
        for (store, chunk_result) in round.stores.iter().zip(chunk_results) {
            if !self.record_result(round.number, chunk_result)? {
                self.damaged_chunk_round_numbers.insert(store.store_id, round.number);
            }
            if let Some(base) = store.base.filter(|base| base.round_number >= self.first_number)
                && self.checked_base_ids.insert(base.id)
                && self.record_result(base.round_number, check_base(archive, base).await)?
            {
                self.intact_base_ids.insert(base.id);
            }
            if let Some(base) = store.base.filter(|base| self.is_base_usable(*base))
                && store.position.sequence > base.tip.sequence
                && self.continued_base_ids.insert(base.id)
                && !self.record_result(
                    base.round_number,
                    archive.check_base_continuation(base, round.number).await,
                )?
            {
                self.intact_base_ids.remove(&base.id);
            }
        }
        for gap in Gap::list_between(&self.previous_round, &round) {
            self.report.gaps.push(gap);
            self.is_range_open = false;
        }
        if round.restore_point.is_some_and(|point| point.round.number == round.number) {
            self.point_numbers.push(round.number);
            self.add_point(archive, &round).await?;
        }
        let has_lost_base = |store: &StoreEntry| {
            store.base.is_some() && round.find_store(store.store_id).is_none_or(|store| store.base.is_none())
        };
        if self.previous_round.stores.iter().any(has_lost_base) {
            self.last_base_round_numbers.push(self.previous_round.number);
        }
        self.has_marker |= round.checks.has_marker;
        self.previous_round = round;
        Ok(())
    }
}

impl Archive {
    /// Is safe beside an archiver. Reports how many rounds are checked, and their total.
    pub async fn verify_objects(&self, report_progress: impl Fn(u64, u64)) -> Result<VerificationReport> {
        // Before the listing, which then has the round that it names.
        let marked_number = catch_damage(self.read_last_round_marker(false).await)?;
        let (first_number, listed_number) = self.find_round_numbers().await?.into_inner();
        let numbers = first_number..=listed_number.max(*marked_number.as_ref().unwrap_or(&0));
        let mut verifier = Verifier { first_number, ..Verifier::default() };
        let total_count = numbers.end() + 1 - numbers.start();
        let mut previous_round = None;
        // In windows, so that chunk reads do not compete with those of a base.
        for window_start in numbers.clone().step_by(WINDOW_ROUND_COUNT as usize) {
            let window = window_start..=(*numbers.end()).min(window_start + WINDOW_ROUND_COUNT - 1);
            let rounds: Vec<_> = self.stream_rounds(window.clone()).collect().await;
            let checks = stream::iter(rounds).map(|round| {
                let previous_round = std::mem::replace(&mut previous_round, round.as_ref().ok().cloned());
                async move {
                    let (round, mut chunk_results) = (round?, Vec::new());
                    for store in &round.stores {
                        let result = check_chunks(self, previous_round.as_ref(), &round, store).await;
                        chunk_results.push(catch_damage(result)?);
                    }
                    Ok((round, chunk_results))
                }
            });
            let results: Vec<_> =
                checks.buffered(CONCURRENT_CHUNK_READ_COUNT).map(catch_damage).try_collect().await?;
            for (number, result) in window.zip(results) {
                match result {
                    Ok((round, chunk_results)) => verifier.add_round(self, round, chunk_results).await?,
                    Err(error) => {
                        verifier.report.damage.push((number, error));
                        verifier.last_damaged_round_number = number;
                    }
                }
                verifier.report.round_count += 1;
            }
            report_progress(verifier.report.round_count, total_count);
        }
        let marked_number = match marked_number {
            // An archiver may have written its first marker since the read.
            Ok(0) if verifier.has_marker => catch_damage(self.read_last_round_marker(true).await)?,
            result => result,
        };
        verifier.report.damage.extend(marked_number.err().map(|error| (u64::MAX, error)));
        let first_number = *self.find_round_numbers().await?.start();
        verifier.report.damage.retain(|(round_number, _)| *round_number >= first_number);
        let precedes_point = |number: u64| verifier.point_numbers.binary_search(&(number + 1)).is_ok();
        self.remove_superseded_damage(
            &mut verifier.report.damage,
            &verifier.last_base_round_numbers,
            precedes_point,
        )
        .await?;
        Ok(verifier.report)
    }
}
