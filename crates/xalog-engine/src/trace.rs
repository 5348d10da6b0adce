//! Records what a request waits for inside the engine.
//!
//! The trace is local to the request's future, so a wait needs no parameter for it. A request that never waits
//! allocates nothing here, and reads no clock.

use std::{cell::RefCell, sync::Arc, time::Duration};

use tokio::time::Instant;
use xalog_index::Key;
use xalog_proto::Xid;

use crate::format::{branch_id::BranchId, keys::to_user_key};

tokio::task_local! {
    static RECORDER: RefCell<Option<Box<WaitRecorder>>>;
}

/// Time in which waits of several kinds overlap counts for the first of them.
#[derive(Clone, Copy)]
pub(crate) enum WaitKind {
    Queue,
    Lock,
    Read,
}

/// A holder of a lock that a request needs.
#[derive(Clone, Debug)]
pub struct Blocker {
    pub(crate) key: Key,
    pub(crate) id: BranchId,
    pub client_name: Option<Arc<str>>,
}

impl Blocker {
    pub fn get_key(&self) -> &[u8] {
        to_user_key(&self.key)
    }

    /// `None` for a read outside any branch.
    pub fn to_xid(&self) -> Option<Xid> {
        self.id.is_branch().then(|| self.id.to_xid())
    }
}

#[derive(Clone, Debug, Default)]
pub struct RequestWaits {
    pub queue_time: Duration,
    pub lock_time: Duration,
    pub read_time: Duration,
    /// The longest wait for one key, with the holder that caused most of it.
    pub longest_lock_wait: Option<(Blocker, Duration)>,
    /// The cause of the request's `LOCK_CONFLICT`.
    pub conflict: Option<Blocker>,
}

#[derive(Debug, Default)]
pub struct RequestTrace {
    pub branch_id: Option<BranchId>,
    /// When the engine produced the reply. `None` for a refusal outside the engine.
    pub end_time: Option<Instant>,
    /// `None` if the request has neither waited nor met a lock.
    pub waits: Option<Box<RequestWaits>>,
}

#[derive(Default)]
pub(crate) struct WaitRecorder {
    waits: RequestWaits,
    /// By [`WaitKind`].
    running_counts: [usize; 3],
    /// Of the latest change of `running_counts`.
    change_time: Option<Instant>,
}

impl WaitRecorder {
    fn change_count(&mut self, kind: WaitKind, delta: isize) {
        let now = Instant::now();
        let elapsed = now - self.change_time.replace(now).unwrap_or(now);
        let RequestWaits { queue_time, lock_time, read_time, .. } = &mut self.waits;
        if let Some(index) = self.running_counts.iter().position(|count| *count > 0) {
            *[queue_time, lock_time, read_time][index] += elapsed;
        }
        self.running_counts[kind as usize] = self.running_counts[kind as usize].saturating_add_signed(delta);
    }
}

/// Does nothing for background work, which has no trace.
fn update_recorder(update: impl FnOnce(&mut WaitRecorder)) {
    let _ = RECORDER.try_with(|recorder| update(recorder.borrow_mut().get_or_insert_default()));
}

/// Gives `request` a trace, which it reads with [`finish_trace`].
pub(crate) fn run_traced<F: Future>(request: F) -> impl Future<Output = F::Output> {
    RECORDER.scope(RefCell::new(None), request)
}

pub(crate) fn finish_trace(branch_id: Option<BranchId>) -> RequestTrace {
    let waits = RECORDER.with(RefCell::take).map(|recorder| Box::new(recorder.waits));
    RequestTrace { branch_id, end_time: Some(Instant::now()), waits }
}

/// Ends a wait when dropped.
#[must_use]
pub(crate) struct WaitGuard(WaitKind);

impl Drop for WaitGuard {
    fn drop(&mut self) {
        update_recorder(|recorder| recorder.change_count(self.0, -1));
    }
}

pub(crate) fn start_wait(kind: WaitKind) -> WaitGuard {
    update_recorder(|recorder| recorder.change_count(kind, 1));
    WaitGuard(kind)
}

pub(crate) fn record_lock_wait(blocker: Blocker, duration: Duration) {
    update_recorder(|WaitRecorder { waits, .. }| {
        if waits.longest_lock_wait.as_ref().is_none_or(|(_, longest)| duration > *longest) {
            waits.longest_lock_wait = Some((blocker, duration));
        }
    });
}

pub(crate) fn record_conflict(blocker: Blocker) {
    update_recorder(|recorder| recorder.waits.conflict = Some(blocker));
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overlapping_waits_count_once_and_other_time_does_not_count() {
        let wait = async |kind, duration_ms| {
            let _wait = start_wait(kind);
            sleep(Duration::from_millis(duration_ms)).await;
        };
        let trace = run_traced(async {
            tokio::join!(wait(WaitKind::Read, 50), wait(WaitKind::Read, 70), wait(WaitKind::Queue, 20));
            sleep(Duration::from_millis(100)).await;
            wait(WaitKind::Lock, 5).await;
            finish_trace(None)
        });
        let RequestWaits { queue_time, lock_time, read_time, .. } = *trace.await.waits.unwrap();
        assert_eq!([queue_time, lock_time, read_time].map(|time| time.as_millis()), [20, 5, 50]);
    }
}
