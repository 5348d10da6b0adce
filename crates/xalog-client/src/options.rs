use std::{fmt, sync::Arc, time::Duration};

use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Uri};
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};

use crate::{ClientError, error::describe_status};

/// HTTP/2 receive window: responses that the node may send before this client reads them.
const RECEIVE_WINDOW_SIZE: u32 = 8 << 20;
/// A node makes one system call for each frame, and the default is 16 KiB.
const MAX_FRAME_SIZE: u32 = 256 << 10;

/// The PEM contents for mutual TLS.
#[derive(Clone)]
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

/// Takes part in the handshake of every stream, the first and each reconnection.
pub trait HandshakeHook: fmt::Debug + Send + Sync {
    /// Called before the request is sent, for example to present a point that another client saw.
    fn adjust_request(&self, request: &mut GetStoreInfoRequest);
    /// Called when the node has accepted the handshake.
    fn report_connection(&self);
}

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Any other store is refused with `STALE_STORE`. Unset, the first store that answers is pinned.
    pub expected_store_id: Option<Vec<u8>>,
    /// A point that the node reported earlier. A node whose history lacks it marks itself stale.
    pub known_point: Option<HistoryPoint>,
    /// A node that lacks this client's point refuses only this client. Not for a transaction manager.
    pub skip_stale_mark: bool,
    /// Runs from the call to the response. A request's own `lock_timeout_ms` is added to it.
    pub request_timeout: Duration,
    /// Limits the TCP connection and the TLS handshake, and the wait of requests for a group's leader.
    pub connect_timeout: Duration,
    /// A connection that has been silent for this long is probed with an HTTP/2 ping.
    pub keepalive_interval: Duration,
    /// A node that does not answer the ping within this time counts as down.
    pub keepalive_timeout: Duration,
    /// Upper bound of the exponential backoff between connection attempts.
    pub max_reconnect_backoff: Duration,
    /// While the node is down, requests wait for a connection until their deadline instead of
    /// failing at once.
    pub wait_for_ready: bool,
    /// Maintains [`crate::Client::is_unresponsive`] for a node without peers too. Off by default because it
    /// costs a timer and probes. Turn it on where waiting for one node holds locks on others, which cut a
    /// coordinator's rate to a thirtieth; see `journal/storm.md`.
    pub detects_failures: bool,
    pub tls: Option<TlsOptions>,
    pub handshake_hook: Option<Arc<dyn HandshakeHook>>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            expected_store_id: None,
            known_point: None,
            skip_stale_mark: false,
            request_timeout: Duration::from_secs(30),
            connect_timeout: Duration::from_secs(3),
            keepalive_interval: Duration::from_secs(1),
            keepalive_timeout: Duration::from_secs(5),
            max_reconnect_backoff: Duration::from_millis(100),
            wait_for_ready: false,
            detects_failures: false,
            tls: None,
            handshake_hook: None,
        }
    }
}

impl ClientOptions {
    /// The gRPC transport to `endpoint` (`HOST:PORT`), also for the node's other services.
    pub fn build_transport(&self, endpoint: &str) -> Result<Endpoint, ClientError> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let uri = Uri::builder()
            .scheme(scheme)
            .authority(endpoint)
            .path_and_query("/")
            .build()
            .ok()
            .filter(|uri| uri.port().is_some() && uri.host().is_some_and(|host| !host.is_empty()))
            .ok_or_else(|| {
                ClientError::InvalidArgument(format!(
                    "endpoint {endpoint:?} does not have the form HOST:PORT"
                ))
            })?;
        let server_name = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let transport = Endpoint::from(uri)
            .connect_timeout(self.connect_timeout)
            .tcp_nodelay(true)
            .http2_keep_alive_interval(self.keepalive_interval)
            .keep_alive_timeout(self.keepalive_timeout)
            .max_frame_size(MAX_FRAME_SIZE)
            .initial_stream_window_size(RECEIVE_WINDOW_SIZE)
            .initial_connection_window_size(RECEIVE_WINDOW_SIZE);
        let Some(tls) = &self.tls else { return Ok(transport) };
        let configuration = ClientTlsConfig::new()
            .domain_name(server_name)
            .timeout(self.connect_timeout)
            .identity(Identity::from_pem(&tls.certificate_pem, &tls.key_pem))
            .ca_certificate(Certificate::from_pem(&tls.ca_pem));
        transport.tls_config(configuration).map_err(|error| {
            let cause = describe_status(&tonic::Status::from_error(error.into()));
            ClientError::InvalidArgument(format!("invalid TLS certificate, key or CA: {cause}"))
        })
    }
}
