//! A transaction without a caller, whose decision recovery has to find.

use xalog_proto::ExpectedVote;

use crate::{StoreKey, one_sync::OneSyncTransaction};

pub(crate) enum ResolutionTask {
    OneSync(OneSyncTransaction),
    /// Of an earlier epoch, with its participants.
    TwoPhase(Vec<StoreKey>),
    /// Without an acknowledgement in this epoch. Its entry stays in `Phase::Committing`, so that compaction keeps the record.
    LoggedCommit(Vec<StoreKey>),
    /// Of a vote that is not the one of its XID's entry.
    Separate(ExpectedVote, Box<ResolutionTask>),
}

impl ResolutionTask {
    pub fn list_stores(&self) -> Vec<StoreKey> {
        match self {
            Self::OneSync(transaction) => transaction.list_stores(),
            Self::TwoPhase(stores) | Self::LoggedCommit(stores) => stores.clone(),
            Self::Separate(_, resolution) => resolution.list_stores(),
        }
    }
}
