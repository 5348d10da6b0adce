//! The child processes of `xalog-harness bench --processes`. Each joins the parent's [`Group`](super::group::Group).

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use xalog_launcher::process::spawn_dependent_child;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Dropping it stops the processes and waits for them, so that they leave nothing in doubt.
#[derive(Default)]
pub struct GeneratorProcesses {
    /// Each with the path of its standard error.
    children: Vec<(Child, PathBuf)>,
}

impl GeneratorProcesses {
    pub fn spawn_process(&mut self, mut command: Command, log_path: PathBuf) -> Result<()> {
        let log = File::create(&log_path).with_context(|| format!("cannot create {log_path:?}"))?;
        // Outside the terminal's process group, a child gets one signal. A second would abort its cleanup.
        command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        self.children.push((spawn_dependent_child(command)?, log_path));
        Ok(())
    }

    /// Returns when every process has succeeded, or as soon as one fails.
    pub async fn wait_for_exits(&mut self) -> Result<()> {
        while self.count_running_processes()? > 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn count_running_processes(&mut self) -> Result<usize> {
        let mut running_count = 0;
        for (child, log_path) in &mut self.children {
            match child.try_wait()? {
                None => running_count += 1,
                Some(status) if status.success() => {}
                Some(status) => {
                    let log = fs::read_to_string(log_path).unwrap_or_default();
                    let last_line = log.lines().last().unwrap_or_default();
                    bail!(
                        "generator process {} ended with {status}; its last line is {last_line:?}",
                        child.id()
                    );
                }
            }
        }
        Ok(running_count)
    }
}

impl Drop for GeneratorProcesses {
    fn drop(&mut self) {
        for (child, _) in &mut self.children {
            // The ID of a reaped child may belong to another process by now.
            if matches!(child.try_wait(), Ok(None)) {
                let _ = kill_process(Pid::from_child(child), Signal::TERM);
            }
        }
        self.children.iter_mut().for_each(|(child, _)| drop(child.wait()));
    }
}
