use tokio::time::timeout;
use xalog_client::{AdminClient, ClientOptions};
use xalog_replication::{FileSetSummary, ReplicationError};

use crate::StoreBackup;

/// A node has no checkpoint for a moment after its first start or a rebuild, and then writes one on request.
pub async fn open_indexed_file_set(
    backup: &mut StoreBackup<'_>,
    address: &str,
    options: &ClientOptions,
) -> Result<FileSetSummary, ReplicationError> {
    let summary = backup.open_file_set().await?;
    if summary.has_checkpoint {
        return Ok(summary);
    }
    // If that fails, the file set still has every record, and the copy reports the missing index.
    let write_checkpoint = async { AdminClient::new(address, options.clone())?.write_checkpoint().await };
    let _ = timeout(options.request_timeout, write_checkpoint).await;
    backup.open_file_set().await
}
