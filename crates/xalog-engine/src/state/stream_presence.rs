//! The state through which a transport ends the active branches that are bound to one stream.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// Whether a stream's client is absent. While it is, its bound branches count as timed out. Clones share it.
#[derive(Clone, Default)]
pub struct StreamPresence(Arc<AtomicBool>);

impl StreamPresence {
    pub fn set_absent(&self, is_absent: bool) {
        self.0.store(is_absent, Relaxed);
    }

    pub fn is_absent(&self) -> bool {
        self.0.load(Relaxed)
    }
}
