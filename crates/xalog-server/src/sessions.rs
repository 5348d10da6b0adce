//! Revokes the streams of a transaction manager's previous process.
//!
//! A recovering manager acts on the states that it reads. A decision of its predecessor that is
//! still in a socket buffer or in a pending request must not change them afterwards.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, OnceLock, Weak},
    task::Poll,
};

use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;
use xalog_access::{PermissionCache, Permissions};
use xalog_proto::{Error, ErrorCode, Session};

use crate::status_code::create_error;

const MAX_OWNER_ID_LENGTH: usize = 64;

/// One stream's session, and whether a later one has replaced it.
#[derive(Default)]
pub(crate) struct SessionGate {
    session: OnceLock<Session>,
    /// Those of the stream's caller, under access rules.
    permission_cache: Option<Arc<PermissionCache>>,
    /// Read-locked during each poll of a request, so a writer knows that none is running.
    later_epoch: RwLock<Option<u64>>,
    /// Cancelled after `later_epoch` is set. It wakes the pending requests, whose end releases their locks.
    revocation: CancellationToken,
}

fn create_replaced_error(session: &Session, later_epoch: u64) -> Error {
    let (owner_id, epoch) = (hex::encode(&session.owner_id), session.epoch);
    let reason = if later_epoch <= epoch {
        ", because its certificate has no application in the access rules"
    } else {
        ""
    };
    let message =
        format!("epoch {epoch} of session owner 0x{owner_id} is replaced by epoch {later_epoch}{reason}");
    create_error(ErrorCode::InvalidState, message)
}

impl SessionGate {
    pub fn new(permission_cache: Option<Arc<PermissionCache>>) -> Self {
        Self { permission_cache, ..Self::default() }
    }

    /// Returns the caller's permissions if the current rules give it no application.
    fn find_revoked_permissions(&self) -> Option<Arc<Permissions>> {
        Some(self.permission_cache.as_ref()?.get_permissions()).filter(|permissions| permissions.is_revoked())
    }

    fn revoke_stream(&self, later_epoch: u64) {
        *self.later_epoch.write() = Some(later_epoch);
        self.revocation.cancel();
    }

    /// Stops polling `request` once the stream is revoked. It is pinned by the caller, because an async
    /// function would hold a large future twice.
    pub async fn run_request<T>(&self, mut request: Pin<&mut impl Future<Output = T>>) -> Result<T, Error> {
        let mut revocation = pin!(self.revocation.cancelled());
        poll_fn(|context| {
            let Some(session) = self.session.get() else { return request.as_mut().poll(context).map(Ok) };
            let later_epoch = self.later_epoch.read();
            if let Some(later_epoch) = *later_epoch {
                return Poll::Ready(Err(create_replaced_error(session, later_epoch)));
            }
            let result = request.as_mut().poll(context);
            if result.is_pending() {
                // This only registers the waker: the read lock keeps the revocation from beginning.
                let _ = revocation.as_mut().poll(context);
            }
            result.map(Ok)
        })
        .await
    }
}

/// The open streams that have a session. Memory suffices, because no stream outlives the process.
#[derive(Default)]
pub(crate) struct SessionRegistry(Mutex<Vec<Weak<SessionGate>>>);

impl SessionRegistry {
    /// When this returns, no request of an earlier epoch of the same owner can take effect.
    ///
    /// A revoked certificate needs a session only to decide its votes, and chooses its epoch freely. So it fences
    /// only its own subject's streams, and yields to any other caller's session, whatever the epochs.
    pub fn start_session(&self, gate: &Arc<SessionGate>, session: &Session) -> Result<(), Error> {
        let length = session.owner_id.len();
        if !(1..=MAX_OWNER_ID_LENGTH).contains(&length) {
            let message = format!("session.owner_id has {length} bytes; expected 1 to {MAX_OWNER_ID_LENGTH}");
            return Err(create_error(ErrorCode::InvalidArgument, message));
        }
        if gate.session.set(session.clone()).is_err() {
            return Err(create_error(ErrorCode::InvalidArgument, "the stream already has a session"));
        }
        let mut gates = self.0.lock();
        gates.retain(|other| other.strong_count() > 0);
        let (mut result, revoked_permissions) = (Ok(()), gate.find_revoked_permissions());
        for other in gates.iter().filter_map(Weak::upgrade) {
            let other_session = other.session.get().expect("a registered gate has a session");
            if other_session.owner_id != session.owner_id {
                continue;
            }
            let is_other_live = other.later_epoch.read().is_none();
            let (is_other_replaced, is_replaced) =
                match (&revoked_permissions, other.find_revoked_permissions()) {
                    (None, Some(_)) => (true, false),
                    (Some(own), other)
                        if other.as_ref().is_none_or(|other| other.get_subject() != own.get_subject()) =>
                    {
                        (false, is_other_live)
                    }
                    _ => (other_session.epoch < session.epoch, other_session.epoch > session.epoch),
                };
            if is_other_replaced {
                other.revoke_stream(session.epoch);
            } else if is_replaced {
                *gate.later_epoch.write() = Some(other_session.epoch);
                result = Err(create_replaced_error(session, other_session.epoch));
            }
        }
        gates.push(Arc::downgrade(gate));
        result
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn start_stream(registry: &SessionRegistry, owner_id: &[u8], epoch: u64) -> (Arc<SessionGate>, bool) {
        let gate = Arc::default();
        let is_accepted =
            registry.start_session(&gate, &Session { owner_id: owner_id.into(), epoch }).is_ok();
        (gate, is_accepted)
    }

    fn can_run_requests(gate: &SessionGate) -> bool {
        gate.run_request(pin!(async {})).now_or_never().unwrap().is_ok()
    }

    #[test]
    fn later_epoch_revokes_only_earlier_streams_of_its_owner() {
        let registry = SessionRegistry::default();
        let streams = [(b"a", 1), (b"b", 1), (b"a", 2), (b"a", 2), (b"a", 1)]
            .map(|(owner_id, epoch)| start_stream(&registry, owner_id, epoch));
        assert_eq!(streams.each_ref().map(|stream| stream.1), [true, true, true, true, false]);
        assert_eq!(
            streams.each_ref().map(|stream| can_run_requests(&stream.0)),
            [false, true, true, true, false]
        );
        assert!(!start_stream(&registry, b"", 1).1);
    }

    #[test]
    fn pending_request_is_not_resumed_after_revocation() {
        let registry = SessionRegistry::default();
        let (gate, _) = start_stream(&registry, b"a", 1);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let receiver = pin!(receiver);
        let mut request = pin!(gate.run_request(receiver));
        assert!(request.as_mut().now_or_never().is_none());
        start_stream(&registry, b"a", 2);
        sender.send(()).unwrap();
        assert_eq!(request.now_or_never().unwrap().unwrap_err().code(), ErrorCode::InvalidState);
    }
}
