use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use object_store::path::Path;
use tokio::time::Instant;

use crate::{
    Archive, Result, Round,
    layout::{
        FIRST_ROUND_PREFIX, LAST_ROUND_PREFIX, ROUNDS_PER_GROUP, ROUNDS_PREFIX, STORES_PREFIX,
        format_store_prefix, get_chunk_path, get_first_round_path,
    },
    outage::SupersededObjects,
    temporary_files::MIN_ABANDONED_AGE,
};

/// Adds to [`Round::uptime_ms`] the time for which a running archiver has seen no new round, as on a full volume.
#[derive(Default)]
pub(crate) struct Pruner {
    /// The last round's number, and when it was first listed.
    last_round: Option<(u64, Instant)>,
}

impl Pruner {
    pub async fn prune_archive(&mut self, archive: &Archive, retention: Duration) -> Result<()> {
        let numbers = archive.find_round_numbers().await?;
        self.last_round.take_if(|(number, _)| number != numbers.end());
        let idle_duration = self.last_round.get_or_insert((*numbers.end(), Instant::now())).1.elapsed();
        let retention_ms = retention.saturating_sub(idle_duration).as_millis().try_into().unwrap_or(u64::MAX);
        archive.prune_rounds(numbers, retention_ms).await
    }
}

impl Archive {
    /// Deletes what no restore within the last `retention_ms` of [`Round::uptime_ms`] needs, including the objects
    /// that no round names. The latest restore point always stays.
    pub async fn prune_objects(&self, retention_ms: u64) -> Result<()> {
        self.prune_rounds(self.find_round_numbers().await?, retention_ms).await
    }

    async fn prune_rounds(&self, numbers: RangeInclusive<u64>, retention_ms: u64) -> Result<()> {
        let (mut first_number, mut is_marker_missing) = (*numbers.start(), false);
        let uptime_ms =
            self.find_last_intact_round(numbers.clone()).await?.map_or(0, |round| round.uptime_ms);
        let has_expired = |round: &Round| round.uptime_ms.saturating_add(retention_ms) <= uptime_ms;
        let expired_round = self.find_last_round(numbers, has_expired).await?.unwrap_or_default();
        for objects in self.list_superseded_objects(&expired_round).await? {
            self.delete_superseded_objects(&objects).await?;
        }
        if let Some(point) = expired_round.restore_point
            && point.base_round_number > first_number
        {
            first_number = point.base_round_number;
            // Before any deletion, so that an interrupted pass is not taken for damage.
            is_marker_missing = !self.try_write_marker(first_number).await?;
        }
        let mut prefixes = Vec::new();
        for store in self.objects.list_with_delimiter(Some(&STORES_PREFIX.into())).await?.common_prefixes {
            for timeline in self.objects.list_with_delimiter(Some(&store)).await?.common_prefixes {
                prefixes.extend(["bases", "chunks"].map(|name| timeline.clone().join(name)));
            }
        }
        // On a full volume, the marker needs the space of an expired object. The rounds stay until it is written, so
        // the next pass finds the same marker after an interruption.
        for prefix in prefixes {
            for path in self.list_expired_children(&prefix, first_number).await? {
                self.delete_recursively(path).await?;
                is_marker_missing = is_marker_missing && !self.try_write_marker(first_number).await?;
            }
        }
        if is_marker_missing {
            self.write_object(&get_first_round_path(first_number), Default::default()).await?;
        }
        for prefix in [ROUNDS_PREFIX, FIRST_ROUND_PREFIX] {
            for path in self.list_expired_children(&prefix.into(), first_number).await? {
                self.delete_recursively(path).await?;
            }
        }
        for prefix in [FIRST_ROUND_PREFIX, LAST_ROUND_PREFIX] {
            self.delete_temporary_files(&prefix.into(), MIN_ABANDONED_AGE).await?;
        }
        Ok(())
    }

    async fn delete_superseded_objects(&self, objects: &SupersededObjects) -> Result<()> {
        let store = format_store_prefix(objects.store_id).into();
        for timeline in self.objects.list_with_delimiter(Some(&store)).await?.common_prefixes {
            for (number, base) in self.list_numbered_children(&timeline.clone().join("bases")).await? {
                if objects.base_numbers.contains(&number) {
                    self.delete_recursively(base).await?;
                }
            }
            let Range { start, end } = objects.chunk_numbers;
            for (last_number, group) in self.list_numbered_children(&timeline.join("chunks")).await? {
                if (start..end + ROUNDS_PER_GROUP).contains(&last_number) {
                    let mut chunks = self.list_numbered_children(&group).await?;
                    chunks.retain(|(number, _)| objects.contains_chunk(*number));
                    self.delete_objects(stream::iter(chunks).map(|(_, path)| Ok(path)).boxed()).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns `false` if the storage is full.
    async fn try_write_marker(&self, first_number: u64) -> Result<bool> {
        match self.write_object(&get_first_round_path(first_number), Default::default()).await {
            Err(error) if error.is_storage_full() => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn list_expired_children(&self, prefix: &Path, first_number: u64) -> Result<Vec<Path>> {
        let children = self.list_numbered_children(prefix).await?.into_iter();
        Ok(children.take_while(|(number, _)| *number < first_number).map(|(_, path)| path).collect())
    }

    /// No object names the chunks of `round`, because another round has taken its number.
    pub(crate) async fn delete_chunks(&self, round: &Round) -> Result<()> {
        for store in &round.stores {
            for index in 0..store.chunk_count {
                self.delete_recursively(get_chunk_path(round, store, index)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn delete_recursively(&self, path: Path) -> Result<()> {
        let paths = match path.extension() {
            Some(_) => stream::iter([Ok(path)]).boxed(),
            None => {
                self.delete_temporary_files(&path, Duration::ZERO).await?;
                self.objects.list(Some(&path)).map_ok(|object| object.location).boxed()
            }
        };
        self.delete_objects(paths).await
    }

    async fn delete_objects(&self, paths: BoxStream<'static, object_store::Result<Path>>) -> Result<()> {
        // Another archiver may be pruning too.
        let results = self.objects.delete_stream(paths);
        let results = results
            .filter(|result| future::ready(!matches!(result, Err(object_store::Error::NotFound { .. }))));
        Ok(results.map_ok(drop).try_collect::<()>().await?)
    }
}
