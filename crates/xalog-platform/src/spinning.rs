//! Waits for the locks that every request takes.

use std::hint;

use parking_lot::{Mutex, MutexGuard};

/// Some tens of microseconds.
const MAX_SPIN_COUNT: usize = 1500;

/// Spins for longer than a lock does by itself. A hold of a few microseconds, such as a page fault,
/// would otherwise park every thread that reaches the lock, and each wake-up costs far more.
#[inline]
pub fn spin_to_lock<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    (0..MAX_SPIN_COUNT).find_map(|_| {
        try_lock().or_else(|| {
            hint::spin_loop();
            None
        })
    })
}

#[inline]
pub fn lock_after_spinning<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    spin_to_lock(|| mutex.try_lock()).unwrap_or_else(|| mutex.lock())
}
