//! A client's socket, with the state that the calls on it share.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::OwnedSemaphorePermit,
};
use tonic::transport::server::Connected;

use crate::budget::{Budget, Pool};

#[derive(Clone)]
pub(crate) struct ConnectionInfo {
    /// The name under which `xalog branches` shows the caller.
    pub client: Arc<str>,
    /// For the responses of unary calls. Each `Multiplex` stream has its own.
    pub reply_budget: Arc<Budget>,
    /// Increases while the client sends anything, answers to pings included.
    pub socket_read_count: Arc<AtomicU64>,
}

impl ConnectionInfo {
    pub fn from_extensions(extensions: &tonic::Extensions) -> Self {
        extensions.get::<Self>().expect("every call arrives on a Connection").clone()
    }
}

pub(crate) struct Connection<Info = ConnectionInfo> {
    pub socket: TcpStream,
    pub info: Info,
    pub read_count: Arc<AtomicU64>,
    pub _permit: OwnedSemaphorePermit,
    /// Counts the connection for its request thread.
    pub _thread_counter: Option<Arc<()>>,
}

impl Connection {
    /// Ties the socket to the calling thread's event loop.
    pub fn new(
        socket: std::net::TcpStream,
        permit: OwnedSemaphorePermit,
        thread_counter: Arc<()>,
        reply_pool: &Arc<Pool>,
    ) -> io::Result<Self> {
        let info = ConnectionInfo {
            client: socket.peer_addr()?.to_string().into(),
            reply_budget: Budget::new(reply_pool),
            socket_read_count: Arc::default(),
        };
        Ok(Self {
            socket: TcpStream::from_std(socket)?,
            read_count: info.socket_read_count.clone(),
            info,
            _permit: permit,
            _thread_counter: Some(thread_counter),
        })
    }
}

impl Connected for Connection {
    type ConnectInfo = ConnectionInfo;

    fn connect_info(&self) -> ConnectionInfo {
        self.info.clone()
    }
}

impl<Info: Unpin> AsyncRead for Connection<Info> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if result.is_ready() {
            self.read_count.fetch_add(1, Relaxed);
        }
        result
    }
}

impl<Info: Unpin> AsyncWrite for Connection<Info> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
