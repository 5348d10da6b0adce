//! Closes the connections whose other side the CA file no longer covers. A connection keeps the roles of its handshake,
//! so the removal of an authority would otherwise leave an operator or a peer connected.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    task::Waker,
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};

use crate::authorities::{Authorities, Side};

/// What a handshake has verified.
pub(crate) struct VerifiedConnection {
    address: SocketAddr,
    remote_side: Side,
    chain: Vec<CertificateDer<'static>>,
    /// Each later verification uses this time, so that a renewal of the files closes no connection of an expired chain.
    handshake_time: UnixTime,
    /// The latest that have accepted `chain`.
    authorities: Mutex<Arc<Authorities>>,
    is_revoked: AtomicBool,
    waker: AtomicWaker,
}

impl VerifiedConnection {
    pub fn new(
        address: SocketAddr,
        remote_side: Side,
        chain: &[CertificateDer<'static>],
        authorities: Arc<Authorities>,
    ) -> Arc<Self> {
        Arc::new(Self {
            address,
            remote_side,
            chain: chain.into(),
            handshake_time: UnixTime::now(),
            authorities: authorities.into(),
            is_revoked: false.into(),
            waker: AtomicWaker::new(),
        })
    }

    /// A revocation wakes `waker`.
    pub fn register_waker(&self, waker: &Waker) {
        self.waker.register(waker);
    }

    pub fn check_revocation(&self) -> io::Result<()> {
        if self.is_revoked.load(Ordering::Relaxed) {
            let reason = "the CA file no longer has the authority of the other side's certificate";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, reason));
        }
        Ok(())
    }

    fn verify_again(&self, authorities: &Arc<Authorities>) {
        let previous = std::mem::replace(&mut *self.authorities.lock(), authorities.clone());
        if !authorities.includes_all_of(&previous)
            && !authorities.accepts_chain(self.remote_side, &self.chain, self.handshake_time)
        {
            tracing::warn!(address = %self.address, "closing a connection whose authority has left the CA file");
            self.is_revoked.store(true, Ordering::Relaxed);
            self.waker.wake();
        }
    }
}

/// The connections of both directions that use one set of reloaded files.
#[derive(Default)]
pub(crate) struct OpenConnections(Mutex<Vec<Weak<VerifiedConnection>>>);

impl OpenConnections {
    pub fn add_connection(&self, connection: &Arc<VerifiedConnection>) {
        self.0.lock().push(Arc::downgrade(connection));
    }

    /// Must be called periodically: a handshake with earlier authorities can end at any time.
    pub fn close_revoked_connections(&self, authorities: &Arc<Authorities>) {
        let mut connections = Vec::new();
        self.0.lock().retain(|connection| connection.upgrade().map(|open| connections.push(open)).is_some());
        connections.iter().for_each(|connection| connection.verify_again(authorities));
    }
}
