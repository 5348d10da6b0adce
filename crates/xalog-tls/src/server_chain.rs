//! The certificates that a server presents.

use std::sync::Arc;

use tokio_rustls::rustls::{
    pki_types::{CertificateDer, UnixTime},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use x509_parser::{certificate::Validity, parse_x509_certificate, time::ASN1Time};

use crate::authorities::{Authorities, Side};

/// Omits the authorities that are not valid now. No valid path has one, but the Python client checks the dates of all.
pub(crate) struct ServerChain {
    pub key: CertifiedKey,
    pub authorities: Arc<Authorities>,
}

impl std::fmt::Debug for ServerChain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ServerChain").finish_non_exhaustive()
    }
}

fn filter_authorities(
    chain: &[CertificateDer<'static>],
    is_kept: impl Fn(&Validity) -> bool,
) -> Vec<CertificateDer<'static>> {
    let authorities = chain[1..].iter().filter(|authority| {
        parse_x509_certificate(authority).is_ok_and(|(_, parsed)| is_kept(parsed.validity()))
    });
    chain[..1].iter().chain(authorities).cloned().collect()
}

impl ResolvesServerCert for ServerChain {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (mut key, now) = (self.key.clone(), ASN1Time::now());
        key.cert = filter_authorities(&key.cert, |validity| validity.not_after >= now);
        let valid_chain = filter_authorities(&key.cert, |validity| validity.not_before <= now);
        // A slow clock shows a needed intermediate as not yet valid, so the chain must be complete without it.
        if valid_chain.len() < key.cert.len()
            && self.authorities.accepts_chain(Side::Server, &valid_chain, UnixTime::now())
        {
            key.cert = valid_chain;
        }
        Some(Arc::new(key))
    }
}
