//! Makes the mirror with the most space one more volume of the store. See `journal/mirror-space.md`.

use serde::{Deserialize, Serialize};
use xalog_log::ReplicaSpace;
use xalog_proto::ErrorCode;

use crate::{request_error::RequestError, store_view::StoreView};

/// What the node asks each mirror to set aside. A mirror receives every file that the node writes, so it needs the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MirrorReserve {
    pub length: u64,
    /// The bytes that must stay available after the mirror allocates a spare segment.
    pub spare_segment_floor: u64,
}

pub fn refuse_for_mirrors() -> RequestError {
    let message = "the volume of every mirror is nearly full; free some space there or delete rows";
    RequestError::new(ErrorCode::StorageFull, message)
}

/// Makes spare segments leave `floor` bytes on that mirror. Returns its space, which has no limit without mirrors.
pub fn limit_log_to_mirrors(store: StoreView<'_>, floor: u64, segment_size: u64) -> ReplicaSpace {
    let manifest = store.log.get_manifest();
    let unlimited_space =
        ReplicaSpace { usable_bytes: u64::MAX, eventual_bytes: u64::MAX, has_snapshot_failed: false };
    let space = store.estimate_mirror_space(&manifest).unwrap_or(unlimited_space);
    let spare_count = space.usable_bytes.saturating_sub(floor) / segment_size;
    store.log.limit_spare_segments(manifest.next_head_number + spare_count);
    space
}
