use tokio::time::timeout;
use xalog_client::{AdminClient, ClientOptions};
use xalog_replication::{ReplicationError, SnapshotSummary};

use crate::StoreBackup;

/// A node has no checkpoint for a moment after its first start or a rebuild, and then writes one on request.
pub async fn open_indexed_snapshot(
    backup: &mut StoreBackup<'_>,
    address: &str,
    options: &ClientOptions,
) -> Result<SnapshotSummary, ReplicationError> {
    let summary = backup.open_snapshot().await?;
    if summary.has_checkpoint {
        return Ok(summary);
    }
    // If that fails, the snapshot still has every record, and the copy reports the missing index.
    let write_checkpoint = async { AdminClient::new(address, options.clone())?.write_checkpoint().await };
    let _ = timeout(options.request_timeout, write_checkpoint).await;
    backup.open_snapshot().await
}
