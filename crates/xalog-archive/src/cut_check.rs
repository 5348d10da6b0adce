//! Checks that the stores of a round belong together, by the rules of [`plan_fleet_check`].

use futures::future::try_join_all;
use xalog_backup::{CheckedStore, plan_fleet_check};
use xalog_log::{HistoryPosition, Manifest, StoreId};
use xalog_proto::{RestorePhase, Timeline, TimelineStatus};

use crate::{
    Archive, ArchiveError, CutStart, Result, Round, StoreEntry, base::has_position, error::catch_damage,
    store_source::StoreSource,
};

/// What a plan must report about its round.
#[derive(Default)]
pub struct CutFindings {
    /// Names two stores whose transactions may be split.
    pub difference: Option<String>,
    /// Archived positions that a store had lost by this round, without a new timeline.
    pub lost_positions: Vec<(StoreId, HistoryPosition)>,
    /// Stores that have joined the archive since.
    pub later_stores: Vec<StoreEntry>,
}

/// Fails unless the stores at `positions` have passed their fleet check, and still would. Changes no store.
pub(crate) async fn check_live_stores(
    sources: &mut [StoreSource],
    positions: &[(StoreId, CutStart)],
) -> Result<Vec<CheckedStore>> {
    // Timeline 0 has no cut, so such a store's status matters only for another store's cut.
    let may_have_cut = positions.iter().any(|(_, start)| start.position.timeline_id != 0);
    let queries = sources.iter_mut().zip(positions).map(async |(source, (store_id, start))| {
        let status = match may_have_cut {
            true => source.read_timeline_status(start.position.timeline_id).await?,
            false => TimelineStatus::default(),
        };
        let (endpoint, last_sequence) = (source.endpoint.clone(), start.position.sequence);
        Ok::<_, ArchiveError>(CheckedStore { endpoint, store_id: store_id.0.into(), status, last_sequence })
    });
    let stores = try_join_all(queries).await?;
    plan_fleet_check(&stores, &[]).map_err(|difference| {
        ArchiveError::Store(format!("{difference}; see `xalog status --endpoints` and its --waive-store"))
    })?;
    match stores.iter().find(|store| store.status.phase() == RestorePhase::Unconfirmed) {
        Some(store) => {
            Err(ArchiveError::Store(format!("{} awaits `xalog status --endpoints`", store.endpoint)))
        }
        None => Ok(stores),
    }
}

/// A manifest has the cut. It lacks the phase and the waivers, which are rows.
fn describe_archived_store(store: &StoreEntry, manifest: &Manifest) -> CheckedStore {
    let ancestry = manifest.timelines.get_current_cut().map(|cut| Timeline {
        id: manifest.timelines.get_current_id(),
        cut_id: cut.id.clone(),
        cut_store_ids: cut.store_ids.iter().map(|store_id| store_id.0.into()).collect(),
        ..Timeline::default()
    });
    CheckedStore {
        endpoint: format!("store {}", store.store_id),
        store_id: store.store_id.0.into(),
        status: TimelineStatus { ancestry: Vec::from_iter(ancestry), ..TimelineStatus::default() },
        last_sequence: store.position.sequence,
    }
}

impl Archive {
    /// Names two stores of a restore point whose transactions may be split.
    pub(crate) async fn find_cut_difference(
        &self,
        round: &Round,
        waived_ids: &[StoreId],
    ) -> Result<Option<String>> {
        if round.checks.has_passed_fleet_check {
            return Ok(None);
        }
        let mut stores = Vec::new();
        for (store, base) in round.stores.iter().filter_map(|store| Some((store, store.base?))) {
            stores.push(describe_archived_store(store, &self.read_file_set(base).await?.manifest));
        }
        let waived_ids = Vec::from_iter(waived_ids.iter().map(|store_id| Vec::from(store_id.0)));
        Ok(plan_fleet_check(&stores, &waived_ids).err())
    }

    /// `round` is that of a restore point. No store of `waived_ids` needs to match any other.
    pub async fn check_cut(&self, round: &Round, waived_ids: &[StoreId]) -> Result<CutFindings> {
        let difference = self.find_cut_difference(round, waived_ids).await?;
        let mut findings = CutFindings { difference, ..CutFindings::default() };
        for (store, base) in round.stores.iter().filter_map(|store| Some((store, store.base?))) {
            let file_set = self.read_file_set(base).await?;
            let earlier_round = catch_damage(self.read_round(store.chain_round_number - 1).await)?.ok();
            let earlier_store = earlier_round.as_ref().and_then(|round| round.find_store(store.store_id));
            if let Some(&StoreEntry { position, .. }) = earlier_store
                && position.timeline_id == store.position.timeline_id
                && !has_position(&file_set, position)
            {
                findings.lost_positions.push((store.store_id, position));
            }
        }
        let last_round = self.find_last_intact_round(self.find_round_numbers().await?).await?;
        findings.later_stores = last_round.unwrap_or_default().stores;
        findings.later_stores.retain(|store| round.find_store(store.store_id).is_none());
        Ok(findings)
    }
}
