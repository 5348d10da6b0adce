//! The messages, and the transport that carries them. A transport may lose, delay, duplicate and
//! reorder calls. Only the calls of one stream keep their order.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize};
use xalog_engine::mirroring::MirrorReserve;
use xalog_log::{Identity, Incarnation, Location, LogError, LogTip, StoreId};
use xalog_platform::Environment;

use crate::{
    error::{MirrorError, Result},
    group::Heartbeat,
};
pub use crate::{
    snapshot::{FileEntry, Snapshot},
    space_report::SpaceReport,
    state::{Member, Membership, MembershipVersion},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    GetStatus,
    /// Makes a mirror promise to refuse earlier epochs, and store the membership.
    Promise {
        store_id: StoreId,
        /// A new epoch is refused if the mirror has stored a later membership than this one.
        base_version: MembershipVersion,
        membership: Membership,
        /// The mirror loses its admission unless it has reached this tip. So a late copy of the
        /// request does not undo a later `Admit`.
        required_tip: Option<LogTip>,
        /// A new epoch is refused unless this is the mirror's promise. So a late request does not replace a
        /// promise that its sender has not seen.
        previous_epoch: u64,
    },
    /// Tells a mirror that, once it has reached `tip`, it lacks nothing that depends on it.
    Admit {
        tip: LogTip,
        /// A group's member must still be the process, with the membership, for which the witness was asked.
        process_id: Option<u64>,
        version: MembershipVersion,
    },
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
    /// A node keeps the snapshot's files for calls whose epoch is the returned lease.
    OpenSnapshot,
    CloseSnapshot,
    ReadFile {
        name: String,
        offset: u64,
        length: u32,
    },
    ListMissingFiles {
        identity: Identity,
        tip: LogTip,
        files: Vec<FileEntry>,
    },
    /// Chunks come in order. The last one stages the file.
    WriteFile {
        salt: u64,
        file: FileEntry,
        offset: u64,
    },
    Install {
        snapshot: Box<Snapshot>,
        /// The [`ReplicaStatus::start_id`] from the sender's handshake. `None` within one process.
        start_id: Option<u64>,
    },
    ListMirrors,
    AddMirror {
        address: String,
    },
    DropMirror {
        address: String,
        accepts_split_brain_risk: bool,
    },
    /// The mirror sets this space aside, as far as its volume permits, and answers with a [`SpaceReport`].
    ReserveSpace(MirrorReserve),
    /// Follows [`MirrorError::DiscardNeeded`]. The copy is incomplete until the next `Install`.
    DiscardCopy {
        token: u64,
    },
    /// For a lease: delays the node's votes and commits until `TakeCut`, `CloseSnapshot` or the timeout.
    HoldCommits {
        timeout: Duration,
    },
    /// Extends the lease's snapshot to the current tip, and ends the hold. Fails if that has ended already.
    TakeCut,
    Heartbeat(Box<Heartbeat>),
    /// A candidate's `Promise`, which only a member grants, and only once for each epoch counter.
    Vote {
        store_id: StoreId,
        membership: Membership,
    },
    TransferLeadership {
        address: Option<String>,
    },
    ReplaceMember {
        old_address: String,
        new_address: String,
    },
    /// The operator states that a follower's disk has lost nothing.
    ForceAdmission,
    /// `GetStatus`, for which a damaged copy first finds its `reached_tip`. It may have lost its own `salt`.
    InspectCopy {
        salt: Option<u64>,
    },
    /// Is answered once the requests that were running have ended, so a stalled disk differs from a slow network.
    WaitForWrites,
    /// A backup has received this table damaged. The node checks its own file, and repairs it.
    CheckTable {
        name: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// With or without data.
    Done,
    Status(Box<ReplicaStatus>),
    Tip(LogTip),
    Snapshot {
        snapshot: Box<Snapshot>,
        lease: u64,
    },
    MissingFiles(Vec<FileEntry>),
    Mirrors(Vec<MirrorSummary>),
    Space(SpaceReport),
    Cut {
        snapshot: Box<Snapshot>,
        hold_duration: Duration,
    },
    Heartbeat(Box<Heartbeat>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: u64,
    pub store_id: Option<StoreId>,
    pub promised_epoch: u64,
    pub membership: Membership,
    pub is_admitted: bool,
    /// `None` if the copy is empty or damaged.
    pub tip: Option<LogTip>,
    /// The tip, or that after the last intact batch of a damaged copy. Its disk is not older than that batch.
    pub reached_tip: Option<LogTip>,
    /// See [`Identity::salt`].
    pub salt: Option<u64>,
    /// A node that had all of the copy's records has begun to replace it with a snapshot.
    pub is_discarded: bool,
    pub incarnations: Vec<Incarnation>,
    /// `None` if the copy has no readable manifest.
    pub timeline_id: Option<u64>,
    /// Random for each start of a group's member. `None` from a mirror, which never leads.
    pub process_id: Option<u64>,
    /// Random for each start of a member or a mirror. Its disk cannot be rolled back while this stays the same.
    pub start_id: u64,
}

impl ReplicaStatus {
    /// The epochs and logs of two timelines are not comparable, so this precedes every such comparison.
    pub fn find_timeline_conflict(&self, own_id: u64) -> Option<String> {
        let other_id = self.timeline_id.filter(|other_id| *other_id != own_id)?;
        Some(format!(
            "is on timeline {other_id:016x}, not {own_id:016x}; {}",
            crate::history::CONFLICT_ADVICE
        ))
    }

    pub fn has_joined(&self) -> bool {
        self.membership.contains_id(self.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorPhase {
    /// The node cannot start without hearing from it.
    Awaited,
    Unreachable,
    CatchingUp,
    /// Its confirmation makes a record durable.
    Counting,
    /// It stays listed until another mirror has all that it had.
    Dropping,
    /// The leader of a group.
    Leading,
    /// The node is starting, and no mirror is awaited so far.
    Starting,
}

/// What a node knows of one mirror.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MirrorSummary {
    pub address: String,
    pub phase: MirrorPhase,
    pub lag_record_count: u64,
    pub last_error: Option<String>,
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
    /// The same for the files of a snapshot, which must not delay the calls of other peers.
    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.connect(address)
    }
    /// Runs a task that makes calls and never blocks.
    fn spawn(&self, task: BoxFuture<'static, ()>);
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
            _ => Err(MirrorError::Refused("the response does not match the request".into())),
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

    /// For `GetStatus`, `InspectCopy` and `Promise`.
    pub async fn call_for_status(&self, request: Request) -> Result<ReplicaStatus> {
        expect_response!(self.send(request, Bytes::new()), Response::Status(status) => *status)
    }

    /// For `ListMirrors` and the operator's changes.
    pub async fn call_for_mirrors(&self, request: Request) -> Result<Vec<MirrorSummary>> {
        expect_response!(self.send(request, Bytes::new()), Response::Mirrors(mirrors) => mirrors)
    }

    pub async fn append_batches(&self, previous: LogTip, segment_size: u64, data: Bytes) -> Result<LogTip> {
        expect_response!(self.send(Request::Append { previous, segment_size }, data), Response::Tip(tip) => tip)
    }

    pub async fn exchange_heartbeats(&self, heartbeat: Heartbeat) -> Result<Heartbeat> {
        let reply = self.send(Request::Heartbeat(Box::new(heartbeat)), Bytes::new());
        expect_response!(reply, Response::Heartbeat(heartbeat) => *heartbeat)
    }

    pub async fn reserve_space(&self, reserve: MirrorReserve) -> Result<SpaceReport> {
        let reply = self.send(Request::ReserveSpace(reserve), Bytes::new());
        expect_response!(reply, Response::Space(report) => report)
    }

    pub async fn open_snapshot(&self) -> Result<(Snapshot, u64)> {
        let reply = self.send(Request::OpenSnapshot, Bytes::new());
        expect_response!(reply, Response::Snapshot { snapshot, lease } => (*snapshot, lease))
    }

    pub async fn take_cut(&self) -> Result<(Snapshot, Duration)> {
        let reply = self.send(Request::TakeCut, Bytes::new());
        expect_response!(reply, Response::Cut { snapshot, hold_duration } => (*snapshot, hold_duration))
    }

    pub async fn list_missing_files(&self, snapshot: &Snapshot) -> Result<Vec<FileEntry>> {
        let Snapshot { identity, tip, .. } = *snapshot;
        let request = Request::ListMissingFiles { identity, tip, files: snapshot.files.clone() };
        expect_response!(self.send(request, Bytes::new()), Response::MissingFiles(files) => files)
    }
}

/// Copies only if there are several.
pub(crate) fn concatenate_batches(batches: Vec<Bytes>) -> Bytes {
    <[Bytes; 1]>::try_from(batches).map_or_else(|batches| batches.concat().into(), |[bytes]| bytes)
}
