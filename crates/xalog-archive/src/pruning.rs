use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;

use crate::{
    Archive, Result, Round,
    layout::{FIRST_ROUND_PREFIX, ROUNDS_PREFIX, STORES_PREFIX, get_first_round_path},
};

impl Archive {
    /// Deletes what no restore within the last `retention_ms` of [`Round::uptime_ms`] needs, including the objects
    /// that no round names. The latest restore point always stays.
    pub async fn prune_objects(&self, retention_ms: u64) -> Result<()> {
        let numbers = self.find_round_numbers().await?;
        let mut first_number = *numbers.start();
        let uptime_ms =
            self.find_last_intact_round(numbers.clone()).await?.map_or(0, |round| round.uptime_ms);
        let has_expired = |round: &Round| round.uptime_ms.saturating_add(retention_ms) <= uptime_ms;
        if let Some(point) =
            self.find_last_round(numbers, has_expired).await?.and_then(|round| round.restore_point)
            && point.base_round_number > first_number
        {
            first_number = point.base_round_number;
            // Before any deletion, so that an interrupted pass is not taken for damage.
            self.write_object(&get_first_round_path(first_number), Default::default()).await?;
        }
        let mut prefixes = vec![Path::from(ROUNDS_PREFIX), Path::from(FIRST_ROUND_PREFIX)];
        for store in self.objects.list_with_delimiter(Some(&STORES_PREFIX.into())).await?.common_prefixes {
            for timeline in self.objects.list_with_delimiter(Some(&store)).await?.common_prefixes {
                prefixes.extend(["chunks", "bases"].map(|name| timeline.clone().join(name)));
            }
        }
        for prefix in prefixes {
            let children = self.list_numbered_children(&prefix).await?.into_iter();
            for (_, path) in children.take_while(|(number, _)| *number < first_number) {
                self.delete_recursively(path).await?;
            }
        }
        Ok(())
    }

    async fn delete_recursively(&self, path: Path) -> Result<()> {
        let paths = match path.extension() {
            Some(_) => stream::iter([Ok(path)]).boxed(),
            None => self.objects.list(Some(&path)).map_ok(|object| object.location).boxed(),
        };
        // Another archiver may be pruning too.
        let results = self.objects.delete_stream(paths);
        let results = results
            .filter(|result| future::ready(!matches!(result, Err(object_store::Error::NotFound { .. }))));
        Ok(results.map_ok(drop).try_collect::<()>().await?)
    }
}
