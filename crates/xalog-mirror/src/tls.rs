//! Mutual TLS for the connection of appends, with the rules that Tonic applies to the others.

use std::{error::Error, sync::Arc};

use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::{CryptoProvider, ring},
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::WebPkiClientVerifier,
    },
};
use xalog_client::TlsOptions;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[expect(deprecated, reason = "it is the provider of Tonic's `tls-ring`, which every other connection uses")]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_slice_iter(pem).collect::<std::result::Result<_, _>>()?)
}

fn parse_authorities(tls: &TlsOptions) -> Result<RootCertStore> {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(parse_certificates(&tls.ca_pem)?);
    Ok(authorities)
}

pub fn create_connector(tls: &TlsOptions) -> Result<TlsConnector> {
    let (chain, key) =
        (parse_certificates(&tls.certificate_pem)?, PrivateKeyDer::from_pem_slice(&tls.key_pem)?);
    let configuration = ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(parse_authorities(tls)?)
        .with_client_auth_cert(chain, key)?;
    Ok(Arc::new(configuration).into())
}

pub fn create_acceptor(tls: &TlsOptions) -> Result<TlsAcceptor> {
    let (chain, key) =
        (parse_certificates(&tls.certificate_pem)?, PrivateKeyDer::from_pem_slice(&tls.key_pem)?);
    let provider = create_provider();
    let verifier =
        WebPkiClientVerifier::builder_with_provider(parse_authorities(tls)?.into(), provider.clone());
    let configuration = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(chain, key)?;
    Ok(Arc::new(configuration).into())
}
