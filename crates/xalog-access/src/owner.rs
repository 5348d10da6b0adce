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
    /// The labels of `remote` may be from another store's rules, in which its name or its `write` list means another
    /// application. So only subjects join two owners: those in these rules, and those in their labels.
    pub(crate) fn is_same_owner(&self, remote: &Subject, local: &Subject) -> bool {
        let is_unknown = |owner| !has_known_origin(owner) && self.find_application(owner).is_none();
        let has_remote = |index: usize| match self.find_application(remote) {
            Some(remote_index) => remote_index == index,
            None => remote.decode_application().is_some_and(|identity| {
                identity.is_same_application(&self.applications[index].create_identity(local))
            }),
        };
        is_same_logged_owner(remote, local)
            || self.list_owner_applications(local).any(has_remote)
            || is_unknown(remote)
            || is_unknown(local)
    }

    /// [`Self::is_same_owner`] for a subject that has handed its series over. An application to which it has moved
    /// since then does not count.
    pub(crate) fn is_former_owner(&self, remote: &Subject, former: &Subject) -> bool {
        is_same_logged_owner(remote, former)
            || (has_same_name(remote, former) && self.is_same_owner(remote, former))
    }
}

/// Needs no rules, so no later change of them separates the two.
fn is_same_logged_owner(first: &Subject, second: &Subject) -> bool {
    first.has_same_attributes(second)
        || (first.decode_application().zip(second.decode_application()))
            .is_some_and(|(first, second)| first.is_same_application(&second))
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
        let added_a3 = create_owner("a:a/:a1,a2,a3", "a3");
        let (unlabeled_b1, role) = (Subject::from_attributes([("CN", "b1")]), Subject::create_for_roles());
        for (rules, other, expected) in [
            (RULES, &a2, true),
            ("b:b/:b1", &a2, true),
            ("renamed:a/:a2", &renamed_a2, true),
            ("c:c/:a1 renamed:a/:a2", &renamed_a2, true),
            ("a:a/:a1 b:b/:b1,a2", &a2, true),
            ("a:a/:a1 b:b/:b1,a3", &added_a3, true),
            ("b:b/:b1", &added_a3, true),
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
        for (remote_rules, local_rules, current_rules) in [
            ("a:a/:b1 b:b/:a1", "a:a/:a1 b:b/:b1", "a:a/:a1 b:b/:b1"),
            ("a:a/:b1,c1 b:b/:a1", "a:a/:a1,c1 b:b/:b1", "a:a/:a1,c1 b:b/:b1"),
            ("a:a/:b1,c1 b:b/:a1", "a:a/:a1,c1 b:b/:b1", "a:a/:a1 b:b/:b1,c1"),
        ] {
            let (remote, local) = (create_owner(remote_rules, "b1"), create_owner(local_rules, "a1"));
            assert!(
                !parse_rules(current_rules).is_same_owner(&remote, &local),
                "{remote_rules}, {current_rules}"
            );
        }
    }

    /// Whether "a1" and "a2", which both have the unit "a", are one application, each under its own `rules`.
    fn is_same_under_rules(rules: [&str; 2]) -> bool {
        let [first, second] = [(rules[0], "a1"), (rules[1], "a2")].map(|(rules, name)| {
            let rules = RuleSet::parse(format!("application = [{rules}]").as_bytes()).unwrap();
            let subject = Subject::from_attributes([("CN", name), ("OU", "a")]);
            Permissions::new(rules.into(), subject.into()).get_labeled_subject().decode_application().unwrap()
        });
        assert_eq!(first.is_same_application(&second), second.is_same_application(&first));
        first.is_same_application(&second)
    }

    const NAME_RULES: &str = "{ name = 'a', subjects = [{ CN = 'a1' }, { CN = 'a2' }] }";

    #[test]
    fn different_entries_for_the_same_certificates_are_one_application() {
        let unit_rules = "{ name = 'a', subjects = [{ OU = 'a' }] }";
        assert!(is_same_under_rules([unit_rules, NAME_RULES]));
        assert!(is_same_under_rules([
            unit_rules,
            "{ name = 'a', subjects = [{ CN = 'a1', OU = 'a' }, { CN = 'a2' }] }"
        ]));
        assert!(!is_same_under_rules([unit_rules, "{ name = 'a', subjects = [{ CN = 'a2' }] }"]));
    }

    #[test]
    fn wide_entry_does_not_join_the_subject_of_an_earlier_application() {
        let rules = "{ name = 'a', subjects = [{ CN = 'a2' }] }, { name = 'b', subjects = [{ OU = 'a' }] }";
        assert!(!is_same_under_rules([rules, rules]));
        // "a1" has moved to "b" since the other vote.
        assert!(!is_same_under_rules([rules, NAME_RULES]));
    }

    /// [`is_same_under_rules`] if the first store has `earlier_names` before an application "b" with the unit "a".
    fn is_same_after_earlier_entries(earlier_names: impl IntoIterator<Item = String>) -> bool {
        let format_application = |name| format!("{{ name = '{name}', subjects = [{{ CN = '{name}' }}] }}, ");
        let earlier_rules: String = earlier_names.into_iter().map(format_application).collect();
        is_same_under_rules([&(earlier_rules + "{ name = 'b', subjects = [{ OU = 'a' }] }"), NAME_RULES])
    }

    #[test]
    fn different_entries_under_different_names_are_one_application() {
        for count in [0, 16] {
            assert!(is_same_after_earlier_entries((0..count).map(|index| format!("c{index}"))));
        }
        for count in [0, 15, 16, 100] {
            let names = (0..count).map(|index| format!("c{index}"));
            assert!(!is_same_after_earlier_entries(names.chain(["a2".into()])));
        }
    }

    /// An open bug: see `journal/bugs/different-entries-separate-one-application.md`.
    #[test]
    #[should_panic(expected = "different entries have separated one application")]
    fn different_entries_under_different_names_are_one_application_after_many_earlier_entries() {
        let is_same = is_same_after_earlier_entries((0..17).map(|index| format!("c{index}")));
        assert!(is_same, "different entries have separated one application");
    }

    #[test]
    fn remote_name_does_not_count_for_a_subject_that_the_local_rules_lack() {
        let local = create_permissions("writer:b/:b1,c1", "b1");
        for remote_rules in ["writer:a/:a1", "writer:b/:a1", "other:b/:a1", "writer:a/:a1,c1"] {
            let remote = create_permissions(remote_rules, "a1");
            let [remote_owner, local_owner] = [&remote, &local].map(Permissions::get_labeled_subject);
            assert!(!local.is_same_owner(remote_owner, local_owner), "{remote_rules}");
            assert!(!local.is_former_owner(remote_owner, local_owner), "{remote_rules}");
        }
    }

    #[test]
    fn moved_subject_does_not_join_its_new_application_with_its_former_one() {
        let (former_owner, rules) = (create_permissions(RULES, "a1"), "a:a/:a1 b:b/:b1,a2");
        for name in ["b1", "a2"] {
            let remote = create_permissions(rules, name);
            assert!(
                !remote.is_same_owner(remote.get_labeled_subject(), former_owner.get_labeled_subject()),
                "{name}"
            );
        }
    }

    #[test]
    fn stores_may_name_an_application_differently_and_list_further_subjects() {
        let many_names = itertools::join((0..100).map(|index| format!("a{index}")), ",");
        for (remote_rules, local_rules) in [
            ("first:a/:a1,a2,a3".into(), "second:b/:a4,a2,a1".into()),
            (format!("first:a/:{many_names}"), format!("second:b/:{many_names}")),
            (format!("a:a/:{many_names}"), format!("a:b/:{many_names},a100")),
        ] {
            let [remote, local] = [(&remote_rules, "a1"), (&local_rules, "a2")]
                .map(|(rules, name): (&String, _)| create_permissions(rules, name));
            // Both subjects are revoked.
            assert!(
                parse_rules("c:c/:c1")
                    .is_same_owner(remote.get_labeled_subject(), local.get_labeled_subject()),
                "{remote_rules}"
            );
        }
    }

    #[test]
    fn revoked_subject_matches_an_owner_without_labels_by_the_current_rules() {
        let (remote, local) = (create_permissions(RULES, "a1"), Subject::from_attributes([("CN", "a2")]));
        for (rules, expected) in [("a:a/:a2", true), ("a:a/:a3 b:b/:a2", false)] {
            assert_eq!(
                parse_rules(rules).is_same_owner(remote.get_labeled_subject(), &local),
                expected,
                "{rules}"
            );
        }
    }
}
