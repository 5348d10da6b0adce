//! A child process that runs [`super::run_coordinator_load`] and can be killed at any point.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};
use xalog_launcher::process::spawn_dependent_child;

use super::{
    coordinator_load::{CLIENTS_PER_COORDINATOR, CoordinatorLoad},
    wait_for_exit,
};
use crate::history::{Event, Recorder};

/// The hidden subcommand of the `xalog` binary that takes a [`CoordinatorLoad`] as JSON.
const SUBCOMMAND: &str = "chaos-coordinator";

pub struct CoordinatorProcess {
    pub executable: PathBuf,
    pub log_path: PathBuf,
    pub load: CoordinatorLoad,
    pub next_client_id: Arc<AtomicU32>,
    pub recorder: Arc<Recorder>,
    /// The process, and the thread that records its output.
    pub running: Option<(Child, JoinHandle<Result<()>>)>,
}

impl CoordinatorProcess {
    pub fn start(&mut self) -> Result<()> {
        self.load.first_client_id = self.next_client_id.fetch_add(CLIENTS_PER_COORDINATOR, Ordering::Relaxed);
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut command = Command::new(&self.executable);
        command.arg(SUBCOMMAND).arg(serde_json::to_string(&self.load)?);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let mut child = spawn_dependent_child(command)?;
        let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
        let recorder = self.recorder.clone();
        // A line is one write of less than PIPE_BUF bytes, so a kill never leaves half of one.
        let reader = thread::spawn(move || {
            for line in output.lines() {
                let event = Event::decode(&hex::decode(line?)?[..])?;
                recorder.record_event(event.kind.context("a coordinator printed an empty event")?);
            }
            Ok(())
        });
        self.running = Some((child, reader));
        Ok(())
    }

    /// Fails if the process has exited by itself.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        let (child, _) = self.running.as_mut().context("the coordinator is down")?;
        if let Some(status) = child.try_wait()? {
            bail!("a coordinator exited with {status}; see {:?}", self.log_path);
        }
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    pub fn kill(&mut self) -> Result<()> {
        if let Some((mut child, reader)) = self.running.take() {
            child.kill()?;
            child.wait()?;
            reader.join().expect("the reader thread panicked")?;
        }
        Ok(())
    }

    /// Ends the load and waits until the coordinator has resolved all of its branches.
    pub fn finish(&mut self) -> Result<()> {
        let (child, _) = self.running.as_mut().context("the coordinator is down")?;
        drop(child.stdin.take());
        let status = wait_for_exit(|| Ok(child.try_wait()?))?;
        ensure!(status.success(), "a coordinator exited with {status}; see {:?}", self.log_path);
        self.kill()
    }
}

impl Drop for CoordinatorProcess {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
