//! Reads CSV records, and checks their quoting.
//!
//! The `csv` crate accepts any input: it appends text after a closing quote to the field, and ends an open quote
//! with the file. Nor does it say whether a field was quoted. So each record is compared with its bytes.

use std::io::{self, Read};

use csv::{ByteRecord, Reader, ReaderBuilder};

pub fn create_reader<R: Read>(text: R, delimiter: u8) -> Reader<R> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text)
}

/// Keeps what the parser has read. `bytes` starts at `offset`.
struct RecordingReader<R> {
    text: R,
    bytes: Vec<u8>,
    offset: u64,
    /// The offset of the current record, before which nothing is needed.
    record_offset: u64,
}

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.drain(..(self.record_offset - self.offset) as usize);
        self.offset = self.record_offset;
        let length = self.text.read(buffer)?;
        self.bytes.extend(&buffer[..length]);
        Ok(length)
    }
}

#[derive(Default)]
pub struct Record {
    pub fields: ByteRecord,
    /// For each field. Complete only if the quoting is valid.
    pub is_quoted: Vec<bool>,
}

impl Record {
    fn check_quoting(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.is_quoted.clear();
        // The parser skips empty lines, and leaves the second byte of a CRLF to the next record.
        let mut rest = &bytes[bytes.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count()..];
        for field in &self.fields {
            let is_quoted = rest.starts_with(b"\"");
            self.is_quoted.push(is_quoted);
            let mut length = field.len();
            if is_quoted {
                let mut quote_offsets = (1..rest.len()).filter(|offset| rest[*offset] == b'"');
                length = loop {
                    let offset = quote_offsets.next().ok_or("a quote is never closed")?;
                    if rest.get(offset + 1) != Some(&b'"') {
                        break offset + 1;
                    }
                    quote_offsets.next();
                };
                let quote_count = rest[..length].iter().filter(|byte| **byte == b'"').count();
                if field.len() != length - 1 - quote_count / 2 {
                    return Err(format!(
                        "text follows the closing quote of field {}; a quote is missing, or one inside the field is not doubled",
                        self.is_quoted.len()
                    ));
                }
            }
            rest = rest.get(length + 1..).unwrap_or_default();
        }
        Ok(())
    }
}

pub struct RecordReader<R>(Reader<RecordingReader<R>>);

impl<R: Read> RecordReader<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        Self(create_reader(
            RecordingReader { text, bytes: Vec::new(), offset: 0, record_offset: 0 },
            delimiter,
        ))
    }

    /// Fills `record`, and returns whether its quoting is valid. Returns `None` at the end of the input.
    pub fn read_record(&mut self, record: &mut Record) -> csv::Result<Option<Result<(), String>>> {
        let start = self.0.position().byte();
        self.0.get_mut().record_offset = start;
        if !self.0.read_byte_record(&mut record.fields)? {
            return Ok(None);
        }
        let RecordingReader { bytes, offset, .. } = self.0.get_ref();
        let range = (start - offset) as usize..(self.0.position().byte() - offset) as usize;
        Ok(Some(record.check_quoting(&bytes[range])))
    }
}
