//! Node processes on this machine. The calls block, typically for milliseconds.

pub mod group;

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    net::{Ipv4Addr, SocketAddr},
    os::{fd::OwnedFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    net::{self, AddressFamily, SocketFlags, SocketType},
    process::{Pid, Signal, kill_process},
};
use xalog_log::{IDENTITY_FILE_NAME, Identity, StoreId, metadata_file};
use xalog_platform::file_system::OsFileSystem;

use self::group::{GroupSize, LocalGroup};
use crate::{
    memory_limit::MemoryLimit,
    process::{CpuList, run_command, spawn_dependent_child, spawn_from_permanent_thread, stop_child},
};

const REPORTED_LOG_LINE_COUNT: usize = 10;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `xalog` binary.
    pub executable: PathBuf,
    /// One for each node. [`LocalCluster::start`] creates a store in each that has no `log/`.
    pub data_directories: Vec<PathBuf>,
    /// Node `i` appends its standard error to `node-i.log` in this directory.
    pub log_directory: PathBuf,
    /// Appended to each `xalog serve` command line.
    pub serve_arguments: Vec<String>,
    /// Node `i` listens on `first_port + i`. By default each takes a free port.
    pub first_port: Option<u16>,
    /// The CPUs that all nodes share.
    pub cpu_list: Option<CpuList>,
    /// Caps each node's memory, page cache included. Needs root.
    pub memory_limit_bytes: Option<u64>,
    /// Starts a [`LocalGroup`] in place of each node.
    pub has_failover: bool,
    pub group_size: GroupSize,
    /// Several nodes together get one request thread for this many of the machine's cores.
    pub cores_per_thread: usize,
}

impl ClusterOptions {
    /// Node `i` keeps its data in `directory/node-i` and its messages in `directory/node-i.log`.
    pub fn new(executable: impl Into<PathBuf>, directory: &Path, node_count: usize) -> Self {
        Self {
            executable: executable.into(),
            data_directories: (0..node_count).map(|index| directory.join(format!("node-{index}"))).collect(),
            log_directory: directory.to_owned(),
            serve_arguments: Vec::new(),
            first_port: None,
            cpu_list: None,
            memory_limit_bytes: None,
            has_failover: false,
            group_size: GroupSize::DEFAULT,
            // Log writers and clients need the rest.
            cores_per_thread: 2,
        }
    }
}

/// Dropping the cluster kills its nodes, and so does the end of this process.
pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
    pub groups: Vec<LocalGroup>,
}

impl LocalCluster {
    /// Starts the nodes in parallel and returns when each one listens; it may still be recovering.
    pub fn start(options: &ClusterOptions) -> Result<Self> {
        fs::create_dir_all(&options.log_directory)
            .with_context(|| format!("cannot create {:?}", options.log_directory))?;
        let store_count = options.data_directories.len();
        if options.has_failover {
            let groups = start_in_parallel(store_count, |index| LocalGroup::start(options, index))?;
            return Ok(Self { nodes: Vec::new(), groups });
        }
        let start_node = |index: usize| -> Result<LocalNode> {
            let mut node = LocalNode::new(options, index)?;
            if !node.data_directory.join("log").exists() {
                node.create_store()?;
            }
            node.start()?;
            Ok(node)
        };
        Ok(Self { nodes: start_in_parallel(store_count, start_node)?, groups: Vec::new() })
    }

    /// Of each node, and then of each group. They stay the same across restarts.
    pub fn get_endpoints(&self) -> Vec<String> {
        self.nodes
            .iter()
            .map(LocalNode::get_endpoint)
            .chain(self.groups.iter().map(LocalGroup::get_endpoint))
            .collect()
    }

    pub fn get_process_ids(&self) -> Vec<u32> {
        let members = self.groups.iter().flat_map(|group| &group.members);
        self.nodes.iter().chain(members).filter_map(LocalNode::get_process_id).collect()
    }

    /// The nodes, and the members of the groups.
    pub fn list_processes(&mut self) -> impl Iterator<Item = &mut LocalNode> {
        self.nodes.iter_mut().chain(self.groups.iter_mut().flat_map(|group| &mut group.members))
    }

    /// Fails, with the end of its log, if a node has exited without being killed or stopped.
    pub fn check_nodes(&mut self) -> Result<()> {
        self.list_processes().try_for_each(LocalNode::check_process)
    }

    /// Returns when [`check_nodes`](Self::check_nodes) fails.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        loop {
            if let Err(error) = self.check_nodes() {
                return error;
            }
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    }

    /// Sends SIGTERM to every node, then waits for them all.
    pub fn stop(&mut self) -> Result<()> {
        for node in self.list_processes().filter(|node| node.child.is_some()) {
            node.send_signal(Signal::TERM)?;
            node.resume()?;
        }
        self.list_processes()
            .filter(|node| node.child.is_some())
            .try_for_each(|node| node.wait_for_exit().map(drop))
    }
}

fn start_in_parallel<T: Send>(count: usize, start: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let start = &start;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || start(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("starting a node panicked")).collect()
    })
}

/// One `xalog serve` process, which can be killed and started again on the same port.
pub struct LocalNode {
    /// The public fields take effect at the next [`start`](Self::start).
    pub executable: PathBuf,
    pub data_directory: PathBuf,
    pub serve_arguments: Vec<String>,
    /// Added to the environment of each command.
    pub variables: Vec<(&'static str, &'static str)>,
    pub log_path: PathBuf,
    /// Starts the node through `setpriv`, so that this process need not fork, which stalls a load
    /// generator in it for about 20 ms. Off by default because it needs util-linux; a CPU list or a
    /// memory limit forks anyway. See journal/history-checker.md.
    pub should_avoid_fork: bool,
    address: SocketAddr,
    cpu_list: Option<CpuList>,
    /// Where nodes share the machine: this one's share of the request threads.
    thread_count: Option<usize>,
    memory_limit: Option<MemoryLimit>,
    child: Option<Child>,
    /// Bound but never listening: it keeps the kernel from assigning the port while the node is down.
    _port_reservation: OwnedFd,
}

impl LocalNode {
    /// Reserves the port of node `index`, and starts nothing.
    pub fn new(options: &ClusterOptions, index: usize) -> Result<Self> {
        Self::reserve_port(options, index, &format!("node-{index}"), options.data_directories[index].clone())
    }

    fn reserve_port(
        options: &ClusterOptions,
        port_index: usize,
        name: &str,
        data_directory: PathBuf,
    ) -> Result<Self> {
        let port = options.first_port.map_or(0, |first_port| usize::from(first_port) + port_index);
        let port = u16::try_from(port).with_context(|| format!("port {port} of {name} exceeds 65535"))?;
        let (node_count, core_count) =
            (options.data_directories.len(), thread::available_parallelism()?.get());
        let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        net::sockopt::set_socket_reuseaddr(&socket, true)?;
        net::bind(&socket, &SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
            .with_context(|| format!("cannot bind port {port} for {name}"))?;
        Ok(Self {
            executable: options.executable.clone(),
            data_directory,
            serve_arguments: options.serve_arguments.clone(),
            log_path: options.log_directory.join(format!("{name}.log")),
            address: net::getsockname(&socket)?.try_into()?,
            cpu_list: options.cpu_list,
            thread_count: (node_count > 1)
                .then(|| (core_count / (options.cores_per_thread * node_count)).max(1)),
            memory_limit: options.memory_limit_bytes.map(MemoryLimit::create).transpose()?,
            variables: Vec::new(),
            should_avoid_fork: false,
            child: None,
            _port_reservation: socket,
        })
    }

    pub fn get_endpoint(&self) -> String {
        self.address.to_string()
    }

    /// `None` after [`kill`](Self::kill) or [`stop`](Self::stop).
    pub fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns `None` if the data directory has no readable identity.
    pub fn read_store_id(&self) -> Option<StoreId> {
        let path = self.data_directory.join("log").join(IDENTITY_FILE_NAME);
        Some(metadata_file::read::<Identity>(&OsFileSystem, &path).ok()??.store_id)
    }

    /// Runs `xalog init` on the data directory.
    pub fn create_store(&self) -> Result<()> {
        run_command(self.build_command("init").env_remove("XALOG_FLEET")).map(drop)
    }

    /// Runs `xalog serve` and returns when it listens. It never creates a store.
    pub fn start(&mut self) -> Result<()> {
        ensure!(self.child.is_none(), "the node at {} is already running", self.address);
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut command = self.build_command("serve");
        command.args(["--listen", &self.get_endpoint()]).args(&self.serve_arguments);
        // Variables, so that a flag among the arguments overrides them.
        command.envs(self.thread_count.map(|count| ("XALOG_THREADS", count.to_string())));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        // Ctrl-C then reaches only this process, which can still use its nodes while it shuts down.
        command.process_group(0);
        if let Some(cpu_list) = self.cpu_list {
            // SAFETY: the closure makes one system call and does not allocate.
            unsafe { command.pre_exec(move || cpu_list.apply_to_current_thread()) };
        }
        if let Some(memory_limit) = &self.memory_limit {
            memory_limit.apply_to_command(&mut command)?;
        }
        let describe_failure = || match self.cpu_list {
            Some(_) => "cannot start a node on the given CPU list",
            None => "cannot start a node",
        };
        let spawn_child =
            if self.should_avoid_fork { spawn_from_permanent_thread } else { spawn_dependent_child };
        let child = self.child.insert(spawn_child(command).with_context(describe_failure)?);
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().expect("standard output is piped")).read_line(&mut line)?;
        if !line.starts_with("listening on ") {
            if !line.is_empty() {
                child.kill()?;
            }
            let status = self.wait_for_exit()?;
            bail!(
                "the node in {:?} did not start ({status}):\n{line}{}",
                self.data_directory,
                self.read_log_tail()
            );
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the node is down.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(child) = &mut self.child {
            child.kill()?;
            self.wait_for_exit()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for the exit.
    pub fn stop(&mut self) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.resume()?;
        self.wait_for_exit()
    }

    /// [`kill`](Self::kill), then [`start`](Self::start).
    pub fn restart(&mut self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGSTOP and waits until every thread has stopped, or the process has exited.
    pub fn pause(&self) -> Result<()> {
        stop_child(self.child.as_ref().with_context(|| format!("the node at {} is down", self.address))?)
    }

    pub fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        Ok(self.child.take().with_context(|| format!("the node at {} is down", self.address))?.wait()?)
    }

    /// Returns the exit status, once, if the process has exited by itself. It can then start again.
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if status.is_some() {
            self.child = None;
        }
        Ok(status)
    }

    /// Fails, with the end of the node's log, if the process has exited by itself.
    pub fn check_process(&mut self) -> Result<()> {
        match self.poll_exit()? {
            Some(status) => {
                bail!("the node in {:?} exited ({status}):\n{}", self.data_directory, self.read_log_tail())
            }
            None => Ok(()),
        }
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read(&self.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..].join("\n")
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        // The child is not reaped while it is in `self.child`, so its ID cannot have been reused.
        let child = self.child.as_ref().with_context(|| format!("the node at {} is down", self.address))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// `xalog SUBCOMMAND` for the data directory.
    pub fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.executable);
        if self.should_avoid_fork {
            command = Command::new("setpriv");
            command.args(["--pdeathsig", "KILL", "--"]).arg(&self.executable);
        }
        // These stores are disposable, and the temporary directory may be a tmpfs.
        command.env("XALOG_ALLOW_UNSAFE_FILE_SYSTEM", "true").envs(self.variables.iter().copied());
        command.args([subcommand, "--data-directory"]).arg(&self.data_directory);
        command
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
