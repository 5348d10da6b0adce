//! The state through which a transport ends the active branches that are bound to one stream.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use tokio::sync::Notify;

#[derive(Default)]
struct State {
    is_unresponsive: AtomicBool,
    branch_count: AtomicUsize,
    first_branch: Notify,
}

/// Whether a stream's client is unresponsive. While it is, its bound branches count as timed out. Clones share it.
#[derive(Clone, Default)]
pub struct StreamLiveness(Arc<State>);

/// Lasts as long as an active branch.
pub struct StreamBinding(Arc<State>);

impl StreamLiveness {
    pub fn set_unresponsive(&self, is_unresponsive: bool) {
        self.0.is_unresponsive.store(is_unresponsive, Relaxed);
    }

    pub(crate) fn bind_branch(&self) -> StreamBinding {
        if self.0.branch_count.fetch_add(1, Relaxed) == 0 {
            self.0.first_branch.notify_one();
        }
        StreamBinding(self.0.clone())
    }

    pub fn has_branches(&self) -> bool {
        self.0.branch_count.load(Relaxed) > 0
    }

    /// For one task. Also returns for a branch that has ended since the previous call.
    pub async fn wait_for_branch(&self) {
        self.0.first_branch.notified().await;
    }
}

impl StreamBinding {
    pub fn is_unresponsive(&self) -> bool {
        self.0.is_unresponsive.load(Relaxed)
    }
}

impl Drop for StreamBinding {
    fn drop(&mut self) {
        self.0.branch_count.fetch_sub(1, Relaxed);
    }
}
