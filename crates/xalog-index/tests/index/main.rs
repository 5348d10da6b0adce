//! Tests of the public API on a simulated disk.

mod builder;
mod compaction;
mod concurrency;
mod faults;
mod model;
mod range_size;
mod reads;
mod repair;
mod support;
