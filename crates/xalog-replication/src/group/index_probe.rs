//! `index/` may have a volume of its own, which can stall while the log's still completes writes. A file transfer then
//! blocks the member's next promise.

use std::{io, sync::Arc};

use xalog_engine::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME, replication::CHECKPOINT_FILE_NAME};

use super::GroupMember;
use crate::control::Event;

impl GroupMember {
    pub(super) async fn probe_index_volume(self: Arc<Self>) {
        let member = self.clone();
        // Only a stall counts. A volume that is full or missing answers at once, and keeps no member from voting.
        if let Some(Err(error)) = self.environment.run_blocking(move || member.write_probe_file()).await {
            tracing::debug!(%error, "cannot write a probe to the index directory");
        }
        self.report_event(Event::IndexVolumeProbed);
    }

    /// Blocks.
    fn write_probe_file(&self) -> io::Result<()> {
        let file_system = &self.environment.file_system;
        let [log_directory, index_directory] =
            [LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME].map(|name| self.options.data_directory.join(name));
        if file_system.get_volume_id(&log_directory)? == file_system.get_volume_id(&index_directory)? {
            return Ok(());
        }
        // No transfer writes this staged name, and the next one deletes a file that a crash has left.
        let path = index_directory.join(CHECKPOINT_FILE_NAME).with_extension("partial");
        let result = file_system.create_file(&path)?.sync();
        file_system.remove_file(&path).and(result)
    }
}
