//! Tables for people and JSON for scripts. Bytes from users are always escaped.

use std::{
    io::{self, Write},
    sync::LazyLock,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::Value;
use tabwriter::TabWriter;
use xalog_proto::BranchState;

/// Printable UTF-8 as it is; a backslash, control characters and other bytes as Rust escapes.
pub fn escape_bytes(bytes: &[u8]) -> String {
    let mut output = Vec::new();
    append_escaped_bytes(&mut output, bytes);
    String::from_utf8(output).expect("invalid bytes are escaped")
}

/// For each byte that is no part of a multi-byte character, its zero-padded text and that text's length.
static BYTE_ESCAPES: LazyLock<[([u8; 8], usize); 256]> = LazyLock::new(|| {
    std::array::from_fn(|index| {
        let text = match index as u8 {
            byte @ (b'"' | b'\'') => char::from(byte).to_string(),
            byte @ ..0x80 => char::from(byte).escape_debug().to_string(),
            byte => byte.escape_ascii().to_string(),
        };
        (std::array::from_fn(|index| text.as_bytes().get(index).copied().unwrap_or(0)), text.len())
    })
});

/// Appends the text of [`escape_bytes`]. The table saves a mispredicted branch for each byte of a binary value.
pub fn append_escaped_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    let (escapes, mut index, mut character_end) = (&*BYTE_ESCAPES, 0, 0);
    while let Some(&byte) = bytes.get(index) {
        let next_byte = bytes.get(index + 1).copied().unwrap_or(0);
        if u16::from_be_bytes([byte, next_byte]) & 0xc0c0 == 0xc080
            && let Some(Ok(character)) =
                bytes[index..].get(..byte.leading_ones() as usize).map(str::from_utf8)
        {
            // A combining character stays as it is only after one that it may combine with.
            let follows_text =
                index > 0 && (index == character_end || !matches!(bytes[index - 1], b'"' | b'\'' | 0x80..));
            let mut buffer = [b' '; 5];
            buffer[1..=character.len()].copy_from_slice(character.as_bytes());
            let text =
                str::from_utf8(&buffer[usize::from(!follows_text)..=character.len()]).expect("it is UTF-8");
            for escaped in text.escape_debug().skip(follows_text.into()) {
                output.extend(escaped.encode_utf8(&mut [0; 4]).bytes());
            }
            index += character.len();
            character_end = index;
        } else {
            let (text, length) = &escapes[usize::from(byte)];
            let end = output.len() + length;
            output.extend_from_slice(text);
            output.truncate(end);
            index += 1;
        }
    }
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
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn escaping_keeps_text_and_neutralizes_control_sequences() {
        assert_eq!(escape_bytes("Hämeenlinna's \"dock\" 7".as_bytes()), "Hämeenlinna's \"dock\" 7");
        assert_eq!(escape_bytes(b"\x1b[2J\t\n\0\xff\\"), r"\u{1b}[2J\t\n\0\xff\\");
        assert_eq!(escape_bytes("\u{202e}\u{9b}".as_bytes()), r"\u{202e}\u{9b}");
    }

    #[test]
    fn escaping_equals_that_of_the_standard_library() {
        let parts =
            ["a", "'", "\"", "\x1b", "ä", "\u{301}", "\u{202e}", "漢", "\u{1f600}"].map(str::as_bytes);
        let random = &mut rand::rngs::SmallRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (mut bytes, mut expected_text) = (Vec::new(), String::new());
            for _ in 0..8 {
                bytes.extend_from_slice(
                    parts.get(random.random_range(0..2 * parts.len())).unwrap_or(&&[random.random()][..]),
                );
            }
            for chunk in bytes.utf8_chunks() {
                for piece in chunk.valid().split_inclusive(['"', '\'']) {
                    let unquoted = piece.trim_end_matches(['"', '\'']);
                    expected_text += &format!("{}{}", unquoted.escape_debug(), &piece[unquoted.len()..]);
                }
                expected_text += &chunk.invalid().escape_ascii().to_string();
            }
            assert_eq!(escape_bytes(&bytes), expected_text, "{bytes:x?}");
        }
    }
}
