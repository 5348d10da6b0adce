//! Delays or fails system calls of a running node, with `strace`.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command},
};

use xalog_harness::{cluster::LocalNode, process::spawn_dependent_child};

use crate::support::*;

/// Dropping it detaches from the node.
pub struct Tracer {
    child: Child,
    trace_path: PathBuf,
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
        let mut command = Command::new("strace");
        command
            .args(["-f", "-s", "0", "-p", &process.get_process_id().unwrap().to_string(), "-o"])
            .arg(&trace_path);
        let system_calls: Vec<_> = injections.iter().map(|(system_calls, _)| *system_calls).collect();
        command.arg(format!("--trace={}", system_calls.join(",")));
        command.args(
            injections.iter().map(|(system_calls, injection)| format!("--inject={system_calls}:{injection}")),
        );
        for path in paths {
            command.arg("-P").arg(process.data_directory.join(path));
        }
        command.stderr(fs::File::create(&message_path).unwrap());
        let mut tracer = Self { child: spawn_dependent_child(command).unwrap(), trace_path };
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
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
