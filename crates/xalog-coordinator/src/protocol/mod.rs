//! Two-phase commit, from the first request of a transaction to its last acknowledgement.

pub mod branches;
pub mod decision;
pub mod key_order;
pub mod one_sync;
pub mod one_sync_commit;
pub mod stages;
pub mod transaction;
