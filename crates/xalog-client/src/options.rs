use std::{fmt, sync::Arc, time::Duration};

use xalog_fleet::FleetEndpoint;
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};
use xalog_tls::{TlsContext, TlsOptions};

use crate::ConfirmationMode;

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
    /// Set by [`Self::with_fleet_endpoint`].
    pub fleet_endpoint: Option<FleetEndpoint>,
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
    pub follower_confirmation: ConfirmationMode,
    pub tls: Option<TlsOptions>,
    /// Replaces `tls` with credentials that can change, from [`xalog_tls::TlsFiles::start_reloading`].
    pub tls_context: Option<TlsContext>,
    pub handshake_hook: Option<Arc<dyn HandshakeHook>>,
    /// Operators see this process as `PID@HOST/APPLICATION`, truncated to 120 bytes. By default it is the program's name.
    pub application_name: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            expected_store_id: None,
            fleet_endpoint: None,
            known_point: None,
            skip_stale_mark: false,
            request_timeout: Duration::from_secs(30),
            connect_timeout: Duration::from_secs(3),
            keepalive_interval: Duration::from_secs(1),
            keepalive_timeout: Duration::from_secs(5),
            max_reconnect_backoff: Duration::from_millis(100),
            wait_for_ready: false,
            detects_failures: false,
            follower_confirmation: ConfirmationMode::default(),
            tls: None,
            tls_context: None,
            handshake_hook: None,
            application_name: None,
        }
    }
}

impl ClientOptions {
    /// Refuses any other store. A client of [`FleetEndpoint::get_endpoint`] also follows the file's addresses, whereas
    /// one of a single member stays with that.
    pub fn with_fleet_endpoint(self, endpoint: &FleetEndpoint) -> Self {
        Self {
            expected_store_id: Some(endpoint.get_store().id.into()),
            fleet_endpoint: Some(endpoint.clone()),
            ..self
        }
    }

    /// The addresses that a fleet file has now in place of those of `endpoint`.
    pub(crate) fn find_fleet_addresses(&self, endpoint: &str) -> Option<Vec<String>> {
        let fleet_endpoint = self.fleet_endpoint.as_ref().filter(|own| own.get_endpoint() == endpoint)?;
        Some(fleet_endpoint.refresh().get_store().addresses.clone())
    }
}
