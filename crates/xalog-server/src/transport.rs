//! Accepts connections, and serves HTTP/2 on each.
//!
//! tonic's server would spawn a connection's tasks on one runtime for good. Here they are a [`TaskGroup`], which
//! [`crate::balancer`] moves between the request threads.

use std::{convert::Infallible, io, num::NonZeroUsize, pin::pin, sync::Arc, time::Duration};

use axum::http::{HeaderMap, Request};
use hyper::{body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::rt::TokioIo;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tonic::{Status, TimeoutExpired, body::Body};
use tower::Service;
use xalog_platform::task_group::TaskGroup;

use crate::{
    acceptor::Acceptor,
    authorization::AuthorizedRoutes,
    balancer::Balancer,
    connection::{Connection, ConnectionInfo},
    listener::BoundedListener,
    request_threads::{start_request_threads, stop_after_tasks},
    tuning::{
        CONNECTION_WINDOW_SIZE, GRPC_DESCRIPTOR_DIVISOR, KEEPALIVE_TIMEOUT, MAX_FRAME_SIZE, MAX_UNSENT_BYTES,
        MAX_UNSTARTED_CANCELLED_CALL_COUNT, PING_INTERVAL, STREAM_WINDOW_SIZE,
    },
};

#[derive(Clone)]
struct GroupExecutor(TaskGroup);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for GroupExecutor {
    fn execute(&self, future: F) {
        self.0.spawn(future);
    }
}

/// Returns `None` if the `grpc-timeout` header is missing or malformed.
fn parse_call_timeout(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get("grpc-timeout")?.to_str().ok()?;
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_hours(1),
        "M" => Duration::from_mins(1),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * count.parse().ok()?)
}

/// The call's deadline applies until the response starts.
async fn answer_call(
    mut routes: AuthorizedRoutes,
    info: ConnectionInfo,
    mut call: Request<Incoming>,
) -> Result<axum::http::Response<Body>, Infallible> {
    call.extensions_mut().insert(info);
    let (call_timeout, response) = (parse_call_timeout(call.headers()), routes.call(call.map(Body::new)));
    let Some(call_timeout) = call_timeout else { return response.await };
    let result = timeout(call_timeout, response).await;
    result.unwrap_or_else(|_| Ok(Status::cancelled(TimeoutExpired(()).to_string()).into_http()))
}

async fn serve_connection(connection: Connection, routes: AuthorizedRoutes, drain_token: CancellationToken) {
    let info = connection.info.clone();
    let mut builder = http2::Builder::new(GroupExecutor(info.tasks.clone()));
    builder
        .timer(info.ping_timer.clone())
        .initial_stream_window_size(STREAM_WINDOW_SIZE)
        .initial_connection_window_size(CONNECTION_WINDOW_SIZE)
        .max_frame_size(MAX_FRAME_SIZE)
        .max_concurrent_streams(None)
        .max_local_error_reset_streams(None)
        .max_pending_accept_reset_streams(MAX_UNSTARTED_CANCELLED_CALL_COUNT)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT);
    let service = service_fn(move |call| answer_call(routes.clone(), info.clone(), call));
    let mut server = pin!(builder.serve_connection(TokioIo::new(connection), service));
    let result = tokio::select! {
        biased;
        result = &mut server => result,
        () = drain_token.cancelled() => {
            server.as_mut().graceful_shutdown();
            server.await
        }
    };
    result.unwrap_or_else(|error| tracing::debug!(%error, "a connection failed"));
}

/// Starts the request threads, and returns their runtimes. The future accepts connections until `drain_token` is
/// cancelled, and waits for them to close. The threads then stop with the last of `commit_tasks`.
pub(crate) fn start_transport(
    routes: AuthorizedRoutes,
    listener: TcpListener,
    acceptor: Acceptor,
    thread_count: NonZeroUsize,
    commit_tasks: TaskGroup,
    drain_token: CancellationToken,
) -> io::Result<(Vec<Handle>, impl Future<Output = ()> + use<>)> {
    let stop_token = CancellationToken::new();
    let stop_guard = stop_token.clone().drop_guard();
    let balancer = Balancer::new(start_request_threads(thread_count, &stop_token)?);
    let runtimes = Vec::from_iter(balancer.threads.iter().map(|thread| thread.runtime.clone()));
    let transport = Transport { routes, acceptor, balancer, drain_token, connections: TaskTracker::new() };
    Ok((runtimes, async move {
        Arc::new(transport).run(listener, commit_tasks.clone()).await;
        // Those end when the engine closes, which follows this future.
        tokio::spawn(stop_after_tasks(commit_tasks, stop_guard));
    }))
}

struct Transport {
    routes: AuthorizedRoutes,
    acceptor: Acceptor,
    balancer: Balancer,
    drain_token: CancellationToken,
    connections: TaskTracker,
}

fn configure_socket(socket: TcpStream) -> io::Result<std::net::TcpStream> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.into_std()
}

impl Transport {
    async fn run(self: Arc<Self>, listener: TcpListener, commit_tasks: TaskGroup) {
        let serve = async {
            self.drain_token.run_until_cancelled(self.accept_connections(listener)).await;
            self.connections.close();
            self.connections.wait().await;
        };
        tokio::select! {
            () = serve => {}
            never = self.balancer.run(commit_tasks, |time| self.acceptor.member.record_starvation(time)) => match never {},
        }
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) {
        let mut listener = BoundedListener::new(listener, GRPC_DESCRIPTOR_DIVISOR);
        loop {
            let (socket, _, permit) = listener.accept_socket().await;
            let socket = match configure_socket(socket) {
                Ok(socket) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    continue;
                }
            };
            let (transport, tasks) = (self.clone(), self.balancer.create_group());
            let handshake = self.acceptor.clone().accept_connection(socket, permit, tasks.clone());
            tasks.spawn(self.connections.track_future(async move {
                // The acceptor logs the connections that it rejects.
                if let Some(Ok(Some(connection))) = transport.drain_token.run_until_cancelled(handshake).await
                {
                    transport.balancer.add_connection(connection.info.tasks.clone());
                    serve_connection(
                        connection,
                        transport.routes.clone(),
                        transport.drain_token.child_token(),
                    )
                    .await;
                }
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use socket2::{Domain, Socket, Type};

    use super::*;

    /// The node observes a feed consumer's progress only through its writes.
    #[tokio::test]
    async fn a_full_socket_becomes_writable_after_its_client_has_read_a_few_chunks() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        client.set_recv_buffer_size(64 << 10).unwrap();
        client.connect(&listener.local_addr().unwrap().into()).unwrap();
        let mut socket = configure_socket(listener.accept().await.unwrap().0).unwrap();
        let written_bytes: usize = std::iter::from_fn(|| socket.write(&[0; 16 << 10]).ok()).sum();
        client.read_exact(&mut vec![0; written_bytes.min(512 << 10)]).unwrap();
        let socket = TcpStream::from_std(socket).unwrap();
        let result = timeout(Duration::from_secs(60), socket.writable()).await;
        assert!(result.is_ok(), "the socket has taken {written_bytes} bytes, and takes no more");
    }
}
