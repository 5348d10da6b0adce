//! Tests of the public API on a simulated disk.

mod model;
mod support;
