//! Turns one store's base and chunks into an ordinary backup.

use std::{path::Path, pin::pin};

use futures::TryStreamExt;
use xalog_engine::LOG_DIRECTORY_NAME;
use xalog_log::{FollowerLog, MIN_SEGMENT_SIZE};
use xalog_platform::Environment;
use xalog_replication::ReplicationError;

use crate::{Archive, ArchiveError, Base, Result, layout::get_round_path};

impl Archive {
    /// Writes the backup that ends at record `last_sequence`, the store's position in round `round_number`. After an
    /// error, `backup_directory` may hold an earlier backup. Blocks during each append.
    pub async fn extract_backup(
        &self,
        base: Base,
        (round_number, last_sequence): (u64, u64),
        backup_directory: &Path,
        report_progress: impl Fn(u64),
    ) -> Result<()> {
        self.download_base(base, backup_directory, &report_progress).await?;
        let log =
            FollowerLog::open(&Environment::from_os(), &backup_directory.join(LOG_DIRECTORY_NAME), None);
        let mut log = log.map_err(ReplicationError::from)?;
        let to_error = || {
            let reason = format!("has a position to which the chunks of store {} do not lead", base.store_id);
            ArchiveError::from_damage(&get_round_path(round_number), reason)
        };
        let mut chunks = pin!(self.stream_chunks(base, round_number));
        while let Some(chunk) = chunks.try_next().await? {
            let batches = Vec::from_iter(chunk.list_batches());
            for batches in batches.chunk_by(|left, right| left.location.segment == right.location.segment) {
                let bytes = Vec::from_iter(batches.iter().map(|batch| batch.bytes)).concat();
                log.append_batches(&bytes, MIN_SEGMENT_SIZE)
                    .map_err(ReplicationError::from)?
                    .ok_or_else(to_error)?;
                report_progress(bytes.len() as u64);
            }
        }
        log.get_tip().filter(|tip| tip.sequence == last_sequence).map(drop).ok_or_else(to_error)
    }
}
