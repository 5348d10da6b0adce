//! What a process's own certificate needs for each use that the process makes of it.

use x509_parser::{certificate::X509Certificate, oid_registry::OID_SIG_ED25519};

use crate::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateUsage {
    Client,
    /// With the peer role it is also a client of its peers, which it can gain without a restart.
    Server,
}

impl CertificateUsage {
    /// Returns the requirements of this usage that `certificate` does not meet. Each continues "it lacks".
    pub(crate) fn list_unmet_requirements(self, certificate: &X509Certificate) -> Vec<&'static str> {
        let is_server = self == Self::Server;
        let is_client = !is_server || Role::Peer.is_granted_by(certificate);
        // A certificate without one of these extensions has every usage.
        let extended_usage = certificate.extended_key_usage().ok().flatten();
        let key_usage = certificate.key_usage().ok().flatten();
        let requirements = [
            (
                is_client && extended_usage.as_ref().is_some_and(|usage| !usage.value.client_auth),
                "the extended key usage clientAuth",
            ),
            (
                is_server && extended_usage.is_some_and(|usage| !usage.value.server_auth),
                "the extended key usage serverAuth",
            ),
            // Rustls accepts the next two, and BoringSSL does not.
            (
                is_server && certificate.public_key().algorithm.algorithm == OID_SIG_ED25519,
                "an RSA or ECDSA key, which Java and Python clients need",
            ),
            (
                is_server && key_usage.is_some_and(|usage| !usage.value.digital_signature()),
                "the key usage digitalSignature, which Java and Python clients need",
            ),
        ];
        requirements.into_iter().filter_map(|(is_unmet, text)| is_unmet.then_some(text)).collect()
    }
}
