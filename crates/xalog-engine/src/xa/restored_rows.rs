//! Reads the rows whose fields a branch has added to before a restart or a promotion, so that it can commit.
//!
//! Recovery restores only the locks and reservations. It would otherwise wait for a cold read of each row, at a time at
//! which no other member can repair a damaged one.

use std::sync::Arc;

use futures::future::try_join_all;
use tokio::time::sleep;
use xalog_index::{Entry, Key, Value};
use xalog_log::{LogError, SegmentId};
use xalog_platform::file_system::ReadMode;
use xalog_proto::ErrorCode;

use crate::{
    format::{keys::describe_key, records::ReplacedValue},
    locks::escrow::{CommittedRow, SharedRow},
    node::Node,
    reads::ReadPriority,
    request_error::RequestError,
    state::{
        branches::PreparedBranch,
        values::{ReadFailure, get_value_length, read_stored_value},
    },
    tuning::{RESTORED_ROW_READ_COUNT, RESTORED_ROW_RETRY_INTERVAL},
};

pub struct UnloadedRow {
    key: Key,
    /// As of the vote.
    value_length: u32,
    row: SharedRow,
}

pub fn list_unloaded_rows(branch: &PreparedBranch) -> Vec<UnloadedRow> {
    // A branch that has started in this process has read its rows.
    if branch.start_time.is_some() {
        return Vec::new();
    }
    let rows = branch.vote.list_merged_rows().zip(&branch.escrow_rows);
    rows.filter(|(_, row)| row.lock().get_committed().is_none())
        .map(|((locked, value_length), row)| UnloadedRow {
            key: locked.key.clone(),
            value_length,
            row: row.clone(),
        })
        .collect()
}

impl Node {
    /// An error leaves the branch prepared, and its commit can be repeated.
    pub(super) async fn load_restored_rows(
        self: &Arc<Self>,
        rows: Vec<UnloadedRow>,
    ) -> Result<(), RequestError> {
        let result = try_join_all(rows.into_iter().map(|row| self.load_restored_row(row))).await;
        result.map(drop).map_err(|refusal| match refusal.error.code() {
            // No decision is refused as overloaded.
            ErrorCode::Overloaded => RequestError::new(ErrorCode::Unavailable, refusal.error.message),
            _ => refusal,
        })
    }

    async fn load_restored_row(self: &Arc<Self>, unloaded: UnloadedRow) -> Result<(), RequestError> {
        let UnloadedRow { key, value_length, row } = unloaded;
        let lookup_key = key.clone();
        let look_up = move |node: &Self, mode| Ok(node.state.index.get(&lookup_key, mode)?);
        let entry = self.run_read(&mut ReadPriority::Decision, look_up).await?;
        let value = match entry.filter(|entry| get_value_length(*entry) == value_length as usize) {
            Some(entry) => self.read_value_unless_lost(&key, entry).await?,
            None => None,
        };
        let version = entry.map_or(0, |entry| entry.version);
        let location = entry.and_then(|entry| ReplacedValue::from_value(entry.value));
        let mut row = row.lock();
        let is_loaded = row.get_committed().is_some()
            || (value.is_some() && row.load_committed(CommittedRow { value, version, location }));
        if !is_loaded {
            let key = describe_key(&key);
            tracing::error!(%key, "a row that prepared branches add to is damaged, and their commits keep it damaged");
            assert!(
                row.load_committed(CommittedRow { value: None, version, location }),
                "it has no value to check"
            );
        }
        Ok(())
    }

    /// Returns `None` once every copy is proven damaged. A commit makes the loss permanent, so any other failure is
    /// `UNAVAILABLE`.
    async fn read_value_unless_lost(
        self: &Arc<Self>,
        key: &Key,
        entry: Entry,
    ) -> Result<Option<Vec<u8>>, RequestError> {
        let mut cause = String::new();
        // A member's read is repeated after its repair, which takes seconds if another member is silent.
        let read_count = if self.log.get_replicator().is_some() { 1 } else { RESTORED_ROW_READ_COUNT };
        for attempt in 0..read_count {
            if attempt > 0 {
                sleep(RESTORED_ROW_RETRY_INTERVAL).await;
            }
            let key = key.clone();
            let read = move |node: &Self, mode| node.get_value_reader().read_value(&key, entry, mode);
            match self.run_read(&mut ReadPriority::Decision, read).await {
                Err(refusal) if refusal.error.code() == ErrorCode::DataCorrupted => {
                    cause = refusal.error.message
                }
                result => return result,
            }
        }
        let message = format!(
            "the branch stays prepared until key {}, to which it adds, is readable or is damaged on every member: {cause}",
            describe_key(key)
        );
        let (node, key) = (self.clone(), key.clone());
        match self.environment.run_blocking(move || node.is_loss_proven(&key, entry.value)).await {
            Some(true) => Ok(None),
            Some(false) => Err(RequestError::new(ErrorCode::Unavailable, message)),
            None => Err(self.lifetime.refuse_stopped()),
        }
    }

    /// An I/O error says nothing about the stored bytes, and neither does a member that has not answered. Blocks.
    fn is_loss_proven(&self, key: &Key, value: Value) -> bool {
        let Value::Location { segment, offset, .. } = value else { return false };
        let (segment, log) = (SegmentId(segment), &self.log);
        let lacks_other_copy = match log.get_replicator() {
            None => !self.options.has_followers,
            // A repair asks every member for each damaged batch of the segment.
            Some(_)
                if self.get_store_view().list_lost_offsets(segment).iter().any(|lost| *lost <= offset) =>
            {
                true
            }
            // A damaged value in an intact batch was written so, on every member.
            Some(_) => log
                .find_segment_damage(segment, 0, log.get_tip())
                .is_ok_and(|damage_offset| damage_offset.is_none_or(|damage_offset| damage_offset > offset)),
        };
        // Last, because a repair may have just succeeded.
        lacks_other_copy
            && matches!(
                read_stored_value(log, key, value, ReadMode::Blocking),
                Err(ReadFailure::DamagedValue(LogError::Corrupted { .. }))
            )
    }
}
