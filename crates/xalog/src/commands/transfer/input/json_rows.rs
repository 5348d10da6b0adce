//! Rows as JSON objects: on one line each, indented as `jq` prints them, or in one array.

use std::{
    borrow::Cow,
    fmt,
    io::{BufRead, BufReader, Read},
};

use anyhow::Result;
use serde::{
    Deserialize, Deserializer as _,
    de::{Error as _, SeqAccess, Visitor},
};
use serde_json::{Deserializer, value::RawValue};

use super::{
    BYTE_ORDER_MARK, Row, RowResult, RowVisitor, create_syntax_error,
    fields::{Field, ValueType, decode_utf8, describe_ambiguous_number, quote_text},
};
use crate::output::escape_bytes;

/// Raw values keep the digits of a number such as 1.10 or 2^70.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "'de: 'a")]
struct JsonRow<'a> {
    key: Option<&'a RawValue>,
    key_hex: Option<&'a RawValue>,
    value: Option<&'a RawValue>,
    value_hex: Option<&'a RawValue>,
}

fn parse_field<'a>(
    name: &str,
    plain_json: Option<&'a RawValue>,
    hex_json: Option<&'a RawValue>,
    value_type: Option<ValueType>,
) -> Result<Field<'a>, String> {
    let (json, value_type) = match (plain_json, hex_json) {
        (Some(json), None) => (json.get(), value_type),
        (None, Some(json)) => (json.get(), Some(ValueType::Hex)),
        (None, None) => return Err(format!("`{name}` or `{name}_hex` is required, and must not be null")),
        (Some(_), Some(_)) => return Err(format!("`{name}` and `{name}_hex` exclude each other")),
    };
    let text = match json.as_bytes()[0] {
        b'"' if !json.contains('\\') => Cow::Borrowed(&json[1..json.len() - 1]),
        b'"' => serde_json::from_str(json)
            .map_err(|error| format!("in the {name}: {}", describe_error(&error)))?,
        b'-' | b'0'..=b'9' if value_type.is_none() => return Err(describe_ambiguous_number(json)),
        b'-' | b'0'..=b'9' if value_type != Some(ValueType::Hex) => Cow::Borrowed(json),
        _ => return Err(format!("expected a string as the {name}, but found {}", quote_text(json))),
    };
    Ok(Field { text, value_type: value_type.unwrap_or(ValueType::Text) })
}

fn describe_error(error: &serde_json::Error) -> String {
    // Field names in the message come from the file.
    escape_bytes(error.to_string().replace(" at line 1 column ", " at column ").as_bytes())
}

fn parse_row(json: &str, value_type: Option<ValueType>) -> RowResult {
    if !json.trim_start().starts_with('{') {
        return Err(r#"expected one object, such as {"key":"a","value":"b"}"#.into());
    }
    let row: JsonRow = serde_json::from_str(json).map_err(|error| describe_error(&error))?;
    Row::from_fields(
        parse_field("key", row.key, row.key_hex, Some(ValueType::Text))?,
        parse_field("value", row.value, row.value_hex, value_type)?,
    )
}

fn read_lines(
    mut text: impl BufRead,
    line_end: u8,
    value_type: Option<ValueType>,
    visit_row: &mut RowVisitor,
) -> Result<()> {
    let (mut buffer, mut line_number) = (Vec::new(), 0);
    while text.read_until(line_end, &mut buffer)? > 0 {
        line_number += 1;
        let line = buffer.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(&buffer).trim_ascii_end();
        if !line.is_empty() {
            visit_row(("line", line_number), decode_utf8(line).and_then(|line| parse_row(line, value_type)))?;
        }
        buffer.clear();
    }
    Ok(())
}

/// Passes each element to its function, until that returns false, so an array need not fit in memory.
struct ArrayVisitor<F>(F);

impl<'de, F: FnMut(Box<RawValue>) -> bool> Visitor<'de> for ArrayVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array of rows")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element()? {
            if !self.0(element) {
                return Err(A::Error::custom("the visitor has failed"));
            }
        }
        Ok(())
    }
}

fn convert_error(error: serde_json::Error) -> anyhow::Error {
    if error.is_io() { error.into() } else { create_syntax_error(format_args!("invalid JSON: {error}")) }
}

/// `sample` is a prefix of `text`.
pub fn read_rows(
    text: BufReader<impl Read>,
    sample: &[u8],
    value_type: Option<ValueType>,
    visit_row: &mut RowVisitor,
) -> Result<()> {
    let mut object_number = 0;
    let mut visit_object = |object: Box<RawValue>| {
        object_number += 1;
        visit_row(("object", object_number), parse_row(object.get(), value_type))
    };
    match sample.trim_ascii_start() {
        [b'[', ..] => {
            let (mut parser, mut visitor_result) = (Deserializer::from_reader(text), Ok(()));
            let parser_result = parser.deserialize_seq(ArrayVisitor(|object| {
                visitor_result = visit_object(object);
                visitor_result.is_ok()
            }));
            visitor_result?;
            parser_result.and_then(|()| parser.end()).map_err(convert_error)
        }
        [b'{', b'\r' | b'\n', ..] => Deserializer::from_reader(text)
            .into_iter()
            .try_for_each(|object| visit_object(object.map_err(convert_error)?)),
        _ => {
            let line_end = if sample.contains(&b'\r') && !sample.contains(&b'\n') { b'\r' } else { b'\n' };
            read_lines(text, line_end, value_type, visit_row)
        }
    }
}
