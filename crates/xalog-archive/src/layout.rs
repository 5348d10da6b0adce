//! The names of the objects. Only those in `last-round` are ever changed.
//!
//! ```text
//! rounds/GROUP/ROUND.round
//! first-round/ROUND.marker                                      the highest one: earlier rounds are pruned
//! last-round/newest.marker                                      the number of a round that has been written
//! last-round/heartbeat.marker                                   changes while an archiver builds a long round
//! stores/STORE_ID/TIMELINE/chunks/GROUP/ROUND-ID-INDEX.chunk
//! stores/STORE_ID/TIMELINE/bases/ROUND-ID/base.snapshot
//! stores/STORE_ID/TIMELINE/bases/ROUND-ID/FILE_INDEX-INDEX.part
//! ```
//!
//! A group is named by the last round that it may have, so whatever starts with a number below the first round can be
//! deleted unread. An ID is random, so two archivers compete only for the name of a round.

use object_store::path::Path;
use xalog_log::StoreId;

use crate::{Base, Round, StoreEntry};

pub const ROUNDS_PREFIX: &str = "rounds";
pub const FIRST_ROUND_PREFIX: &str = "first-round";
pub const LAST_ROUND_PREFIX: &str = "last-round";
pub const LAST_ROUND_PATH: &str = "last-round/newest.marker";
pub const HEARTBEAT_PATH: &str = "last-round/heartbeat.marker";
pub const STORES_PREFIX: &str = "stores";
/// One page of an S3 listing.
pub const ROUNDS_PER_GROUP: u64 = 1000;

fn format_grouped_number(number: u64) -> String {
    format!("{:012}/{number:012}", number.next_multiple_of(ROUNDS_PER_GROUP))
}

pub fn format_store_prefix(store_id: StoreId) -> String {
    format!("{STORES_PREFIX}/{store_id}")
}

fn format_timeline_prefix(store_id: StoreId, timeline_id: u64) -> String {
    format!("{}/{timeline_id:016x}", format_store_prefix(store_id))
}

pub fn get_round_path(number: u64) -> Path {
    format!("{ROUNDS_PREFIX}/{}.round", format_grouped_number(number)).into()
}

pub fn get_first_round_path(number: u64) -> Path {
    format!("{FIRST_ROUND_PREFIX}/{number:012}.marker").into()
}

pub fn get_chunk_path(round: &Round, store: &StoreEntry, index: u32) -> Path {
    let prefix = format_timeline_prefix(store.store_id, store.position.timeline_id);
    format!("{prefix}/chunks/{}-{:016x}-{index}.chunk", format_grouped_number(round.number), round.id).into()
}

pub fn get_base_prefix(base: &Base) -> Path {
    let prefix = format_timeline_prefix(base.store_id, base.position.timeline_id);
    format!("{prefix}/bases/{:012}-{:016x}", base.round_number, base.id).into()
}

fn get_base_path(base: &Base, name: &str) -> Path {
    get_base_prefix(base).join(name)
}

pub fn get_file_set_path(base: &Base) -> Path {
    get_base_path(base, "base.snapshot")
}

pub fn get_part_path(base: &Base, file_index: usize, part_index: u64) -> Path {
    get_base_path(base, &format!("{file_index}-{part_index}.part"))
}

/// Returns the round number with which the last component of `path` starts.
pub fn parse_round_number(path: &Path) -> Option<u64> {
    path.filename()?.split(['.', '-']).next().filter(|digits| digits.len() == 12)?.parse().ok()
}
