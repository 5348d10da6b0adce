//! A TCP stream whose events go to the runtime that reads it, also after its task has moved to another.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};

use crate::revocation::VerifiedConnection;

/// Only the task that reads it may wait to write, because a move forgets the registered wakers.
pub(crate) struct MovableStream {
    /// `None` after a failed move.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
    /// Its revocation fails every operation, and wakes the reader.
    pub verified_connection: Option<Arc<VerifiedConnection>>,
}

impl MovableStream {
    /// `stream` belongs to the current runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime_id: Handle::current().id(), verified_connection: None }
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.verified_connection.as_deref().map_or(Ok(()), VerifiedConnection::check_revocation)?;
        Ok(Pin::new(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let runtime_id = Handle::current().id();
        if std::mem::replace(&mut self.runtime_id, runtime_id) != runtime_id
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            // The task may already have registered for a write in this poll.
            context.waker().wake_by_ref();
        }
        let result = self.get_stream()?.poll_read(context, buffer);
        if let Some(connection) = self.verified_connection.as_ref().filter(|_| result.is_pending()) {
            connection.register_waker(context.waker());
            connection.check_revocation()?;
        }
        result
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
