//! A rehearsal's copy has another store ID, so that no client, log or member takes it for the original's replacement.

use xalog_log::{StoreId, metadata_file};
use xalog_replication::file_set::FileSet;
use xxhash_rust::xxh3::xxh3_128;

/// Not random, because each machine of a fleet needs the others' new IDs, and an interrupted restore its own.
pub fn derive_rehearsal_id(original_id: StoreId) -> StoreId {
    StoreId(xxh3_128(&original_id.0).to_be_bytes())
}

pub(crate) fn convert_to_rehearsal(file_set: &mut FileSet) {
    let store_id = derive_rehearsal_id(file_set.identity.store_id);
    (file_set.identity.store_id, file_set.manifest.store_id) = (store_id, store_id);
    if let Some(checkpoint) = &mut file_set.checkpoint {
        // The store ID is the first field of `CheckpointHeader`.
        *checkpoint = metadata_file::overwrite_leading_bytes(checkpoint, &store_id.0).into();
    }
}
