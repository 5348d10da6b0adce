//! Delays or fails system calls of a running node, with `strace`.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use xalog_launcher::{cluster::LocalNode, process::spawn_dependent_child};

use crate::support::*;

/// Dropping it detaches from the node.
pub struct Tracer {
    child: Child,
    trace_path: PathBuf,
    process_id: u32,
    has_delays: bool,
}

impl Tracer {
    /// `injection` has the syntax of `strace --inject`. Its `when` counts the calls of each thread.
    pub async fn attach(node: &TestNode, system_calls: &str, injection: &str) -> Self {
        Self::attach_to_paths(node, system_calls, injection, &[]).await
    }

    /// Unless `paths` is empty, only calls on those paths within the data directory are affected.
    pub async fn attach_to_paths(
        node: &TestNode,
        system_calls: &str,
        injection: &str,
        paths: &[&str],
    ) -> Self {
        Self::attach_to_process(&node.process, system_calls, injection, paths).await
    }

    pub async fn attach_to_process(
        process: &LocalNode,
        system_calls: &str,
        injection: &str,
        paths: &[&str],
    ) -> Self {
        Self::attach_with_injections(process, &[(system_calls, injection)], paths).await
    }

    /// Each of `injections` is a list of system calls, and what to inject into them.
    pub async fn attach_with_injections(
        process: &LocalNode,
        injections: &[(&str, &str)],
        paths: &[&str],
    ) -> Self {
        let [trace_path, message_path] =
            ["trace", "messages"].map(|name| process.log_path.with_extension(name));
        let (mut command, process_id) = (Command::new("strace"), process.get_process_id().unwrap());
        command.args(["-f", "-s", "0", "-p", &process_id.to_string(), "-o"]).arg(&trace_path);
        let system_calls: Vec<_> = injections.iter().map(|(system_calls, _)| *system_calls).collect();
        command.arg(format!("--trace={}", system_calls.join(",")));
        command.args(
            injections.iter().map(|(system_calls, injection)| format!("--inject={system_calls}:{injection}")),
        );
        for path in paths {
            command.arg("-P").arg(process.data_directory.join(path));
        }
        command.stderr(fs::File::create(&message_path).unwrap());
        let has_delays = injections.iter().any(|(_, injection)| injection.contains("delay"));
        let mut tracer =
            Self { child: spawn_dependent_child(command).unwrap(), trace_path, process_id, has_delays };
        wait_until("strace has attached", async || {
            let messages = fs::read_to_string(&message_path).unwrap();
            assert_eq!(tracer.child.try_wait().unwrap(), None, "strace has exited: {messages}");
            messages.contains(" attached")
        })
        .await;
        tracer
    }

    pub fn read_trace(&self) -> String {
        fs::read_to_string(&self.trace_path).unwrap()
    }
}

impl Drop for Tracer {
    /// strace injects an error in two steps: it makes the call invalid, and then replaces the resulting `ENOSYS`. So it
    /// must end only while every thread is stopped outside a call. A delayed thread would not stop.
    fn drop(&mut self) {
        let send_signal = |signal| kill_process(Pid::from_raw(self.process_id as i32).unwrap(), signal);
        // strace exits with the node, whose ID may then be reused.
        let is_attached = matches!(self.child.try_wait(), Ok(None));
        let is_paused = is_attached && !self.has_delays && send_signal(Signal::STOP).is_ok();
        let has_running_thread = || {
            let trace = fs::read_to_string(&self.trace_path).unwrap_or_default();
            let thread_count =
                fs::read_dir(format!("/proc/{}/task", self.process_id)).map_or(0, Iterator::count);
            trace.matches("stopped by SIGSTOP").count() < thread_count
        };
        let deadline = Instant::now() + LONG_TIMEOUT;
        while is_paused
            && has_running_thread()
            && matches!(self.child.try_wait(), Ok(None))
            && Instant::now() < deadline
        {
            sleep(Duration::from_millis(1));
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
        if is_paused {
            let _ = send_signal(Signal::CONT);
        }
    }
}
