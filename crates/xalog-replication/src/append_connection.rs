//! The connection that carries a leader's appends: length-prefixed frames over TCP or TLS, on the port
//! of the follower's gRPC service.
//!
//! An HTTP/2 connection belongs to one task, so every batch would have to wake its thread. Here the
//! thread that writes the log also writes to the socket. See `journal/mirror.md`.
//!
//! A group's heartbeats and votes use such connections too, because their first byte selects a thread.

use std::{
    io, net,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, Waker},
};

use bytes::{BufMut, BytesMut};
use futures::{
    FutureExt, SinkExt, StreamExt,
    future::{BoxFuture, ready},
    stream::{self, BoxStream, FuturesUnordered},
};
use parking_lot::Mutex;
use prost::Message;
use rustix::net::sockopt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Runtime,
    time::timeout,
};
use tokio_util::codec::{Decoder, Encoder, Framed, LengthDelimitedCodec};
use xalog_client::ClientOptions;
use xalog_tls::{Caller, HANDSHAKE_TIMEOUT, Role, Socket, TlsContext, accept_handshake, connect_handshake};

use crate::{
    error::{ReplicationError, Result},
    grpc::{
        ELECTION_RUNTIME, Frame, HOST_CACHE, LOG_RUNTIME, MAX_CONTROL_SIZE, MAX_MESSAGE_SIZE, decode_call,
        decode_reply, encode_call, encode_reply,
    },
    protocol::{Call, CallSender, Peer, Reply},
    tuning::{APPEND_BUFFER_SIZE, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT},
};

#[derive(Clone, Copy, Debug)]
pub enum ConnectionKind {
    Appends,
    Election,
}

impl ConnectionKind {
    /// The leader sends it before any TLS handshake, and the follower after it. Neither HTTP/2 nor TLS starts
    /// with its first byte.
    fn get_preface(self) -> &'static [u8; 16] {
        match self {
            Self::Appends => b"xalog appends 1\n",
            Self::Election => b"elect xalog 1  \n",
        }
    }

    /// Returns `None` for a connection of gRPC.
    pub fn from_first_byte(first_byte: u8) -> Option<Self> {
        [Self::Appends, Self::Election].into_iter().find(|kind| kind.get_preface()[0] == first_byte)
    }

    fn get_runtime(self) -> &'static Runtime {
        match self {
            Self::Appends => &LOG_RUNTIME,
            Self::Election => &ELECTION_RUNTIME,
        }
    }
}

struct FrameCodec(LengthDelimitedCodec);

impl Encoder<Frame> for FrameCodec {
    type Error = io::Error;

    fn encode(&mut self, frame: Frame, output: &mut BytesMut) -> io::Result<()> {
        output.reserve(size_of::<u32>() + frame.encoded_len());
        output.put_u32(frame.encoded_len() as u32);
        Ok(frame.encode(output)?)
    }
}

impl Decoder for FrameCodec {
    type Error = io::Error;
    type Item = Frame;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Frame>> {
        Ok(self.0.decode(input)?.map(|bytes| Frame::decode(bytes.freeze())).transpose()?)
    }
}

type Frames = Framed<Box<dyn Socket>, FrameCodec>;

fn create_frames(kind: ConnectionKind, socket: Box<dyn Socket>) -> Frames {
    let max_length = match kind {
        ConnectionKind::Appends => MAX_MESSAGE_SIZE,
        ConnectionKind::Election => MAX_CONTROL_SIZE,
    };
    let codec = LengthDelimitedCodec::builder().max_frame_length(max_length).new_codec();
    Framed::with_capacity(socket, FrameCodec(codec), APPEND_BUFFER_SIZE)
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_user_timeout(socket, KEEPALIVE_TIMEOUT.as_millis() as u32)?)
}

async fn read_preface(kind: ConnectionKind, socket: &mut impl Socket) -> io::Result<()> {
    let mut bytes = [0; _];
    socket.read_exact(&mut bytes).await?;
    if bytes != *kind.get_preface() {
        return Err(io::Error::other(format!(
            "the connection starts with \"{}\"; expected \"{}\"",
            bytes.escape_ascii(),
            kind.get_preface().escape_ascii()
        )));
    }
    Ok(())
}

async fn connect_socket(
    kind: ConnectionKind,
    address: &str,
    options: &ClientOptions,
) -> io::Result<Box<dyn Socket>> {
    let tls = options.build_tls_context().map_err(io::Error::other)?;
    let mut socket = HOST_CACHE.connect_socket(address, options.connect_timeout).await?;
    configure_socket(&socket)?;
    socket.write_all(kind.get_preface()).await?;
    let mut socket = connect_handshake(socket, address, tls.as_ref()).await?;
    read_preface(kind, &mut socket).await.map_err(|error| {
        io::Error::other(format!(
            "{error}; does that member run an earlier version, or this one's certificate lack OU=xalog-peer?"
        ))
    })?;
    Ok(socket)
}

/// The leader's end, which the senders of calls share with the task that reads the replies.
struct SharedConnection {
    frames: Frames,
    /// That task's. It sends what the socket did not take at once.
    waker: Waker,
    write_error: Option<io::Error>,
}

impl SharedConnection {
    fn flush_frames(&mut self) {
        if self.write_error.is_none()
            && let Poll::Ready(Err(error)) =
                self.frames.poll_flush_unpin(&mut Context::from_waker(&self.waker))
        {
            self.write_error = Some(error);
            self.waker.wake_by_ref();
        }
    }

    /// The caller bounds the calls in flight, and so the buffer.
    fn send_frame(&mut self, frame: Frame) {
        self.frames.start_send_unpin(frame).expect("the buffer grows as needed");
        self.flush_frames();
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Frame>> {
        self.waker.clone_from(context.waker());
        self.flush_frames();
        if let Some(error) = &self.write_error {
            return Poll::Ready(Err(io::Error::new(error.kind(), error.to_string())));
        }
        let frame = self.frames.poll_next_unpin(context);
        frame.map(|frame| frame.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into())))
    }
}

fn convert_error(error: io::Error) -> ReplicationError {
    ReplicationError::Unreachable(format!("the connection failed: {error}"))
}

pub(crate) async fn open_stream(
    kind: ConnectionKind,
    address: &str,
    options: &ClientOptions,
) -> Result<(CallSender, BoxStream<'static, Reply>)> {
    HOST_CACHE.wait_for_first_lookup(address).await;
    let socket = timeout(options.connect_timeout, connect_socket(kind, address, options)).await;
    let socket =
        socket.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(|error| match (kind, error.kind()) {
            (ConnectionKind::Election, io::ErrorKind::ConnectionRefused) => {
                ReplicationError::NotListening(convert_error(error).to_string())
            }
            _ => convert_error(error),
        })?;
    let frames = create_frames(kind, socket);
    let sender =
        Arc::new(Mutex::new(SharedConnection { frames, waker: Waker::noop().clone(), write_error: None }));
    let receiver = sender.clone();
    let replies = stream::poll_fn(move |context| receiver.lock().poll_frame(context).map(Some));
    Ok((
        Box::new(move |call| sender.lock().send_frame(encode_call(call))),
        replies.map(|frame| decode_reply(frame.map_err(convert_error)?)).boxed(),
    ))
}

/// Makes one call at a time on a connection of [`ConnectionKind::Election`].
#[derive(Clone)]
pub(crate) struct ElectionPeer {
    destination: Arc<(String, ClientOptions)>,
    /// A call that fails or is dropped takes the connection with it.
    idle_stream: Arc<Mutex<Option<CallStream>>>,
    /// An attempt outlasts its caller's timeout, or a distant peer or a name's second address would never be reached.
    /// Each caller adds one, because TCP's backoff delays the earlier ones after a partition.
    attempts: Arc<tokio::sync::Mutex<FuturesUnordered<BoxFuture<'static, Result<CallStream>>>>>,
}

type CallStream = (CallSender, BoxStream<'static, Reply>);

impl ElectionPeer {
    pub fn new(address: &str, options: ClientOptions) -> Self {
        let destination = Arc::new((address.into(), options));
        Self { destination, idle_stream: Arc::default(), attempts: Arc::default() }
    }

    async fn take_stream(&self) -> Result<CallStream> {
        if let Some(stream) = self.idle_stream.lock().take() {
            return Ok(stream);
        }
        let (mut attempts, destination) = (self.attempts.lock().await, self.destination.clone());
        attempts.push(Box::pin(async move {
            open_stream(ConnectionKind::Election, &destination.0, &destination.1).await
        }));
        loop {
            let result = attempts.next().await.expect("the last attempt ends the loop");
            if attempts.is_empty() || !matches!(result, Err(ReplicationError::Unreachable(_))) {
                attempts.clear();
                return result;
            }
        }
    }
}

impl Peer for ElectionPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let peer = self.clone();
        Box::pin(async move {
            let (send_call, mut replies) = peer.take_stream().await?;
            send_call(call);
            let reply = replies.next().await.expect("the replies end with an error");
            reply.inspect(|_| *peer.idle_stream.lock() = Some((send_call, replies)))
        })
    }

    fn open_connection(&self) -> BoxFuture<'static, Result<()>> {
        let peer = self.clone();
        Box::pin(
            async move { peer.take_stream().await.map(|stream| *peer.idle_stream.lock() = Some(stream)) },
        )
    }
}

/// The follower's end.
#[derive(Clone)]
pub struct AppendServer(pub Arc<dyn Peer>);

async fn accept_socket(
    kind: ConnectionKind,
    mut socket: TcpStream,
    tls: Option<&TlsContext>,
) -> io::Result<(Box<dyn Socket>, Arc<Caller>)> {
    configure_socket(&socket)?;
    read_preface(kind, &mut socket).await?;
    let (mut socket, caller) = accept_handshake(socket, tls).await?;
    if let Err(denial) = caller.require_any_role(&[Role::Peer], "a connection for appends or elections") {
        socket.shutdown().await?;
        return Err(io::Error::other(denial));
    }
    socket.write_all(kind.get_preface()).await?;
    socket.flush().await.map(|()| (socket, caller))
}

impl AppendServer {
    /// Serves `socket` on a thread that no transfer uses, and keeps `guard` until it closes.
    pub fn accept_connection(
        &self,
        kind: ConnectionKind,
        socket: TcpStream,
        tls: Option<TlsContext>,
        guard: impl Send + 'static,
    ) -> io::Result<()> {
        kind.get_runtime().spawn(self.clone().serve_connection(kind, socket.into_std()?, tls).map(
            move |result| {
                drop(guard);
                result.unwrap_or_else(|error| tracing::debug!(%error, "a connection for appends failed"));
            },
        ));
        Ok(())
    }

    /// The first bad frame ends the connection, after the replies to the calls before it.
    async fn serve_connection(
        self,
        kind: ConnectionKind,
        socket: net::TcpStream,
        tls: Option<TlsContext>,
    ) -> io::Result<()> {
        let (socket, caller) =
            timeout(HANDSHAKE_TIMEOUT, accept_socket(kind, TcpStream::from_std(socket)?, tls.as_ref()))
                .await??;
        let (mut sink, frames) = create_frames(kind, socket).split();
        let pending_count = Arc::new(AtomicUsize::new(0));
        let calls = frames.scan(pending_count.clone(), move |pending_count, frame| {
            let call = frame.ok().and_then(|frame| decode_call(frame, &caller).ok());
            ready(call.inspect(|_| _ = pending_count.fetch_add(1, Ordering::Relaxed)))
        });
        let mut replies = self.0.stream_calls(calls.boxed());
        while let Some(reply) = replies.next().await {
            sink.feed(encode_reply(reply)).await?;
            // The replies of one sync share a packet, which leaves before the next sync blocks this thread.
            if pending_count.fetch_sub(1, Ordering::Relaxed) == 1 {
                sink.flush().await?;
            }
        }
        Ok(())
    }
}
