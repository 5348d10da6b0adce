//! An archive belongs to one fleet and one history. This decides which stores may change it.
//!
//! A store's ID is no proof, because a restored copy has it too. The proof is that the store has the archived position,
//! or has replaced the archived store at its address.

use std::time::Duration;

use tokio::time::Instant;
use xalog_client::split_endpoint;
use xalog_log::{HistoryPosition, StoreId};

use crate::{
    ArchiveError, ArchiverOptions, CutStart, MAX_POINT_DISTANCE_MS, Result, Round, StoreEntry,
    store_source::{EndpointChange, StoreSource},
};

/// A live archiver writes a round within this time.
pub(crate) const TAKEOVER_DELAY: Duration = Duration::from_millis(MAX_POINT_DISTANCE_MS);

pub(crate) enum ChainAction {
    ContinuesChain,
    StartsChain,
    /// The store's entry stays as it is.
    Deferred(ArchiveError),
    /// No round may be written, because it could hide those of another archiver.
    AwaitsTakeover,
}

/// Watches for another archiver that still reaches the archived timeline.
pub(crate) struct Takeover {
    start_time: Instant,
    round_number: u64,
    has_seen_round: bool,
}

pub(crate) struct StoreIdentityCheck<'a> {
    pub options: &'a ArchiverOptions,
    pub previous: &'a Round,
    /// Every store has answered, and has passed the fleet check.
    pub is_fleet_checked: bool,
    /// See [`is_whole_fleet_proven`].
    pub is_fleet_proven: bool,
}

fn list_enrolled_stores<'a>(
    options: &'a ArchiverOptions,
    previous: &'a Round,
) -> impl Iterator<Item = &'a StoreEntry> {
    previous.stores.iter().filter(|store| !options.retired_store_ids.contains(&store.store_id))
}

fn has_common_address(endpoint: &str, other_endpoint: &str) -> bool {
    split_endpoint(endpoint).any(|address| split_endpoint(other_endpoint).any(|other| other == address))
}

fn is_store_proven(sources: &[StoreSource], store: &StoreEntry) -> bool {
    sources.iter().any(|source| {
        source.store_id == Some(store.store_id)
            && source.proven_timeline_id == Some(store.position.timeline_id)
    })
}

/// Whether this process has reached the archived history of every store. Only then may it add a store.
pub(crate) fn is_whole_fleet_proven(
    options: &ArchiverOptions,
    previous: &Round,
    sources: &[StoreSource],
) -> bool {
    list_enrolled_stores(options, previous).all(|store| is_store_proven(sources, store))
}

/// Whether this process has reached the archived history of any store.
pub(crate) fn is_any_store_proven(previous: &Round, sources: &[StoreSource]) -> bool {
    previous.stores.iter().any(|store| is_store_proven(sources, store))
}

/// Fails once every endpoint has answered, and none has a store of the archive.
pub(crate) fn check_same_fleet(
    options: &ArchiverOptions,
    previous: &Round,
    sources: &[StoreSource],
) -> Result<()> {
    let is_foreign =
        |source: &StoreSource| source.store_id.is_some_and(|id| previous.find_store(id).is_none());
    match list_enrolled_stores(options, previous).next() {
        Some(StoreEntry { store_id, endpoint, .. }) if sources.iter().all(is_foreign) => {
            Err(ArchiveError::InvalidArgument(format!(
                "--archive belongs to another fleet, with store {store_id} at {endpoint:?}, and has no store of \
                 --endpoints; use a separate archive for each fleet"
            )))
        }
        _ => Ok(()),
    }
}

impl StoreIdentityCheck<'_> {
    /// The flag names a round, so it has no effect once the archive is complete again, or beside a live archiver.
    fn is_change_accepted(&self) -> bool {
        self.options.accepted_change_round_number == Some(self.previous.get_last_complete_number())
    }

    fn format_flag(&self) -> String {
        format!("--accept-history-change {}", self.previous.get_last_complete_number())
    }

    /// Whether each store has its archived history or is admitted as its replacement. This permits pruning before a round
    /// records the replacement, which a full volume prevents. No other archiver can write a round there either, so a
    /// takeover alone does not exclude a copy of the whole fleet.
    pub fn is_replaced_fleet_proven(
        &self,
        sources: &[StoreSource],
        positions: &[Option<(StoreId, CutStart)>],
        actions: &[ChainAction],
    ) -> bool {
        let starts_chain = |store: &StoreEntry| {
            positions.iter().flatten().zip(actions).any(|((store_id, _), action)| {
                *store_id == store.store_id && matches!(action, ChainAction::StartsChain)
            })
        };
        (is_any_store_proven(self.previous, sources) || self.is_change_accepted())
            && list_enrolled_stores(self.options, self.previous)
                .all(|store| is_store_proven(sources, store) || starts_chain(store))
    }

    pub fn describe_unproven_fleet(&self) -> ArchiveError {
        ArchiveError::Store(format!(
            "every archived store must first answer, or be in --retire-store; if a restore or `xalog accept-data-loss` \
             has replaced all of them, stop the other archivers, and pass {}",
            self.format_flag()
        ))
    }

    /// `reason` says which archived position the store lacks.
    pub fn describe_lost_records(&self, reason: &str) -> ArchiveError {
        ArchiveError::Store(format!(
            "it is an old disk or a copy, and lacks archived records ({reason}); no later time is restorable until it \
             returns to its current disk, `xalog accept-data-loss` or a restore has replaced it, or the archiver has {}",
            self.format_flag()
        ))
    }

    fn describe_second_copy(&self, source: &StoreSource, store: &StoreEntry) -> ArchiveError {
        ArchiveError::InvalidArgument(format!(
            "two copies of store {1} serve, at {0} and at the last archived endpoint {2:?}. If {0} has the \
             production copy, stop the other node, or pass {3}; otherwise give it its own archive",
            source.endpoint,
            store.store_id,
            store.endpoint,
            self.format_flag()
        ))
    }

    fn describe_unproven_move(&self, source: &StoreSource, store: &StoreEntry) -> ArchiveError {
        ArchiveError::Store(format!(
            "{} may serve a clone of its disk, because the last archived endpoint {:?} does not answer; no later time \
             is restorable until that answers. If the store has moved, stop the other archivers, and pass {}",
            source.endpoint,
            store.endpoint,
            self.format_flag()
        ))
    }

    /// Fails for a copy of the archived store.
    pub async fn check_store(
        &self,
        source: &mut StoreSource,
        (store_id, position): (StoreId, HistoryPosition),
    ) -> Result<ChainAction> {
        let Some(store) = self.previous.find_store(store_id) else {
            let reason = "it is added only once every archived store has answered with its archived history";
            return Ok(match self.is_fleet_proven {
                true => ChainAction::StartsChain,
                false => ChainAction::Deferred(ArchiveError::Store(reason.into())),
            });
        };
        if store.position.timeline_id != position.timeline_id {
            return self.check_timeline(source, store, position.timeline_id);
        }
        source.takeover = None;
        if source.proven_timeline_id == Some(position.timeline_id) {
            return Ok(ChainAction::ContinuesChain);
        }
        // A clone of a disk has the archived position too. A store that has moved has left its archived endpoint.
        if !self.is_change_accepted() && !has_common_address(&store.endpoint, &source.endpoint) {
            match source.compare_endpoints(store).await {
                Ok(EndpointChange::Moved) => {}
                Ok(EndpointChange::Copied) => return Err(self.describe_second_copy(source, store)),
                Ok(EndpointChange::Unproven) => {
                    // The flag that admits a move also accepts lost records, so the advice must name those.
                    return Ok(ChainAction::Deferred(match source.check_position(store).await {
                        Ok(()) => self.describe_unproven_move(source, store),
                        Err(ArchiveError::Diverged(reason)) => self.describe_lost_records(&reason),
                        Err(error) => error,
                    }));
                }
                Err(error) => return Ok(ChainAction::Deferred(error)),
            }
        }
        Ok(match source.confirm_position(store).await {
            Ok(()) => ChainAction::ContinuesChain,
            Err(ArchiveError::Diverged(_)) if self.is_change_accepted() => ChainAction::StartsChain,
            Err(ArchiveError::Diverged(reason)) => ChainAction::Deferred(self.describe_lost_records(&reason)),
            Err(error) => ChainAction::Deferred(error),
        })
    }

    fn check_timeline(
        &self,
        source: &mut StoreSource,
        store: &StoreEntry,
        timeline_id: u64,
    ) -> Result<ChainAction> {
        let (store_id, archived_id) = (store.store_id, store.position.timeline_id);
        let change = format!(
            "{} serves store {store_id} on timeline {timeline_id:x}, but --archive has its timeline {archived_id:x}",
            source.endpoint
        );
        let defer =
            |reason: &str| Ok(ChainAction::Deferred(ArchiveError::Store(format!("{change}, {reason}"))));
        if !self.is_change_accepted() {
            if !has_common_address(&store.endpoint, &source.endpoint) {
                return Err(ArchiveError::InvalidArgument(format!(
                    "{change} at {:?}; give a copy its own archive. If it has replaced that store, stop the earlier \
                     archivers, and pass {}",
                    store.endpoint,
                    self.format_flag()
                )));
            }
            if timeline_id == 0 || self.previous.checks.left_timelines.contains(&(store_id, timeline_id)) {
                let flag = self.format_flag();
                return defer(&format!("which has replaced it; start the current directory, or pass {flag}"));
            }
            // The same address may name another machine in a copy's network.
            if source.proven_timeline_id != Some(archived_id) {
                let (start_time, round_number) = (Instant::now(), self.previous.number);
                let takeover = source.takeover.get_or_insert(Takeover {
                    start_time,
                    round_number,
                    has_seen_round: false,
                });
                if round_number > takeover.round_number && store.start.is_some() {
                    // The first such round may have read the position before the replacement.
                    if takeover.has_seen_round {
                        return Err(ArchiveError::InvalidArgument(format!(
                            "{change}, which another archiver still reaches; give a copy its own archive"
                        )));
                    }
                    *takeover = Takeover { start_time, round_number, has_seen_round: true };
                }
                if takeover.start_time.elapsed() < TAKEOVER_DELAY {
                    return Ok(ChainAction::AwaitsTakeover);
                }
            }
        }
        match self.is_fleet_checked {
            true => Ok(ChainAction::StartsChain),
            false => defer("and follows it only after the fleet check"),
        }
    }
}
