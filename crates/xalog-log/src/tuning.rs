//! The constants that trade latency, memory and space. Any of them can change without a new file format.

/// A longer batch holds one large record.
pub const MAX_SMALL_BATCH_LENGTH: usize = 5 << 20;
