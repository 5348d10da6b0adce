//! Both sides of the handshake, and the causes of its failures.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        self, AlertDescription, CertificateError,
        pki_types::{CertificateDer, ServerName, UnixTime},
    },
};
use x509_parser::time::ASN1Time;

use crate::{
    Caller, TlsContext,
    authorities::{Authorities, Side},
    movable_stream::MovableStream,
    revocation::VerifiedConnection,
    warn_of_rejection,
};

/// A server closes a connection that has not sent its handshake and its preface within this time.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a rejected client has for reading the alert.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A TCP or TLS stream.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

fn format_time(time: &UnixTime) -> String {
    let seconds = time.as_secs();
    ASN1Time::from_timestamp(seconds as i64).map_or_else(|_| seconds.to_string(), |time| time.to_string())
}

/// `local` and `remote` are "client" and "server", in either order.
fn describe_failure(error: &io::Error, local: &str, remote: &str) -> String {
    use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage, NoCertificatesPresented};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(InvalidCertificate(error)) => {
            let cause = match error {
                // An authority with the name of a trusted one, but another key, gives a bad signature.
                CertificateError::UnknownIssuer | CertificateError::BadSignature => {
                    format!("no authority in the {local}'s CA file has signed it")
                }
                CertificateError::ExpiredContext { not_after, .. } => {
                    format!("it expired on {}", format_time(not_after))
                }
                CertificateError::NotValidYetContext { not_before, .. } => {
                    format!("it is not valid before {}", format_time(not_before))
                }
                error => error.to_string(),
            };
            format!("the {remote}'s certificate is invalid: {cause}")
        }
        Some(AlertReceived(alert)) => {
            let cause = match alert {
                AlertDescription::UnknownCA | AlertDescription::DecryptError => {
                    format!("no authority in the {remote}'s CA file has signed it")
                }
                AlertDescription::CertificateExpired => "it has expired or is not valid yet".into(),
                AlertDescription::UnsupportedCertificate => {
                    format!("its extended key usage does not allow {local} authentication")
                }
                AlertDescription::BadCertificate if local == "server" => {
                    "it does not name the host that the client connected to, or is malformed".into()
                }
                AlertDescription::BadCertificate | AlertDescription::CertificateUnknown => {
                    format!("alert {alert:?}; the {remote}'s log has the cause")
                }
                _ => return format!("the {remote} ended the TLS handshake with the alert {alert:?}"),
            };
            format!("the {remote} rejected the {local}'s certificate: {cause}")
        }
        Some(NoCertificatesPresented) => format!("the {remote} sent no certificate"),
        Some(InvalidMessage(_)) => format!("the {remote} does not use TLS, which the {local} requires"),
        None if error.kind() == io::ErrorKind::UnexpectedEof => {
            format!(
                "the {remote} closed the connection during the TLS handshake, and may have rejected the {local}'s certificate"
            )
        }
        _ => format!("the TLS handshake failed: {error}"),
    }
}

/// Subjects a connection to the removal of its authority. `authorities` are those that have accepted `chain`.
fn register_connection(
    context: &TlsContext,
    address: SocketAddr,
    remote_side: Side,
    chain: &[CertificateDer<'static>],
    authorities: Arc<Authorities>,
) -> Option<Arc<VerifiedConnection>> {
    let connections = context.open_connections.as_ref()?;
    let connection = VerifiedConnection::new(address, remote_side, chain, authorities);
    connections.add_connection(&connection);
    Some(connection)
}

/// The client's side. The server's certificate must name the host of `address`, which is `HOST:PORT`.
pub async fn connect_handshake(
    socket: TcpStream,
    address: &str,
    context: Option<&TlsContext>,
) -> io::Result<Box<dyn Socket>> {
    let (peer_address, socket) = (socket.peer_addr(), MovableStream::new(socket));
    let Some(context) = context else { return Ok(Box::new(socket)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host.trim_matches(['[', ']']));
    let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let (connector, authorities) = {
        let credentials = context.credentials.read();
        (TlsConnector::from(credentials.client.clone()), credentials.authorities.clone())
    };
    let convert_error = |error| io::Error::other(describe_failure(&error, "client", "server"));
    let mut stream = connector.connect(server_name, socket).await.map_err(convert_error)?;
    // In TLS 1.3 the server verifies the client after the client's handshake has ended. HTTP/2 would lose
    // the alert of a rejection, so wait here for the server's preface, which it sends unprompted.
    stream.fill_buf().await.map_err(convert_error)?;
    let (peer_address, (socket, session)) = (peer_address?, stream.get_mut());
    let chain = session.peer_certificates().expect("a verified server has a certificate");
    socket.verified_connection = register_connection(context, peer_address, Side::Server, chain, authorities);
    if let Some(role) = context.required_server_role {
        let server = Caller::from_certificate(peer_address, &chain[0]).map_err(io::Error::other)?;
        server.require_server_role(role).map_err(io::Error::other)?;
    }
    Ok(Box::new(stream))
}

/// Closing a socket with unread input resets the connection, which may discard what the client has yet to read.
async fn close_gracefully(mut socket: MovableStream) {
    let _ = socket.shutdown().await;
    let _ = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
}

/// The server's side. Logs the cause of a rejection. The caller applies [`HANDSHAKE_TIMEOUT`].
pub async fn accept_handshake(
    socket: TcpStream,
    context: Option<&TlsContext>,
) -> io::Result<(Box<dyn Socket>, Arc<Caller>)> {
    let (address, socket) = (socket.peer_addr()?, MovableStream::new(socket));
    let Some(context) = context else {
        return Ok((Box::new(socket), Caller::without_certificate(address).into()));
    };
    let (acceptor, authorities) = {
        let credentials = context.credentials.read();
        (TlsAcceptor::from(credentials.server.clone()), credentials.authorities.clone())
    };
    match acceptor.accept(socket).into_fallible().await {
        Ok(mut stream) => {
            let (socket, session) = stream.get_mut();
            let chain = session.peer_certificates().expect("the verifier requires a certificate");
            socket.verified_connection =
                register_connection(context, address, Side::Client, chain, authorities);
            let caller = Caller::from_certificate(address, &chain[0]).map_err(|error| {
                warn_of_rejection(address, &format!("the client's certificate is malformed: {error}"));
                io::Error::other(error)
            })?;
            Ok((Box::new(stream), caller.into()))
        }
        // A client abandons its probes of the other members once it has found a leader.
        Err((error, _))
            if matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe) =>
        {
            Err(error)
        }
        Err((error, socket)) => {
            warn_of_rejection(address, &describe_failure(&error, "server", "client"));
            close_gracefully(socket).await;
            Err(error)
        }
    }
}
