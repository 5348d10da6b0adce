//! The mark of a store that lacks records which a client has seen. No request gets `STALE_STORE` for it before a
//! restart or a failover would find it.
//! It is a row, which survives whatever an acknowledged record survives.

use std::sync::OnceLock;

use xalog_index::Key;
use xalog_log::{Log, Manifest, STALE_PROPERTY};
use xalog_platform::file_system::ReadMode;
use xalog_proto::ErrorCode;

use crate::{
    error::StoreError,
    format::{
        keys::HEURISTIC_SPACE,
        records::{Access, LockedKey},
    },
    request_error::RequestError,
    state::State,
    xa::update::{RecordWriter, Update},
};

/// The incarnation that wrote the row and the reason follow. The second byte is no outcome of a heuristic decision.
pub const STALE_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX - 1];

/// Has the reason once the row is in the log.
pub struct StaleMark(OnceLock<String>);

impl StaleMark {
    /// An accepted loss voids the rows of all earlier incarnations. Blocks.
    pub fn restore(state: &State, manifest: &Manifest) -> Result<Self, StoreError> {
        let start = Key::from_parts(&[&STALE_KEY_PREFIX, &manifest.get_accepted_loss_bound().to_be_bytes()]);
        let end = [STALE_KEY_PREFIX[0], STALE_KEY_PREFIX[1] + 1];
        let rows = state.index.scan(&start, &end, usize::MAX, ReadMode::Blocking)?.entries;
        let row_reason =
            rows.first().map(|(key, _)| String::from_utf8_lossy(&key[start.len()..]).into_owned());
        let reason = row_reason.or_else(|| manifest.properties.get(STALE_PROPERTY).cloned());
        Ok(Self(reason.map_or_else(OnceLock::new, OnceLock::from)))
    }

    pub fn get_reason(&self) -> Option<&String> {
        self.0.get()
    }

    pub fn mark_stale(&self, writer: RecordWriter, reason: String) -> RequestError {
        tracing::error!(reason, "the store is stale, and refuses every request from now on");
        refuse_stale(
            writer.log,
            self.0.get_or_init(|| {
                append_stale_row(writer, &reason);
                reason
            }),
        )
    }

    pub fn check_not_stale(&self, log: &Log) -> Result<(), RequestError> {
        self.get_reason().map_or(Ok(()), |reason| Err(refuse_stale(log, reason)))
    }
}

fn refuse_stale(log: &Log, reason: &str) -> RequestError {
    let message = format!("store {} lacks acknowledged records: {reason}", log.get_store_id());
    // The reply waits for the row. After an earlier failover, the client presents its point to the successor.
    RequestError { reveals_state: true, ..RequestError::new(ErrorCode::StaleStore, message) }
}

fn append_stale_row(writer: RecordWriter, reason: &str) {
    let incarnation = writer.log.get_incarnation().to_be_bytes();
    let key = Key::from_parts(&[&STALE_KEY_PREFIX, &incarnation, reason.as_bytes()]);
    let write = LockedKey { key, access: Access::Put { length: 0, replaced: None } };
    let mut shard = writer.state.branches.lock_each_shard().next().expect("there are shards");
    writer.log_update(&mut shard, Update { writes: vec![write], values: vec![&[]], ..Update::default() });
}
