//! A group of three members that elect their leader. The leader runs a node whose mirrors are the two
//! followers. `model/failover.pml` is the protocol, and the names in capitals are its rules.

mod campaign;
mod commands;
mod election;
mod heartbeats;
mod member;
mod readmission;
mod replacement;
mod space_transfer;
mod vm_generation;

pub use election::{Heartbeat, LeaderHint, MemberReport, MemberRole};
pub use member::GroupMember;
pub use vm_generation::{VM_CLOCK_PATH, VmGeneration};

pub const MEMBER_COUNT: usize = 3;
