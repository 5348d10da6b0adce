//! A task of `LOG_RUNTIME` that another thread may poll too.

use std::{
    cell::RefCell,
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::grpc::LOG_RUNTIME;

thread_local! {
    pub static CURRENT_TASK: RefCell<Option<Arc<SharedTask>>> = const { RefCell::new(None) };
}

pub struct SharedTask(Mutex<(Option<BoxFuture<'static, ()>>, Waker)>);

impl SharedTask {
    pub fn spawn(future: BoxFuture<'static, ()>) {
        let task = Arc::new(Self(Mutex::new((Some(future), Waker::noop().clone()))));
        LOG_RUNTIME.spawn(poll_fn(move |context| {
            CURRENT_TASK.set(Some(task.clone()));
            let (future, waker) = &mut *task.0.lock();
            waker.clone_from(context.waker());
            future.as_mut().map_or(Poll::Ready(()), |future| future.as_mut().poll(context))
        }));
    }

    pub fn poll_now(&self) {
        let Some(mut guard) = self.0.try_lock() else { return };
        let ((future, waker), _context) = (&mut *guard, LOG_RUNTIME.enter());
        if future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(waker)).is_ready()).is_some()
        {
            waker.wake_by_ref();
        }
    }
}
