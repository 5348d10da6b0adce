//! Starts, stops and queries nodes on this machine, for `xalog demo`, `xalog cluster`, `xalog-harness` and the tests.

pub mod cluster;
pub mod command_line;
pub mod memory_limit;
pub mod process;
pub mod session;
