//! The format IDs for which `docs/protocol.md` defines when outcomes expire.

/// The `format_id` of a coordinator with a decision log: `xal2` in ASCII.
pub const COORDINATOR_FORMAT_ID: i32 = i32::from_be_bytes(*b"xal2");
/// The `format_id` of ordered IDs, which begin with their owner's start time: `xal3` in ASCII.
pub const ORDERED_FORMAT_ID: i32 = i32::from_be_bytes(*b"xal3");
/// That of a coordinator of release 0.1.0, whose recovery would roll back one-sync transactions and release their
/// outcomes.
pub const LEGACY_COORDINATOR_FORMAT_ID: i32 = i32::from_be_bytes(*b"xalg");
/// That of `xalog import`.
pub const IMPORT_FORMAT_ID: i32 = i32::from_be_bytes(*b"ximp");

/// How many bytes at the start of a global transaction ID name the coordinator, JVM or import that has created it.
pub fn get_series_id_length(format_id: i32) -> Option<usize> {
    match format_id {
        COORDINATOR_FORMAT_ID | LEGACY_COORDINATOR_FORMAT_ID => Some(8),
        IMPORT_FORMAT_ID => Some(16),
        ORDERED_FORMAT_ID => Some(24),
        _ => None,
    }
}

/// Returns the format ID and the series ID of the XIDs of the coordinator whose session has `owner_id`, or `None` if
/// that is no coordinator's ID.
pub fn find_owner_series(owner_id: &[u8]) -> Option<(i32, &[u8])> {
    (get_series_id_length(COORDINATOR_FORMAT_ID) == Some(owner_id.len()))
        .then_some((COORDINATOR_FORMAT_ID, owner_id))
}

/// When a node discards an outcome that is not released.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeExpiry {
    /// A missing record therefore proves that the branch has not voted.
    Never,
    /// A missing record proves the same, because an XID below the expiry threshold gets `OUTCOME_EXPIRED` instead.
    BelowThreshold,
    /// After `--outcome-retention`, if that is set. A missing record may be an expired outcome.
    AfterRetention,
}

impl OutcomeExpiry {
    pub fn from_format_id(format_id: i32) -> Self {
        match format_id {
            COORDINATOR_FORMAT_ID => Self::Never,
            ORDERED_FORMAT_ID => Self::BelowThreshold,
            _ => Self::AfterRetention,
        }
    }
}

/// Returns the start time of an ordered ID in Unix milliseconds, or `None` if `global_id` is too short for one.
pub fn decode_start_time_ms(global_id: &[u8]) -> Option<u64> {
    let (time, remainder) = global_id.split_first_chunk()?;
    (!remainder.is_empty()).then(|| u64::from_be_bytes(*time))
}
