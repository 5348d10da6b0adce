//! The identity and the roles of a connection's client.

use std::net::SocketAddr;

use x509_parser::{
    asn1_rs::{BmpString, Tag, TeletexString, TestValidCharset, UniversalString, VisibleString},
    certificate::X509Certificate,
    error::X509Error,
    nom,
    objects::{oid_registry, oid2abbrev},
    parse_x509_certificate,
    x509::AttributeTypeAndValue,
};

use crate::warnings::{WarningSource, is_warning_due};

/// Returns `None` unless `attribute` is valid text. Beyond ASCII, issuers disagree on the character set of a
/// TeletexString, so such a value is undecodable too.
fn decode_attribute(attribute: &AttributeTypeAndValue) -> Option<String> {
    let value = attribute.attr_value();
    match value.tag() {
        Tag::TeletexString => Some(TeletexString::try_from(value).ok()?.string()),
        Tag::VisibleString => Some(VisibleString::try_from(value).ok()?.string()),
        Tag::UniversalString => Some(UniversalString::try_from(value).ok()?.string()),
        Tag::BmpString => {
            BmpString::test_valid_charset(value.data).ok()?;
            Some(BmpString::try_from(value).ok()?.string())
        }
        _ => attribute.as_str().ok().map(str::to_owned),
    }
}

/// What a certificate may do beyond an application's calls, which need no role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Operator,
    /// A node or a follower.
    Peer,
}

impl Role {
    const ALL: [Self; 2] = [Self::Operator, Self::Peer];

    /// The subject's `OU` that grants it. The prefix keeps a certificate that was issued to a
    /// department named "operator" from gaining the role.
    pub fn get_organizational_unit(self) -> &'static str {
        match self {
            Self::Operator => "xalog-operator",
            Self::Peer => "xalog-peer",
        }
    }

    pub(crate) fn is_granted_by(self, certificate: &X509Certificate) -> bool {
        let mut units = certificate.subject().iter_organizational_unit();
        units.any(|unit| decode_attribute(unit).as_deref() == Some(self.get_organizational_unit()))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PermissionDenied(pub String);

#[derive(Debug)]
pub struct Caller {
    pub address: SocketAddr,
    /// `None` without TLS.
    subject: Option<String>,
    /// The abbreviated name and the value of each attribute of the subject. An undecodable value is `None`.
    pub subject_attributes: Vec<(String, Option<String>)>,
    roles: Vec<Role>,
}

impl Caller {
    /// A server without TLS cannot distinguish its clients, so each has every role.
    pub(crate) fn without_certificate(address: SocketAddr) -> Self {
        Self { address, subject: None, subject_attributes: Vec::new(), roles: Role::ALL.into() }
    }

    /// The handshake must have verified `certificate_der`.
    pub(crate) fn from_certificate(
        address: SocketAddr,
        certificate_der: &[u8],
    ) -> Result<Self, nom::Err<X509Error>> {
        let (_, certificate) = parse_x509_certificate(certificate_der)?;
        let roles = Role::ALL.into_iter().filter(|role| role.is_granted_by(&certificate)).collect();
        let subject_attributes = certificate.subject().iter_attributes().filter_map(|attribute| {
            Some((
                oid2abbrev(attribute.attr_type(), oid_registry()).ok()?.to_owned(),
                decode_attribute(attribute),
            ))
        });
        let subject = Some(certificate.subject().to_string());
        Ok(Self { address, subject, subject_attributes: subject_attributes.collect(), roles })
    }

    pub fn has_role(&self) -> bool {
        !self.roles.is_empty()
    }

    /// Logs one refusal of `call_name` in each interval for a host and a subject. `reason` may differ each time.
    pub fn log_denial(&self, call_name: &str, reason: &str) {
        if is_warning_due(WarningSource::Denials(self.subject.clone()), self.address.ip(), call_name) {
            tracing::warn!(call = call_name, subject = self.subject, client = %self.address, reason, "permission denied");
        }
    }

    /// Succeeds if the caller has one of `roles`. Otherwise logs the refusal of `call_name`.
    pub fn require_any_role(&self, roles: &[Role], call_name: &str) -> Result<(), PermissionDenied> {
        if roles.iter().any(|role| self.roles.contains(role)) {
            return Ok(());
        }
        let units: Vec<_> = roles.iter().map(|role| role.get_organizational_unit()).collect();
        let reason = format!(
            "{call_name} needs a certificate with OU={}, but the caller's subject is {:?}",
            units.join(" or OU="),
            self.subject.as_deref().unwrap_or_default()
        );
        self.log_denial(call_name, &reason);
        Err(PermissionDenied(reason))
    }

    /// For the certificate of a server that this process has connected to.
    pub(crate) fn require_server_role(&self, role: Role) -> Result<(), PermissionDenied> {
        self.roles.contains(&role).then_some(()).ok_or_else(|| {
            PermissionDenied(format!(
                "the server needs a certificate with OU={}, but its subject is {:?}",
                role.get_organizational_unit(),
                self.subject.as_deref().unwrap_or_default()
            ))
        })
    }

    /// [`Self::log_operator_call`] for a call that one command repeats many times, at the rate of warnings.
    pub fn log_repeated_operator_call(&self, call_name: &str) {
        if is_warning_due(WarningSource::OperatorCalls(self.subject.clone()), self.address.ip(), call_name) {
            self.log_operator_call(call_name);
        }
    }

    /// Logs `call` before it runs, so that a call that crashes the process is attributed too.
    pub fn log_operator_call(&self, call: &str) {
        tracing::info!(call, subject = self.subject, client = %self.address, "operator call");
    }
}

#[cfg(test)]
mod tests {
    use x509_parser::prelude::FromDer;

    use super::*;

    #[test]
    fn ambiguous_or_malformed_values_are_undecodable() {
        for (tag, bytes, expected) in [
            (Tag::TeletexString, &b"a_b"[..], Some("a_b")),
            (Tag::TeletexString, b"Z\xfcrich", None),
            (Tag::TeletexString, "Z\u{fc}rich".as_bytes(), None),
            (Tag::BmpString, b"\0Z\0\xfc", Some("Z\u{fc}")),
            (Tag::BmpString, b"\0Za", None),
            (Tag::Utf8String, b"\xff", None),
            (Tag::OctetString, b"a", None),
        ] {
            // A sequence of the OID of CN and the value.
            let length = bytes.len() as u8;
            let der = [&[0x30, length + 7, 6, 3, 0x55, 4, 3, tag.0 as u8, length], bytes].concat();
            let (_, attribute) = AttributeTypeAndValue::from_der(&der).unwrap();
            assert_eq!(decode_attribute(&attribute).as_deref(), expected, "{tag:?} {bytes:?}");
        }
    }
}
