//! Parsed credentials, which can be replaced while connections are being made.

use std::{fmt, io, net::IpAddr, path::PathBuf, sync::Arc};

use parking_lot::RwLock;
use tokio_rustls::rustls::{
    self, ClientConfig, RootCertStore, ServerConfig,
    client::verify_server_name,
    crypto::ring,
    pki_types::{
        CertificateDer, PrivateKeyDer, ServerName, UnixTime,
        pem::{self, PemObject},
    },
    server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
};
use x509_parser::{
    certificate::X509Certificate, extensions::GeneralName, parse_x509_certificate, time::ASN1Time,
};

use crate::{
    CertificateUsage, Role,
    authorities::{Authorities, Side},
    pem_sections::decode_pem,
    revocation::OpenConnections,
    server_chain::ServerChain,
};

const ALPN_HTTP2: &[u8] = b"h2";

/// The PEM contents for mutual TLS.
#[derive(Clone, PartialEq)]
pub struct TlsOptions {
    /// This side's certificate chain.
    pub certificate_pem: Vec<u8>,
    pub key_pem: Vec<u8>,
    /// The authorities that may sign the other side's certificate.
    pub ca_pem: Vec<u8>,
}

impl fmt::Debug for TlsOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsOptions").finish_non_exhaustive()
    }
}

/// `part` is `certificate`, `key` or `ca`, as in the names of the flags.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read --tls-{part} {path:?}: {error}")]
    Unreadable { part: &'static str, path: PathBuf, error: io::Error },
    #[error("invalid TLS {part}: {reason}")]
    Invalid { part: &'static str, reason: String },
}

fn create_invalid_error(part: &'static str, reason: impl ToString) -> TlsError {
    TlsError::Invalid { part, reason: reason.to_string() }
}

#[derive(Clone, Copy)]
pub struct TlsStatus {
    /// The earliest `notAfter` of this side's chain, in seconds of Unix time.
    pub certificate_expiry_time: i64,
    /// The same for the trusted authorities.
    pub ca_expiry_time: i64,
    /// The files are unusable now, so earlier credentials are in use.
    pub has_reload_failed: bool,
}

pub(crate) struct Credentials {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub status: TlsStatus,
    pub authorities: Arc<Authorities>,
    chain: Vec<CertificateDer<'static>>,
    /// Whether this side's own authorities accepted `chain` as a server's when it was parsed.
    is_trusted: bool,
}

/// Returns the certificates and their earliest expiry time.
fn parse_certificates(
    part: &'static str,
    pem: &[u8],
) -> Result<(Vec<CertificateDer<'static>>, i64), TlsError> {
    let (mut certificates, mut expiry_times) = (Vec::new(), Vec::new());
    let text = decode_pem(pem).map_err(|reason| create_invalid_error(part, reason))?;
    for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
        let certificate = certificate.map_err(|error| create_invalid_error(part, error))?;
        let parsed =
            parse_x509_certificate(&certificate).map_err(|error| create_invalid_error(part, error))?;
        expiry_times.push(parsed.1.validity().not_after.timestamp());
        certificates.push(certificate);
    }
    // Each section has two markers. The parser skips one with another label, such as TRUSTED CERTIFICATE.
    let section_count = text.matches("CERTIFICATE-----").count().div_ceil(2);
    if section_count > certificates.len() {
        let reason = format!(
            "only {} of its {section_count} certificates are between -----BEGIN CERTIFICATE----- and \
             -----END CERTIFICATE-----; `openssl x509` converts other forms",
            certificates.len()
        );
        return Err(create_invalid_error(part, reason));
    }
    match expiry_times.into_iter().min() {
        Some(expiry_time) => Ok((certificates, expiry_time)),
        None => Err(create_invalid_error(part, "expected PEM with -----BEGIN CERTIFICATE-----")),
    }
}

fn parse_key(pem: &[u8]) -> Result<PrivateKeyDer<'static>, TlsError> {
    let text = decode_pem(pem).map_err(|reason| create_invalid_error("key", reason))?;
    PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|error| match error {
        pem::Error::NoItemsFound => create_invalid_error(
            "key",
            "expected PEM with -----BEGIN PRIVATE KEY-----; `openssl pkey` converts an encrypted or DER key",
        ),
        error => create_invalid_error("key", error),
    })
}

fn convert_identity_error(error: rustls::Error) -> TlsError {
    match error {
        rustls::Error::InconsistentKeys(_) => {
            create_invalid_error("key", "it does not belong to the first certificate of the chain")
        }
        rustls::Error::InvalidCertificate(error) => create_invalid_error("certificate", error),
        error => create_invalid_error("key", error),
    }
}

/// The names that `certificate` lists. An arbitrary label stands for a wildcard.
fn list_server_names(certificate: &X509Certificate) -> Vec<ServerName<'static>> {
    let extension = certificate.subject_alternative_name().ok().flatten();
    let convert_name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => name.replace('*', "any-label").try_into().ok(),
        GeneralName::IPAddress(bytes) => {
            let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            address.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok().map(ServerName::from)
        }
        _ => None,
    };
    extension.iter().flat_map(|extension| &extension.value.general_names).filter_map(convert_name).collect()
}

impl Credentials {
    pub fn parse(options: &TlsOptions) -> Result<Self, TlsError> {
        let (chain, certificate_expiry_time) = parse_certificates("certificate", &options.certificate_pem)?;
        let key = parse_key(&options.key_pem)?;
        let (ca_certificates, ca_expiry_time) = parse_certificates("ca", &options.ca_pem)?;
        let mut authorities = RootCertStore::empty();
        for certificate in ca_certificates {
            authorities.add(certificate).map_err(|error| create_invalid_error("ca", error))?;
        }
        let roots = Arc::new(authorities);
        #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
        let provider = Arc::new(ring::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build();
        let authorities = Arc::new(Authorities {
            roots,
            client_verifier: verifier.map_err(|error| create_invalid_error("ca", error))?,
            algorithms: provider.signature_verification_algorithms,
        });
        let is_trusted = authorities.accepts_chain(Side::Server, &chain, UnixTime::now());

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_root_certificates(authorities.roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .map_err(convert_identity_error)?;
        client.alpn_protocols = vec![ALPN_HTTP2.into()];

        let certified_key = rustls::sign::CertifiedKey::from_der(chain.clone(), key, &provider)
            .map_err(convert_identity_error)?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_client_cert_verifier(authorities.client_verifier.clone())
            .with_cert_resolver(Arc::new(ServerChain(certified_key)));
        server.alpn_protocols = vec![ALPN_HTTP2.into()];
        // A resumed session skips verification, and so would outlive the client's certificate.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        let status = TlsStatus { certificate_expiry_time, ca_expiry_time, has_reload_failed: false };
        Ok(Self { client: client.into(), server: server.into(), status, authorities, chain, is_trusted })
    }

    fn parse_own_certificate(&self) -> X509Certificate<'_> {
        parse_x509_certificate(&self.chain[0]).expect("it has been parsed before").1
    }

    pub fn list_unmet_requirements(&self, usage: CertificateUsage) -> Vec<&'static str> {
        usage.list_unmet_requirements(&self.parse_own_certificate())
    }

    /// Refuses a new certificate that the other side would reject. Rustls checks only the other side's.
    pub fn check_replacement_of(&self, previous: &Self, usage: CertificateUsage) -> Result<(), TlsError> {
        if self.chain == previous.chain {
            return Ok(());
        }
        let (certificate, previous_certificate) =
            (self.parse_own_certificate(), previous.parse_own_certificate());
        let validity = certificate.validity();
        if !validity.is_valid() {
            let reason = format!("it is valid only from {} to {}", validity.not_before, validity.not_after);
            return Err(create_invalid_error("certificate", reason));
        }
        // Nobody accepts an expired certificate, so no replacement is worse.
        if previous_certificate.validity().not_after < ASN1Time::now() {
            return Ok(());
        }
        let create_loss_error = |lost_part: String| {
            let reason = format!(
                "unlike the previous one, it lacks {lost_part}; restart the process if that is intended"
            );
            Err(create_invalid_error("certificate", reason))
        };
        let previously_unmet = previous.list_unmet_requirements(usage);
        if let Some(requirement) =
            self.list_unmet_requirements(usage).into_iter().find(|each| !previously_unmet.contains(each))
        {
            return create_loss_error(requirement.into());
        }
        // A client's CA file need not have its own authority, and nobody checks its names.
        if usage == CertificateUsage::Client {
            return Ok(());
        }
        // Servers and clients may have separate authorities, and then neither certificate is trusted here.
        if previous.is_trusted && !self.is_trusted {
            let reason =
                "unlike the previous one, it is no server certificate of an authority in the CA file";
            return Err(create_invalid_error("certificate", reason));
        }
        if Role::Peer.is_granted_by(&previous_certificate) && !Role::Peer.is_granted_by(&certificate) {
            return create_loss_error(format!("OU={}", Role::Peer.get_organizational_unit()));
        }
        let parsed = ParsedCertificate::try_from(&self.chain[0]).map_err(convert_identity_error)?;
        let previous_parsed =
            ParsedCertificate::try_from(&previous.chain[0]).map_err(convert_identity_error)?;
        match list_server_names(&previous_certificate).iter().find(|name| {
            verify_server_name(&previous_parsed, name).is_ok() && verify_server_name(&parsed, name).is_err()
        }) {
            Some(name) => create_loss_error(format!("the subjectAltName {}", name.to_str())),
            None => Ok(()),
        }
    }
}

/// The credentials for both directions. Clones share them, and each handshake uses the latest.
#[derive(Clone)]
pub struct TlsContext {
    pub(crate) credentials: Arc<RwLock<Credentials>>,
    pub(crate) required_server_role: Option<Role>,
    /// `None` if the credentials never change.
    pub(crate) open_connections: Option<Arc<OpenConnections>>,
}

impl TlsContext {
    pub fn new(options: &TlsOptions) -> Result<Self, TlsError> {
        Ok(Self {
            credentials: Arc::new(RwLock::new(Credentials::parse(options)?)),
            required_server_role: None,
            open_connections: None,
        })
    }

    /// The same credentials, for connections only to servers whose certificate grants `role`.
    pub fn with_server_role(self, role: Role) -> Self {
        Self { required_server_role: Some(role), ..self }
    }

    /// Logs what the certificate lacks for `usage`. It may still serve some clients, so a process starts with it.
    pub fn warn_of_unmet_requirements(&self, usage: CertificateUsage) {
        for requirement in self.credentials.read().list_unmet_requirements(usage) {
            tracing::warn!("the TLS certificate lacks {requirement}");
        }
    }

    pub fn get_status(&self) -> TlsStatus {
        self.credentials.read().status
    }
}

impl fmt::Debug for TlsContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsContext").finish_non_exhaustive()
    }
}
