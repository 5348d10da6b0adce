//! Chosen faults of the disks and transfers of a leader and its followers.

mod damage;
mod fixture;
mod network;
mod refill;
mod repair_requests;
mod slow_disk;
mod space;
mod stale_mark;
mod state_files;
