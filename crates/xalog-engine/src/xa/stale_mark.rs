//! The mark of a store that lacks records which a client has seen. No request gets `STALE_STORE` for it before a
//! restart or a failover would find it.
//!
//! It is a property of the manifest, which other copies get only with a snapshot. A replicated store therefore
//! also writes a row, which survives whatever an acknowledged record survives.

use std::sync::{Arc, OnceLock};

use tokio::sync::OnceCell;
use xalog_index::Key;
use xalog_log::Manifest;
use xalog_platform::file_system::ReadMode;
use xalog_proto::ErrorCode;

use crate::{
    error::StoreError,
    format::{
        keys::HEURISTIC_SPACE,
        records::{Access, LockedKey},
    },
    node::Node,
    request_error::RequestError,
    state::State,
    xa::update::Update,
};

/// The manifest property that marks a store as stale. Its value is the reason.
pub const STALE_PROPERTY: &str = "stale";
/// The incarnation that wrote the row and the reason follow. The second byte is no outcome of a heuristic decision.
pub const STALE_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX - 1];

pub struct StaleMark {
    reason: OnceLock<String>,
    /// Initialized once the row is in the log, if the store needs one.
    is_recorded: OnceCell<()>,
}

impl StaleMark {
    /// An accepted loss removes the property, and voids the rows of all earlier incarnations. Blocks.
    pub fn restore(state: &State, manifest: &Manifest) -> Result<Self, StoreError> {
        let start = Key::from_parts(&[&STALE_KEY_PREFIX, &manifest.get_accepted_loss_bound().to_be_bytes()]);
        let end = [STALE_KEY_PREFIX[0], STALE_KEY_PREFIX[1] + 1];
        let rows = state.index.scan(&start, &end, usize::MAX, ReadMode::Blocking)?.entries;
        let row_reason =
            rows.first().map(|(key, _)| String::from_utf8_lossy(&key[start.len()..]).into_owned());
        let is_recorded = OnceCell::new_with(row_reason.is_some().then_some(()));
        let reason = row_reason.or_else(|| manifest.properties.get(STALE_PROPERTY).cloned());
        Ok(Self { reason: reason.map_or_else(OnceLock::new, OnceLock::from), is_recorded })
    }

    pub fn get_reason(&self) -> Option<&String> {
        self.reason.get()
    }
}

impl Node {
    pub async fn mark_stale(self: &Arc<Self>, reason: String) -> RequestError {
        tracing::error!(reason, "the store is stale, and refuses every request from now on");
        self.refuse_stale(self.stale_mark.reason.get_or_init(|| reason)).await
    }

    pub async fn check_not_stale(self: &Arc<Self>) -> Result<(), RequestError> {
        match self.stale_mark.get_reason() {
            Some(reason) => Err(Box::pin(self.refuse_stale(reason)).await),
            None => Ok(()),
        }
    }

    async fn refuse_stale(self: &Arc<Self>, reason: &str) -> RequestError {
        let record_mark = async || {
            self.persist_stale_mark().await;
            if self.log.get_replicator().is_some() {
                self.append_stale_row(reason);
            }
        };
        self.stale_mark.is_recorded.get_or_init(record_mark).await;
        let message = format!("store {} lacks acknowledged records: {reason}", self.log.get_store_id());
        // The reply waits for the row. After an earlier failover, the client presents its point to the successor.
        RequestError { reveals_state: true, ..RequestError::new(ErrorCode::StaleStore, message) }
    }

    fn append_stale_row(&self, reason: &str) {
        let incarnation = self.log.get_incarnation().to_be_bytes();
        let key = Key::from_parts(&[&STALE_KEY_PREFIX, &incarnation, reason.as_bytes()]);
        let write = LockedKey { key, access: Access::Put { length: 0, replaced: None } };
        let mut shard = self.state.branches.lock_each_shard().next().expect("there are shards");
        self.log_update(&mut shard, Update { writes: vec![write], values: vec![&[]], ..Update::default() });
    }

    /// On a full volume the property stays in memory, and the monitor tries again.
    pub async fn persist_stale_mark(self: &Arc<Self>) {
        if let Some(reason) = self.stale_mark.get_reason()
            && !self.log.get_manifest().properties.contains_key(STALE_PROPERTY)
        {
            self.save_property(STALE_PROPERTY, reason.clone()).await;
        }
    }
}
