//! Moves the waiting requests of a busy stream to other request threads while the node reads from its disk.
//!
//! A cold request takes several times the CPU time of a cached one, and most of that after its first miss. So one
//! thread would limit a connection to a third of what the disk can do; see `journal/cold-reads.md`.

use tokio::runtime::Handle;

/// A stream uses one thread for this many waiting requests. With fewer, a wake-up would cost more than it moves.
const TASKS_PER_THREAD: usize = 32;
/// Consecutive requests share a thread, and with it a wake-up and the submission of their reads.
const BATCH_SIZE: usize = 16;
/// With this many others, the stream's own thread is the limit.
const MAX_THREAD_COUNT: usize = 2;

pub(crate) struct TaskSpreader {
    request_threads: Vec<Handle>,
    moved_count: usize,
}

impl TaskSpreader {
    pub fn new(request_threads: &[Handle]) -> Self {
        Self { request_threads: request_threads.into(), moved_count: 0 }
    }

    /// For a stream that has `task_count` waiting requests. `None` means its own thread, and the others are
    /// those that follow it, so that streams choose different ones.
    pub fn choose_thread(
        &mut self,
        task_count: usize,
        count_pending_reads: impl FnOnce() -> usize,
    ) -> Option<&Handle> {
        let other_count = self.request_threads.len().saturating_sub(1);
        let thread_count = other_count.min(MAX_THREAD_COUNT).min(task_count / TASKS_PER_THREAD);
        if thread_count == 0 || count_pending_reads() == 0 {
            return None;
        }
        self.moved_count += 1;
        let own_id = Handle::current().id();
        let own_index = self.request_threads.iter().position(|thread| thread.id() == own_id)?;
        let index = own_index + 1 + self.moved_count / BATCH_SIZE % thread_count;
        Some(&self.request_threads[index % self.request_threads.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_stream_of_a_node_that_reads_uses_the_following_threads() {
        let runtimes = [(); 4].map(|()| tokio::runtime::Builder::new_current_thread().build().unwrap());
        let threads = runtimes.each_ref().map(|runtime| runtime.handle().clone());
        let _guard = threads[2].enter();
        let list_choices = |request_threads, task_count, read_count| {
            let mut spreader = TaskSpreader::new(request_threads);
            let mut ids = Vec::from_iter(
                (1..3 * BATCH_SIZE)
                    .map(|_| spreader.choose_thread(task_count, || read_count).map(Handle::id)),
            );
            ids.dedup();
            ids
        };
        assert_eq!(list_choices(&threads, 1000, 1), [3, 0, 3].map(|index| Some(threads[index].id())));
        assert_eq!(list_choices(&threads, TASKS_PER_THREAD, 1), [Some(threads[3].id())]);
        assert_eq!(list_choices(&threads, TASKS_PER_THREAD - 1, 1), [None]);
        assert_eq!(list_choices(&threads, 1000, 0), [None]);
        assert_eq!(list_choices(&threads[2..3], 1000, 1), [None]);
    }
}
