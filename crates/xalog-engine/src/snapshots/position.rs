//! The point from which a change feed continues a snapshot, or one of its own commits.

use std::{collections::BTreeMap, fmt, str::FromStr};

use xalog_log::{HistoryPosition, ParsePositionError};

use crate::options::MAX_PREPARED_COUNT;

/// When a consumer's rows include the writes of a branch whose decision follows its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inclusion {
    Always,
    IfCommitted,
}

impl Inclusion {
    const ALL: [Self; 2] = [Self::Always, Self::IfCommitted];

    fn get_separator(self) -> char {
        match self {
            Self::Always => '.',
            Self::IfCommitted => '_',
        }
    }
}

/// The branches in doubt that a snapshot shows, by the sequence numbers of their prepare records.
///
/// In text, each is its separator and the hexadecimal distance from the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IncludedBranches(pub BTreeMap<u64, Inclusion>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPosition {
    pub history: HistoryPosition,
    pub branches: IncludedBranches,
}

impl From<HistoryPosition> for FeedPosition {
    fn from(history: HistoryPosition) -> Self {
        Self { history, branches: IncludedBranches::default() }
    }
}

impl fmt::Display for IncludedBranches {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut previous_sequence = 0;
        self.0.iter().try_for_each(|(&sequence, inclusion)| {
            let distance = sequence - std::mem::replace(&mut previous_sequence, sequence);
            write!(formatter, "{}{distance:x}", inclusion.get_separator())
        })
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.history, self.branches)
    }
}

impl FromStr for FeedPosition {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.split(Inclusion::ALL.map(Inclusion::get_separator));
        let mut position = Self::from(parts.next().unwrap_or_default().parse::<HistoryPosition>()?);
        let inclusions = (text.chars())
            .filter_map(|separator| Inclusion::ALL.into_iter().find(|own| own.get_separator() == separator));
        let mut sequence = 0;
        for (part, inclusion) in parts.zip(inclusions) {
            // No snapshot shows more, and the text comes from a client.
            if position.branches.0.len() == MAX_PREPARED_COUNT {
                return Err(ParsePositionError);
            }
            let distances = 1..=position.history.sequence - sequence;
            let distance = u64::from_str_radix(part, 16).ok().filter(|distance| distances.contains(distance));
            sequence += distance.ok_or(ParsePositionError)?;
            position.branches.0.insert(sequence, inclusion);
        }
        Ok(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_lists_no_more_branches_than_a_store_can_have_in_doubt() {
        let parse_position = |count| format!("0-a-9000000{}", ".1".repeat(count)).parse::<FeedPosition>();
        assert_eq!(parse_position(MAX_PREPARED_COUNT).unwrap().branches.0.len(), MAX_PREPARED_COUNT);
        assert!(parse_position(MAX_PREPARED_COUNT + 1).is_err());
    }

    #[test]
    fn a_position_lists_only_distinct_branches_that_precede_it() {
        let position: FeedPosition = "0-a-30.10_e".parse().unwrap();
        assert_eq!(position.branches.0, [(16, Inclusion::Always), (30, Inclusion::IfCommitted)].into());
        assert_eq!(position.to_string(), "0-a-30.10_e");
        for text in
            ["", ".1", "0-a-30.", "0-a-30.0", "0-a-30.1_0", "0-a-30.10_f", "0-a-30.1.ffffffffffffffff"]
        {
            assert!(text.parse::<FeedPosition>().is_err(), "{text}");
        }
    }
}
