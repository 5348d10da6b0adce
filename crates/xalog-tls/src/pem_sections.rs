//! Separates a PEM file's sections from its comments. The Java and Python clients apply the same rules.

const BEGIN_PREFIX: &str = "-----BEGIN ";
const END_PREFIX: &str = "-----END ";
const MARKER_SUFFIX: &str = "-----";

/// Returns the label of the marker that starts `line`, and the rest of the line.
fn split_marker<'a>(line: &'a str, prefix: &str) -> Option<(&'a str, &'a str)> {
    line.strip_prefix(prefix)?.split_once(MARKER_SUFFIX)
}

/// With an `END` marker too, the comment character may apply only to the previous section.
fn is_commented_begin_marker(line: &str) -> bool {
    line.starts_with(|character: char| !character.is_ascii_alphanumeric() && character != '-')
        && line.contains(BEGIN_PREFIX)
        && !line.contains(END_PREFIX)
}

/// Returns only the sections of `bytes`, with each marker on a line of its own. Fails if a section lacks a marker.
///
/// A marker counts at the start of a line, after any indentation, or after another marker: joined files may lack the
/// newline between them. Only ASCII bytes count, because Windows tools save PEM with a byte order mark or as UTF-16,
/// also when they append to UTF-8.
pub(crate) fn decode_pem(bytes: &[u8]) -> Result<String, String> {
    let text =
        String::from_iter(bytes.iter().filter(|byte| matches!(byte, 1..=127)).map(|byte| char::from(*byte)));
    let describe_missing_end = |label: &str| format!("the section {label:?} has no -----END line");
    let (mut sections, mut open_label, mut is_commented) = (String::new(), None, false);
    for mut line in text.split(['\r', '\n']).map(str::trim) {
        while !line.is_empty() {
            if let Some((label, remainder)) = split_marker(line, BEGIN_PREFIX) {
                if let Some(previous_label) = open_label.replace(label) {
                    return Err(describe_missing_end(previous_label));
                }
                sections += &format!("{BEGIN_PREFIX}{label}{MARKER_SUFFIX}\n");
                (line, is_commented) = (remainder.trim_start(), false);
            } else if let Some((label, remainder)) = split_marker(line, END_PREFIX) {
                match open_label.take() {
                    Some(open_label) if open_label != label => return Err(describe_missing_end(open_label)),
                    Some(_) => sections += &format!("{END_PREFIX}{label}{MARKER_SUFFIX}\n"),
                    None if is_commented => {}
                    None => return Err(format!("the section {label:?} has no -----BEGIN line")),
                }
                (line, is_commented) = (remainder.trim_start(), false);
            } else {
                if open_label.is_some() {
                    sections += &format!("{line}\n");
                } else if line.contains(BEGIN_PREFIX) || line.contains(END_PREFIX) {
                    is_commented = is_commented_begin_marker(line);
                }
                break;
            }
        }
    }
    open_label.map_or(Ok(sections), |label| Err(describe_missing_end(label)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTION: &str = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";

    fn comment_lines(text: &str, prefix: &str) -> String {
        text.lines().map(|line| format!("{prefix}{line}\n")).collect()
    }

    #[test]
    fn commented_sections_and_text_are_omitted() {
        for ignored_text in [
            format!("#{SECTION}"),
            format!("  ; {SECTION}"),
            comment_lines(SECTION, "// "),
            comment_lines(&[SECTION.trim(), SECTION].concat(), "#"),
            "Subject: CN=a\n# paste -----BEGIN CERTIFICATE----- below\n".into(),
        ] {
            for text in [[&ignored_text, SECTION].concat(), [SECTION.trim(), &ignored_text].concat()] {
                assert_eq!(decode_pem(text.as_bytes()).as_deref(), Ok(SECTION), "{text}");
            }
        }
    }

    #[test]
    fn section_without_a_marker_is_refused() {
        let commented_section = comment_lines(SECTION, "#");
        for damaged_text in [
            SECTION[1..].into(),
            SECTION[..32].into(),
            SECTION.replace("END CERTIFICATE", "END KEY"),
            format!("text{SECTION}"),
            [commented_section.trim(), SECTION].concat(),
            [&commented_section, &SECTION[1..]].concat(),
        ] {
            for text in [format!("{damaged_text}\n{SECTION}"), format!("{SECTION}{damaged_text}")] {
                assert!(decode_pem(text.as_bytes()).is_err(), "{text}");
            }
        }
    }
}
