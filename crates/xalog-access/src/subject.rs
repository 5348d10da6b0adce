//! The part of a certificate's subject that rules can match.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xalog_proto::ApplicationIdentity;

pub(crate) const ATTRIBUTE_NAMES: [&str; 7] = ["CN", "OU", "O", "L", "ST", "C", "DC"];
/// A subject is part of an index key.
const MAX_SUBJECT_LENGTH: usize = 1024;
/// No certificate has these attributes. They sort after every name in `ATTRIBUTE_NAMES`.
const APPLICATION_NAME_LABEL: &str = "application";
/// `owner_checksum` and then `subject_checksums` of an [`ApplicationIdentity`], in hexadecimal.
const SUBJECT_CHECKSUMS_LABEL: &str = "subjects";
const WRITE_CHECKSUM_LABEL: &str = "write";
/// `earlier_checksums` of an [`ApplicationIdentity`] that has them, in hexadecimal.
const EARLIER_CHECKSUMS_LABEL: &str = "earlier";
const MAX_LABEL_LENGTH: usize = 256;
/// A certificate with this attribute has a role, so no application has this subject.
const ROLE_ATTRIBUTE: (&str, &str) = ("OU", "xalog-operator");

/// Sorted pairs of an attribute's name and its value. Its encoding is part of the log's format.
///
/// As the owner of a branch or a series, it may also have labels, which describe its application at that time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subject(Vec<(String, String)>);

fn encode_checksums(checksums: impl IntoIterator<Item = u32>) -> String {
    hex::encode(checksums.into_iter().flat_map(u32::to_be_bytes).collect_vec())
}

impl Subject {
    /// An overlong subject becomes the empty one, which matches no rule.
    pub fn from_attributes<'a>(attributes: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let attributes = attributes.into_iter().filter(|(name, _)| ATTRIBUTE_NAMES.contains(name));
        let attributes =
            attributes.map(|(name, value)| (name.to_owned(), value.to_owned())).sorted().collect_vec();
        let length: usize = attributes.iter().map(|(name, value)| name.len() + value.len()).sum();
        if length > MAX_SUBJECT_LENGTH { Self::default() } else { Self(attributes) }
    }

    /// A value that is `None` is undecodable. If a rule can name its attribute, the result is the empty subject: the
    /// other attributes could match a later and wider rule than the whole subject.
    pub fn from_certificate(attributes: &[(String, Option<String>)]) -> Self {
        let attributes = attributes.iter().filter(|(name, _)| ATTRIBUTE_NAMES.contains(&&name[..]));
        let attributes = attributes.map(|(name, value)| Some((&name[..], value.as_deref()?)));
        attributes.collect::<Option<Vec<_>>>().map(Self::from_attributes).unwrap_or_default()
    }

    /// The one subject of all operators and peers. It has no other attribute, so no wide rule matches it.
    pub fn create_for_roles() -> Self {
        Self::from_attributes([ROLE_ATTRIBUTE])
    }

    pub(crate) fn is_role(&self) -> bool {
        matches!(&self.0[..], [(name, value)] if (&name[..], &value[..]) == ROLE_ATTRIBUTE)
    }

    /// Adds no label if the application's name is too long for an index key.
    pub(crate) fn with_labels(mut self, identity: ApplicationIdentity, write_checksum: Option<&str>) -> Self {
        let ApplicationIdentity { name, subject_checksums, owner_checksum, .. } = identity;
        if name.len() <= MAX_LABEL_LENGTH {
            let checksums = [owner_checksum].into_iter().chain(subject_checksums);
            self.0.push((APPLICATION_NAME_LABEL.into(), name));
            self.0.push((SUBJECT_CHECKSUMS_LABEL.into(), encode_checksums(checksums)));
            self.0.extend(write_checksum.map(|checksum| (WRITE_CHECKSUM_LABEL.into(), checksum.into())));
            if identity.has_earlier_checksums {
                self.0.push((EARLIER_CHECKSUMS_LABEL.into(), encode_checksums(identity.earlier_checksums)));
            }
        }
        self
    }

    /// Returns `None` for a subject without labels.
    pub fn decode_application(&self) -> Option<ApplicationIdentity> {
        let mut checksums = self.decode_checksums(SUBJECT_CHECKSUMS_LABEL)?.into_iter();
        let earlier_checksums = self.decode_checksums(EARLIER_CHECKSUMS_LABEL);
        let (name, owner_checksum) = (self.get_application_name()?.into(), checksums.next()?);
        Some(ApplicationIdentity {
            name,
            owner_checksum,
            subject_checksums: checksums.take(ApplicationIdentity::MAX_SUBJECT_CHECKSUM_COUNT).collect(),
            matching_checksums: self.list_matching_checksums(),
            has_earlier_checksums: earlier_checksums.is_some(),
            earlier_checksums: earlier_checksums.unwrap_or_default(),
        })
    }

    fn decode_checksums(&self, label: &str) -> Option<Vec<u32>> {
        let bytes = hex::decode(self.find_label(label)?).ok()?;
        Some(bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes).collect())
    }

    /// Those of the entries that this subject would match, the shortest first.
    pub(crate) fn list_matching_checksums(&self) -> Vec<u32> {
        let patterns = self
            .list_attributes()
            .cloned()
            .powerset()
            .skip(1)
            .take(ApplicationIdentity::MAX_MATCHING_CHECKSUM_COUNT);
        patterns.map(|attributes| Self(attributes).compute_checksum()).collect()
    }

    /// Whether `other` is this subject, or was in this owner's application when the owner was logged.
    pub fn is_logged_with(&self, other: &Self) -> bool {
        self.has_same_attributes(other)
            || (self.decode_application().zip(other.decode_application()))
                .is_some_and(|(own, other)| own.may_list_owner_of(&other))
    }

    /// For an entry of `subjects` in the rules. The result is part of the log's format.
    pub(crate) fn compute_checksum(&self) -> u32 {
        let encode_text = |text: &String| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
        crc32c::crc32c(
            &self.0.iter().flat_map(|(name, value)| [name, value]).flat_map(encode_text).collect_vec(),
        )
    }

    fn find_label(&self, label: &str) -> Option<&str> {
        self.0.iter().find(|(name, _)| name == label).map(|(_, value)| &value[..])
    }

    pub(crate) fn get_application_name(&self) -> Option<&str> {
        self.find_label(APPLICATION_NAME_LABEL)
    }

    pub(crate) fn get_write_checksum(&self) -> Option<&str> {
        self.find_label(WRITE_CHECKSUM_LABEL)
    }

    /// Returns the subject without its labels, and the name of its application, unless that is unknown.
    pub fn describe_owner(&self) -> Option<(String, &str)> {
        let name = if self.is_role() { ROLE_ATTRIBUTE.1 } else { self.get_application_name()? };
        Some((self.describe_attributes(), name))
    }

    /// Returns the subject without its labels.
    pub fn describe_attributes(&self) -> String {
        Self(self.list_attributes().cloned().collect()).to_string()
    }

    fn list_attributes(&self) -> impl Iterator<Item = &(String, String)> {
        self.0.iter().take_while(|(name, _)| name != APPLICATION_NAME_LABEL)
    }

    /// Whether both are equal without their labels.
    pub(crate) fn has_same_attributes(&self, other: &Self) -> bool {
        self.list_attributes().eq(other.list_attributes())
    }

    /// Whether this subject has every attribute of `pattern`, which an empty pattern never is.
    pub(crate) fn matches_pattern(&self, pattern: &Self) -> bool {
        !pattern.0.is_empty() && pattern.0.iter().all(|attribute| self.0.contains(attribute))
    }
}

/// In the syntax of the file, so control characters are escaped.
impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let attributes =
            self.0.iter().format_with(", ", |(name, value), f| f(&format_args!("{name} = {value:?}")));
        write!(formatter, "{{ {attributes} }}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undecodable_attribute_empties_the_subject_only_if_a_rule_can_name_it() {
        let create_subject =
            |name: &str| Subject::from_certificate(&[("OU".into(), Some("a".into())), (name.into(), None)]);
        assert_eq!(create_subject("CN"), Subject::default());
        assert_eq!(create_subject("serialNumber"), Subject::from_attributes([("OU", "a")]));
    }
}
