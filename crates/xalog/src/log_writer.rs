//! Writes the lines of a long-running process on a thread for each output, so that a reader that stops blocks no other.
//!
//! The caller waits for its line while the reader keeps up, so that no line is lost when the process is killed.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

/// Below a group's election timeout. Only the first line of a stall waits this long.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);
/// Further lines are dropped, and their count is logged afterwards.
const MAX_QUEUED_BYTES: usize = 1 << 20;

struct Queue {
    lines: VecDeque<Vec<u8>>,
    queued_bytes: usize,
    queued_count: u64,
    written_count: u64,
    dropped_count: u64,
    /// From a timeout until the queue is empty. No caller waits meanwhile.
    is_stalled: bool,
}

/// Standard error or standard output.
pub struct QueuedOutput {
    name: &'static str,
    write_line: fn(&[u8]) -> io::Result<()>,
    queue: Mutex<Queue>,
    change_signal: Condvar,
}

static STANDARD_ERROR: QueuedOutput =
    QueuedOutput::new("standard error", |line| io::stderr().write_all(line));
pub static STANDARD_OUTPUT: QueuedOutput =
    QueuedOutput::new("standard output", |line| io::stdout().write_all(line));

/// Each write must be a whole line.
pub struct LogWriter;

impl LogWriter {
    pub fn start_thread() {
        STANDARD_ERROR.start_thread();
        // The default hook would wait for standard error, and the process would never abort.
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            tracing::error!("{information}");
            if !STANDARD_ERROR.lock_queue().is_stalled {
                print_panic(information);
            }
        }));
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        STANDARD_ERROR.queue_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl QueuedOutput {
    const fn new(name: &'static str, write_line: fn(&[u8]) -> io::Result<()>) -> Self {
        let queue = Queue {
            lines: VecDeque::new(),
            queued_bytes: 0,
            queued_count: 0,
            written_count: 0,
            dropped_count: 0,
            is_stalled: false,
        };
        Self { name, write_line, queue: Mutex::new(queue), change_signal: Condvar::new() }
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn start_thread(&'static self) {
        thread::Builder::new()
            .name("log-writer".into())
            .spawn(|| self.write_lines())
            .expect("cannot start a thread");
    }

    /// `line` ends with a newline.
    pub fn queue_line(&self, line: &[u8]) {
        let mut queue = self.lock_queue();
        if queue.queued_bytes >= MAX_QUEUED_BYTES {
            queue.dropped_count += 1;
            return;
        }
        queue.lines.push_back(line.into());
        queue.queued_bytes += line.len();
        queue.queued_count += 1;
        self.change_signal.notify_all();
        let line_number = queue.queued_count;
        let is_waiting = |queue: &mut Queue| !queue.is_stalled && queue.written_count < line_number;
        let (mut queue, result) = self
            .change_signal
            .wait_timeout_while(queue, WRITE_TIMEOUT, is_waiting)
            .unwrap_or_else(PoisonError::into_inner);
        queue.is_stalled |= result.timed_out();
    }

    fn write_lines(&self) {
        let mut queue = self.lock_queue();
        loop {
            if let Some(line) = queue.lines.pop_front() {
                drop(queue);
                // A node serves even if the log's disk is full, or its reader is gone.
                let _ = (self.write_line)(&line);
                queue = self.lock_queue();
                queue.queued_bytes -= line.len();
                queue.written_count += 1;
                self.change_signal.notify_all();
            } else if queue.dropped_count > 0 {
                let dropped_count = std::mem::take(&mut queue.dropped_count);
                // This thread must not wait for its own line.
                queue.is_stalled = true;
                drop(queue);
                tracing::warn!(dropped_count, "log lines were dropped while {} was not read", self.name);
                queue = self.lock_queue();
            } else {
                queue.is_stalled = false;
                queue = self.change_signal.wait(queue).unwrap_or_else(PoisonError::into_inner);
            }
        }
    }
}

/// Gives the reader of standard error up to `timeout` to take the queued lines, before the process exits.
pub fn flush_lines(timeout: Duration) {
    let has_lines = |queue: &mut Queue| queue.queued_bytes > 0;
    drop(STANDARD_ERROR.change_signal.wait_timeout_while(STANDARD_ERROR.lock_queue(), timeout, has_lines));
}
