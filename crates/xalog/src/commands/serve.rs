use std::{
    collections::BTreeSet, net::SocketAddr, num::NonZeroUsize, path::Path, path::PathBuf, sync::Arc, thread,
    time::Duration,
};

use bytesize::ByteSize;
use clap::Args;
use xalog_access::RuleFile;
use xalog_client::{CertificateUsage, ClientOptions, Role};
use xalog_engine::EngineOptions;
use xalog_log::{MAX_SEGMENT_SIZE, MIN_SEGMENT_SIZE, StoreId};
use xalog_replication::{control::MAX_VOTER_COUNT, group::VM_CLOCK_PATH, grpc::GrpcTransport};
use xalog_server::{GroupOptions, ServerOptions, run_server};

use super::{
    daemon::{DaemonArguments, ListenAddress, ListenOptions},
    members::parse_member_address,
};
use crate::{
    allocator::configure_heap,
    arguments::{DEFAULT_ENDPOINT, parse_duration, parse_size, parse_store_id},
    exit_status::ExitStatus,
    file_system_check::{FileSystemArguments, check_file_systems},
    linked_directories::claim_linked_directories,
    private_files::restrict_store_directories,
    removed_arguments::check_removed_variable,
};

const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// Every prepare and commit may wait this long.
const MAX_SYNC_INTERVAL: Duration = Duration::from_millis(50);

/// Run a node until SIGTERM or SIGINT
#[derive(Args)]
pub struct Arguments {
    /// A directory in which `xalog init` has created a store; with --peer, an empty one is filled
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Refuse any store but this one
    #[arg(long, env = "XALOG_STORE_ID", value_name = "HEX", value_parser = parse_store_id)]
    store_id: Option<[u8; 16]>,
    /// Address for gRPC; port 0 takes a free one
    #[arg(long, env = "XALOG_LISTEN", value_name = "HOST:PORT", default_value = DEFAULT_ENDPOINT)]
    listen: ListenAddress,
    /// The other voters of a group that elects its leader; pass all of them, at most four. This member's own address
    /// may be among them. Run `xalog init` on one member only. The group remembers its members; see `xalog add-member`
    #[arg(long = "peer", env = "XALOG_PEER", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = parse_member_address)]
    peers: Vec<String>,
    /// The address at which peers and clients reach this member [default: --listen]
    #[arg(long, env = "XALOG_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_member_address)]
    advertise: Option<String>,
    /// The leadership moves to the voter with the highest value that keeps up
    #[arg(long, env = "XALOG_LEADER_PRIORITY", value_name = "NUMBER", default_value_t = 0)]
    leader_priority: u32,
    /// TOML file that limits each application's certificate to its key prefixes; reloaded when it changes
    #[arg(long, env = "XALOG_ACCESS_RULES", value_name = "FILE", requires = "tls_certificate")]
    access_rules: Option<PathBuf>,
    /// The VMClock device, from which a member learns that its machine was restored from a memory snapshot
    #[arg(long, hide = true, default_value = VM_CLOCK_PATH)]
    vm_clock: PathBuf,
    /// Size to which log segments grow
    #[arg(long, env = "XALOG_SEGMENT_SIZE", value_name = "SIZE", value_parser = parse_segment_size)]
    #[arg(default_value = ByteSize(EngineOptions::default().segment_size).to_string())]
    segment_size: u64,
    /// Size of index tables. `xalog-harness bench-storage many-files` sets it to imitate a large store
    #[arg(long, hide = true, value_parser = parse_size, default_value_t = EngineOptions::default().index_table_size)]
    index_table_size: u64,
    /// Memory for the index, and up to a fifth of it for small values; the operating system caches the rest.
    /// From 2GiB on, 512MiB of it pays for a faster heap on huge pages [default: an eighth of the machine's or
    /// cgroup's memory, at most 256MiB, and up to half of that memory for the index's filters]
    #[arg(long, env = "XALOG_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
    /// Memory for the buffered writes and locks of all branches; beyond it, new work is OVERLOADED
    /// [default: a quarter of the machine's or cgroup's memory, from 64MiB to 512MiB]
    #[arg(long, env = "XALOG_BRANCH_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    branch_memory: Option<u64>,
    /// Longest time that a branch may hold locks before its prepare, whatever its client asks for
    #[arg(long, env = "XALOG_MAX_BRANCH_TIMEOUT", value_name = "DURATION", default_value = "10m", value_parser = parse_timeout)]
    max_branch_timeout: Duration,
    /// Discard outcomes after this time; a decision repeated later gets UNKNOWN_XID [default: keep]
    #[arg(long, env = "XALOG_OUTCOME_RETENTION", value_name = "DURATION", value_parser = parse_duration)]
    outcome_retention: Option<Duration>,
    /// Keep the outcomes of a dead JVM's one-sync transactions for this long; later only an operator can finish them
    #[arg(long, env = "XALOG_ORDERED_ID_RETENTION", value_name = "DURATION", value_parser = parse_timeout)]
    #[arg(default_value = humantime::format_duration(EngineOptions::default().ordered_id_retention).to_string())]
    ordered_id_retention: Duration,
    /// Keep cleaned log segments for this long, so that a consumer of the change feed can fall behind
    #[arg(long, env = "XALOG_HISTORY_RETENTION", value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    history_retention: Duration,
    /// Most disk space for those segments; they are deleted earlier as the volume fills
    #[arg(long, env = "XALOG_HISTORY_SIZE", value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    history_size: u64,
    /// The most threads that run requests; a light load uses one [default: one for each core, at most 8]
    #[arg(long, env = "XALOG_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Average time from one small log sync to the next, at least; for many nodes on one disk
    #[arg(long, env = "XALOG_SYNC_INTERVAL", value_name = "DURATION", default_value = "0ms")]
    #[arg(value_parser = parse_sync_interval)]
    sync_interval: Duration,
    /// Log requests that take this long, with the time of each phase; at most two lines a second on average
    #[arg(long, env = "XALOG_SLOW_REQUEST_THRESHOLD", value_name = "DURATION", default_value = "100ms", value_parser = parse_duration)]
    slow_request_threshold: Duration,
    #[command(flatten)]
    file_system: FileSystemArguments,
    #[command(flatten)]
    daemon: DaemonArguments,
}

fn build_group_options(arguments: &Arguments) -> Result<GroupOptions, String> {
    let Arguments { listen, peers, advertise, leader_priority, vm_clock, .. } = arguments;
    let own_address = advertise.as_ref().unwrap_or(&listen.text);
    let is_wildcard = own_address.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified())
        || own_address.ends_with(":0");
    if is_wildcard && !peers.is_empty() {
        return Err(format!(
            "peers cannot connect to {own_address}; pass this member's address as --advertise"
        ));
    }
    let peer_addresses = Vec::from_iter(peers.iter().filter(|address| *address != own_address).cloned());
    // With only its own address, the member would serve alone although the operator meant a group.
    if peer_addresses.len() >= MAX_VOTER_COUNT
        || BTreeSet::from_iter(peers).len() != peers.len()
        || peer_addresses.is_empty() != peers.is_empty()
    {
        let max_count = MAX_VOTER_COUNT - 1;
        return Err(format!(
            "--peer is {peers:?}; expected 1 to {max_count} different addresses other than {own_address}"
        ));
    }
    Ok(GroupOptions {
        own_address: (!is_wildcard).then(|| own_address.clone()),
        peer_addresses,
        leader_priority: *leader_priority,
        vm_clock_path: Some(vm_clock.clone()),
    })
}

fn parse_segment_size(text: &str) -> Result<u64, String> {
    let size = parse_size(text)?;
    if !(MIN_SEGMENT_SIZE..=MAX_SEGMENT_SIZE).contains(&size) {
        return Err(format!("must be from {} to {}", ByteSize(MIN_SEGMENT_SIZE), ByteSize(MAX_SEGMENT_SIZE)));
    }
    Ok(size)
}

fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout = parse_duration(text)?;
    anyhow::ensure!(!timeout.is_zero(), "must be more than 0");
    Ok(timeout)
}

fn parse_sync_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = parse_duration(text)?;
    anyhow::ensure!(interval <= MAX_SYNC_INTERVAL, "must be at most {MAX_SYNC_INTERVAL:?}");
    Ok(interval)
}

fn load_access_rules(path: &Path) -> anyhow::Result<Arc<RuleFile>> {
    let file = RuleFile::load(path).map_err(|error| ExitStatus::InvalidArgument.with_message(error))?;
    file.start_reloading()?;
    Ok(file)
}

fn build_server_options(arguments: &Arguments) -> anyhow::Result<ServerOptions> {
    check_removed_variable()?;
    let mut engine = EngineOptions {
        syncs_inline: true,
        sync_interval: arguments.sync_interval,
        segment_size: arguments.segment_size,
        index_table_size: arguments.index_table_size,
        outcome_retention: arguments.outcome_retention,
        history_retention: xalog_log::HistoryRetention {
            max_age: arguments.history_retention,
            max_bytes: arguments.history_size,
        },
        ordered_id_retention: arguments.ordered_id_retention,
        has_access_rules: arguments.access_rules.is_some(),
        ..EngineOptions::default()
    };
    engine.limits.max_branch_timeout = arguments.max_branch_timeout;
    crate::memory_defaults::configure_memory(&mut engine, arguments.cache_size, arguments.branch_memory);
    let thread_count = match arguments.threads {
        Some(count) => count,
        None => thread::available_parallelism()?.min(MAX_DEFAULT_THREAD_COUNT),
    };
    let ListenOptions { listen_address, metrics_address, tls } =
        arguments.daemon.build_listen_options(&arguments.listen, CertificateUsage::Server)?;
    Ok(ServerOptions {
        thread_count,
        data_directory: arguments.data_directory.clone(),
        engine,
        listen_address,
        metrics_address,
        slow_request_threshold: arguments.slow_request_threshold,
        tls: tls.clone(),
        access_rules: arguments.access_rules.as_deref().map(load_access_rules).transpose()?,
        expected_store_id: arguments.store_id.map(StoreId),
        group: build_group_options(arguments)
            .map_err(|message| ExitStatus::InvalidArgument.with_message(message))?,
        // Whatever answers at a member's address gets the log, and confirms commits.
        peer_transport: GrpcTransport(ClientOptions {
            tls_context: tls.map(|tls| tls.with_server_role(Role::Peer)),
            ..ClientOptions::default()
        }),
    })
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = build_server_options(&arguments);

    arguments.daemon.run(async |announce, shutdown| {
        let mut options = options?;
        options.tls.iter().for_each(|tls| tls.warn_of_unmet_requirements(CertificateUsage::Server));
        configure_heap(&mut options.engine);
        check_file_systems(&options.data_directory, options.listen_address, &arguments.file_system)?;
        claim_linked_directories(&options.data_directory)?;
        restrict_store_directories(&options.data_directory);
        Ok(run_server(options, announce, shutdown).await?)
    })
}
