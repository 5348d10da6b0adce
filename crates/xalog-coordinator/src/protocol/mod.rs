//! Two-phase commit, from the first request of a transaction to its last acknowledgement.

pub mod branches;
pub mod decision;
pub mod key_order;
pub mod marked;
pub mod one_sync;
pub mod stages;
pub mod transaction;
