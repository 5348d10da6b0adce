//! Tells the kernel which threads requests wait for; see `journal/threading.md`.

/// The shortest time slice that Linux accepts. From 6.12 on, a thread that wakes with a shorter slice
/// preempts the running one instead of waiting for the next timer tick.
const FOREGROUND_SLICE_NS: u64 = 100_000;
/// A tenth of the weight of a request thread. Work that falls behind throttles requests, so it is not starved.
const BACKGROUND_NICE_INCREMENT: i32 = 10;
const MAX_NICE: i32 = 19;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPriority {
    Foreground,
    /// Cannot be undone without privileges, and is inherited by the threads that the caller starts.
    Background,
}

fn get_attributes() -> Option<libc::sched_attr> {
    // SAFETY: the structure has only integers, and the call writes at most its size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        (libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0).then_some(attributes)
    }
}

/// Applies to the calling thread, unless the operator has chosen a scheduling policy. It is only a
/// hint, so a refusal is ignored.
pub fn set_thread_priority(priority: ThreadPriority) {
    let is_default = |attributes: &libc::sched_attr| attributes.sched_policy == libc::SCHED_OTHER as u32;
    let Some(mut attributes) = get_attributes().filter(is_default) else { return };
    match priority {
        ThreadPriority::Foreground => attributes.sched_runtime = FOREGROUND_SLICE_NS,
        ThreadPriority::Background => {
            attributes.sched_policy = libc::SCHED_BATCH as u32;
            attributes.sched_nice = (attributes.sched_nice + BACKGROUND_NICE_INCREMENT).min(MAX_NICE);
            attributes.sched_runtime = 0;
        }
    }
    // SAFETY: the kernel has filled in the structure's size, and only reads it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    #[tokio::test]
    async fn a_blocking_job_of_a_background_worker_has_the_normal_priority() {
        let environment = Environment::from_os();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let task = async move {
            environment.scheduler.set_worker_priority(ThreadPriority::Background);
            sender.send(environment.run_blocking(|| get_attributes().unwrap().sched_nice).await).unwrap();
        };
        Environment::from_os().scheduler.spawn_worker("worker", Box::pin(task));
        assert_eq!(receiver.await.unwrap(), Some(get_attributes().unwrap().sched_nice));
    }

    #[test]
    fn a_background_thread_has_a_higher_nice_value_than_its_parent() {
        let parent_nice = get_attributes().unwrap().sched_nice;
        let child = std::thread::spawn(|| {
            set_thread_priority(ThreadPriority::Background);
            get_attributes().map(|attributes| (attributes.sched_policy, attributes.sched_nice))
        });
        assert_eq!(child.join().unwrap(), Some((libc::SCHED_BATCH as u32, (parent_nice + 10).min(19))));
        assert_eq!(get_attributes().unwrap().sched_nice, parent_nice);
    }
}
