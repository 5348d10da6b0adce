//! What one version of the rules permits one subject.

use std::{fmt, sync::Arc};

use xalog_proto::compute_prefix_end;

use crate::{
    RuleSet, Subject,
    owner::has_known_origin,
    prefix_set::PrefixSet,
    rules::{Application, Grant},
};

/// The message of a `PERMISSION_DENIED`. Keys and subjects in it are escaped.
#[derive(Debug)]
pub struct Denial(pub String);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyAccess {
    Read,
    Write,
}

/// How a caller is related to the subject that has started a branch, or has first used a series of XIDs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ownership {
    /// The same subject, even if it has no rule any more, or one of the same application.
    Own,
    /// A subject of another application, even of one that the rules no longer have, or an operator.
    Foreign,
    /// The subject is unknown, or it has no labels and belongs to no application any more.
    Ownerless,
}

#[derive(Debug)]
pub struct Permissions {
    subject: Arc<Subject>,
    labeled_subject: Arc<Subject>,
    rules: Arc<RuleSet>,
    /// With `has_role`, that of an application that shares its series with operators.
    application_index: Option<usize>,
    /// Operators and peers may do everything. They have permissions so that their branches have an owner.
    has_role: bool,
}

fn quote_key(key: &[u8]) -> String {
    const MAX_QUOTED_LENGTH: usize = 64;
    let omission = if key.len() > MAX_QUOTED_LENGTH { "..." } else { "" };
    format!("\"{}\"{omission}", key[..key.len().min(MAX_QUOTED_LENGTH)].escape_ascii())
}

impl Permissions {
    pub fn new(rules: Arc<RuleSet>, subject: Arc<Subject>) -> Self {
        let has_role = subject.is_role();
        let application_index = rules.find_application(&subject);
        let labeled_subject = application_index.filter(|_| !has_role).map_or(subject.clone(), |index| {
            let application = &rules.applications[index];
            let identity = application.create_identity(&subject);
            Subject::clone(&subject).with_labels(identity, application.write_checksum.as_deref()).into()
        });
        Self { subject, labeled_subject, rules, application_index, has_role }
    }

    pub fn get_subject(&self) -> &Arc<Subject> {
        &self.subject
    }

    /// The subject, with labels that identify its application after it is revoked or moved.
    pub fn get_labeled_subject(&self) -> &Arc<Subject> {
        &self.labeled_subject
    }

    /// Whether the caller has neither an application nor a role.
    pub fn is_revoked(&self) -> bool {
        self.application_index.is_none() && !self.has_role
    }

    fn get_application(&self) -> Option<&Application> {
        Some(&self.rules.applications[self.application_index.filter(|_| !self.has_role)?])
    }

    pub fn get_application_name(&self) -> Option<&str> {
        Some(&self.get_application()?.name)
    }

    fn get_grant(&self, access: KeyAccess) -> Option<&Grant> {
        let application = self.get_application()?;
        Some(if access == KeyAccess::Read { &application.read } else { &application.write })
    }

    fn is_granted(&self, access: KeyAccess, is_covered: impl FnOnce(&PrefixSet) -> bool) -> bool {
        self.has_role || self.get_grant(access).is_some_and(|grant| is_covered(&grant.keys))
    }

    pub fn decides_all(&self) -> bool {
        self.has_role || self.get_application().is_some_and(|application| application.decides_all)
    }

    pub fn has_any_key(&self, access: KeyAccess) -> bool {
        self.is_granted(access, |keys| !keys.is_empty())
    }

    pub fn find_ownership(&self, owner: &Subject) -> Ownership {
        if owner.has_same_attributes(&self.subject) {
            return Ownership::Own;
        }
        let mut ownership = if has_known_origin(owner) { Ownership::Foreign } else { Ownership::Ownerless };
        for index in self.rules.list_owner_applications(owner) {
            if Some(index) == self.application_index {
                return Ownership::Own;
            }
            ownership = Ownership::Foreign;
        }
        ownership
    }

    /// Each application has one share of a store's limits, and all operators and peers have one.
    pub fn get_share_count(&self) -> usize {
        self.rules.applications.len() + 1
    }

    /// Whether the caller may use more of a resource although `limit` is reached, because others have taken its share.
    /// `uses` has each user and its amount. Changes of the rules and large amounts cannot multiply the limit, because no
    /// share counts from twice the limit on.
    pub fn has_unused_share<'a>(&self, limit: usize, uses: impl Iterator<Item = (&'a Self, usize)>) -> bool {
        let (mut total_amount, mut own_amount) = (0, 0);
        for (user, amount) in uses {
            total_amount += amount;
            if self.find_ownership(&user.labeled_subject) == Ownership::Own {
                own_amount += amount;
            }
        }
        total_amount < 2 * limit && own_amount < (limit / self.get_share_count()).max(1)
    }

    /// Whether the caller's version of the rules lets the branches of both owners form one transaction. `local` is one
    /// that this store has recorded.
    pub fn is_same_owner(&self, remote: &Subject, local: &Subject) -> bool {
        self.rules.is_same_owner(remote, local)
    }

    /// Whether `remote` is the owner of the branches that `former` has started before it handed its series over.
    pub fn is_former_owner(&self, remote: &Subject, former: &Subject) -> bool {
        self.rules.is_former_owner(remote, former)
    }

    /// `action` continues the sentence "The caller may not".
    #[cold]
    pub fn create_denial(&self, action: fmt::Arguments<'_>) -> Denial {
        Denial(match self.get_application_name() {
            Some(name) => format!("application {name:?} may not {action}"),
            None if self.has_role => format!("an operator or peer may not {action}"),
            None if *self.subject == Subject::default() => format!(
                "the certificate's subject is empty, is too long or has an undecodable attribute, so it has no \
                 application in the access rules, and may not {action}"
            ),
            None => format!(
                "the subject {} has no application in the access rules, so it may not {action}",
                self.subject
            ),
        })
    }

    #[cold]
    fn deny_keys(&self, access: KeyAccess, keys: fmt::Arguments<'_>) -> Denial {
        let verb = if access == KeyAccess::Read { "read" } else { "write" };
        let describe_grant = |grant: &Grant| format!("; it may {verb} the prefixes {}", grant.description);
        let grant = self.get_grant(access).map(describe_grant).unwrap_or_default();
        self.create_denial(format_args!("{verb} {keys}{grant}"))
    }

    /// Succeeds for a subject that belongs to an application, or has a role.
    pub fn check_application(&self, action: &str) -> Result<(), Denial> {
        if self.is_revoked() { Err(self.create_denial(format_args!("{action}"))) } else { Ok(()) }
    }

    pub fn check_key(&self, access: KeyAccess, key: &[u8]) -> Result<(), Denial> {
        if self.is_granted(access, |keys| keys.contains_key(key)) {
            return Ok(());
        }
        Err(self.deny_keys(access, format_args!("the key {}", quote_key(key))))
    }

    /// For a read of `[start_key, end_key)`. An empty `end_key` means no upper bound.
    pub fn check_range(&self, start_key: &[u8], end_key: &[u8]) -> Result<(), Denial> {
        self.check_range_access(KeyAccess::Read, start_key, end_key)
    }

    /// For `access` to every key in `[start_key, end_key)`, present or absent.
    pub fn check_range_access(
        &self,
        access: KeyAccess,
        start_key: &[u8],
        end_key: &[u8],
    ) -> Result<(), Denial> {
        if self.is_granted(access, |keys| keys.contains_range(start_key, end_key)) {
            return Ok(());
        }
        let keys = match (start_key, end_key) {
            ([], []) => "all keys".into(),
            (_, []) => format!("all keys from {}", quote_key(start_key)),
            _ => format!("the keys from {} to {}", quote_key(start_key), quote_key(end_key)),
        };
        Err(self.deny_keys(access, format_args!("{keys}")))
    }

    /// For a read of the keys that start with `prefix`.
    pub fn check_prefix(&self, prefix: &[u8]) -> Result<(), Denial> {
        self.check_range(prefix, &compute_prefix_end(prefix))
    }
}
