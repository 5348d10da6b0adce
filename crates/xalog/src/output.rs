//! Tables for people and JSON for scripts. Bytes from users are always escaped.

use std::{
    fmt::Write as _,
    io::{self, Write},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::Value;
use tabwriter::TabWriter;
use xalog_proto::BranchState;

/// Printable UTF-8 as it is; a backslash, control characters and other bytes as Rust escapes.
pub fn escape_bytes(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for piece in chunk.valid().split_inclusive(['"', '\'']) {
            let unquoted = piece.trim_end_matches(['"', '\'']);
            let _ = write!(text, "{}{}", unquoted.escape_debug(), &piece[unquoted.len()..]);
        }
        let _ = write!(text, "{}", chunk.invalid().escape_ascii());
    }
    text
}

/// Sets `name` to `bytes` if they are UTF-8, and otherwise `name_hex` to their hexadecimal form.
pub fn insert_json_bytes(object: &mut Value, name: &str, bytes: &[u8]) {
    match str::from_utf8(bytes) {
        Ok(text) => object[name] = text.into(),
        Err(_) => object[format!("{name}_hex")] = hex::encode(bytes).into(),
    }
}

/// Appends the member that [`insert_json_bytes`] would set, without its allocations.
pub fn append_json_bytes(output: &mut Vec<u8>, name: &'static str, bytes: &[u8]) -> anyhow::Result<()> {
    if let Ok(text) = str::from_utf8(bytes) {
        ["\"", name, "\":"].iter().for_each(|part| output.extend(part.as_bytes()));
        return Ok(serde_json::to_writer(output, text)?);
    }
    ["\"", name, "_hex\":\""].iter().for_each(|part| output.extend(part.as_bytes()));
    let digit_range = output.len()..output.len() + 2 * bytes.len();
    output.resize(digit_range.end + 1, b'"');
    // With vector instructions, unlike `hex`, which took half of an export's CPU time.
    Ok(const_hex::encode_to_slice(bytes, &mut output[digit_range])?)
}

pub fn format_state(state: BranchState) -> &'static str {
    match state {
        BranchState::Unspecified => "unknown",
        BranchState::Active => "active",
        BranchState::Prepared => "prepared",
        BranchState::Committed => "committed",
        BranchState::RolledBack => "rolled_back",
        BranchState::ReadOnly => "read_only",
        BranchState::Renamed => "renamed",
    }
}

/// Whole seconds, or milliseconds below one second.
pub fn format_duration_ms(milliseconds: u64) -> String {
    let rounded = if milliseconds < 1000 { milliseconds } else { milliseconds / 1000 * 1000 };
    humantime::format_duration(Duration::from_millis(rounded)).to_string().replace(' ', "")
}

pub fn format_age(unix_time_ms: i64) -> String {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
    format_duration_ms(now_ms.saturating_sub(unix_time_ms).max(0) as u64)
}

/// Drawn on standard error, if that is a terminal.
pub fn create_byte_progress_bar(total_bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}");
    let bar = ProgressBar::new(total_bytes).with_finish(ProgressFinish::AndClear);
    bar.with_style(style.expect("the template is valid"))
}

/// Unlike `println!`, returns an error when standard output is closed.
pub fn print_line(line: impl std::fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "{line}")
}

/// Prints aligned columns. A column that is empty in every row is left out.
pub fn print_table<const N: usize>(header: [&str; N], rows: &[[String; N]]) -> io::Result<()> {
    let columns: Vec<usize> =
        (0..N).filter(|&column| rows.iter().any(|row| !row[column].is_empty())).collect();
    let mut writer = TabWriter::new(io::BufWriter::new(io::stdout().lock()));
    for row in [&header.map(String::from)].into_iter().chain(rows) {
        let cells = columns.iter().map(|&column| if row[column].is_empty() { "-" } else { &row[column] });
        writeln!(writer, "{}", cells.collect::<Vec<_>>().join("\t"))?;
    }
    writer.flush()?;
    writer.into_inner().map_err(|error| io::Error::other(error.to_string()))?.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaping_keeps_text_and_neutralizes_control_sequences() {
        assert_eq!(escape_bytes("Hämeenlinna's \"dock\" 7".as_bytes()), "Hämeenlinna's \"dock\" 7");
        assert_eq!(escape_bytes(b"\x1b[2J\t\n\0\xff\\"), r"\u{1b}[2J\t\n\0\xff\\");
        assert_eq!(escape_bytes("\u{202e}\u{9b}".as_bytes()), r"\u{202e}\u{9b}");
    }
}
