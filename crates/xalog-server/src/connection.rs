//! A client's socket, with the state that the calls on it share.

use std::{
    io::{self, IoSlice},
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::OwnedSemaphorePermit,
    time::{Instant, Sleep, sleep_until},
};
use xalog_platform::task_group::TaskGroup;
use xalog_tls::{Caller, HANDSHAKE_TIMEOUT, Socket, warn_of_rejection};

use crate::replies::ReplyBudget;

/// Of HTTP/2, whose keepalive pings start only after it. No HTTP/1.1 request is shorter.
const PREFACE_LENGTH: usize = 24;

#[derive(Clone)]
pub(crate) struct ConnectionInfo {
    /// The name under which `xalog branches` shows the caller.
    pub client: Arc<str>,
    pub host: IpAddr,
    pub caller: Arc<Caller>,
    /// For the responses of unary calls. Each `Multiplex` stream has its own.
    pub reply_budget: Arc<ReplyBudget>,
    pub close_signal: Arc<CloseSignal>,
    /// Increases while the client sends anything, answers to pings included.
    pub socket_read_count: Arc<AtomicU64>,
    pub ping_timer: crate::ping_timer::PingTimer,
    /// They run on the thread that reads and writes the socket.
    pub tasks: TaskGroup,
}

impl ConnectionInfo {
    pub fn from_extensions(extensions: &tonic::Extensions) -> Self {
        extensions.get::<Self>().expect("every call arrives on a Connection").clone()
    }
}

/// Lets another task close a connection.
pub(crate) struct CloseSignal {
    client_address: SocketAddr,
    is_closed: AtomicBool,
    waker: AtomicWaker,
}

impl CloseSignal {
    pub fn new(client_address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { client_address, is_closed: AtomicBool::new(false), waker: AtomicWaker::new() })
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub fn close_connection(&self, reason: &str) {
        if !self.is_closed.swap(true, Relaxed) {
            tracing::warn!(client = %self.client_address, reason, "closing a connection");
            self.waker.wake();
        }
    }
}

/// Closes a connection that would otherwise hold its file descriptor forever without a request.
pub(crate) struct PrefaceTimer {
    client_address: SocketAddr,
    remaining_length: usize,
    sleep: Pin<Box<Sleep>>,
}

impl PrefaceTimer {
    pub fn new(client_address: SocketAddr, deadline: Instant) -> Self {
        Self { client_address, remaining_length: PREFACE_LENGTH, sleep: Box::pin(sleep_until(deadline)) }
    }
}

pub(crate) fn report_preface_timeout(client_address: SocketAddr) -> io::Error {
    warn_of_rejection(
        client_address,
        &format!("the client sent no complete preface within {HANDSHAKE_TIMEOUT:?}"),
    );
    io::ErrorKind::TimedOut.into()
}

pub(crate) struct Connection<Info = ConnectionInfo> {
    pub socket: Box<dyn Socket>,
    pub info: Info,
    pub read_count: Arc<AtomicU64>,
    /// `None` once the preface has arrived.
    pub preface_timer: Option<PrefaceTimer>,
    pub close_signal: Option<Arc<CloseSignal>>,
    /// Counts the connection for as long as it is open.
    pub _permit: OwnedSemaphorePermit,
}

impl<Info> Connection<Info> {
    /// Fails an operation that would wait, once the connection is to be closed.
    fn fail_if_closed<T>(&self, context: &Context<'_>, result: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if let Some(signal) = self.close_signal.as_ref().filter(|_| result.is_pending()) {
            signal.waker.register(context.waker());
            if signal.is_closed() {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            }
        }
        result
    }
}

impl<Info: Unpin> AsyncRead for Connection<Info> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if result.is_ready() {
            self.read_count.fetch_add(1, Relaxed);
            self.preface_timer.take_if(|timer| {
                timer.remaining_length =
                    timer.remaining_length.saturating_sub(buffer.filled().len() - previous_length);
                timer.remaining_length == 0
            });
        } else if let Some(timer) = &mut self.preface_timer
            && timer.sleep.as_mut().poll(context).is_ready()
        {
            return Poll::Ready(Err(report_preface_timeout(timer.client_address)));
        }
        self.fail_if_closed(context, result)
    }
}

impl<Info: Unpin> AsyncWrite for Connection<Info> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.fail_if_closed(context, result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.fail_if_closed(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_flush(context);
        self.fail_if_closed(context, result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_shutdown(context);
        self.fail_if_closed(context, result)
    }
}
