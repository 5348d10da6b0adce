//! The point from which a change feed continues a snapshot, or one of its own commits.
//!
//! A feed reveals the increments of the branches that its position lists, and the position comes from a client. So one
//! that lists any has a signature, whose key is the log's salt, which every member has and no client.

use std::{collections::BTreeMap, fmt, str::FromStr};

use ring::hmac;
use xalog_log::{HistoryPosition, ParsePositionError};

use crate::options::MAX_PREPARED_COUNT;

const SIGNATURE_SEPARATOR: char = '~';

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
    signature: Option<u64>,
}

/// The text of the [`FeedPosition`] with `history` and `branches`, which displays as [`IncludedBranches`].
pub fn format_signed_position(history: HistoryPosition, branches: &impl fmt::Display, salt: u64) -> String {
    let branches_text = branches.to_string();
    let text = format!("{history}{branches_text}");
    if branches_text.is_empty() {
        return text;
    }
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &salt.to_le_bytes()), text.as_bytes());
    format!("{text}{SIGNATURE_SEPARATOR}{}", hex::encode(&tag.as_ref()[..size_of::<u64>()]))
}

impl FeedPosition {
    /// Whether the store with `salt` has returned it. True of any position without branches.
    pub fn has_valid_signature(&self, salt: u64) -> bool {
        let expected = format_signed_position(self.history, &self.branches, salt).parse::<Self>();
        // One comparison of integers, whose time does not depend on the matching digits.
        expected.is_ok_and(|expected| expected.signature == self.signature)
    }
}

impl From<HistoryPosition> for FeedPosition {
    fn from(history: HistoryPosition) -> Self {
        Self { history, branches: IncludedBranches::default(), signature: None }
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
        write!(formatter, "{}{}", self.history, self.branches)?;
        self.signature.map_or(Ok(()), |signature| write!(formatter, "{SIGNATURE_SEPARATOR}{signature:016x}"))
    }
}

impl FromStr for FeedPosition {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, signature) = match text.split_once(SIGNATURE_SEPARATOR) {
            Some((text, digits)) => {
                (text, Some(u64::from_str_radix(digits, 16).or(Err(ParsePositionError))?))
            }
            None => (text, None),
        };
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
        Ok(Self { signature, ..position })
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
    fn a_signature_covers_the_history_position_the_branches_and_the_salt() {
        let unsigned: FeedPosition = "0-a-30.10_e".parse().unwrap();
        let text = format_signed_position(unsigned.history, &unsigned.branches, 7);
        let is_valid = |text: &str, salt| text.parse::<FeedPosition>().unwrap().has_valid_signature(salt);
        assert_eq!(text.parse::<FeedPosition>().unwrap().to_string(), text);
        assert!(is_valid(&text, 7) && !is_valid(&text, 8) && !unsigned.has_valid_signature(7));
        for (part, replacement) in [("0-a", "1-a"), ("-30", "-31"), (".10", ".f"), ("_e", ".e"), ("_e", "")] {
            assert!(!is_valid(&text.replacen(part, replacement, 1), 7), "{part} as {replacement}");
        }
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
