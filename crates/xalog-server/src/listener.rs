//! Accepts a bounded number of connections. A store that cannot open a file has to stop, so clients
//! must never be able to take the last file descriptors.

use std::{io, net::SocketAddr, sync::Arc};

use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};
use xalog_tls::HANDSHAKE_TIMEOUT;

use crate::{
    connection::{Connection, PrefaceTimer},
    tuning::{ACCEPT_RETRY_DELAY, ACCEPT_WARNING_INTERVAL},
};

pub(crate) struct BoundedListener {
    listener: TcpListener,
    max_connection_count: usize,
    permits: Arc<Semaphore>,
    next_warning_time: Instant,
}

impl BoundedListener {
    /// Its connections may take one in `divisor` of the process's file descriptors.
    pub fn new(listener: TcpListener, divisor: u64) -> Self {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        let max_connection_count = (descriptor_count / divisor) as usize;
        let permits = Arc::new(Semaphore::new(max_connection_count));
        Self { listener, max_connection_count, permits, next_warning_time: Instant::now() }
    }

    /// A connection beyond the limit is closed, so that its client fails at once.
    pub async fn accept_socket(&mut self) -> (TcpStream, SocketAddr, OwnedSemaphorePermit) {
        loop {
            match (self.listener.accept().await, self.permits.clone().try_acquire_owned()) {
                (Ok((socket, address)), Ok(permit)) => return (socket, address, permit),
                (Ok((_, address)), Err(_)) if Instant::now() >= self.next_warning_time => {
                    self.next_warning_time = Instant::now() + ACCEPT_WARNING_INTERVAL;
                    tracing::warn!(
                        %address,
                        self.max_connection_count,
                        "closing connections beyond the limit, which follows the limit on open files"
                    );
                }
                (Ok(_), Err(_)) => {}
                (Err(error), _) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    // Without a delay, running out of file descriptors would spin this loop.
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

impl axum::serve::Listener for BoundedListener {
    type Addr = SocketAddr;
    type Io = Connection<()>;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        let (socket, address, permit) = self.accept_socket().await;
        (
            Connection {
                close_signal: None,
                socket: Box::new(socket),
                info: (),
                read_count: Default::default(),
                preface_timer: Some(PrefaceTimer::new(address, Instant::now() + HANDSHAKE_TIMEOUT)),
                _permit: permit,
            },
            address,
        )
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
