//! The cluster of a storm. Its last nodes form the rack that crashes.

use std::thread;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde::Serialize;
use xalog_launcher::cluster::{ClusterOptions, LocalCluster, LocalNode};

use crate::power_loss::PowerLossVolume;

/// The images are sparse.
const VOLUME_SIZE: u64 = 16 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Crash {
    /// SIGKILL, and the loss of unsynced writes and of the page cache (needs root)
    PowerLoss,
    /// SIGKILL alone
    Kill,
}

impl Crash {
    pub(super) fn check_support(self) -> Result<()> {
        let is_supported = self == Self::Kill || PowerLossVolume::is_supported();
        ensure!(is_supported, "a power loss needs root and /dev/loop-control; --crash kill does not");
        Ok(())
    }
}

/// The cluster is declared before the volumes, so its processes end before they are unmounted.
pub struct Rack {
    cluster: LocalCluster,
    volumes: Vec<PowerLossVolume>,
    first_node: usize,
}

impl Rack {
    pub fn start(mut options: ClusterOptions, first_node: usize, crash: Crash) -> Result<Self> {
        let mut volumes = Vec::new();
        for directory in
            options.data_directories[first_node..].iter_mut().filter(|_| crash == Crash::PowerLoss)
        {
            volumes.push(PowerLossVolume::create(directory, VOLUME_SIZE)?);
            directory.push("data");
        }
        let mut cluster = LocalCluster::start(&options)?;
        cluster.nodes.iter_mut().for_each(|node| node.should_avoid_fork = true);
        Ok(Self { cluster, volumes, first_node })
    }

    pub fn get_size(&self) -> usize {
        self.cluster.nodes.len() - self.first_node
    }

    /// Of the whole cluster.
    pub fn get_endpoints(&self) -> Vec<String> {
        self.cluster.get_endpoints()
    }

    /// Of the whole cluster.
    pub fn get_process_ids(&self) -> Vec<u32> {
        self.cluster.get_process_ids()
    }

    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.cluster.nodes[self.first_node + index].pause()
    }

    pub fn crash_nodes(&mut self) -> Result<()> {
        self.cluster.check_nodes()?;
        let nodes = &mut self.cluster.nodes[self.first_node..];
        // A machine without power does not see its disk fail.
        nodes.iter().try_for_each(|node| node.send_signal(Signal::KILL))?;
        run_in_parallel(&self.volumes, PowerLossVolume::cut_power)?;
        run_in_parallel(nodes, LocalNode::kill)?;
        run_in_parallel(&self.volumes, PowerLossVolume::remount)
    }

    /// Starts the nodes that are down.
    pub fn start_nodes(&mut self) -> Result<()> {
        let stopped_nodes = self.cluster.nodes.iter_mut().filter(|node| node.get_process_id().is_none());
        run_in_parallel(stopped_nodes, LocalNode::start)
    }
}

fn run_in_parallel<T: Send>(items: impl IntoIterator<Item = T>, action: fn(T) -> Result<()>) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(move || action(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("an action panicked"))
    })
}
