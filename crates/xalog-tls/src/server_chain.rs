//! The certificates that a server presents.

use std::sync::Arc;

use tokio_rustls::rustls::{
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use x509_parser::{parse_x509_certificate, time::ASN1Time};

/// Omits the authorities that have expired. No valid path has one, but the Python client checks the dates of all.
#[derive(Debug)]
pub(crate) struct ServerChain(pub CertifiedKey);

impl ResolvesServerCert for ServerChain {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (mut key, now) = (self.0.clone(), ASN1Time::now());
        let authorities = key.cert.split_off(1).into_iter();
        key.cert.extend(authorities.filter(|authority| {
            parse_x509_certificate(authority).is_ok_and(|(_, parsed)| parsed.validity().not_after >= now)
        }));
        Some(Arc::new(key))
    }
}
