//! Reads rows from JSON Lines.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
};

use serde::{Deserialize, Serialize};
use xalog_engine::Limits;
use xalog_proto::KeyValue;
use xxhash_rust::xxh3::Xxh3Default;

use crate::output::escape_bytes;

/// Holds the largest value with every byte escaped as `\u0000`.
const MAX_LINE_LENGTH: u64 = 64 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRow {
    key: Option<String>,
    key_hex: Option<String>,
    value: Option<String>,
    value_hex: Option<String>,
}

fn decode_field(
    name: &str,
    text: Option<String>,
    hex_text: Option<String>,
    max_length: usize,
) -> Result<Vec<u8>, String> {
    let bytes = match (text, hex_text) {
        (Some(text), None) => text.into_bytes(),
        (None, Some(text)) => {
            hex::decode(text).map_err(|error| format!("`{name}_hex` is not hexadecimal: {error}"))?
        }
        (None, None) => return Err(format!("`{name}` or `{name}_hex` is required, as a string")),
        (Some(_), Some(_)) => return Err(format!("`{name}` and `{name}_hex` exclude each other")),
    };
    if bytes.len() > max_length {
        return Err(format!("the {name} has {} bytes; the limit is {max_length}", bytes.len()));
    }
    Ok(bytes)
}

fn parse_row(line: &[u8]) -> Result<KeyValue, String> {
    let line = str::from_utf8(line).map_err(|error| format!("the text is not UTF-8: {error}"))?;
    if !line.trim_start().starts_with('{') {
        return Err(r#"expected one object on each line, such as {"key":"a","value":"b"}"#.into());
    }
    let row: JsonRow = serde_json::from_str(line).map_err(|error| {
        // Fields and values in the message come from the file.
        escape_bytes(error.to_string().replace(" at line 1 column ", " at column ").as_bytes())
    })?;
    let limits = Limits::default();
    Ok(KeyValue {
        key: decode_field("key", row.key, row.key_hex, limits.max_key_bytes)?.into(),
        value: decode_field("value", row.value, row.value_hex, limits.max_value_bytes)?.into(),
    })
}

/// The point after one line.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FilePosition {
    pub offset: u64,
    pub line_number: u64,
    pub row_count: u64,
}

/// The XXH3 hash of a file's bytes.
pub type ContentHash = [u8; 16];

struct HashingReader {
    file: File,
    hasher: Xxh3Default,
}

impl Read for HashingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|length| self.hasher.update(&buffer[..*length]))
    }
}

pub struct RowReader {
    input: BufReader<HashingReader>,
    line: Vec<u8>,
    pub position: FilePosition,
}

impl RowReader {
    /// Reads the bytes before `position` too, so that the hash covers them.
    pub fn new(file: File, position: FilePosition) -> io::Result<Self> {
        let mut input = BufReader::with_capacity(1 << 20, HashingReader { file, hasher: Xxh3Default::new() });
        io::copy(&mut (&mut input).take(position.offset), &mut io::sink())?;
        Ok(Self { input, line: Vec::new(), position })
    }

    /// Reads the rest of the file, and returns the hash of every byte that this reader has read.
    pub fn finish_hash(mut self) -> io::Result<ContentHash> {
        io::copy(&mut self.input, &mut io::sink())?;
        Ok(self.input.get_ref().hasher.digest128().to_be_bytes())
    }

    /// Returns the next line that is not blank, as a row or as the reason why it is none.
    pub fn read_row(&mut self) -> io::Result<Option<Result<KeyValue, String>>> {
        loop {
            self.line.clear();
            let length = (&mut self.input).take(MAX_LINE_LENGTH).read_until(b'\n', &mut self.line)? as u64;
            if length == 0 {
                return Ok(None);
            }
            self.position.offset += length;
            self.position.line_number += 1;
            if length == MAX_LINE_LENGTH && !self.line.ends_with(b"\n") {
                self.position.offset += self.input.skip_until(b'\n')? as u64;
                let line_number = self.position.line_number;
                return Ok(Some(Err(format!("line {line_number}: longer than {MAX_LINE_LENGTH} bytes"))));
            }
            // Concatenated files have a byte order mark on later lines too.
            let line = self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line).trim_ascii_end();
            if !line.is_empty() {
                self.position.row_count += 1;
                return Ok(Some(
                    parse_row(line).map_err(|reason| format!("line {}: {reason}", self.position.line_number)),
                ));
            }
        }
    }
}
