//! Tasks that share a thread, and move to another one together.
//!
//! Tokio cannot move a task between runtimes. So the group owns each future, and a runtime only gets a runner that polls
//! it. A move replaces the runners and needs nothing from the old thread, which may be blocked. Timers stay with the
//! runtime that created them, and wake their task from there.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::runtime::Handle;

#[derive(Default)]
struct Task {
    /// `None` during a poll, and after the last one.
    future: Option<BoxFuture<'static, ()>>,
    is_finished: bool,
    /// That of the newest runner which has started.
    waker: Option<Waker>,
}

struct Members {
    runtime: Handle,
    tasks: BTreeMap<u64, Arc<Mutex<Task>>>,
    next_task_id: u64,
}

struct TaskGroupState {
    members: Mutex<Members>,
    /// Changes under the lock on `members`. A runner that has locked its task after a newer one did sees the change.
    move_count: AtomicU64,
    /// Without `is_polling` and `is_empty`.
    usage: Mutex<TaskGroupUsage>,
    running_poll_count: AtomicU64,
}

/// Counts the polls that have finished since the last [`TaskGroup::take_usage`].
#[derive(Clone, Copy, Debug, Default)]
pub struct TaskGroupUsage {
    pub poll_count: u64,
    pub poll_time: Duration,
    /// The sum of the squares of their durations, in square microseconds.
    pub squared_poll_time_us: u64,
    pub is_polling: bool,
    pub is_empty: bool,
}

impl TaskGroupUsage {
    fn add_poll(&mut self, duration: Duration) {
        self.poll_count += 1;
        self.poll_time += duration;
        self.squared_poll_time_us =
            self.squared_poll_time_us.saturating_add((duration.as_micros() as u64).saturating_pow(2));
    }
}

/// A task ends when it finishes, or with the runtime that has the group.
#[derive(Clone)]
pub struct TaskGroup(Arc<TaskGroupState>);

impl TaskGroup {
    pub fn new(runtime: Handle) -> Self {
        Self(Arc::new(TaskGroupState {
            members: Mutex::new(Members { runtime, tasks: BTreeMap::new(), next_task_id: 0 }),
            move_count: 0.into(),
            usage: Mutex::default(),
            running_poll_count: 0.into(),
        }))
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let task = Arc::new(Mutex::new(Task { future: Some(future.boxed()), ..Task::default() }));
        let mut members = self.0.members.lock();
        let (task_id, runtime) = (members.next_task_id, members.runtime.clone());
        members.next_task_id += 1;
        members.tasks.insert(task_id, task.clone());
        let runner = self.create_runner(task_id, task);
        // A runtime that has shut down drops the runner at once, which takes the lock.
        drop(members);
        runtime.spawn(runner);
    }

    /// A task that is being polled moves after that poll. A move makes every task poll once more.
    pub fn move_to(&self, runtime: &Handle) {
        let mut members = self.0.members.lock();
        if members.runtime.id() == runtime.id() {
            return;
        }
        members.runtime = runtime.clone();
        self.0.move_count.fetch_add(1, Relaxed);
        let runners =
            Vec::from_iter(members.tasks.iter().map(|(id, task)| self.create_runner(*id, task.clone())));
        drop(members);
        runners.into_iter().for_each(|runner| drop(runtime.spawn(runner)));
    }

    pub fn get_runtime(&self) -> Handle {
        self.0.members.lock().runtime.clone()
    }

    pub fn take_usage(&self) -> TaskGroupUsage {
        let (is_polling, is_empty) =
            (self.0.running_poll_count.load(Relaxed) > 0, self.0.members.lock().tasks.is_empty());
        TaskGroupUsage { is_polling, is_empty, ..std::mem::take(&mut self.0.usage.lock()) }
    }

    /// Requires the lock on `members`.
    fn create_runner(&self, task_id: u64, task: Arc<Mutex<Task>>) -> Runner {
        Runner {
            move_count: self.0.move_count.load(Relaxed),
            group: self.0.clone(),
            task_id,
            task,
            has_started: false,
        }
    }
}

struct Runner {
    group: Arc<TaskGroupState>,
    task_id: u64,
    task: Arc<Mutex<Task>>,
    move_count: u64,
    has_started: bool,
}

impl Runner {
    fn is_replaced(&self) -> bool {
        self.group.move_count.load(Relaxed) != self.move_count
    }
}

impl Future for Runner {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let is_first_poll = !std::mem::replace(&mut self.has_started, true);
        let mut task = self.task.lock();
        if task.is_finished || self.is_replaced() {
            return Poll::Ready(());
        }
        if is_first_poll && let Some(previous_waker) = task.waker.replace(context.waker().clone()) {
            // That runner ends.
            previous_waker.wake();
        }
        // Otherwise an earlier runner is polling it, and wakes this one afterwards.
        let Some(mut future) = task.future.take() else { return Poll::Pending };
        drop(task);

        self.group.running_poll_count.fetch_add(1, Relaxed);
        let start_time = Instant::now();
        let result = future.poll_unpin(context);
        self.group.usage.lock().add_poll(start_time.elapsed());
        self.group.running_poll_count.fetch_sub(1, Relaxed);

        let future = result.is_pending().then_some(future);
        let mut task = self.task.lock();
        (task.is_finished, task.future) = (result.is_ready(), future);
        if !self.is_replaced() {
            return result;
        }
        task.waker.iter().for_each(Waker::wake_by_ref);
        Poll::Ready(())
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let mut members = self.group.members.lock();
        if !self.is_replaced() {
            members.tasks.remove(&self.task_id);
            drop(members);
            // A replaced runner on a blocked thread may keep the task for long.
            let future = self.task.lock().future.take();
            drop(future);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use tokio::{
        runtime::{Builder, Runtime},
        sync::mpsc::unbounded_channel,
    };

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn start_runtime() -> Runtime {
        Builder::new_multi_thread().worker_threads(1).build().unwrap()
    }

    #[test]
    fn tasks_leave_a_blocked_thread_and_the_blocking_one_follows_after_its_poll() {
        let runtimes = [start_runtime(), start_runtime()];
        let group = TaskGroup::new(runtimes[0].handle().clone());
        let ((id_sender, ids), (unblock, unblocked)) = (mpsc::channel(), mpsc::channel::<()>());
        let report_runtime = move |name| id_sender.send((name, Handle::current().id())).unwrap();
        let report = report_runtime.clone();
        group.spawn(async move {
            report("blocking");
            let _ = unblocked.recv();
            tokio::task::yield_now().await;
            report("blocking");
        });
        assert_eq!(ids.recv_timeout(TIMEOUT), Ok(("blocking", runtimes[0].handle().id())));
        group.spawn(async move { report_runtime("queued") });
        group.move_to(runtimes[1].handle());
        assert_eq!(ids.recv_timeout(TIMEOUT), Ok(("queued", runtimes[1].handle().id())));
        assert!(group.take_usage().is_polling);
        drop(unblock);
        assert_eq!(ids.recv_timeout(TIMEOUT), Ok(("blocking", runtimes[1].handle().id())));
    }

    #[test]
    fn no_wake_up_is_lost_and_no_runner_remains_after_concurrent_moves() {
        let runtimes = [(); 3].map(|()| start_runtime());
        let group = TaskGroup::new(runtimes[0].handle().clone());
        let ((request_sender, mut requests), (reply_sender, replies)) =
            (unbounded_channel(), mpsc::channel());
        let own_group = group.clone();
        group.spawn(async move {
            while let Some(number) = requests.recv().await {
                let reply_sender = reply_sender.clone();
                own_group.spawn(async move { reply_sender.send(number).unwrap() });
            }
        });
        for number in 0..2_000 {
            group.move_to(runtimes[number % 3].handle());
            request_sender.send(number).unwrap();
            (0..number % 4).for_each(|offset| group.move_to(runtimes[(number + offset) % 3].handle()));
            assert_eq!(replies.recv_timeout(TIMEOUT), Ok(number));
        }
        let deadline = Instant::now() + TIMEOUT;
        while runtimes.iter().map(|runtime| runtime.metrics().num_alive_tasks()).sum::<usize>() > 1 {
            assert!(Instant::now() < deadline, "replaced runners are still alive");
            thread::sleep(Duration::from_millis(1));
        }
        assert!(!group.take_usage().is_empty);
        drop(runtimes);
        assert!(group.take_usage().is_empty && request_sender.is_closed());
    }
}
