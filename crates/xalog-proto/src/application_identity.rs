//! Whether two stores' rules mean the same application. Nodes, `xalog transaction` and restores share this rule.

use crate::ApplicationIdentity;

impl ApplicationIdentity {
    /// Each vote logs them. A larger application is identified by its lowest ones, which few changes of the list replace.
    pub const MAX_SUBJECT_CHECKSUM_COUNT: usize = 16;

    /// Every subset of a subject with one attribute of each of the seven names. A list of this length may be incomplete.
    pub const MAX_MATCHING_CHECKSUM_COUNT: usize = 127;

    /// Whether no earlier application would have had the owner of `other`.
    fn is_first_match_for(&self, other: &Self) -> bool {
        self.has_earlier_checksums
            && other.matching_checksums.len() < Self::MAX_MATCHING_CHECKSUM_COUNT
            && self.earlier_checksums.iter().all(|checksum| !other.matching_checksums.contains(checksum))
    }

    /// Whether the application had the entry of `other`'s owner, or that entry may be among the omitted checksums.
    pub fn may_list_owner_of(&self, other: &Self) -> bool {
        let last_retained = self.subject_checksums.get(Self::MAX_SUBJECT_CHECKSUM_COUNT - 1);
        self.subject_checksums.contains(&other.owner_checksum)
            || last_retained.is_some_and(|checksum| *checksum < other.owner_checksum)
    }

    /// A name is local to one store's rules, so it never suffices. Nor does a common subject, which may have moved from
    /// one application to the other. Both together suffice only if that subject is one of the two owners.
    ///
    /// Different entries can match the same certificates. A wide entry also matches the subjects of earlier applications,
    /// so a match must be mutual, and under one name or the first on both stores. With one file on both stores, no two
    /// applications have either.
    pub fn is_same_application(&self, other: &Self) -> bool {
        let lists_owner_of =
            |first: &Self, second: &Self| first.subject_checksums.contains(&second.owner_checksum);
        let has_common_subject =
            self.subject_checksums.iter().any(|checksum| other.subject_checksums.contains(checksum));
        let has_same_description = self.subject_checksums == other.subject_checksums
            || (self.name == other.name && (self.may_list_owner_of(other) || other.may_list_owner_of(self)));
        let matches_owner_of = |first: &Self, second: &Self| {
            first.subject_checksums.iter().any(|checksum| second.matching_checksums.contains(checksum))
        };
        (has_common_subject && has_same_description)
            || (matches_owner_of(self, other)
                && matches_owner_of(other, self)
                && (self.name == other.name
                    || (self.is_first_match_for(other) && other.is_first_match_for(self))))
            || (lists_owner_of(self, other) && lists_owner_of(other, self))
    }
}
