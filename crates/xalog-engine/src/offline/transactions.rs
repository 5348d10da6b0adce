//! The branches in doubt, and the evidence for their decisions.

use xalog_access::Subject;
use xalog_proto::{GetTransactionResponse, RestorePhase, Xid};

use super::OfflineStore;
use crate::{
    error::StoreError,
    format::branch_id::BranchId,
    state::{State, retention::read_lookup_horizon},
    xa::{known_timelines::TimelineRows, transaction_lookup::find_transaction, xid_claims::read_claimants},
};

impl OfflineStore {
    /// Returns the state and the sequence number of the last record.
    fn require_state(&self) -> Result<(&State, u64), StoreError> {
        match (&self.state, self.end, self.recovery_errors.first()) {
            (_, _, Some(error)) => Err(error.clone()),
            (Some(state), Some(end), None) => Ok((state, end.position.sequence)),
            _ => Err(StoreError::IndexDamaged(format!("{:?} has no checkpoint", self.index_directory))),
        }
    }

    pub fn read_restore_phase(&self) -> Result<RestorePhase, StoreError> {
        Ok(TimelineRows::read_from_index(self.require_state()?.0, &self.directory.get_manifest())?
            .get_phase())
    }

    pub fn list_in_doubt_xids(&self) -> Result<Vec<Xid>, StoreError> {
        let mut xids = Vec::new();
        for shard in self.require_state()?.0.branches.lock_each_shard() {
            xids.extend(shard.prepared.values().map(|branch| branch.vote.id.to_xid()));
        }
        Ok(xids)
    }

    /// Returns the former claimants of the series of `xid`, and then the current one. `xid` must be valid.
    pub fn read_claimants(&self, xid: &Xid) -> Result<Vec<Subject>, StoreError> {
        read_claimants(
            self.require_state()?.0,
            &BranchId::from_parts(xid.format_id, &xid.global_transaction_id, &[]),
        )
    }

    /// What `GetTransaction` would answer. `xid` must be valid.
    pub fn get_transaction(&self, xid: &Xid) -> Result<GetTransactionResponse, StoreError> {
        self.get_transaction_with_expiry(xid, None)
    }

    /// `expiry_timestamp` is that of a `GetTransactionResponse` from after the store's last record. Without it, an
    /// outcome in the second half of its retention period only adds doubt.
    pub fn get_transaction_with_expiry(
        &self,
        xid: &Xid,
        expiry_timestamp: Option<u32>,
    ) -> Result<GetTransactionResponse, StoreError> {
        let (state, last_sequence) = self.require_state()?;
        let first_id = BranchId::from_parts(xid.format_id, &xid.global_transaction_id, &[]);
        let manifest = self.directory.get_manifest();
        // The files lack the retention period, but no expired outcome has reached the horizon.
        let expiry_unix_s = expiry_timestamp.unwrap_or_else(|| read_lookup_horizon(&manifest));
        find_transaction(state, &manifest, last_sequence, &first_id, expiry_unix_s, None)
    }
}
