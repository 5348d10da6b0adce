//! One life of a member's process, which can be paused and killed.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use futures::{
    FutureExt, StreamExt,
    channel::mpsc,
    future::{AbortHandle, BoxFuture, abortable},
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, Failure};
use xalog_log::LogError;
use xalog_replication::{
    ReplicationError,
    group::{GroupMember, MemberOptions},
    protocol::{Call, ControlRequest, Link, Peer, Reply, Transport},
};

use crate::{
    DATA_DIRECTORY,
    group::{
        POLL_INTERVAL,
        network::{Host, Network},
    },
};

const COMMAND_ATTEMPT_COUNT: usize = 5;
pub const SHUTDOWN_REASON: &str = "it was asked to stop";

/// An engine that has begun to serve.
#[derive(Clone)]
pub struct Leadership {
    pub host: Host,
    pub engine: Engine,
}

impl Leadership {
    pub fn get_epoch(&self) -> u64 {
        self.engine.get_log().get_incarnation()
    }

    pub async fn wait_for_end(&self) {
        tokio::select! {
            biased;
            () = self.host.wait_for_crash() => {}
            _ = self.engine.wait_for_failure() => {}
        }
    }
}

/// A process's transport. A pause suspends its replication and its election, but not its engine.
struct PausableTransport {
    transport: Arc<dyn Transport>,
    pause: Arc<Pause>,
    tasks: Mutex<Vec<AbortHandle>>,
}

/// During a pause, the tasks that wait for its end.
#[derive(Default)]
struct Pause(Mutex<Option<Vec<Waker>>>);

impl Pause {
    fn poll_end(&self, context: &Context<'_>) -> Poll<()> {
        let wakers = &mut *self.0.lock();
        let Some(wakers) = wakers else { return Poll::Ready(()) };
        wakers.push(context.waker().clone());
        Poll::Pending
    }

    fn wrap_future<T: 'static>(self: Arc<Self>, mut future: BoxFuture<'static, T>) -> BoxFuture<'static, T> {
        Box::pin(poll_fn(move |context| {
            ready!(self.poll_end(context));
            future.poll_unpin(context)
        }))
    }
}

impl Transport for PausableTransport {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>, ReplicationError> {
        self.transport.connect(address)
    }

    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>, ReplicationError> {
        self.transport.connect_for_files(address)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let (task, handle) = abortable(self.pause.clone().wrap_future(task));
        self.tasks.lock().push(handle);
        self.transport.spawn(task.map(drop).boxed());
    }
}

struct PausablePeer(Arc<dyn Peer>, Arc<Pause>);

impl Peer for PausablePeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        self.1.clone().wrap_future(self.0.call(call))
    }

    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        let mut replies = self.0.clone().stream_calls(calls);
        Box::pin(stream::poll_fn(move |context| {
            ready!(self.1.poll_end(context));
            replies.poll_next_unpin(context)
        }))
    }
}

pub struct MemberProcess {
    pub host: Host,
    pub member: Arc<GroupMember>,
    transport: Arc<PausableTransport>,
    pub exit_reason: Arc<Mutex<Option<String>>>,
}

/// Does what the server does. Returns why the process exits.
async fn run_member(
    member: Arc<GroupMember>,
    host: Host,
    options: EngineOptions,
    leaderships: mpsc::UnboundedSender<Leadership>,
) -> String {
    loop {
        let engine = match member.open_engine(options.clone(), Arc::default()).await {
            Ok(engine) => engine,
            Err(error) => return error.to_string(),
        };
        let leadership = Leadership { host: host.clone(), engine: engine.clone() };
        if leadership.wait_for_end().now_or_never().is_none() {
            let _ = leaderships.unbounded_send(leadership);
        }
        match engine.wait_for_failure().await {
            Failure::Storage(LogError::Superseded(_)) => engine.close().await,
            failure => return failure.to_string(),
        }
    }
}

impl MemberProcess {
    /// The directory and the address in `member_options` are replaced with those of `host`.
    pub fn start(
        host: Host,
        network: &Network,
        member_options: MemberOptions,
        options: EngineOptions,
        leaderships: mpsc::UnboundedSender<Leadership>,
    ) -> Self {
        let process = Self::start_with_transport(
            host.clone(),
            network.create_transport(&host),
            member_options,
            options,
            leaderships,
        );
        network.0.lock().listeners.insert(host.name.clone(), (host, process.create_peer()));
        process
    }

    /// The caller passes the process's calls to [`Self::create_peer`].
    pub fn start_with_transport(
        host: Host,
        transport: Arc<dyn Transport>,
        member_options: MemberOptions,
        options: EngineOptions,
        leaderships: mpsc::UnboundedSender<Leadership>,
    ) -> Self {
        let transport =
            Arc::new(PausableTransport { transport, pause: Arc::default(), tasks: Mutex::default() });
        let member_options = MemberOptions {
            data_directory: DATA_DIRECTORY.into(),
            own_address: Some(host.name.clone()),
            ..member_options
        };
        let member = GroupMember::start(host.environment.clone(), transport.clone(), member_options, None);
        let exit = run_member(member.clone(), host.clone(), options, leaderships);
        let process = Self { host, member, transport, exit_reason: Arc::default() };
        let exit_reason = process.exit_reason.clone();
        process.transport.spawn(exit.map(move |reason| *exit_reason.lock() = Some(reason)).boxed());
        process
    }

    pub fn create_peer(&self) -> Arc<dyn Peer> {
        Arc::new(PausablePeer(self.member.create_peer(), self.transport.pause.clone()))
    }

    /// Does what SIGTERM does. The supervisor then finds [`SHUTDOWN_REASON`].
    pub fn start_shutdown(&self) {
        let (member, exit_reason) = (self.member.clone(), self.exit_reason.clone());
        self.transport.spawn(Box::pin(async move {
            member.prepare_shutdown().await;
            exit_reason.lock().get_or_insert(SHUTDOWN_REASON.into());
        }));
    }

    pub fn pause_tasks(&self) {
        self.transport.pause.0.lock().get_or_insert_default();
    }

    pub fn resume_tasks(&self) {
        let wakers = self.transport.pause.0.lock().take();
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    /// Repeats the command for a moment after a retryable error, as the command line does, and ignores the result.
    pub fn send_command(&self, request: ControlRequest) {
        let link = Link::new(self.member.create_peer(), 0);
        self.transport.spawn(Box::pin(async move {
            for _ in 0..COMMAND_ATTEMPT_COUNT {
                let Err(ReplicationError::Unreachable(_)) = link.run_command(request.clone()).await else {
                    return;
                };
                sleep(POLL_INTERVAL).await;
            }
        }));
    }
}

impl Drop for MemberProcess {
    fn drop(&mut self) {
        // First, so that no destructor reaches the disk.
        self.host.disk.crash_process();
        self.transport.tasks.lock().iter().for_each(AbortHandle::abort);
    }
}
