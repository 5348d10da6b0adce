//! Opens gRPC channels over TCP or mutual TLS.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, Service, service_fn};
use xalog_tls::{Socket, TlsContext, connect_handshake};

use crate::{
    ClientError, ClientOptions, HostCache,
    tuning::{MAX_FRAME_SIZE, RECEIVE_WINDOW_SIZE},
};

type Stream = TokioIo<Box<dyn Socket>>;

/// The address, the HTTP/2 settings and the credentials for channels to one server.
#[derive(Clone, Debug)]
pub struct Transport {
    endpoint: Endpoint,
    tls: Option<TlsContext>,
    hosts: HostCache,
    connect_timeout: Duration,
}

impl Transport {
    pub fn with_max_frame_size(self, size: u32) -> Self {
        Self { endpoint: self.endpoint.max_frame_size(size), ..self }
    }

    /// By default, only the channels of this transport share their name lookups.
    pub fn with_host_cache(self, hosts: HostCache) -> Self {
        Self { hosts, ..self }
    }

    pub async fn connect(&self) -> Result<Channel, tonic::transport::Error> {
        self.endpoint.connect_with_connector(self.create_connector()).await
    }

    /// The channel connects at its first call, and again after a failure.
    pub fn connect_lazy(&self) -> Channel {
        self.endpoint.connect_with_connector_lazy(self.create_connector())
    }

    fn create_connector(
        &self,
    ) -> impl Service<
        Uri,
        Response = Stream,
        Error = BoxError,
        Future = BoxFuture<'static, Result<Stream, BoxError>>,
    > + use<> {
        let transport = self.clone();
        service_fn(move |uri: Uri| {
            let Self { tls, hosts, connect_timeout, .. } = transport.clone();
            async move {
                let address = uri.authority().expect("build_transport sets the authority").as_str();
                hosts.wait_for_first_lookup(address).await;
                let connect = async {
                    let socket = hosts.connect_socket(address, connect_timeout).await?;
                    connect_handshake(socket, address, tls.as_ref()).await
                };
                let socket = timeout(connect_timeout, connect).await.map_err(std::io::Error::from)?;
                Ok(TokioIo::new(socket?))
            }
            .boxed()
        })
    }
}

impl ClientOptions {
    /// Returns `tls_context` if it is set, and otherwise parses `tls`.
    pub fn build_tls_context(&self) -> Result<Option<TlsContext>, ClientError> {
        let context = self.tls_context.clone().map(Ok).or_else(|| self.tls.as_ref().map(TlsContext::new));
        context.transpose().map_err(|error| ClientError::InvalidArgument(error.to_string()))
    }

    /// The gRPC transport to `endpoint` (`HOST:PORT`), also for the node's other services.
    pub fn build_transport(&self, endpoint: &str) -> Result<Transport, ClientError> {
        let build_uri = |scheme| {
            let uri = Uri::builder().scheme(scheme).authority(endpoint).path_and_query("/").build().ok();
            uri.filter(|uri| uri.port().is_some() && uri.host().is_some_and(|host| !host.is_empty()))
                .ok_or_else(|| {
                    ClientError::InvalidArgument(format!(
                        "endpoint {endpoint:?} does not have the form HOST:PORT"
                    ))
                })
        };
        let tls = self.build_tls_context()?;
        // For an endpoint with the scheme https, Tonic would add a TLS layer of its own.
        let endpoint = Endpoint::from(build_uri("http")?)
            .origin(build_uri(if tls.is_some() { "https" } else { "http" })?)
            .http2_keep_alive_interval(self.keepalive_interval)
            .keep_alive_timeout(self.keepalive_timeout)
            .max_frame_size(MAX_FRAME_SIZE)
            .initial_stream_window_size(RECEIVE_WINDOW_SIZE)
            .initial_connection_window_size(RECEIVE_WINDOW_SIZE);
        Ok(Transport { endpoint, tls, hosts: HostCache::default(), connect_timeout: self.connect_timeout })
    }
}
