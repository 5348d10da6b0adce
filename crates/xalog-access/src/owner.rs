//! Which applications an owner belongs to, although the rules may have changed since a store logged it.

use crate::{RuleSet, Subject};

/// Whether `owner` had an application or a role, even if the rules no longer show which.
pub(crate) fn has_known_origin(owner: &Subject) -> bool {
    owner.get_application_name().is_some() || owner.is_role()
}

impl RuleSet {
    /// Returns the indexes of the subject's current application and of the one that its labels name. If neither
    /// exists, the first application with the same writable prefixes is taken for the latter under a new name.
    pub(crate) fn list_owner_applications(&self, owner: &Subject) -> impl Iterator<Item = usize> {
        let indexes = [self.find_application(owner), self.find_named_application(owner)];
        let renamed_index =
            owner.get_write_checksum().filter(|_| indexes == [None, None]).and_then(|checksum| {
                self.applications.iter().position(|each| each.write_checksum.as_deref() == Some(checksum))
            });
        indexes.into_iter().flatten().chain(renamed_index)
    }

    fn find_named_application(&self, owner: &Subject) -> Option<usize> {
        let name = owner.get_application_name()?;
        self.applications.iter().position(|application| application.name == name)
    }

    /// Whether both have one subject or one application, or the application of one is unknown.
    ///
    /// The labels of `remote` may be from another store's rules, in which the name means another application. They
    /// count only if these rules do not have its subject.
    pub(crate) fn is_same_owner(&self, remote: &Subject, local: &Subject) -> bool {
        let is_unknown = |owner| !has_known_origin(owner) && self.find_application(owner).is_none();
        let has_local = |index| self.list_owner_applications(local).any(|other| other == index);
        let has_same_application = match self.find_application(remote) {
            Some(index) => has_local(index),
            None => has_same_name(remote, local) || self.list_owner_applications(remote).any(has_local),
        };
        remote.has_same_attributes(local) || has_same_application || is_unknown(remote) || is_unknown(local)
    }

    /// [`Self::is_same_owner`] for a subject that has handed its series over. An application to which it has moved
    /// since then does not count.
    pub(crate) fn is_former_owner(&self, remote: &Subject, former: &Subject) -> bool {
        remote.has_same_attributes(former)
            || (has_same_name(remote, former) && self.is_same_owner(remote, former))
    }
}

fn has_same_name(first: &Subject, second: &Subject) -> bool {
    first.get_application_name().is_some_and(|name| second.get_application_name() == Some(name))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Ownership, Permissions};

    /// Each application is `NAME:WRITABLE_PREFIX:CN,CN`.
    fn parse_rules(applications: &str) -> Arc<RuleSet> {
        let format_application = |application: &str| {
            let [name, prefix, names] = Vec::from_iter(application.split(':'))[..] else { panic!() };
            let subjects = names.replace(',', "' }, { CN = '");
            format!(
                "[[application]]\nname = '{name}'\nwrite = ['{prefix}']\nsubjects = [{{ CN = '{subjects}' }}]\n"
            )
        };
        let text: String = applications.split(' ').map(format_application).collect();
        RuleSet::parse(text.as_bytes()).unwrap().into()
    }

    fn create_permissions(applications: &str, name: &str) -> Permissions {
        Permissions::new(parse_rules(applications), Subject::from_attributes([("CN", name)]).into())
    }

    const RULES: &str = "a:a/:a1,a2 b:b/:b1";

    #[test]
    fn owner_follows_its_application_through_changes_of_the_rules() {
        let owner = create_permissions(RULES, "a1").get_labeled_subject().clone();
        for (rules, own_names) in [
            (RULES, "a1 a2"),
            ("a:a/:a3 b:b/:b1", "a1 a3"),
            ("renamed:a/:a3 b:b/:b1", "a1 a3"),
            ("renamed:c/:a1,a3 b:b/:b1", "a1 a3"),
            ("a:a/:a2 b:b/:b1,a1", "a1 a2 b1"),
            ("b:b/:b1", "a1"),
        ] {
            for name in ["a1", "a2", "a3", "b1"] {
                let expected = if own_names.contains(name) { Ownership::Own } else { Ownership::Foreign };
                assert_eq!(
                    create_permissions(rules, name).find_ownership(&owner),
                    expected,
                    "{name}: {rules}"
                );
            }
        }
    }

    #[test]
    fn owners_of_one_application_stay_the_same_through_changes_of_the_rules() {
        let create_owner =
            |rules, name| Subject::clone(create_permissions(rules, name).get_labeled_subject());
        let [a1, a2, b1] = ["a1", "a2", "b1"].map(|name| create_owner(RULES, name));
        let renamed_a2 = create_owner("renamed:a/:a1,a2", "a2");
        let (unlabeled_b1, role) = (Subject::from_attributes([("CN", "b1")]), Subject::create_for_roles());
        for (rules, other, expected) in [
            (RULES, &a2, true),
            ("b:b/:b1", &a2, true),
            ("renamed:a/:a2", &renamed_a2, true),
            ("c:c/:a1 renamed:a/:a2", &renamed_a2, false),
            (RULES, &b1, false),
            (RULES, &role, false),
            ("a:a/:a1", &b1, false),
            (RULES, &unlabeled_b1, false),
            ("a:a/:a1", &unlabeled_b1, true),
        ] {
            for (first, second) in [(&a1, other), (other, &a1)] {
                assert_eq!(parse_rules(rules).is_same_owner(first, second), expected, "{other}: {rules}");
            }
        }
    }

    #[test]
    fn remote_name_does_not_count_for_a_subject_that_the_local_rules_have() {
        let create_owner =
            |rules, name| Subject::clone(create_permissions(rules, name).get_labeled_subject());
        // The remote store has either moved a2, or has always used the name for another application than this store.
        let ([a1, a2], rules) =
            (["a1", "a2"].map(|name| create_owner(RULES, name)), parse_rules("a:a/:a1 b:b/:b1,a2"));
        assert!(!rules.is_same_owner(&a2, &a1));
        assert!(rules.is_same_owner(&a1, &a2));
    }

    /// An open bug: see `journal/bugs/equal-names-without-a-common-subject.md`.
    #[test]
    #[should_panic(expected = "a name has joined two applications")]
    fn remote_name_does_not_count_for_a_subject_that_the_local_rules_lack() {
        let (remote, local) =
            (create_permissions("writer:a/:a1", "a1"), create_permissions("writer:b/:b1", "b1"));
        let is_same = local.is_same_owner(remote.get_labeled_subject(), local.get_labeled_subject());
        assert!(!is_same, "a name has joined two applications");
    }
}
