//! The file's syntax, and the checks that go beyond TOML's.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use serde::{
    Deserialize, Deserializer,
    de::{self, MapAccess, Visitor},
};
use toml::Spanned;
use xalog_proto::ApplicationIdentity;

use crate::{
    prefix_set::PrefixSet,
    subject::{ATTRIBUTE_NAMES, Subject},
};

#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct RuleSetError {
    pub line_number: usize,
    pub reason: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileSyntax {
    application: Option<Vec<ApplicationSyntax>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ApplicationSyntax {
    name: Spanned<String>,
    subjects: Vec<Spanned<SubjectPattern>>,
    #[serde(default)]
    read: Vec<Prefix>,
    #[serde(default)]
    write: Vec<Prefix>,
    #[serde(default)]
    decide_all: bool,
}

struct SubjectPattern(Subject);

impl<'de> Deserialize<'de> for SubjectPattern {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(SubjectVisitor)
    }
}

struct SubjectVisitor;

impl<'de> Visitor<'de> for SubjectVisitor {
    type Value = SubjectPattern;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(r#"a subject such as { CN = "billing" }"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<SubjectPattern, A::Error> {
        let attributes = BTreeMap::<String, String>::deserialize(de::value::MapAccessDeserializer::new(map))?;
        for (name, value) in &attributes {
            if !ATTRIBUTE_NAMES.contains(&&name[..]) {
                return Err(de::Error::unknown_field(name, &ATTRIBUTE_NAMES));
            }
            // `*.example.com` is a common literal name.
            if value.trim() != value || value.strip_prefix("*.").unwrap_or(value).contains('*') {
                let reason =
                    format!("{name} is {value:?}; it must match exactly, so remove any `*` and outer spaces");
                return Err(de::Error::custom(reason));
            }
        }
        let pattern =
            Subject::from_attributes(attributes.iter().map(|(name, value)| (&name[..], &value[..])));
        if pattern == Subject::default() {
            return Err(de::Error::invalid_value(de::Unexpected::Other("empty or overlong subject"), &self));
        }
        Ok(SubjectPattern(pattern))
    }
}

struct Prefix(Vec<u8>);

impl<'de> Deserialize<'de> for Prefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PrefixVisitor)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HexPrefix {
    hex: String,
}

struct PrefixVisitor;

impl<'de> Visitor<'de> for PrefixVisitor {
    type Value = Prefix;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(r#"a key prefix such as "billing/" or { hex = "00ff" }"#)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Prefix, E> {
        if text.ends_with('*') || text.trim() != text {
            return Err(E::custom(format!(
                "the prefix {text:?} has a wildcard or outer spaces; remove them (\"\" is every key), or write \
                 {{ hex = \"{}\" }} if they are part of the keys",
                hex::encode(text)
            )));
        }
        Ok(Prefix(text.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Prefix, A::Error> {
        let HexPrefix { hex } = HexPrefix::deserialize(de::value::MapAccessDeserializer::new(map))?;
        hex::decode(&hex).map(Prefix).map_err(|error| de::Error::custom(format!("hex is {hex:?}: {error}")))
    }
}

/// The prefixes of one kind of access.
#[derive(Debug)]
pub(crate) struct Grant {
    pub keys: PrefixSet,
    /// For messages.
    pub description: String,
}

impl Grant {
    fn new<'a>(prefixes: impl Iterator<Item = &'a Prefix> + Clone) -> Self {
        const MAX_LISTED_COUNT: usize = 8;
        let quote = |prefix: &Prefix| format!("\"{:.64}\"", prefix.0.escape_ascii().to_string());
        let omission = prefixes.clone().nth(MAX_LISTED_COUNT).map(|_| "...".into());
        let list = prefixes.clone().take(MAX_LISTED_COUNT).map(quote).chain(omission).join(", ");
        Self { keys: PrefixSet::new(prefixes.map(|prefix| &prefix.0[..])), description: format!("[{list}]") }
    }
}

#[derive(Debug)]
pub(crate) struct Application {
    pub name: String,
    subjects: Vec<Subject>,
    /// See [`ApplicationIdentity`].
    subject_checksums: Vec<u32>,
    earlier_checksums: Option<Vec<u32>>,
    /// Includes `write`.
    pub read: Grant,
    pub write: Grant,
    /// Of the prefixes in `write`, if there are any.
    pub write_checksum: Option<String>,
    pub decides_all: bool,
}

impl Application {
    /// If `owner` has left the application, `owner_checksum` is that of the whole subject.
    pub fn create_identity(&self, owner: &Subject) -> ApplicationIdentity {
        let pattern = self.subjects.iter().find(|pattern| owner.matches_pattern(pattern));
        ApplicationIdentity {
            name: self.name.clone(),
            subject_checksums: self.subject_checksums.clone(),
            owner_checksum: pattern.unwrap_or(owner).compute_checksum(),
            matching_checksums: owner.list_matching_checksums(),
            earlier_checksums: self.earlier_checksums.clone().unwrap_or_default(),
            has_earlier_checksums: self.earlier_checksums.is_some(),
        }
    }
}

fn compute_checksum(prefixes: &[Prefix]) -> Option<String> {
    let text = prefixes.iter().map(|prefix| hex::encode(&prefix.0)).sorted().dedup().join(",");
    (!prefixes.is_empty()).then(|| format!("{:08x}", crc32c::crc32c(text.as_bytes())))
}

/// The applications of one version of the file, in its order.
#[derive(Debug)]
pub struct RuleSet {
    pub(crate) applications: Vec<Application>,
}

impl RuleSet {
    /// `bytes` are UTF-8, or have a byte order mark.
    pub fn parse(bytes: &[u8]) -> Result<Self, RuleSetError> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        let create_error = |offset: usize, reason: String| RuleSetError {
            line_number: text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1,
            reason,
        };
        if let Some(offset) = text.find(char::REPLACEMENT_CHARACTER).filter(|_| is_malformed) {
            return Err(create_error(offset, "invalid UTF-8; save the file in that encoding".into()));
        }
        let file: FileSyntax = toml::from_str(&text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            // Typographic quotes and no-break spaces look like the characters that TOML expects.
            let found = text.get(offset..).and_then(|rest| rest.chars().next());
            let found =
                found.filter(|character| !character.is_ascii_graphic() && !"\n\r".contains(*character));
            let hint = found.map(|character| format!("; found the character U+{:04X}", u32::from(character)));
            let reason = error.message().replace(char::is_control, " ") + &hint.unwrap_or_default();
            create_error(offset, reason)
        })?;
        // A tool that truncates the file before it writes would otherwise revoke everything.
        let Some(entries) = file.application else {
            return Err(create_error(
                0,
                "the file has no [[application]]; `application = []` denies all".into(),
            ));
        };
        let mut rules = Self { applications: Vec::new() };
        for ApplicationSyntax { name, subjects, read, write, decide_all } in entries {
            if rules.applications.iter().any(|earlier| earlier.name == *name.get_ref()) {
                return Err(create_error(
                    name.span().start,
                    format!("the name {:?} is used twice", name.get_ref()),
                ));
            }
            for subject in &subjects {
                if let Some(index) = rules.find_application(&subject.get_ref().0) {
                    let reason = format!(
                        "the subject {} already matches the earlier application {:?}, and the first match counts",
                        subject.get_ref().0,
                        rules.applications[index].name
                    );
                    return Err(create_error(subject.span().start, reason));
                }
            }
            let checksums = subjects.iter().map(|subject| subject.get_ref().0.compute_checksum());
            let earlier_subjects = rules.applications.iter().flat_map(|earlier| &earlier.subjects);
            let earlier_checksums =
                (earlier_subjects.clone().nth(ApplicationIdentity::MAX_SUBJECT_CHECKSUM_COUNT).is_none())
                    .then(|| earlier_subjects.map(Subject::compute_checksum).collect());
            rules.applications.push(Application {
                earlier_checksums,
                name: name.into_inner(),
                subject_checksums: checksums
                    .sorted()
                    .dedup()
                    .take(ApplicationIdentity::MAX_SUBJECT_CHECKSUM_COUNT)
                    .collect(),
                subjects: subjects.into_iter().map(|subject| subject.into_inner().0).collect(),
                read: Grant::new(read.iter().chain(&write)),
                write: Grant::new(write.iter()),
                write_checksum: compute_checksum(&write),
                decides_all: decide_all,
            });
        }
        Ok(rules)
    }

    /// The index of the first application that matches.
    pub(crate) fn find_application(&self, subject: &Subject) -> Option<usize> {
        let is_match = |pattern| subject.matches_pattern(pattern);
        self.applications.iter().position(|application| application.subjects.iter().any(is_match))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = r#"# Stockholm and Malmö
[[application]]
name = "billing"
subjects = [{ CN = "billing", O = "Acme, Inc." }]
read = ["hamn/malmö/", { hex = "00ff" }]
write = ["billing/"]

[[application]]
name = "reports"
subjects = [{ O = "Acme, Inc." }]
read = [""]
"#;

    fn describe_rules(bytes: &[u8]) -> String {
        format!("{:?}", RuleSet::parse(bytes).unwrap())
    }

    #[test]
    fn encodings_and_line_ends_give_the_same_rules() {
        let windows_text = format!("\u{feff}{}", TEXT.replace('\n', "\r\n"));
        let utf16_bytes = windows_text.encode_utf16().flat_map(u16::to_le_bytes).collect_vec();
        for bytes in [windows_text.as_bytes(), &utf16_bytes, TEXT.trim_end().as_bytes()] {
            assert_eq!(describe_rules(bytes), describe_rules(TEXT.as_bytes()));
        }
    }

    #[test]
    fn first_application_with_all_attributes_of_a_pattern_matches() {
        let rules = RuleSet::parse(TEXT.as_bytes()).unwrap();
        let long_name = "x".repeat(2000);
        let cases: [(&[_], _); 6] = [
            (&[("O", "Acme, Inc."), ("OU", "a"), ("CN", "billing")], Some(0)),
            (&[("CN", "billing-2"), ("O", "Acme, Inc.")], Some(1)),
            (&[("CN", "billing")], None),
            (&[("CN", "billing, O=Acme, Inc.")], None),
            (&[("CN", &long_name), ("O", "Acme, Inc.")], None),
            (&[], None),
        ];
        for (attributes, expected) in cases {
            let subject = Subject::from_attributes(attributes.iter().copied());
            assert_eq!(rules.find_application(&subject), expected, "{subject}");
        }
    }

    #[test]
    fn each_mistake_is_refused_with_its_line_and_cause() {
        let subject = r#"{ O = "Acme, Inc." }"#;
        for (original, replacement, expected) in [
            (TEXT, "", "line 1: the file has no [[application]]"),
            (TEXT, "# nothing\n", "line 1: the file has no [[application]]"),
            ("write =", "writes =", "line 6: unknown field `writes`"),
            (r#"["billing/"]"#, r#""billing/""#, "line 6: invalid type: string"),
            ("billing/", "billing/*", "line 6: the prefix \"billing/*\" has a wildcard"),
            ("billing/", " billing/", "line 6: the prefix \" billing/\" has a wildcard or outer spaces"),
            (r#""billing/""#, "“billing/”", "found the character U+201C"),
            ("00ff", "0ff", "line 5: hex is \"0ff\""),
            ("reports", "billing", "line 9: the name \"billing\" is used twice"),
            ("name = \"reports\"\n", "", "line 8: missing field `name`"),
            (subject, r#""O=Acme""#, "line 10: invalid type: string \"O=Acme\", expected a subject such as"),
            (subject, "{}", "line 10: invalid value: empty or overlong subject"),
            (subject, r#"{ cn = "a" }"#, "line 10: unknown field `cn`, expected one of `CN`"),
            (subject, r#"{ CN = "report-*" }"#, "line 10: CN is \"report-*\"; it must match exactly"),
            (r#"CN = "billing", "#, "", "line 10: the subject { O = \"Acme, Inc.\" } already matches"),
        ] {
            let error =
                RuleSet::parse(TEXT.replace(original, replacement).as_bytes()).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        let latin1_bytes = encoding_rs::WINDOWS_1252.encode(&TEXT[TEXT.find('\n').unwrap()..]).0;
        assert!(RuleSet::parse(&latin1_bytes).unwrap_err().to_string().starts_with("line 5: invalid UTF-8"));
    }

    #[test]
    fn truncated_file_grants_nothing_that_the_whole_one_denies() {
        let whole_rules = RuleSet::parse(TEXT.as_bytes()).unwrap();
        let valid_rules =
            (0..TEXT.len()).filter_map(|length| RuleSet::parse(&TEXT.as_bytes()[..length]).ok());
        let applications =
            valid_rules.flat_map(|rules| rules.applications.into_iter().enumerate()).collect_vec();
        assert!(applications.len() > 4);
        for (index, application) in applications {
            let whole = &whole_rules.applications[index];
            assert_eq!(application.subjects, whole.subjects);
            for key in ["", "b", "billing", "billing/1", "hamn/"].map(str::as_bytes) {
                assert!(application.read.keys.contains_key(key) <= whole.read.keys.contains_key(key));
                assert!(application.write.keys.contains_key(key) <= whole.write.keys.contains_key(key));
            }
        }
    }
}
