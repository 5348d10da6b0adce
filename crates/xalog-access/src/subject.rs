//! The part of a certificate's subject that rules can match.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) const ATTRIBUTE_NAMES: [&str; 7] = ["CN", "OU", "O", "L", "ST", "C", "DC"];
/// A subject is part of an index key.
const MAX_SUBJECT_LENGTH: usize = 1024;

/// Sorted pairs of an attribute's name and its value. Its encoding is part of the log's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject(Vec<(String, String)>);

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
