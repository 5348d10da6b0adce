//! Reads the rows of an input file: decodes its text, and selects the parser for its format.

mod csv_records;
mod csv_rows;
mod fields;
mod json_rows;

use std::{
    cell::Cell,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

use anyhow::Result;
use clap::{Args, ValueEnum};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use xxhash_rust::xxh3::Xxh3Default;

pub use self::fields::Row;
use self::fields::ValueType;
use crate::exit_status::ExitStatus;

/// Concatenated files have one on later lines too.
const BYTE_ORDER_MARK: &str = "\u{feff}";
/// Holds the largest value with every byte escaped as `\u0000`, in UTF-16.
const MAX_ROW_BYTES: u64 = 128 << 20;
const BUFFER_SIZE: usize = 64 << 10;
/// The prefix from which the format, the delimiter and the line ends are detected.
const SAMPLE_LENGTH: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Format {
    /// An array of objects, or one object after another
    Json,
    /// With a header, and commas, semicolons, tabs or vertical bars
    Csv,
    /// CSV in which a quoted field may have lines that look like rows
    MultilineCsv,
}

#[derive(Args, Clone, Debug)]
pub struct InputArguments {
    /// How to store `value`; required if one is a number
    #[arg(long, value_name = "TYPE")]
    value_type: Option<ValueType>,
    /// The CSV column with the keys [default: key or key_hex]
    #[arg(long, value_name = "NAME")]
    key_column: Option<String>,
    /// The CSV column with the values; other columns are then ignored [default: value or value_hex]
    #[arg(long, value_name = "NAME")]
    value_column: Option<String>,
    /// The file's format [default: json if it starts with a brace or a bracket, otherwise csv]
    #[arg(long, value_name = "FORMAT")]
    format: Option<Format>,
    /// Encoding of a file without a byte order mark, such as windows-1252
    #[arg(long, value_name = "NAME", default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("expected a name such as windows-1252 or utf-16le")
}

/// The XXH3 hash of a file's bytes and of the flags that interpret them.
pub type ContentHash = [u8; 16];

/// A row, or its location and the reason why it is invalid.
pub type RowResult = Result<Row, String>;

/// Gets each row of a parser with its location, such as `("line", 7)`. An error stops the parser.
type RowVisitor<'a> = dyn FnMut((&str, u64), RowResult) -> Result<()> + 'a;

/// For a fault after which the next row cannot be found.
fn create_syntax_error(reason: impl std::fmt::Display) -> anyhow::Error {
    ExitStatus::InvalidArgument.with_message(reason)
}

#[derive(Default)]
struct Offsets {
    /// Exceeds the parser's offset by what is buffered.
    current: Cell<u64>,
    after_last_row: Cell<u64>,
}

impl Offsets {
    fn is_row_too_long(&self) -> bool {
        self.current.get() - self.after_last_row.get() > MAX_ROW_BYTES
    }
}

/// Hashes the file, and keeps a parser from buffering all of it as one row.
struct HashingReader<'a> {
    file: File,
    hasher: &'a mut Xxh3Default,
    offsets: &'a Offsets,
}

impl Read for HashingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offsets.is_row_too_long() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let length = self.file.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        self.offsets.current.update(|offset| offset + length as u64);
        Ok(length)
    }
}

impl InputArguments {
    /// Calls `visit_row` with each row and the count of bytes read so far, until it fails.
    pub fn read_rows(
        &self,
        path: &Path,
        mut visit_row: impl FnMut(RowResult, u64) -> Result<()>,
    ) -> Result<ContentHash> {
        let (mut hasher, offsets, mut row_count) = (Xxh3Default::new(), Offsets::default(), 0u64);
        hasher.update(format!("{self:?}").as_bytes());
        let file = HashingReader { file: File::open(path)?, hasher: &mut hasher, offsets: &offsets };
        let mut file = BufReader::with_capacity(BUFFER_SIZE, file);
        let encoding = Encoding::for_bom(file.fill_buf()?).map_or(self.encoding, |(encoding, _)| encoding);
        // The parsers validate UTF-8 themselves. In any other encoding, malformed bytes become U+FFFD.
        let is_transcoded = encoding != UTF_8;
        let text = DecodeReaderBytesBuilder::new()
            .encoding(is_transcoded.then_some(encoding))
            .utf8_passthru(true)
            .strip_bom(true)
            .build(file);
        let result = self.parse_text(text, &mut |(unit, number), mut row| {
            if is_transcoded && row.as_ref().is_ok_and(|row| row.has_replacement_character) {
                row = Err(format!("the text is not valid {}, or contains U+FFFD", encoding.name()));
            }
            row_count += 1;
            offsets.after_last_row.set(offsets.current.get());
            visit_row(row.map_err(|reason| format!("{unit} {number}: {reason}")), offsets.current.get())
        });
        if offsets.is_row_too_long() {
            return Err(create_syntax_error(format_args!(
                "the row after the first {row_count} is longer than {MAX_ROW_BYTES} bytes; is a closing quote missing?"
            )));
        }
        result.map(|()| hasher.digest128().to_be_bytes())
    }

    fn parse_text(&self, mut text: impl Read, visit_row: &mut RowVisitor) -> Result<()> {
        let mut sample = Vec::new();
        (&mut text).take(SAMPLE_LENGTH).read_to_end(&mut sample)?;
        let text = BufReader::with_capacity(BUFFER_SIZE, sample.chain(text));
        let detected_format = match sample.trim_ascii_start() {
            [] | [b'{' | b'[', ..] => Format::Json,
            _ => Format::Csv,
        };
        match self.format.unwrap_or(detected_format) {
            Format::Csv | Format::MultilineCsv => csv_rows::read_rows(text, &sample, self, visit_row),
            Format::Json if self.key_column.is_some() || self.value_column.is_some() => Err(
                create_syntax_error("--key-column and --value-column apply to CSV, but the input is JSON"),
            ),
            Format::Json => json_rows::read_rows(text, &sample, self.value_type, visit_row),
        }
    }
}
