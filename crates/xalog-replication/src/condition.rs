//! A value whose changes tasks wait for.
//!
//! Unlike `tokio::sync::watch`, it wakes only the tasks whose condition holds, so a batch and its
//! confirmation each wake one task, and it wakes them in an order that a simulation can repeat.

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::oneshot;

type Waiter<T> = (Box<dyn Fn(&T) -> bool + Send>, oneshot::Sender<()>);

pub struct Watched<T>(Arc<Mutex<(T, Vec<Waiter<T>>)>>);

impl<T> Clone for Watched<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new((value, Vec::new()))))
    }

    /// For reading only: no waiter would learn of a change.
    pub fn lock(&self) -> MappedMutexGuard<'_, T> {
        MutexGuard::map(self.0.lock(), |(value, _)| value)
    }

    pub fn modify<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let mut guard = self.0.lock();
        let (value, waiters) = &mut *guard;
        let result = change(value);
        let ready: Vec<_> =
            waiters.extract_if(.., |(condition, sender)| sender.is_closed() || condition(value)).collect();
        drop(guard);
        ready.into_iter().for_each(|(_, sender)| _ = sender.send(()));
        result
    }

    /// Returns once `condition` has held, which it may no longer do.
    pub async fn wait_until(&self, condition: impl Fn(&T) -> bool + Send + 'static) {
        let receiver = {
            let (value, waiters) = &mut *self.0.lock();
            if condition(value) {
                return;
            }
            let (sender, receiver) = oneshot::channel();
            waiters.retain(|(_, sender)| !sender.is_closed());
            waiters.push((Box::new(condition), sender));
            receiver
        };
        receiver.await.expect("`self` owns the sender");
    }
}

/// A channel that keeps only the latest value.
impl<T: 'static> Watched<Option<T>> {
    pub fn put_value(&self, value: T) {
        self.modify(|slot| *slot = Some(value));
    }

    /// Cancelling it loses no value.
    pub async fn take_value(&self) -> T {
        self.take_value_if(|_| true).await
    }

    pub async fn take_value_if(&self, is_accepted: impl Fn(&T) -> bool + Copy + Send + 'static) -> T {
        loop {
            self.wait_until(move |slot| slot.as_ref().is_some_and(is_accepted)).await;
            if let Some(value) = self.modify(move |slot| slot.take_if(|value| is_accepted(value))) {
                return value;
            }
        }
    }
}
