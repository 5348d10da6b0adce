//! Accepts connections and gives each to one request thread for its whole life.
//!
//! A thread reads, runs and answers its connections' requests without waking another. With a
//! work-stealing runtime, most messages wake a second thread; see `journal/threading.md`.

use std::{io, net, num::NonZeroUsize, sync::Arc, thread};

use futures::{FutureExt, Stream, StreamExt, future::join_all, stream};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Builder,
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
};
use tokio_util::sync::CancellationToken;
use tonic::transport::server::Router;

use crate::{budget::Pool, connection::Connection, listener::BoundedListener};

const FILE_DESCRIPTOR_DIVISOR: u64 = 2;

pub fn accept_connections(listener: TcpListener) -> impl Stream<Item = (TcpStream, OwnedSemaphorePermit)> {
    BoundedListener::new(listener, FILE_DESCRIPTOR_DIVISOR).into_stream()
}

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
    mut connections: mpsc::UnboundedReceiver<(net::TcpStream, OwnedSemaphorePermit)>,
    reply_pool: Arc<Pool>,
    drain_token: CancellationToken,
) {
    let connections = stream::poll_fn(move |context| connections.poll_recv(context))
        .map(|(socket, permit)| Connection::new(socket, permit, &reply_pool));
    if let Err(error) = router.serve_with_incoming_shutdown(connections, drain_token.cancelled_owned()).await
    {
        tracing::error!(%error, "a request thread stopped");
    }
}

/// Uses the caller's runtime and `thread_count - 1` more threads. The returned future accepts
/// connections until `drain_token` is cancelled, and then waits for them to close.
pub fn start_transport<S: Stream<Item = (TcpStream, OwnedSemaphorePermit)>>(
    router: &Router,
    connections: S,
    thread_count: NonZeroUsize,
    reply_pool: &Arc<Pool>,
    drain_token: CancellationToken,
) -> io::Result<impl Future<Output = ()> + use<S>> {
    let (mut senders, mut servers) = (Vec::new(), Vec::new());
    for index in 0..thread_count.get() {
        let (sender, receiver) = mpsc::unbounded_channel();
        senders.push(sender);
        let server = serve_connections(router.clone(), receiver, reply_pool.clone(), drain_token.clone());
        if index == 0 {
            servers.push(server.boxed());
            continue;
        }
        let runtime = create_runtime_builder().build()?;
        let (guard, has_ended) = oneshot::channel::<()>();
        thread::Builder::new()
            .name("requests".into())
            .spawn(move || (runtime.block_on(server), drop(guard)))?;
        servers.push(has_ended.map(drop).boxed());
    }
    let accept = async move {
        let mut connections = std::pin::pin!(connections);
        for sender in senders.iter().cycle() {
            let Some((socket, permit)) = connections.next().await else { return };
            match socket.set_nodelay(true).and_then(|()| socket.into_std()) {
                // The receiver is gone only while the node stops.
                Ok(socket) => drop(sender.send((socket, permit))),
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
        }
    };
    Ok(async move {
        tokio::join!(drain_token.run_until_cancelled(accept), join_all(servers));
    })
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
}
