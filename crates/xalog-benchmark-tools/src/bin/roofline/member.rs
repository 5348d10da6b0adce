//! A member answers a request once a majority of itself and its followers has it. A follower is a
//! member without followers, whose only client is its leader.

use std::{
    collections::{HashMap, VecDeque},
    fs::File,
    net::TcpListener,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{OFlags, fcntl_setfl};

use crate::network::{Kind, Message, Receiver, Sender, connect_socket};

const BLOCK_SIZE: usize = 4096;
const FILE_SIZE: usize = 16 << 20;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    listen: String,
    /// An existing directory on the disk to measure
    #[arg(long)]
    directory: PathBuf,
    /// 0 is the leader
    #[arg(long)]
    member_index: u8,
    /// The leader's followers, in the order of their indexes
    #[arg(long, value_delimiter = ',')]
    followers: Vec<String>,
}

/// A ring of written blocks, so that a sync allocates nothing.
pub struct LogFile {
    file: File,
    /// Has `FILE_SIZE` bytes at an address that is aligned for direct I/O.
    buffer: Vec<u8>,
    offset: usize,
}

impl LogFile {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
        fcntl_setfl(&file, OFlags::DIRECT)?;
        let mut log = Self { file, buffer: vec![1; FILE_SIZE + BLOCK_SIZE], offset: 0 };
        log.write_and_sync(FILE_SIZE)?;
        Ok(log)
    }

    fn write_and_sync(&mut self, record_length: usize) -> Result<()> {
        let length = record_length.next_multiple_of(BLOCK_SIZE).min(FILE_SIZE);
        let offset = if self.offset + length > FILE_SIZE { 0 } else { self.offset };
        self.offset = offset + length;
        let aligned_buffer = &self.buffer[self.buffer.as_ptr().align_offset(BLOCK_SIZE)..];
        self.file.write_all_at(&aligned_buffer[..length], offset as u64)?;
        Ok(self.file.sync_data()?)
    }
}

/// The reads, or the synced writes, in the order of their arrival.
struct RequestQueue {
    request_count: u64,
    /// For this member and then each follower, the number of requests that it has finished.
    finished_counts: Vec<u64>,
    /// Each has the request's number, a connection's index and the reply.
    own_replies: VecDeque<(u64, usize, Message)>,
    majority_replies: VecDeque<(u64, usize, Message)>,
}

impl RequestQueue {
    fn new(follower_count: usize) -> Self {
        Self {
            request_count: 0,
            finished_counts: vec![0; follower_count + 1],
            own_replies: VecDeque::new(),
            majority_replies: VecDeque::new(),
        }
    }

    fn release_replies(&mut self, sender: &mut Sender) {
        let counts = &self.finished_counts;
        let has_majority =
            |number| counts.iter().filter(|count| **count >= number).count() > counts.len() / 2;
        while let Some((_, index, reply)) = self
            .own_replies
            .pop_front_if(|reply| reply.0 <= counts[0])
            .or_else(|| self.majority_replies.pop_front_if(|reply| has_majority(reply.0)))
        {
            sender.queue_message(index, reply);
        }
    }
}

struct Member {
    member_index: u8,
    /// The followers have the first connections.
    follower_count: usize,
    sender: Sender,
    client_connections: HashMap<u32, usize>,
    reads: RequestQueue,
    writes: RequestQueue,
    unwritten_length: usize,
}

impl Member {
    fn handle_message(&mut self, connection_index: usize, message: Message) {
        match message.kind {
            Kind::Hello => {
                self.client_connections.insert(message.client_index, connection_index);
                self.sender.queue_message(connection_index, message);
            }
            Kind::ReadAck | Kind::Rows => self.reads.finished_counts[connection_index + 1] += 1,
            Kind::SyncAck => self.writes.finished_counts[connection_index + 1] += 1,
            Kind::LazyCommit => {
                self.unwritten_length += message.kind.get_size();
                (0..self.follower_count).for_each(|index| self.sender.queue_lazy_message(index, message));
            }
            Kind::Read | Kind::Vote | Kind::SyncedCommit => self.append_request(connection_index, message),
        }
    }

    fn append_request(&mut self, connection_index: usize, request: Message) {
        (0..self.follower_count).for_each(|index| self.sender.queue_message(index, request));
        let (queue, kind) = if request.kind == Kind::Read {
            self.reads.finished_counts[0] += 1;
            (&mut self.reads, if self.member_index == 0 { Kind::Rows } else { Kind::ReadAck })
        } else {
            self.unwritten_length += request.kind.get_size();
            (&mut self.writes, Kind::SyncAck)
        };
        queue.request_count += 1;
        let (number, reply) = (queue.request_count, Message { kind, ..request });
        if request.confirmer_index == 0 {
            return queue.majority_replies.push_back((number, connection_index, reply));
        }
        if request.confirmer_index == self.member_index {
            queue.own_replies.push_back((number, self.client_connections[&request.client_index], reply));
        }
        queue.own_replies.push_back((number, connection_index, reply));
    }

    fn send_replies(&mut self) {
        self.reads.release_replies(&mut self.sender);
        self.writes.release_replies(&mut self.sender);
        self.sender.flush_messages();
    }

    fn has_unsynced_request(&self) -> bool {
        self.writes.finished_counts[0] < self.writes.request_count
    }
}

/// Each batch has everything that arrived during the previous sync.
fn write_batches(mut log: LogFile, member: &Mutex<Member>, request_signal: &Condvar) -> Result<()> {
    let mut member = member.lock();
    loop {
        request_signal.wait_while(&mut member, |member| !member.has_unsynced_request());
        let (length, request_count) =
            (std::mem::take(&mut member.unwritten_length), member.writes.request_count);
        MutexGuard::unlocked(&mut member, || log.write_and_sync(length))?;
        member.writes.finished_counts[0] = request_count;
        member.send_replies();
    }
}

pub fn serve_connections(
    listener: &TcpListener,
    log: LogFile,
    member_index: u8,
    followers: &[String],
) -> Result<()> {
    let (mut receiver, mut sender) = (Receiver::new(listener)?, Sender::default());
    for address in followers {
        receiver.add_connection(connect_socket(address)?, &mut sender)?;
    }
    let member = Mutex::new(Member {
        member_index,
        follower_count: followers.len(),
        sender,
        client_connections: HashMap::new(),
        reads: RequestQueue::new(followers.len()),
        writes: RequestQueue::new(followers.len()),
        unwritten_length: 0,
    });
    let shared = Arc::new((member, Condvar::new()));
    let writer_shared = shared.clone();
    thread::spawn(move || {
        write_batches(log, &writer_shared.0, &writer_shared.1).expect("cannot sync the log")
    });
    let mut messages = Vec::new();
    loop {
        let has_new_connection = receiver.receive_messages(&mut messages)?;
        let mut member = shared.0.lock();
        if has_new_connection {
            receiver.add_connection(listener.accept()?.0, &mut member.sender)?;
        }
        messages.drain(..).for_each(|(index, message)| member.handle_message(index, message));
        member.send_replies();
        if member.has_unsynced_request() {
            shared.1.notify_one();
        }
    }
}

pub fn run_member(options: &Options) -> Result<()> {
    let listener =
        TcpListener::bind(&options.listen).with_context(|| format!("cannot listen on {}", options.listen))?;
    serve_connections(
        &listener,
        LogFile::create(&options.directory)?,
        options.member_index,
        &options.followers,
    )
}
