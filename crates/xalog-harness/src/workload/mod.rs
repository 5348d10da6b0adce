//! Workload files, the rows that they describe, and the bookings that they generate.

mod booking;
mod branch;
mod rows;
mod schema;

pub use booking::{Booking, BookingGenerator, find_hottest_counter, list_key_shares};
pub use branch::{BranchPlan, Step};
pub use rows::{KEY_PREFIX, RowCodec, RowKind, SEQUENCE_BITS, mix_bits};
pub use schema::{Bounds, BranchMix, CounterMix, LoadShape, Workload};
