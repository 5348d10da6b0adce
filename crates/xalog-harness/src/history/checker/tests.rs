//! Each check has a history that violates it, beside the nearest history that does not.

mod counters;
mod decisions;
mod fields;
mod locks;
mod reads;
mod recovery;
mod script;
mod serializability;

use xalog_client::operation::{add, check, delete, get, get_committed, increment, put, scan, scan_reverse};
use xalog_proto::{
    BranchState::{Active, Committed, Prepared, ReadOnly, RolledBack},
    *,
};

use self::script::*;
use super::{ViolationKind, ViolationKind::*, check_history};
use crate::history::{Event, EventKind, History, TransactionResult};
