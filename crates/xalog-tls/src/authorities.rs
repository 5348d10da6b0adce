//! Verifies a chain outside a handshake.

use std::sync::Arc;

use tokio_rustls::rustls::{
    RootCertStore,
    client::verify_server_cert_signed_by_trust_anchor,
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, UnixTime},
    server::{ParsedCertificate, danger::ClientCertVerifier},
};

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Client,
    Server,
}

/// The contents of one version of the CA file.
pub(crate) struct Authorities {
    pub roots: Arc<RootCertStore>,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl Authorities {
    /// Whether `side` may present `chain` at `time`, whatever its names.
    pub fn accepts_chain(&self, side: Side, chain: &[CertificateDer<'_>], time: UnixTime) -> bool {
        match side {
            Side::Client => self.client_verifier.verify_client_cert(&chain[0], &chain[1..], time).is_ok(),
            Side::Server => ParsedCertificate::try_from(&chain[0]).is_ok_and(|certificate| {
                let (roots, algorithms) = (&self.roots, self.algorithms.all);
                verify_server_cert_signed_by_trust_anchor(&certificate, roots, &chain[1..], time, algorithms)
                    .is_ok()
            }),
        }
    }

    pub fn includes_all_of(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || other.roots.roots.iter().all(|root| self.roots.roots.contains(root))
    }
}
