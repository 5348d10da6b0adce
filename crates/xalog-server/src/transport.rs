//! Accepts connections and gives each to one request thread for its whole life.
//!
//! A thread reads, runs and answers its connections' requests without waking another. With a
//! work-stealing runtime, most messages wake a second thread; see `journal/threading.md`.

use std::{io, net, num::NonZeroUsize, sync::Arc, thread};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, ready},
    stream,
};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot},
};
use tokio_util::sync::CancellationToken;
use tower::layer::util::{Identity, Stack};
use xalog_platform::thread_priority::{ThreadPriority, set_thread_priority};

use crate::{
    acceptor::Acceptor, authorization::AuthorizationLayer, connection::ConnectionGuard,
    listener::BoundedListener, tuning::GRPC_DESCRIPTOR_DIVISOR,
};

pub(crate) type ServerBuilder = tonic::transport::Server<Stack<AuthorizationLayer, Identity>>;
/// The only router that can be served, so every service is behind the check of roles.
pub(crate) type Router = tonic::transport::server::Router<Stack<AuthorizationLayer, Identity>>;

/// The settings of a request thread's runtime, which the caller of `run_server` should use too.
pub fn create_runtime_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    // By default one task that another thread has woken runs for every 31 local ones, and a busy stream's task
    // runs many requests each time. A granted lock would wait for seconds; see `journal/overload.md`.
    builder.global_queue_interval(1).enable_all();
    builder
}

async fn serve_connections(
    router: Router,
    mut connections: mpsc::UnboundedReceiver<(net::TcpStream, ConnectionGuard)>,
    acceptor: Acceptor,
    drain_token: CancellationToken,
) {
    set_thread_priority(ThreadPriority::Foreground);
    tokio::spawn(crate::group::monitor_starvation(acceptor.member.clone()));
    // The listener bounds the concurrent handshakes. The acceptor logs those that it rejects.
    let connections = stream::poll_fn(move |context| connections.poll_recv(context))
        .map(move |(socket, guard)| acceptor.clone().accept_connection(socket, guard))
        .buffer_unordered(usize::MAX)
        .filter_map(|result| ready(result.ok().flatten().map(io::Result::Ok)));
    if let Err(error) = router.serve_with_incoming_shutdown(connections, drain_token.cancelled_owned()).await
    {
        tracing::error!(%error, "a request thread stopped");
    }
}

/// Gives each connection to the thread that has the fewest. Taking turns is not enough: every short
/// connection between two lasting ones would leave a thread idle.
struct ThreadBalancer {
    /// Each open connection holds a reference to the counter of its thread.
    counters: Vec<Arc<()>>,
    next_index: usize,
}

impl ThreadBalancer {
    fn new(thread_count: NonZeroUsize) -> Self {
        Self { counters: (0..thread_count.get()).map(|_| Arc::default()).collect(), next_index: 0 }
    }

    fn choose_thread(&mut self) -> (usize, Arc<()>) {
        let indexes = (self.next_index..self.counters.len()).chain(0..self.next_index);
        let index =
            indexes.min_by_key(|index| Arc::strong_count(&self.counters[*index])).expect("there is a thread");
        self.next_index = index + 1;
        (index, self.counters[index].clone())
    }
}

/// Uses the caller's runtime and `thread_count - 1` more threads, and returns them. The future accepts
/// connections until `drain_token` is cancelled, and then waits for them to close.
pub(crate) fn start_transport(
    router: &Router,
    listener: TcpListener,
    acceptor: Acceptor,
    thread_count: NonZeroUsize,
    drain_token: CancellationToken,
) -> io::Result<(Vec<Handle>, impl Future<Output = ()> + use<>)> {
    let (mut senders, mut servers, mut threads) = (Vec::new(), Vec::new(), vec![Handle::current()]);
    for index in 0..thread_count.get() {
        let (sender, receiver) = mpsc::unbounded_channel();
        senders.push(sender);
        let server = serve_connections(router.clone(), receiver, acceptor.clone(), drain_token.clone());
        if index == 0 {
            servers.push(server.boxed());
            continue;
        }
        let runtime = create_runtime_builder().build()?;
        threads.push(runtime.handle().clone());
        let (guard, has_ended) = oneshot::channel::<()>();
        thread::Builder::new()
            .name("requests".into())
            .spawn(move || (runtime.block_on(server), drop(guard)))?;
        servers.push(has_ended.map(drop).boxed());
    }
    let accept = async move {
        let mut listener = BoundedListener::new(listener, GRPC_DESCRIPTOR_DIVISOR);
        let mut balancer = ThreadBalancer::new(thread_count);
        loop {
            let (socket, _, permit) = listener.accept_socket().await;
            let (index, counter) = balancer.choose_thread();
            let guard = ConnectionGuard { _permit: permit, _thread_counter: Some(counter) };
            match socket.set_nodelay(true).and_then(|()| socket.into_std()) {
                // The receiver is gone only while the node stops.
                Ok(socket) => drop(senders[index].send((socket, guard))),
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
        }
    };
    Ok((threads, async move {
        tokio::join!(drain_token.run_until_cancelled(accept), join_all(servers));
    }))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn tasks_that_another_thread_wakes_run_before_local_ones() {
        let runtime = create_runtime_builder().build().unwrap();
        let (handle, run_count) = (runtime.handle().clone(), Arc::new(AtomicUsize::new(0)));
        let count_at_local_task = runtime.block_on(async {
            let counter = run_count.clone();
            let local_task = tokio::spawn(async move { counter.load(Relaxed) });
            let spawn_remotely = move || {
                for counter in std::iter::repeat_n(run_count, 100) {
                    handle.spawn(async move { counter.fetch_add(1, Relaxed) });
                }
            };
            thread::spawn(spawn_remotely).join().unwrap();
            local_task.await.unwrap()
        });
        assert_eq!(count_at_local_task, 100);
    }

    #[test]
    fn lasting_connections_get_a_thread_each_despite_short_ones_between_them() {
        let mut balancer = ThreadBalancer::new(NonZeroUsize::new(4).unwrap());
        let connect = |_| {
            drop(balancer.choose_thread());
            balancer.choose_thread()
        };
        let connections: Vec<_> = (0..4).map(connect).collect();
        let mut indexes: Vec<_> = connections.iter().map(|(index, _)| *index).collect();
        indexes.sort();
        assert_eq!(indexes, [0, 1, 2, 3]);
    }
}
