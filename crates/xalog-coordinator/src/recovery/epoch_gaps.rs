//! Finds out from a store whether an epoch that the decision log lacks has used it.
//!
//! Before its first transaction on a store, each epoch releases the last and then the first ID of each gap between
//! the epochs in its log. No transaction has those IDs, so they only serve as durable marks. An epoch that ran after
//! this copy of the log was taken has thus marked the start of one of its gaps, but not the end.

use std::ops::Range;

use futures::future::try_join_all;
use xalog_client::ClientError;
use xalog_proto::{ErrorCode, GetBranchRequest};

use crate::{CoordinatorId, id::TransactionId, shared::Shared, store::Store};

/// A store that answers so must still be scanned, and get its decisions.
const TOLERATED_CODES: [ErrorCode; 4] =
    [ErrorCode::InvalidState, ErrorCode::StorageFull, ErrorCode::Overloaded, ErrorCode::DataCorrupted];

pub(crate) fn is_tolerated(error: &ClientError) -> bool {
    error.get_code().is_some_and(|code| TOLERATED_CODES.contains(&code))
}

impl Store {
    async fn is_released(&self, owner: CoordinatorId, id: TransactionId) -> Result<bool, ClientError> {
        let request = GetBranchRequest { xid: Some(owner.encode_xid(id)) };
        match self.get_streams()[0].client.get_branch(request).await {
            Err(error) if error.get_code() == Some(ErrorCode::OutcomeReleased) => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Returns `false` if another epoch has marked `gap` first.
    async fn mark_gap_end(
        &self,
        owner: CoordinatorId,
        gap: &Range<TransactionId>,
    ) -> Result<bool, ClientError> {
        let last_id = TransactionId { epoch: gap.end.epoch - 1, sequence: u64::MAX };
        if self.is_released(owner, last_id).await? {
            return Ok(true);
        } else if self.is_released(owner, gap.start).await? {
            tracing::warn!(store = %self.key, "the decision log is an old copy: it lacks an epoch that has used the store");
            return Ok(false);
        }
        self.send_release(owner, &(last_id..gap.end)).await.map(|_| true)
    }

    /// Returns the gaps between the logged epochs that may hold outcomes. Only the first success asks the store.
    async fn get_foreign_ranges(&self, shared: &Shared) -> Result<&Vec<Range<TransactionId>>, ClientError> {
        let gaps = shared.epochs.list_gaps();
        let keep_if_foreign = |gap| async move {
            if shared.epochs.follows_unmarked_epochs(&gap) {
                return Ok(Some(gap));
            }
            match self.mark_gap_end(shared.id, &gap).await {
                Ok(is_unused) => Ok((!is_unused).then_some(gap)),
                Err(error) if is_tolerated(&error) => Ok(Some(gap)),
                Err(error) => Err(error),
            }
        };
        let check_gaps =
            async || Ok(try_join_all(gaps.map(keep_if_foreign)).await?.into_iter().flatten().collect());
        self.foreign_ranges.get_or_try_init(check_gaps).await
    }

    /// Must succeed before a transaction uses the store. `foreign_ranges` is set even after a tolerated error.
    pub async fn mark_epoch(&self, shared: &Shared) -> Result<(), ClientError> {
        // The ends go first, so that an interruption does not look like another epoch.
        self.get_foreign_ranges(shared).await?;
        let mark_start =
            |gap: Range<TransactionId>| self.send_release(shared.id, &(gap.start..gap.start.get_successor()));
        let mark_starts = async || try_join_all(shared.epochs.list_gaps().map(mark_start)).await.map(drop);
        self.epoch_mark.get_or_try_init(mark_starts).await.copied()
    }
}
