//! hyper's keepalive has one interval for a connection's life. Its timer is the only way to lengthen that.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use hyper::rt::{Sleep, Timer};
use tokio::{
    sync::Notify,
    time::{sleep_until, timeout},
};

use crate::tuning::PING_INTERVAL;

/// Only detects a client that has vanished.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(10);

/// Postpones a connection's ping until it is requested, or until [`IDLE_PING_INTERVAL`]. Clones share the requests.
#[derive(Clone, Default)]
pub(crate) struct PingTimer(Arc<Notify>);

impl PingTimer {
    /// Has no effect unless the connection has been silent for [`PING_INTERVAL`].
    pub fn request_ping(&self) {
        self.0.notify_waiters();
    }
}

impl Timer for PingTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        // A later deadline is the timeout of a ping's response.
        let requests = (deadline <= self.now() + PING_INTERVAL).then(|| self.0.clone());
        Box::pin(PingSleep(Some(Box::pin(async move {
            sleep_until(deadline.into()).await;
            if let Some(requests) = requests {
                let _ = timeout(IDLE_PING_INTERVAL - PING_INTERVAL, requests.notified()).await;
            }
        }))))
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }
}

/// `None` once it has elapsed, because hyper may poll it again.
struct PingSleep(Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>);

impl Future for PingSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.take_if(|future| future.as_mut().poll(context).is_ready());
        if self.0.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Sleep for PingSleep {}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_ping_that_nobody_requests_is_postponed() {
        let timer = PingTimer::default();
        let measure_sleep = async |duration| {
            let start_time = timer.now();
            timer.sleep(duration).await;
            timer.now() - start_time
        };
        assert_eq!(measure_sleep(PING_INTERVAL).await, IDLE_PING_INTERVAL);
        assert_eq!(measure_sleep(2 * PING_INTERVAL).await, 2 * PING_INTERVAL);
        let request_later = async {
            tokio::time::sleep(3 * PING_INTERVAL).await;
            timer.request_ping();
        };
        assert_eq!(tokio::join!(measure_sleep(PING_INTERVAL), request_later).0, 3 * PING_INTERVAL);
    }
}
