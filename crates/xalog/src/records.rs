//! The keys and rows of Java's typed records, for `--records`; docs/records.md has their format. Other bytes keep
//! their usual form.

use std::{ffi::OsStr, fmt::Write, os::unix::ffi::OsStrExt};

use foundationdb_tuple::{Element, PackError, PackResult, TupleDepth, TupleUnpack, pack, unpack};
use serde_json::Value;

use crate::{
    exit_status::ExitStatus,
    output::{escape_bytes, insert_json_bytes},
};

/// The module's limit. It bounds the memory of a decoded value.
const MAX_ROW_SIZE: usize = 256 * 1024;
const NESTED_TUPLE_CODE: u8 = 0x05;

/// JSON without any character that a terminal would interpret or hide.
fn format_json(value: &Value) -> String {
    let mut text = String::new();
    for character in value.to_string().chars() {
        if matches!(character, ' '..='~') || character.escape_debug().len() == 1 {
            text.push(character);
        } else {
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(text, "\\u{unit:04x}").expect("a String takes any text");
            }
        }
    }
    text
}

/// Refuses a nested tuple, into which the library would recurse without a limit.
struct FlatElement<'a>(Element<'a>);

impl<'a> TupleUnpack<'a> for FlatElement<'a> {
    fn unpack(input: &'a [u8], depth: TupleDepth) -> PackResult<(&'a [u8], Self)> {
        if input.first() == Some(&NESTED_TUPLE_CODE) {
            return Err(PackError::BadCode { found: NESTED_TUPLE_CODE, expected: None });
        }
        Element::unpack(input, depth).map(|(remaining_bytes, element)| (remaining_bytes, Self(element)))
    }
}

fn format_element(element: &Element) -> Option<String> {
    Some(match element {
        Element::String(text) => format_json(&text.as_ref().into()),
        Element::Int(number) => number.to_string(),
        Element::BigInt(number) => number.to_string(),
        Element::Bool(flag) => flag.to_string(),
        Element::Uuid(uuid) => uuid.to_string(),
        _ => return None,
    })
}

/// Returns `KEYSPACE/(ELEMENT, ...)`, if [`parse_key`] gives the same bytes for that.
fn decode_key(key: &[u8]) -> Option<String> {
    let (keyspace, tuple) = key.split_at(key.iter().position(|&byte| byte == b'/')?);
    let is_name = keyspace.iter().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(byte));
    let elements =
        Vec::from_iter(unpack::<Vec<FlatElement>>(&tuple[1..]).ok()?.into_iter().map(|flat| flat.0));
    let texts: Vec<String> = elements.iter().map(format_element).collect::<Option<_>>()?;
    (is_name && !elements.is_empty() && pack(&elements) == tuple[1..])
        .then(|| format!("{}/({})", escape_bytes(keyspace), texts.join(", ")))
}

/// Returns the first element of `text`, and what follows it.
fn parse_element(text: &str) -> Option<(Element<'static>, &str)> {
    if text.starts_with('"') {
        let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
        return Some((Element::String(strings.next()?.ok()?.into()), &text[strings.byte_offset()..]));
    }
    let (word, rest) = text.split_at(text.find([',', ')', ' '])?);
    let element = (word.parse().map(Element::Bool).ok())
        .or_else(|| word.parse().map(Element::BigInt).ok())
        .or_else(|| word.parse().map(Element::Uuid).ok())?;
    Some((element, rest))
}

fn parse_tuple(mut text: &str) -> Option<Vec<Element<'static>>> {
    let mut elements = Vec::new();
    while text.trim() != ")" {
        let element_text = if elements.is_empty() { text } else { text.trim_start().strip_prefix(',')? };
        let element;
        (element, text) = parse_element(element_text.trim_start())?;
        elements.push(element);
    }
    Some(elements)
}

/// An argument without `/(`, such as the prefix `sailing/`, stands for its own bytes.
pub fn parse_key(argument: &OsStr) -> anyhow::Result<Vec<u8>> {
    let Some((keyspace, text)) = argument.to_str().and_then(|text| text.split_once("/(")) else {
        return Ok(argument.as_bytes().to_vec());
    };
    let elements = parse_tuple(text).ok_or_else(|| {
        ExitStatus::InvalidArgument.with_message(format!(
            "{argument:?} is not a record's key; expected TABLE/(VALUE, ...) with integers, booleans, UUIDs and \
             strings in double quotes"
        ))
    })?;
    Ok([keyspace.as_bytes(), b"/", &pack(&elements)].concat())
}

pub fn format_key(key: &[u8]) -> String {
    // A key with the very text of a tuple must not look like that tuple's key.
    decode_key(key).unwrap_or_else(|| escape_bytes(key).replace("/(", r"/\x28"))
}

/// Returns nothing for what JSON cannot show.
fn convert_cbor(value: ciborium::Value) -> Option<Value> {
    use ciborium::Value as Cbor;
    const DECIMAL_FRACTION_TAG: u64 = 4;
    Some(match value {
        Cbor::Bytes(bytes) => hex::encode(bytes).into(),
        Cbor::Array(items) => items.into_iter().map(convert_cbor).collect::<Option<_>>()?,
        Cbor::Map(entries) => entries
            .into_iter()
            .map(|(name, value)| Some((name.into_text().ok()?, convert_cbor(value)?)))
            .collect::<Option<_>>()?,
        Cbor::Tag(DECIMAL_FRACTION_TAG, parts) => match parts.as_array()?.as_slice() {
            [Cbor::Integer(exponent), Cbor::Integer(mantissa)] => {
                format!("{}e{}", i128::from(*mantissa), i128::from(*exponent)).into()
            }
            _ => return None,
        },
        Cbor::Tag(..) => return None,
        Cbor::Float(number) if !number.is_finite() => number.to_string().into(),
        value => serde_json::to_value(value).ok()?,
    })
}

/// Returns a row as an object, and the row's key in an entry of a unique index as a string.
fn decode_value(key: &[u8], value: &[u8]) -> Option<Value> {
    decode_key(key).filter(|_| value.len() <= MAX_ROW_SIZE)?;
    if let Some(row_key) = decode_key(value) {
        return Some(row_key.into());
    }
    let mut remaining_bytes = value;
    let row: ciborium::Value = ciborium::from_reader(&mut remaining_bytes).ok()?;
    (row.is_map() && remaining_bytes.is_empty()).then(|| convert_cbor(row))?
}

pub fn format_value(key: &[u8], value: &[u8]) -> String {
    match decode_value(key, value) {
        Some(Value::String(row_key)) => row_key,
        Some(row) => format_json(&row),
        None => escape_bytes(value),
    }
}

/// Sets `record_key` and `record` for what it decodes, so that `key` and `value` always mean the stored bytes.
pub fn insert_json_row(object: &mut Value, key: &[u8], value: Option<&[u8]>) {
    match decode_key(key) {
        Some(text) => object["record_key"] = text.into(),
        None => insert_json_bytes(object, "key", key),
    }
    if let Some(value) = value {
        match decode_value(key, value) {
            Some(record) => object["record"] = record,
            None => insert_json_bytes(object, "value", value),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const KEY: &[u8] = b"sailing/\x15\x07";

    #[test]
    fn keys_are_printed_as_they_are_typed() {
        let text = r#"a.b/("x\u001b\"),\u202eä", -1, 18446744073709551616, true, 00000000-0000-0001-0000-000000000002)"#;
        assert_eq!(format_key(&parse_key(text.as_ref()).unwrap()), text);
        for text in ["sailing/(7)", "sailing/( 7 ) "] {
            assert_eq!(parse_key(text.as_ref()).unwrap(), KEY);
        }
        for text in ["a/(7", "a/(x)", "a/(7,)", "a/(7 8)", "a/(\"x)", "a/(7)x", "a/(1.5)"] {
            assert!(parse_key(text.as_ref()).is_err(), "{text}");
        }
        assert_eq!(format_key(b"sailing/(7)"), r"sailing/\x287)");
    }

    #[test]
    fn values_that_are_no_rows_keep_their_bytes() {
        let nested_row = [&b"\xbf\x61a"[..], &[0x81; 100_000], b"\0\xff"].concat();
        for value in
            [&b"\xbf\xff\0"[..], b"\x61a", b"\xa1\x61a\x9b\xff\xff\xff\xff\xff\xff\xff\xff", &nested_row]
        {
            assert_eq!(format_value(KEY, value), escape_bytes(value));
        }
        assert_eq!(format_value(b"other", b"\xbf\xff"), r"\xbf\xff");
        assert_eq!(decode_key(&[&b"a/"[..], &[NESTED_TUPLE_CODE; 100_000]].concat()), None);
        assert_eq!(format_value(KEY, b"\xbf\x61a\xc4\x82\x21\x18\x96\xff"), r#"{"a":"150e-2"}"#);
    }

    #[test]
    fn mutated_keys_and_rows_print_no_control_character() {
        let key = parse_key(r#"a/("text", -70000, 18446744073709551616, true)"#.as_ref()).unwrap();
        let row = b"\xbf\x61a\x1b\0\0\0\0\0\0\0\x01\x61b\x82\x64text\x42ab\xff".to_vec();
        let random = &mut rand::rngs::SmallRng::seed_from_u64(0);
        let mut decoded_counts = [0, 0];
        for _ in 0..50_000 {
            let [mutated_key, mutated_row] = [key.clone(), row.clone()].map(|mut bytes| {
                for _ in 0..random.random_range(1..3) {
                    let index = random.random_range(0..bytes.len());
                    bytes[index] = random.random();
                }
                bytes
            });
            let text = format_key(&mutated_key) + &format_value(KEY, &mutated_row);
            assert!(!text.contains(char::is_control), "{text:?}");
            if let Some(text) = decode_key(&mutated_key) {
                assert_eq!(parse_key(text.as_ref()).unwrap(), mutated_key, "{text}");
                decoded_counts[0] += 1;
            }
            decoded_counts[1] += usize::from(decode_value(KEY, &mutated_row).is_some());
        }
        assert!(decoded_counts.iter().all(|&count| count > 1000), "{decoded_counts:?}");
    }
}
