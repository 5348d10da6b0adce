//! Finds the restore point of a time, or says why there is none. Reads no base or chunk.

use crate::{Archive, Gap, MAX_POINT_DISTANCE_MS, RestorePoint, Result, Round};

/// Why a time is not restorable.
#[derive(Default)]
pub struct PointSearchMiss {
    pub previous_point: Option<RestorePoint>,
    pub next_point: Option<RestorePoint>,
    /// Those after `previous_point`, up to `next_point` or the last round.
    pub gaps: Vec<Gap>,
}

fn get_retained_point(round: &Round, first_number: u64) -> Option<RestorePoint> {
    round.restore_point.filter(|point| point.base_round_number >= first_number)
}

impl Archive {
    pub async fn find_latest_point(&self) -> Result<Option<RestorePoint>> {
        let numbers = self.find_round_numbers().await?;
        let round = self.find_last_intact_round(numbers.clone()).await?;
        Ok(round.and_then(|round| get_retained_point(&round, *numbers.start())))
    }

    /// Whether the clock had passed `unix_time_ms`, and stepped back, before round `number` showed it again.
    pub async fn has_earlier_occasion(&self, number: u64, unix_time_ms: u64) -> Result<bool> {
        let first_number = *self.find_round_numbers().await?.start();
        let mut end_number = self.read_round(number).await?.clock_round_number;
        while let Some(last_round) =
            self.find_last_intact_round(first_number..=end_number.saturating_sub(1)).await?
        {
            end_number = last_round.clock_round_number;
            let numbers = end_number.max(first_number)..=last_round.number;
            let round = self.find_last_round(numbers, |round| round.unix_time_ms <= unix_time_ms).await?;
            if last_round.unix_time_ms >= unix_time_ms
                && round.is_some_and(|round| unix_time_ms - round.unix_time_ms <= MAX_POINT_DISTANCE_MS)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the last point by `unix_time_ms`. If the clock has shown that time twice, the later occasion counts.
    pub async fn find_restore_point(
        &self,
        unix_time_ms: u64,
    ) -> Result<Result<RestorePoint, PointSearchMiss>> {
        let numbers = self.find_round_numbers().await?;
        let (first_number, mut last_number) = numbers.clone().into_inner();
        let mut previous_point = None::<RestorePoint>;
        while let Some(last_round) = self.find_last_intact_round(first_number..=last_number).await? {
            let clock_numbers = last_round.clock_round_number.max(first_number)..=last_round.number;
            last_number = clock_numbers.start() - 1;
            let round =
                self.find_last_round(clock_numbers, |round| round.unix_time_ms <= unix_time_ms).await?;
            let point = round.and_then(|round| get_retained_point(&round, first_number));
            match point.filter(|point| point.round.unix_time_ms <= unix_time_ms) {
                Some(point) if unix_time_ms - point.round.unix_time_ms <= MAX_POINT_DISTANCE_MS => {
                    return Ok(Ok(point));
                }
                point => {
                    previous_point =
                        point.into_iter().chain(previous_point).max_by_key(|point| point.round.unix_time_ms)
                }
            }
        }
        let previous_number = previous_point.map_or(0, |point| point.round.number);
        let has_no_later_point = |round: &Round| {
            get_retained_point(round, first_number).is_none_or(|point| point.round.number <= previous_number)
        };
        let Some(last_round) = self.find_last_round(numbers.clone(), has_no_later_point).await? else {
            return Ok(Err(PointSearchMiss::default()));
        };
        let next_numbers = last_round.number..=*numbers.end().min(&(last_round.number + 1));
        let next_round = self.find_last_intact_round(next_numbers).await?.unwrap_or(last_round);
        let next_point = next_round.restore_point.filter(|_| !has_no_later_point(&next_round));
        let previous_round = self.find_last_intact_round(previous_number.max(1)..=previous_number).await?;
        let gaps = Gap::list_between(&previous_round.unwrap_or_default(), &next_round).collect();
        Ok(Err(PointSearchMiss { previous_point, next_point, gaps }))
    }
}
