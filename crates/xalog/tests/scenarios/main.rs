//! Faults on real processes, sockets and disks. `docs/testing.md` describes them.

mod cleaning;
mod corruption;
mod damaged_member;
mod decisions;
mod diagnostics;
mod fixture;
mod follower_volume;
mod full_volume;
mod io_faults;
mod limits;
mod linked_directories;
mod memory;
mod overload;
mod request_memory;
mod restarts;
mod stalled_member;
#[path = "../support/mod.rs"]
mod support;
mod tracer;
mod volatile_volume;
