//! Opens gRPC channels over TCP or mutual TLS.

use futures::{FutureExt, future::BoxFuture};
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, Service, ServiceExt, service_fn};
use xalog_tls::{Socket, TlsContext, connect_handshake};

use crate::{
    ClientError, ClientOptions,
    tuning::{MAX_FRAME_SIZE, RECEIVE_WINDOW_SIZE},
};

type Stream = TokioIo<Box<dyn Socket>>;

/// The address, the HTTP/2 settings and the credentials for channels to one server.
#[derive(Clone, Debug)]
pub struct Transport {
    endpoint: Endpoint,
    tls: Option<TlsContext>,
}

impl Transport {
    pub fn with_max_frame_size(self, size: u32) -> Self {
        Self { endpoint: self.endpoint.max_frame_size(size), ..self }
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
        let tls = self.tls.clone();
        let mut tcp_connector = HttpConnector::new();
        tcp_connector.set_nodelay(true);
        // It divides the timeout among the addresses of the host.
        tcp_connector.set_connect_timeout(self.endpoint.get_connect_timeout());
        service_fn(move |uri: Uri| {
            let (tls, tcp_connector) = (tls.clone(), tcp_connector.clone());
            async move {
                let address = uri.authority().expect("build_transport sets the authority").to_string();
                let socket = tcp_connector.oneshot(uri).await?.into_inner();
                Ok(TokioIo::new(connect_handshake(socket, &address, tls.as_ref()).await?))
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
            .connect_timeout(self.connect_timeout)
            .http2_keep_alive_interval(self.keepalive_interval)
            .keep_alive_timeout(self.keepalive_timeout)
            .max_frame_size(MAX_FRAME_SIZE)
            .initial_stream_window_size(RECEIVE_WINDOW_SIZE)
            .initial_connection_window_size(RECEIVE_WINDOW_SIZE);
        Ok(Transport { endpoint, tls })
    }
}
