//! Rows as CSV with a header.

use std::io::Read;

use anyhow::Result;
use csv::{ByteRecord, Reader, ReaderBuilder};

use super::{
    InputArguments, Row, RowResult, RowVisitor, create_syntax_error,
    fields::{Field, ValueType, decode_utf8, describe_ambiguous_number, quote_text},
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Appended to the input as its last record. The parser accepts a quote that is never closed, and
/// then includes this in the field. It is not UTF-8, so no valid input contains it.
const END_MARKER: &[u8] = b"\n\xffend of input";

fn create_reader<R: Read>(text: R, delimiter: u8) -> Reader<R> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text)
}

fn count_filled_fields(record: &ByteRecord) -> usize {
    record.iter().filter(|field| !field.trim_ascii().is_empty()).count()
}

fn quote_bytes(bytes: &[u8]) -> String {
    quote_text(&String::from_utf8_lossy(bytes))
}

fn is_bytea(text: &str) -> bool {
    text.strip_prefix("\\x").is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

#[derive(Clone, Copy)]
struct Column {
    index: usize,
    is_hex: bool,
}

/// The columns named `chosen_name`, or without it, `default_name` or its hexadecimal form.
fn find_columns(names: &ByteRecord, chosen_name: Option<&str>, default_name: &str) -> Vec<Column> {
    let match_column = |(index, name): (usize, &[u8])| {
        let is_named = |expected: &str| name.trim_ascii().eq_ignore_ascii_case(expected.as_bytes());
        let is_hex = is_named(&format!("{default_name}_hex"));
        chosen_name.map_or(is_hex || is_named(default_name), is_named).then_some(Column { index, is_hex })
    };
    names.iter().enumerate().filter_map(match_column).collect()
}

struct Header {
    delimiter: u8,
    /// Counts from 1. Only titles precede it.
    row_number: u64,
    names: ByteRecord,
    key: Column,
    value: Column,
}

/// Selects the delimiter with which the first row of several fields names a key and a value.
fn find_header(sample: &[u8], arguments: &InputArguments) -> Result<Header, String> {
    let (key_name, value_name) = (arguments.key_column.as_deref(), arguments.value_column.as_deref());
    for delimiter in DELIMITERS {
        let records = create_reader(sample, delimiter).into_byte_records().flatten();
        let Some((row_number, names)) =
            (1..).zip(records).find(|(_, record)| count_filled_fields(record) > 1)
        else {
            continue;
        };
        match (&find_columns(&names, key_name, "key")[..], &find_columns(&names, value_name, "value")[..]) {
            ([], _) | (_, []) => {}
            (&[key], &[value]) => return Ok(Header { delimiter, row_number, names, key, value }),
            _ => {
                return Err(format!(
                    "the header in row {row_number} has several key columns or several value columns"
                ));
            }
        }
    }
    Err(format!(
        "expected JSON, or CSV whose header has the columns {:?} and {:?}, but the file starts with {}; \
         see --key-column, --value-column and --encoding",
        key_name.unwrap_or("key"),
        value_name.unwrap_or("value"),
        quote_bytes(sample)
    ))
}

impl Header {
    fn check_shape(&self, record: &ByteRecord, ignores_other_columns: bool) -> Result<(), String> {
        if record.len() < self.names.len()
            || record.iter().skip(self.names.len()).any(|field| !field.is_empty())
        {
            return Err(format!(
                "the header has {} fields, but this row has {}; a field that contains {:?} needs quotes",
                self.names.len(),
                record.len(),
                char::from(self.delimiter)
            ));
        }
        if *record == self.names {
            return Err("it repeats the header".into());
        }
        // Under a padded name, spaces may be padding or data.
        let is_padded = |field: &[u8]| field.trim_ascii() != field;
        for index in [self.key.index, self.value.index] {
            if is_padded(&self.names[index]) && is_padded(&record[index]) {
                return Err(format!(
                    "{} and its column's name are padded; remove the spaces, or only the name's to store the field's",
                    quote_bytes(&record[index])
                ));
            }
        }
        let is_dropped = |(index, field): (usize, &[u8])| {
            ![self.key.index, self.value.index].contains(&index) && !field.is_empty()
        };
        match record.iter().enumerate().position(is_dropped) {
            Some(index) if !ignores_other_columns => Err(format!(
                "column {}, {}, would not be stored; pass --value-column to ignore the other columns",
                index + 1,
                quote_bytes(&self.names[index])
            )),
            _ => Ok(()),
        }
    }

    fn parse_row(&self, record: &ByteRecord, arguments: &InputArguments) -> RowResult {
        self.check_shape(record, arguments.value_column.is_some())?;
        let (key, value) = (decode_utf8(&record[self.key.index])?, decode_utf8(&record[self.value.index])?);
        let key_type = match key {
            "" => return Err("the key is empty; write an empty key as \\x under key_hex".into()),
            _ if self.key.is_hex => ValueType::Hex,
            _ if is_bytea(key) => {
                return Err(format!("the key {} is a bytea: name its column key_hex", quote_text(key)));
            }
            _ => ValueType::Text,
        };
        let value_type = match arguments.value_type {
            _ if self.value.is_hex => ValueType::Hex,
            Some(value_type) => value_type,
            None if value.trim().parse::<i64>().is_ok() => return Err(describe_ambiguous_number(value)),
            None if is_bytea(value) => {
                return Err(format!(
                    "the value {} is a bytea: pass --value-type hex or --value-type text",
                    quote_text(value)
                ));
            }
            None => ValueType::Text,
        };
        Row::from_fields(
            Field { text: key.into(), value_type: key_type },
            Field { text: value.into(), value_type },
        )
    }
}

/// `sample` is a prefix of `text`.
pub fn read_rows(
    text: impl Read,
    sample: &[u8],
    arguments: &InputArguments,
    visit_row: &mut RowVisitor,
) -> Result<()> {
    let header = find_header(sample, arguments).map_err(create_syntax_error)?;
    let mut reader = create_reader(text.chain(END_MARKER), header.delimiter);
    let (mut record, mut row_number) = (ByteRecord::new(), 0);
    while reader.read_byte_record(&mut record)? {
        row_number += 1;
        let row = match record.as_slice() {
            bytes if bytes.ends_with(END_MARKER) => Err("a quote is never closed".into()),
            bytes if bytes == END_MARKER.trim_ascii() => continue,
            _ if row_number <= header.row_number || count_filled_fields(&record) == 0 => continue,
            _ => header.parse_row(&record, arguments),
        };
        visit_row(("row", row_number), row)?;
    }
    Ok(())
}
