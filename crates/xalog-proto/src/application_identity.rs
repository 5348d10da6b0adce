//! Whether two stores' rules mean the same application. Nodes, `xalog transaction` and restores share this rule.

use crate::ApplicationIdentity;

impl ApplicationIdentity {
    /// A name is local to one store's rules, so it never suffices. Nor does a common subject, which may have moved from
    /// one application to the other.
    pub fn is_same_application(&self, other: &Self) -> bool {
        let lists_owner_of =
            |first: &Self, second: &Self| first.subject_checksums.contains(&second.owner_checksum);
        let has_common_subject =
            self.subject_checksums.iter().any(|checksum| other.subject_checksums.contains(checksum));
        let has_same_description =
            self.name == other.name || self.subject_checksums == other.subject_checksums;
        (has_common_subject && has_same_description)
            || (lists_owner_of(self, other) && lists_owner_of(other, self))
    }
}
