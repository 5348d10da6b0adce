//! The text form of an XID: `FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER`.
//!
//! A part is printed literally when it needs no shell quoting, and otherwise as `0x` followed by
//! hexadecimal digits. Printing and parsing round-trip every XID.

use std::{fmt, str::FromStr};

use crate::Xid;

const HEXADECIMAL_PREFIX: &str = "0x";

#[derive(Debug, thiserror::Error, PartialEq)]
pub enum ParseXidError {
    #[error("XID {0:?} does not have the form FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER")]
    PartCount(String),
    #[error("format_id {0:?} is not a 32-bit signed integer")]
    FormatId(String),
    #[error("XID part {0:?} starts with 0x but is not hexadecimal: {1}")]
    Hexadecimal(String, hex::FromHexError),
}

fn write_part(formatter: &mut fmt::Formatter<'_>, part: &[u8]) -> fmt::Result {
    let is_literal = !part.starts_with(HEXADECIMAL_PREFIX.as_bytes())
        && part.iter().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(byte));
    if is_literal {
        write!(formatter, ":{}", part.escape_ascii())
    } else {
        write!(formatter, ":{HEXADECIMAL_PREFIX}{}", hex::encode(part))
    }
}

fn parse_part(part: &str) -> Result<Vec<u8>, ParseXidError> {
    match part.strip_prefix(HEXADECIMAL_PREFIX) {
        Some(digits) => hex::decode(digits).map_err(|error| ParseXidError::Hexadecimal(part.into(), error)),
        None => Ok(part.into()),
    }
}

impl Xid {
    /// The XID without its branch qualifier, which names the global transaction.
    pub fn to_transaction_xid(&self) -> Self {
        Self { branch_qualifier: Vec::new(), ..self.clone() }
    }
}

impl fmt::Display for Xid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.format_id)?;
        write_part(formatter, &self.global_transaction_id)?;
        write_part(formatter, &self.branch_qualifier)
    }
}

impl FromStr for Xid {
    type Err = ParseXidError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Vec<&str> = text.trim().split(':').collect();
        let [format_id, global_transaction_id, branch_qualifier] = parts[..] else {
            return Err(ParseXidError::PartCount(text.into()));
        };
        Ok(Self {
            format_id: format_id.parse().map_err(|_| ParseXidError::FormatId(format_id.into()))?,
            global_transaction_id: parse_part(global_transaction_id)?,
            branch_qualifier: parse_part(branch_qualifier)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_round_trips() {
        let cases: [(i32, &[u8], &[u8], &str); 4] = [
            (1, b"booking-7", b"", "1:booking-7:"),
            (i32::MIN, b"\0\xff\n", b"a:b", "-2147483648:0x00ff0a:0x613a62"),
            (0, b"0x41", b"c", "0:0x30783431:c"),
            (7, b"\x1b[2J", b"a b", "7:0x1b5b324a:0x612062"),
        ];
        for (format_id, global_transaction_id, branch_qualifier, expected) in cases {
            let xid = Xid {
                format_id,
                global_transaction_id: global_transaction_id.into(),
                branch_qualifier: branch_qualifier.into(),
            };
            assert_eq!(xid.to_string(), expected);
            assert_eq!(expected.parse(), Ok(xid));
        }
    }

    #[test]
    fn malformed_text_names_the_cause() {
        assert!(matches!("1:a".parse::<Xid>(), Err(ParseXidError::PartCount(_))));
        assert!(matches!("x:a:b".parse::<Xid>(), Err(ParseXidError::FormatId(_))));
        assert!(matches!("1:0x1:b".parse::<Xid>(), Err(ParseXidError::Hexadecimal(..))));
    }
}
