//! Rows as CSV with a header.

use std::io::Read;

use anyhow::Result;
use csv::ByteRecord;

use super::{
    BYTE_ORDER_MARK, Format, InputArguments, Row, RowResult, RowVisitor, create_syntax_error,
    csv_records::{Record, RecordReader, create_reader},
    fields::{Field, ValueType, decode_utf8, describe_ambiguous_number, quote_text},
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// What spreadsheets put in the first cell of a last row that sums the others.
const TOTAL_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];
/// How PostgreSQL's text format and MySQL write `NULL`.
const ESCAPED_NULL: &str = "\\N";

fn count_filled_fields(record: &ByteRecord) -> usize {
    record.iter().filter(|field| !field.trim_ascii().is_empty()).count()
}

/// Whether `record` is a blank line, or has only empty fields. Whitespace in a field may be data.
fn is_blank_row(record: &Record) -> bool {
    record.fields.iter().all(<[u8]>::is_empty)
        || (record.is_quoted == [false] && count_filled_fields(&record.fields) == 0)
}

fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

fn quote_bytes(bytes: &[u8]) -> String {
    quote_text(&String::from_utf8_lossy(bytes))
}

fn is_bytea(text: &str) -> bool {
    text.strip_prefix("\\x").is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Also with a fraction, an exponent or separators, in which case it could never be a counter.
fn is_number(text: &str) -> bool {
    let text = text.trim();
    text.ends_with(|character: char| character.is_ascii_digit() || character == '.')
        && text.replace([',', ' ', '\'', '\u{a0}', '\u{202f}'], "").parse::<f64>().is_ok()
}

/// Whether `text` has an escape of the tab-separated formats of PostgreSQL and MySQL.
fn has_backslash_escape(text: &str) -> bool {
    text == ESCAPED_NULL
        || ["\\\\", "\\b", "\\f", "\\n", "\\r", "\\t", "\\v"].iter().any(|escape| text.contains(escape))
}

#[derive(Clone, Copy)]
struct Column {
    index: usize,
    is_hex: bool,
}

/// The columns named `chosen_name`, or without it, `default_name` or its hexadecimal form.
fn find_columns(names: &ByteRecord, chosen_name: Option<&str>, default_name: &str) -> Vec<Column> {
    let match_column = |(index, name): (usize, &[u8])| {
        let name = name.trim_ascii();
        let is_named = |expected: &str| name.eq_ignore_ascii_case(expected.as_bytes());
        let is_hex = name.split_at_checked(default_name.len()).is_some_and(|(stem, suffix)| {
            stem.eq_ignore_ascii_case(default_name.as_bytes()) && suffix.eq_ignore_ascii_case(b"_hex")
        });
        chosen_name.map_or(is_hex || is_named(default_name), is_named).then_some(Column { index, is_hex })
    };
    names.iter().enumerate().filter_map(match_column).collect()
}

/// The key columns and the value columns that `names` would have as a header.
fn find_key_and_value_columns(names: &ByteRecord, arguments: &InputArguments) -> [Vec<Column>; 2] {
    [
        find_columns(names, arguments.key_column.as_deref(), "key"),
        find_columns(names, arguments.value_column.as_deref(), "value"),
    ]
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
        let [key_columns, value_columns] = find_key_and_value_columns(&names, arguments);
        match (&key_columns[..], &value_columns[..]) {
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
    fn check_shape(&self, record: &ByteRecord, arguments: &InputArguments) -> Result<(), String> {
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
        // The header of a concatenated file may differ in its letter case and its order.
        if find_key_and_value_columns(record, arguments).iter().all(|columns| !columns.is_empty()) {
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
            Some(index) if arguments.value_column.is_none() => Err(format!(
                "column {}, {}, would not be stored; pass --value-column to ignore the other columns",
                index + 1,
                quote_bytes(&self.names[index])
            )),
            _ => Ok(()),
        }
    }

    /// A quote that is never closed joins rows if a later field ends with one, and the result is valid CSV.
    fn check_no_joined_rows(&self, record: &ByteRecord, arguments: &InputArguments) -> Result<(), String> {
        if matches!(arguments.format, Some(Format::MultilineCsv)) {
            return Ok(());
        }
        let count_fields = |line: &[u8]| line.split(|byte| *byte == self.delimiter).count();
        for (index, field) in record.iter().enumerate() {
            let mut lines = field.rsplit(is_line_end);
            let last_line = lines.next().unwrap_or_default();
            // The field may have had several lines before the one that lacks its quote.
            if lines.any(|line| index + count_fields(line) >= self.names.len())
                && count_fields(last_line) + record.len() - (index + 1) >= self.names.len()
            {
                return Err(format!(
                    "field {} ends with the line {}, which may be a row after a missing quote; add that quote, or pass \
                     --format multiline-csv to store the lines as one field",
                    index + 1,
                    quote_bytes(last_line)
                ));
            }
        }
        Ok(())
    }

    /// Quotes show that a field is meant as it is written.
    fn decode_field<'a>(
        &self,
        record: &'a Record,
        column: Column,
        arguments: &InputArguments,
    ) -> Result<&'a str, String> {
        let text = decode_utf8(&record.fields[column.index])?;
        if record.is_quoted[column.index] {
            Ok(text)
        } else if text.contains(BYTE_ORDER_MARK) {
            Err(format!(
                "{} has a byte order mark, as in concatenated files; import each file by itself",
                quote_text(text)
            ))
        } else if self.delimiter == b'\t' && arguments.format.is_none() && has_backslash_escape(text) {
            Err(format!(
                "{} may have an escape of PostgreSQL's text format; export CSV instead, or pass --format csv to store backslashes as written",
                quote_text(text)
            ))
        } else {
            Ok(text)
        }
    }

    fn parse_row(&self, record: &Record, arguments: &InputArguments) -> RowResult {
        self.check_shape(&record.fields, arguments)?;
        self.check_no_joined_rows(&record.fields, arguments)?;
        let (key, value) = (
            self.decode_field(record, self.key, arguments)?,
            self.decode_field(record, self.value, arguments)?,
        );
        let key_type = match key {
            "" => return Err("the key is empty; write an empty key as \\x under key_hex".into()),
            _ if !record.is_quoted[self.key.index] && count_filled_fields(&record.fields) == 0 => {
                return Err("it has only whitespace: delete it, or quote its key to store it".into());
            }
            _ if self.key.is_hex => ValueType::Hex,
            _ if is_bytea(key) => {
                return Err(format!("the key {} is a bytea: name its column key_hex", quote_text(key)));
            }
            _ => ValueType::Text,
        };
        let value_type = match arguments.value_type {
            _ if self.value.is_hex => ValueType::Hex,
            Some(value_type) => value_type,
            None if is_number(value) => return Err(describe_ambiguous_number(value)),
            None if value == ESCAPED_NULL && !record.is_quoted[self.value.index] => {
                return Err(
                    "the value \\N may be SQL's NULL: leave the row out, or pass --value-type text".into()
                );
            }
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

/// A title that lacks its closing quote, or a file with another delimiter, may hide a header and its rows.
fn check_title(record: &ByteRecord, arguments: &InputArguments) -> Result<(), String> {
    let mut lines = record.iter().flat_map(|field| field.split(is_line_end));
    // The hidden header may lack a quote too.
    let is_header = |line: &&[u8]| {
        let unquoted_line = Vec::from_iter(line.iter().copied().filter(|byte| *byte != b'"'));
        find_header(line, arguments).is_ok() || find_header(&unquoted_line, arguments).is_ok()
    };
    match lines.find(is_header) {
        Some(line) => Err(format!(
            "it has the header {}, whose rows would be skipped; add a missing quote, or import each file by itself",
            quote_bytes(line)
        )),
        None => Ok(()),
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
    let (mut reader, mut record, mut row_number) =
        (RecordReader::new(text, header.delimiter), Record::default(), 0);
    // The number of the first row with an empty value without quotes.
    let mut null_row = None;
    let (mut total_row, mut has_row) = (None, false);
    let is_hex = header.value.is_hex || matches!(arguments.value_type, Some(ValueType::Hex));
    while let Some(quoting) = reader.read_record(&mut record)? {
        row_number += 1;
        if quoting.is_ok() && row_number < header.row_number {
            check_title(&record.fields, arguments)
                .map_err(|reason| create_syntax_error(format!("the title in row {row_number}: {reason}")))?;
        }
        if quoting.is_ok() && row_number == header.row_number {
            header
                .check_no_joined_rows(&record.fields, arguments)
                .map_err(|reason| create_syntax_error(format!("the header in row {row_number}: {reason}")))?;
        }
        if quoting.is_ok() && (row_number <= header.row_number || is_blank_row(&record)) {
            continue;
        }
        let row = quoting.and_then(|()| header.parse_row(&record, arguments));
        (total_row, has_row) = (None, true);
        if let Ok(Row { key, .. }) = &row {
            if record.fields[header.value.index].is_empty()
                && (is_hex || arguments.value_type.is_none())
                && !record.is_quoted[header.value.index]
            {
                null_row.get_or_insert(row_number);
            }
            let is_label = |label: &&str| key.trim_ascii().eq_ignore_ascii_case(label.as_bytes());
            if !record.is_quoted[header.key.index] && TOTAL_LABELS.iter().any(is_label) {
                total_row = Some(row_number);
            }
        }
        visit_row(("row", row_number), row)?;
    }
    // A stray quote before a row's last column adds fields to the header, so only a later row would reveal it.
    if !has_row
        && !matches!(arguments.format, Some(Format::MultilineCsv))
        && header.names.as_slice().iter().any(is_line_end)
    {
        return Err(create_syntax_error(format!(
            "the header in row {} has a name of several lines, which may be rows after a missing quote; add that quote, \
             or pass --format multiline-csv if the file has no rows",
            header.row_number
        )));
    }
    let reason = "the last row looks like a spreadsheet's total: delete it, or quote its key to store it";
    total_row.map_or(Ok(()), |row_number| visit_row(("row", row_number), Err(reason.into())))?;
    let remedy = if is_hex { "write \\x" } else { "pass --value-type text" };
    let reason =
        format!("the empty value may be SQL's NULL: leave such rows out, or {remedy} to store them as empty");
    null_row.map_or(Ok(()), |row_number| visit_row(("row", row_number), Err(reason)))
}
