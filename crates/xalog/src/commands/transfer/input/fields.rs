//! Converts the fields of a row, in any format, to the bytes of its key and value.

use std::borrow::Cow;

use clap::ValueEnum;
use xalog_engine::Limits;

/// Characters of a field that an error quotes.
const MAX_QUOTED_LENGTH: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum ValueType {
    /// UTF-8, exactly as written
    Text,
    /// A whole number, as the 8 bytes that Add and Increment use
    Counter,
    /// Hexadecimal digits, also after PostgreSQL's \x
    Hex,
}

pub struct Field<'a> {
    pub text: Cow<'a, str>,
    pub value_type: ValueType,
}

pub struct Row {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub(super) has_replacement_character: bool,
}

pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_LENGTH) {
        Some((length, _)) => format!("{:?}...", &text[..length]),
        None => format!("{text:?}"),
    }
}

pub fn decode_utf8(bytes: &[u8]) -> Result<&str, String> {
    str::from_utf8(bytes).map_err(|error| {
        format!("the text is not UTF-8: {error}; --encoding names another encoding, such as windows-1252")
    })
}

pub fn describe_ambiguous_number(text: &str) -> String {
    format!("the value {} is a number: pass --value-type text or --value-type counter", quote_text(text))
}

impl Field<'_> {
    fn convert_to_bytes(self, name: &str, max_length: usize) -> Result<Vec<u8>, String> {
        let text = self.text;
        let bytes = match self.value_type {
            ValueType::Text => text.into_owned().into_bytes(),
            ValueType::Hex => hex::decode(text.strip_prefix("\\x").unwrap_or(&text))
                .map_err(|error| format!("the {name} {} is not hexadecimal: {error}", quote_text(&text)))?,
            ValueType::Counter => text.trim().parse().map(i64::to_be_bytes).map(Vec::from).map_err(|_| {
                format!(
                    "the {name} {} is not a counter: expected a signed 64-bit integer without separators, such as -1200",
                    quote_text(&text)
                )
            })?,
        };
        if bytes.len() > max_length {
            return Err(format!("the {name} has {} bytes; the limit is {max_length}", bytes.len()));
        }
        Ok(bytes)
    }
}

impl Row {
    pub fn from_fields(key: Field, value: Field) -> Result<Self, String> {
        let limits = Limits::default();
        Ok(Self {
            has_replacement_character: [&key, &value]
                .iter()
                .any(|field| field.text.contains(char::REPLACEMENT_CHARACTER)),
            key: key.convert_to_bytes("key", limits.max_key_bytes)?,
            value: value.convert_to_bytes("value", limits.max_value_bytes)?,
        })
    }
}
