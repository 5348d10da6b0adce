//! The messages, and the transport that carries them. A transport may lose, delay, duplicate and
//! reorder calls. Only the calls of one stream keep their order.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, future::BoxFuture, stream::BoxStream};
use xalog_engine::replication::ReserveTarget;
use xalog_log::{Identity, Location, LogError, LogTip};
use xalog_platform::Environment;

use crate::{
    control::{Heartbeat, MemberList, RecordId},
    error::{ReplicationError, Result},
};
pub use crate::{
    file_set::{FileEntry, FileSet},
    space_report::SpaceReport,
};

#[derive(Clone, PartialEq, prost::Message)]
pub struct Replacement {
    #[prost(string, tag = 1)]
    pub old_address: String,
    #[prost(string, tag = 2)]
    pub new_address: String,
}

/// Each string is an address. The response to all but `Heartbeat` and `WaitForConfirmation` is
/// [`ControlResponse::Members`].
#[derive(Clone, PartialEq, prost::Oneof)]
pub enum ControlRequest {
    #[prost(message, tag = 1)]
    Heartbeat(Box<Heartbeat>),
    /// See [`crate::control::Event::RecordsLost`].
    #[prost(message, tag = 2)]
    ReportLostRecords(()),
    #[prost(message, tag = 3)]
    ListMembers(()),
    #[prost(string, tag = 4)]
    AddVoter(String),
    #[prost(string, tag = 5)]
    AddLearner(String),
    #[prost(message, tag = 6)]
    ReplaceMember(Replacement),
    #[prost(string, tag = 7)]
    RemoveMember(String),
    /// An empty address lets the leader choose.
    #[prost(string, tag = 8)]
    TransferLeadership(String),
    #[prost(string, tag = 9)]
    ForceRemoval(String),
    #[prost(message, tag = 10)]
    ForceAdmission(()),
    #[prost(message, tag = 15)]
    FinalizeUpgrade(()),
    /// For the change feed. A leader answers once the record with this sequence number is on a write quorum, or earlier.
    #[prost(uint64, tag = 16)]
    WaitForConfirmation(u64),
    /// See [`crate::control::Command::StepDownWithoutQuorum`].
    #[prost(message, tag = 17)]
    StepDownWithoutQuorum(()),
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum ControlResponse {
    #[prost(message, tag = 1)]
    Heartbeat(Box<Heartbeat>),
    #[prost(message, tag = 2)]
    Members(MemberList),
    /// See [`Heartbeat::confirmed_record`].
    #[prost(message, tag = 3)]
    ConfirmedRecord(RecordId),
}

/// What the receiver of a file requires of it, beyond the default: intact batches, and any table.
#[derive(Clone, Debug, Default)]
pub struct FileChecks {
    /// The batches of a segment that no member has intact. A receiver that lacks one accepts it damaged.
    pub lost_offsets: Vec<u32>,
    /// The sender can repair a table that the receiver refuses.
    pub verifies_table: bool,
}

/// The data of a [`Request::OpenFileSet`] that asks for [`xalog_log::PinHolder::Base`]. Release 0.3.0 ignores it.
pub const ARCHIVE_BASE_DATA: &[u8] = b"base";

#[derive(Clone, Debug)]
pub enum Request {
    GetStatus,
    /// The data is batches of one segment. The response has the tip after them, or a later one if
    /// they were synced together with the next calls of their stream. Without data, it only confirms the epoch.
    Append {
        previous: LogTip,
        segment_size: u64,
    },
    /// Returns batches that follow `tip`, or none if the log cannot extend it.
    ReadAfter {
        tip: LogTip,
    },
    ReadBatch {
        location: Location,
    },
    /// A leader keeps the file set's files for calls whose epoch is the returned lease.
    OpenFileSet,
    CloseFileSet,
    ReadFile {
        name: String,
        offset: u64,
        length: u32,
    },
    ListMissingFiles {
        identity: Identity,
        tip: LogTip,
        files: Vec<FileEntry>,
        /// See [`FileSet::is_incremental`]. A receiver that needs every entry answers this, or the `Install`, with
        /// [`ReplicationError::Incomplete`].
        is_incremental: bool,
    },
    /// Chunks come in order. The last one stages the file.
    WriteFile {
        salt: u64,
        file: FileEntry,
        offset: u64,
        checks: FileChecks,
    },
    Install {
        file_set: Box<FileSet>,
        /// Of the only process that may install it. `None` within one process.
        process_id: Option<u64>,
    },
    /// The follower sets this space aside, as far as its volume permits, and answers with a [`SpaceReport`].
    ReserveSpace {
        reserve: ReserveTarget,
        /// Of the last report, or 0.
        segments_digest: u64,
    },
    /// Follows [`ReplicationError::DiscardNeeded`]. The copy is incomplete until the next `Install`.
    DiscardCopy {
        token: u64,
        /// The sender's history, without files or a checkpoint. `None` from release 0.3.0.
        file_set: Option<Box<FileSet>>,
    },
    /// For a lease: delays the leader's votes and commits until `TakeCut`, `CloseFileSet` or the timeout.
    HoldCommits {
        timeout: Duration,
    },
    /// Extends the lease's file set to the current tip, and ends the hold. Fails if that has ended already.
    TakeCut,
    /// Is answered once the requests that were running have ended, so a stalled disk differs from a slow network.
    WaitForWrites,
    /// A backup has received this table damaged. The leader checks its own file, and repairs it.
    CheckTable {
        name: String,
    },
    Control(ControlRequest),
}

#[derive(Clone, Debug)]
pub enum Response {
    /// With or without data.
    Done,
    Status(ReplicaStatus),
    Tip(LogTip),
    FileSet {
        file_set: Box<FileSet>,
        lease: u64,
    },
    MissingFiles(Vec<FileEntry>),
    Space(SpaceReport),
    Cut {
        file_set: Box<FileSet>,
        hold_duration: Duration,
    },
    Control(ControlResponse),
}

#[derive(Clone, Copy, Debug)]
pub struct ReplicaStatus {
    pub process_id: u64,
    /// `None` if the copy is empty or damaged.
    pub tip: Option<LogTip>,
    /// The tip, or the last one before this process found damage.
    pub reached_tip: Option<LogTip>,
}

#[derive(Clone, Debug)]
pub struct Call {
    /// The sender's incarnation.
    pub epoch: u64,
    pub request: Request,
    pub data: Bytes,
}

pub type Reply = Result<(Response, Bytes)>;

/// Sends a call of a stream without blocking. If that fails, the next reply reports why.
pub type CallSender = Box<dyn Fn(Call) + Send>;

pub trait Peer: Send + Sync + 'static {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply>;

    /// Opens the connection of the next [`Self::call`], so that the call's timeout need not cover the handshakes.
    fn open_connection(&self) -> BoxFuture<'static, Result<()>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Answers `calls` in their order. A transport sends each without waiting for earlier replies,
    /// and ends the replies with an error if it loses a message.
    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        calls.then(move |call| self.call(call)).boxed()
    }

    /// The caller's end of [`Self::stream_calls`], to which any thread can add a call.
    fn open_stream(self: Arc<Self>) -> BoxFuture<'static, Result<(CallSender, BoxStream<'static, Reply>)>> {
        let (sender, calls) = mpsc::unbounded();
        let send_call: CallSender = Box::new(move |call| drop(sender.unbounded_send(call)));
        Box::pin(std::future::ready(Ok((send_call, self.stream_calls(calls.boxed())))))
    }
}

pub trait Transport: Send + Sync {
    /// Each peer has a connection of its own, made on demand. Fails only for a malformed address.
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>>;
    /// The same for the files of a file set, which must not delay the calls of other peers.
    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.connect(address)
    }
    /// Runs a task that makes calls and never blocks.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// [`Self::spawn`] for a leader's task that replies wait for. It may share the thread of the requests.
    fn spawn_for_commits(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// [`Self::connect`] for heartbeats and votes, which the peer must not queue behind other work.
    fn connect_for_election(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.connect(address)
    }
    /// [`Self::spawn`] on a thread that no append or request delays.
    fn spawn_for_election(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
}

/// A peer in this process, whose handler blocks.
pub struct LocalPeer<F>(Environment, Arc<F>);

impl<F: Fn(Call) -> Reply + Send + Sync + 'static> LocalPeer<F> {
    pub fn create(environment: &Environment, handler: F) -> Arc<dyn Peer> {
        Arc::new(Self(environment.clone(), Arc::new(handler)))
    }
}

impl<F: Fn(Call) -> Reply + Send + Sync + 'static> Peer for LocalPeer<F> {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let (environment, handler) = (self.0.clone(), self.1.clone());
        Box::pin(async move { run_blocking(&environment, move || handler(call)).await })
    }
}

pub async fn run_blocking<T: Send + 'static>(
    environment: &Environment,
    job: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    environment.run_blocking(job).await.ok_or(LogError::Closed)?
}

/// A peer, with the epoch of every call to it.
#[derive(Clone)]
pub struct Link {
    pub peer: Arc<dyn Peer>,
    pub epoch: u64,
}

macro_rules! expect_response {
    ($reply:expr, $pattern:pat => $value:expr) => {
        match $reply.await?.0 {
            $pattern => Ok($value),
            _ => Err(ReplicationError::Refused("the response does not match the request".into())),
        }
    };
}

impl Link {
    pub fn new(peer: Arc<dyn Peer>, epoch: u64) -> Self {
        Self { peer, epoch }
    }

    pub fn send(&self, request: Request, data: Bytes) -> BoxFuture<'static, Reply> {
        self.peer.call(Call { epoch: self.epoch, request, data })
    }

    /// Returns the response's data.
    pub async fn call(&self, request: Request) -> Result<Bytes> {
        Ok(self.send(request, Bytes::new()).await?.1)
    }

    pub async fn fetch_status(&self) -> Result<ReplicaStatus> {
        expect_response!(self.send(Request::GetStatus, Bytes::new()), Response::Status(status) => status)
    }

    /// Fails if another process answers. The next call that succeeds has used the same connection.
    pub(crate) async fn fetch_status_of(&self, process_id: u64) -> Result<ReplicaStatus> {
        let status = self.fetch_status().await?;
        if status.process_id == process_id { Ok(status) } else { Err(ReplicationError::HandshakeNeeded) }
    }

    pub async fn run_command(&self, request: ControlRequest) -> Result<MemberList> {
        let reply = self.send(Request::Control(request), Bytes::new());
        expect_response!(reply, Response::Control(ControlResponse::Members(list)) => list)
    }

    pub async fn append_batches(&self, previous: LogTip, segment_size: u64, data: Bytes) -> Result<LogTip> {
        expect_response!(self.send(Request::Append { previous, segment_size }, data), Response::Tip(tip) => tip)
    }

    pub async fn exchange_heartbeats(&self, heartbeat: Box<Heartbeat>) -> Result<Heartbeat> {
        let reply = self.send(Request::Control(ControlRequest::Heartbeat(heartbeat)), Bytes::new());
        expect_response!(reply, Response::Control(ControlResponse::Heartbeat(heartbeat)) => *heartbeat)
    }

    pub async fn wait_for_confirmation(&self, sequence: u64) -> Result<RecordId> {
        let reply = self.send(Request::Control(ControlRequest::WaitForConfirmation(sequence)), Bytes::new());
        expect_response!(reply, Response::Control(ControlResponse::ConfirmedRecord(record)) => record)
    }

    pub async fn reserve_space(&self, reserve: ReserveTarget, segments_digest: u64) -> Result<SpaceReport> {
        let reply = self.send(Request::ReserveSpace { reserve, segments_digest }, Bytes::new());
        expect_response!(reply, Response::Space(report) => report)
    }

    pub async fn open_file_set(&self) -> Result<(FileSet, u64)> {
        self.open_file_set_with(b"").await
    }

    pub async fn open_file_set_with(&self, data: &'static [u8]) -> Result<(FileSet, u64)> {
        let reply = self.send(Request::OpenFileSet, Bytes::from_static(data));
        expect_response!(reply, Response::FileSet { file_set, lease } => (*file_set, lease))
    }

    pub async fn take_cut(&self) -> Result<(FileSet, Duration)> {
        let reply = self.send(Request::TakeCut, Bytes::new());
        expect_response!(reply, Response::Cut { file_set, hold_duration } => (*file_set, hold_duration))
    }

    pub async fn list_missing_files(&self, file_set: &FileSet) -> Result<Vec<FileEntry>> {
        let FileSet { identity, tip, .. } = *file_set;
        let (files, is_incremental) = (file_set.files.clone(), file_set.is_incremental());
        let request = Request::ListMissingFiles { identity, tip, files, is_incremental };
        expect_response!(self.send(request, Bytes::new()), Response::MissingFiles(files) => files)
    }
}

/// Copies only if there are several.
pub(crate) fn concatenate_batches(batches: Vec<Bytes>) -> Bytes {
    <[Bytes; 1]>::try_from(batches).map_or_else(|batches| batches.concat().into(), |[bytes]| bytes)
}
