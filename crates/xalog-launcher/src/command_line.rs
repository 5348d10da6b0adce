//! What the subcommands that start their own nodes share.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use clap::Args;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};
use xalog_cli::arguments::parse_size;

use crate::{cluster::ClusterOptions, process::CpuList};

#[derive(Args, Clone)]
#[command(next_help_heading = "Node processes")]
pub struct NodeArguments {
    /// Run the nodes on these CPUs, such as 0-7
    #[arg(long, global = true, value_name = "LIST")]
    node_cpus: Option<CpuList>,
    /// Cap each node's memory, page cache included; needs root
    #[arg(long, global = true, value_name = "SIZE", value_parser = parse_size)]
    node_memory_limit: Option<u64>,
    /// Passed to each `xalog serve`
    #[arg(long, global = true, value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
    /// Passed to each `xalog serve`
    #[arg(long, global = true, value_name = "SIZE", value_parser = parse_size)]
    segment_size: Option<u64>,
    /// A further argument for each `xalog serve`, as in --serve-argument=--outcome-retention=1h
    #[arg(long = "serve-argument", global = true, value_name = "ARGUMENT", allow_hyphen_values = true)]
    serve_arguments: Vec<String>,
}

impl NodeArguments {
    pub fn build_cluster_options(
        &self,
        executable: &Path,
        directory: &Path,
        node_count: usize,
    ) -> ClusterOptions {
        let sizes = [("--cache-size", self.cache_size), ("--segment-size", self.segment_size)];
        let size_arguments = sizes.into_iter().filter_map(|(flag, size)| Some(format!("{flag}={}", size?)));
        ClusterOptions {
            serve_arguments: size_arguments.chain(self.serve_arguments.iter().cloned()).collect(),
            cpu_list: self.node_cpus,
            memory_limit_bytes: self.node_memory_limit,
            ..ClusterOptions::new(executable, directory, node_count)
        }
    }
}

/// A new directory under `parent`, or under `$TMPDIR`, that is deleted when it is dropped.
pub fn create_temporary_directory(parent: Option<&Path>) -> Result<TempDir> {
    let parent = parent.map_or_else(env::temp_dir, PathBuf::from);
    fs::create_dir_all(&parent).with_context(|| format!("cannot create {parent:?}"))?;
    Ok(TempDir::with_prefix_in("xalog-", &parent)?)
}

/// Handles SIGINT and SIGTERM from this call on. The future is ready after the first of them.
pub fn register_stop_signals() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Drops `future` at SIGINT or SIGTERM, so that its nodes and temporary files are removed.
pub async fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        () = register_stop_signals()? => bail!("interrupted by a signal"),
        result = future => result,
    }
}
