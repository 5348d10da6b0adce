//! Two-phase commit, from the first request of a transaction to its last acknowledgement.

pub mod branch_handle;
pub mod branches;
pub mod decision;
pub mod flow_control;
pub mod key_order;
pub mod one_sync_commit;
pub mod stages;
pub mod transaction;
