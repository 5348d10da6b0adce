//! Messages, and the sockets that carry them.

use std::{
    io::{Read, Write},
    net::TcpStream,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::{buffer::spare_capacity, event::epoll};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);
const READ_BUFFER_SIZE: usize = 256 << 10;
const HEADER_SIZE: usize = 12;
/// The token of the one descriptor that is no connection: a listener or a timer.
const CONTROL_TOKEN: u64 = u64::MAX;

/// The sizes are those of the JTA benchmark, whose branch has three rows of 424 bytes.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Tells a member the client's index.
    Hello,
    /// Needs a majority's answer, but no sync.
    Read,
    Vote,
    /// A commit in two phases, or the manager's decision.
    SyncedCommit,
    /// A commit in one phase. It has no reply, and reaches the disk with the next batch.
    LazyCommit,
    Rows,
    ReadAck,
    SyncAck,
}

impl Kind {
    const ALL: [Self; 8] = [
        Self::Hello,
        Self::Read,
        Self::Vote,
        Self::SyncedCommit,
        Self::LazyCommit,
        Self::Rows,
        Self::ReadAck,
        Self::SyncAck,
    ];

    pub fn get_size(self) -> usize {
        match self {
            Self::Vote => 1400,
            Self::Rows => 900,
            Self::Read | Self::SyncedCommit | Self::LazyCommit => 80,
            Self::Hello | Self::ReadAck | Self::SyncAck => 32,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Message {
    pub kind: Kind,
    /// The follower that answers the client itself, or 0 if the leader awaits a majority.
    pub confirmer_index: u8,
    pub client_index: u32,
    pub booking_index: u32,
}

impl Message {
    fn append_to(self, output: &mut Vec<u8>) {
        let end = output.len() + self.kind.get_size();
        output.extend([self.kind as u8, self.confirmer_index, 0, 0]);
        output.extend(self.client_index.to_le_bytes());
        output.extend(self.booking_index.to_le_bytes());
        output.resize(end, 0);
    }

    /// Returns `None` until `input` has the whole message.
    fn parse_prefix(input: &[u8]) -> Option<Self> {
        let &[[kind, confirmer_index, ..], client_index, booking_index] =
            input.get(..HEADER_SIZE)?.as_chunks::<4>().0
        else {
            return None;
        };
        let kind = Kind::ALL[usize::from(kind)];
        (input.len() >= kind.get_size()).then_some(Self {
            kind,
            confirmer_index,
            client_index: u32::from_le_bytes(client_index),
            booking_index: u32::from_le_bytes(booking_index),
        })
    }
}

/// Waits for the member to listen.
pub fn connect_socket(address: &str) -> Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match TcpStream::connect(address) {
            Err(_) if Instant::now() < deadline => thread::sleep(CONNECT_INTERVAL),
            socket => return socket.with_context(|| format!("cannot connect to {address}")),
        }
    }
}

/// The reading side of all connections. Each has the same index in the [`Sender`].
pub struct Receiver {
    poller: OwnedFd,
    connections: Vec<(Arc<TcpStream>, Vec<u8>)>,
    buffer: Vec<u8>,
}

impl Receiver {
    pub fn new(control: impl AsFd) -> Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::empty())?;
        epoll::add(&poller, control, epoll::EventData::new_u64(CONTROL_TOKEN), epoll::EventFlags::IN)?;
        Ok(Self { poller, connections: Vec::new(), buffer: vec![0; READ_BUFFER_SIZE] })
    }

    /// Returns the connection's index.
    pub fn add_connection(&mut self, socket: TcpStream, sender: &mut Sender) -> Result<usize> {
        let (socket, index) = (Arc::new(socket), self.connections.len());
        socket.set_nodelay(true)?;
        epoll::add(&self.poller, &socket, epoll::EventData::new_u64(index as u64), epoll::EventFlags::IN)?;
        self.connections.push((socket.clone(), Vec::new()));
        sender.connections.push((socket, Vec::new()));
        Ok(index)
    }

    /// Waits for input, and appends each message with its connection's index. Returns whether the
    /// control descriptor is readable.
    pub fn receive_messages(&mut self, messages: &mut Vec<(usize, Message)>) -> Result<bool> {
        let mut events = Vec::with_capacity(self.connections.len() + 1);
        epoll::wait(&self.poller, spare_capacity(&mut events), None)?;
        let tokens = events.iter().map(|event| event.data.u64());
        for index in tokens.clone().filter(|token| *token != CONTROL_TOKEN).map(|token| token as usize) {
            let (socket, input) = &mut self.connections[index];
            let Ok(length @ 1..) = (&**socket).read(&mut self.buffer) else {
                epoll::delete(&self.poller, socket)?;
                continue;
            };
            input.extend_from_slice(&self.buffer[..length]);
            let mut offset = 0;
            while let Some(message) = Message::parse_prefix(&input[offset..]) {
                offset += message.kind.get_size();
                messages.push((index, message));
            }
            input.drain(..offset);
        }
        Ok(tokens.into_iter().any(|token| token == CONTROL_TOKEN))
    }
}

/// The writing side of all connections. A flush makes one `write` call for each that has output.
#[derive(Default)]
pub struct Sender {
    connections: Vec<(Arc<TcpStream>, Vec<u8>)>,
    unflushed_indexes: Vec<usize>,
}

impl Sender {
    pub fn queue_message(&mut self, index: usize, message: Message) {
        self.queue_lazy_message(index, message);
        self.unflushed_indexes.push(index);
    }

    /// The message travels with the connection's next one.
    pub fn queue_lazy_message(&mut self, index: usize, message: Message) {
        message.append_to(&mut self.connections[index].1);
    }

    pub fn flush_messages(&mut self) {
        for index in self.unflushed_indexes.drain(..) {
            let (socket, output) = &mut self.connections[index];
            // A client that has finished has closed its socket. A client detects a lost reply by its timeout.
            _ = (&**socket).write_all(output);
            output.clear();
        }
    }
}
