//! Follower confirmation: the leader names the followers that may confirm a provisional reply, and one of them does.
//!
//! The rules have the names of `model/group.pml`. See `journal/follower-confirmation.md`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tokio::time::timeout;
use xalog_proto::{ConfirmationToken, TokenConfirmation};

use super::{Directory, GroupMember};
use crate::{control::RecordId, replica::ConfirmableLog, tuning::TOKEN_TIMEOUT};

/// Every member that can be elected in this format waits for the synced tip wherever clients may know of it.
const MIN_TOKEN_FORMAT: u32 = 6;

impl GroupMember {
    /// For a reply of the engine of `epoch`, which must have synced the record `sequence` before this call. Returns `None`
    /// if no single follower can confirm it.
    pub fn issue_token(self: &Arc<Self>, epoch: u64, sequence: u64) -> Option<ConfirmationToken> {
        let replicator = self.get_replicator()?;
        let log = replicator.engine.get_log();
        if log.get_incarnation() != epoch || log.get_active_format() < MIN_TOKEN_FORMAT {
            return None;
        }
        // `TOKEN_LEADER_MEMBERSHIP`: whoever replaces this plan reads a sent tip that includes the record.
        let process_ids = replicator.state.lock().list_confirming_processes();
        // `TOKEN_LEADERSHIP`
        let is_leader = self.machine.lock().leads_epoch(epoch) && self.check_vm_generation().is_ok();
        (is_leader && !process_ids.is_empty()).then_some(ConfirmationToken { epoch, sequence, process_ids })
    }

    /// Takes no lock that an append holds during its sync.
    pub async fn confirm_token(self: &Arc<Self>, token: &ConfirmationToken) -> TokenConfirmation {
        let Directory::Following(follower) = self.directory.lock().clone() else {
            return TokenConfirmation::default();
        };
        let (state, record) =
            (&follower.replica.confirmable_log, RecordId { epoch: token.epoch, sequence: token.sequence });
        // `CHECK_PROCESS`
        let is_named = token.process_ids.contains(&self.process_id);
        let is_settled =
            move |log: &ConfirmableLog| log.promised_epoch != record.epoch || log.has_record(record);
        if is_named && !is_settled(&state.lock()) {
            let _ = timeout(TOKEN_TIMEOUT, state.wait_until(is_settled)).await;
        }
        let log = *state.lock();
        // `CHECK_READ_PROMISE`, `CHECK_WRITE_PROMISE`
        let is_confirmed = is_named
            && log.promised_epoch == record.epoch
            && log.has_record(record)
            && self.check_vm_generation().is_ok();
        self.confirmed_token_count.fetch_add(is_confirmed.into(), Relaxed);
        TokenConfirmation { is_confirmed, process_id: Some(self.process_id) }
    }
}
