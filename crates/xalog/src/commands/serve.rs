use std::{
    io::{self, IsTerminal},
    net::{SocketAddr, ToSocketAddrs},
    num::NonZeroUsize,
    path::PathBuf,
    thread,
    time::Duration,
};

use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use xalog_engine::EngineOptions;
use xalog_log::{MAX_SEGMENT_SIZE, MIN_SEGMENT_SIZE};
use xalog_server::{Certificate, Identity, ServerOptions, run_server};

use crate::{
    arguments::{DEFAULT_ENDPOINT, TlsArguments, parse_duration, parse_size},
    exit_status::{ExitStatus, find_exit_status},
    output::print_line,
};

const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// Threads for reads that miss the cache, and so the disk's queue depth.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Run a node until SIGTERM or SIGINT
#[derive(Args)]
pub struct Arguments {
    /// A directory in which `xalog init` has created a store
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Address for gRPC; port 0 takes a free one
    #[arg(long, env = "XALOG_LISTEN", value_name = "HOST:PORT", default_value = DEFAULT_ENDPOINT)]
    #[arg(value_parser = parse_address)]
    listen: SocketAddr,
    /// Address for /metrics and /health, over plain HTTP
    #[arg(long, env = "XALOG_METRICS_LISTEN", value_name = "HOST:PORT", value_parser = parse_address)]
    metrics_listen: Option<SocketAddr>,
    /// Listen beyond loopback without TLS, where anyone who can connect can read and write
    #[arg(long, env = "XALOG_ALLOW_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    allow_insecure: bool,
    /// Size to which log segments grow
    #[arg(long, env = "XALOG_SEGMENT_SIZE", value_name = "SIZE", value_parser = parse_segment_size)]
    #[arg(default_value = ByteSize(EngineOptions::default().segment_size).to_string())]
    segment_size: u64,
    /// Size of index tables. `xalog bench-storage many-files` sets it to imitate a large store
    #[arg(long, hide = true, value_parser = parse_size, default_value_t = EngineOptions::default().index_table_size)]
    index_table_size: u64,
    /// Memory for index blocks; the operating system caches values
    #[arg(long, env = "XALOG_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value = ByteSize(EngineOptions::default().cache_size as u64).to_string())]
    cache_size: u64,
    /// Memory for the buffered writes and locks of all branches; beyond it, new work is OVERLOADED
    #[arg(long, env = "XALOG_BRANCH_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value = ByteSize(EngineOptions::default().limits.max_branch_memory_bytes as u64).to_string())]
    branch_memory: u64,
    /// Discard outcomes after this time; a decision repeated later gets UNKNOWN_XID [default: keep]
    #[arg(long, env = "XALOG_OUTCOME_RETENTION", value_name = "DURATION", value_parser = parse_duration)]
    outcome_retention: Option<Duration>,
    /// Threads that run requests [default: one for each core, at most 8]
    #[arg(long, env = "XALOG_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Format of the messages on standard error
    #[arg(long, env = "XALOG_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// error, warn, info, debug or trace
    #[arg(long, env = "XALOG_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    #[command(flatten)]
    tls: TlsArguments,
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses =
        text.trim().to_socket_addrs().map_err(|error| format!("expected HOST:PORT: {error}"))?;
    addresses.next().ok_or_else(|| "the host has no address".into())
}

fn parse_segment_size(text: &str) -> Result<u64, String> {
    let size = parse_size(text)?;
    if !(MIN_SEGMENT_SIZE..=MAX_SEGMENT_SIZE).contains(&size) {
        return Err(format!("must be from {} to {}", ByteSize(MIN_SEGMENT_SIZE), ByteSize(MAX_SEGMENT_SIZE)));
    }
    Ok(size)
}

fn start_logging(format: LogFormat, level: Level) {
    // By default a failed write is reported with `eprintln!`, which panics when the log's disk is full.
    let subscriber = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_max_level(level)
        .with_target(false)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

fn build_server_options(arguments: Arguments) -> anyhow::Result<ServerOptions> {
    let tls = arguments.tls.read_files()?;
    let mut addresses = [Some(arguments.listen), arguments.metrics_listen].into_iter().flatten();
    if let Some(address) = addresses.find(|address| !address.ip().to_canonical().is_loopback())
        && tls.is_none()
        && !arguments.allow_insecure
    {
        return Err(ExitStatus::InvalidArgument.with_message(format!(
            "{address} is not a loopback address: pass --tls-certificate, --tls-key and --tls-ca, or \
             --allow-insecure to serve anyone who can connect"
        )));
    }
    let mut engine = EngineOptions {
        segment_size: arguments.segment_size,
        cache_size: arguments.cache_size.try_into()?,
        index_table_size: arguments.index_table_size,
        outcome_retention: arguments.outcome_retention,
        ..EngineOptions::default()
    };
    engine.limits.max_branch_memory_bytes = arguments.branch_memory.try_into()?;
    let thread_count = match arguments.threads {
        Some(count) => count,
        None => thread::available_parallelism()?.min(MAX_DEFAULT_THREAD_COUNT),
    };
    Ok(ServerOptions {
        thread_count,
        data_directory: arguments.data_directory,
        engine,
        listen_address: arguments.listen,
        metrics_address: arguments.metrics_listen,
        tls: tls.map(|tls| {
            (Identity::from_pem(tls.certificate_pem, tls.key_pem), Certificate::from_pem(tls.ca_pem))
        }),
    })
}

fn serve_until_signal(arguments: Arguments) -> anyhow::Result<()> {
    let mut options = build_server_options(arguments)?;
    // A large store keeps thousands of segments and index tables open.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // Trial: XALOG_TRIAL_WORK_STEALING selects one work-stealing runtime for all connections.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    if std::env::var_os("XALOG_TRIAL_WORK_STEALING").is_some() {
        builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(std::mem::replace(&mut options.thread_count, NonZeroUsize::MIN).get());
    }
    let runtime = builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT).enable_all().build()?;
    let result = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let shutdown = async {
            tokio::select! {
                _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
                _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
            }
        };
        // A node serves whether or not anyone reads its standard output.
        let announce = |address| drop(print_line(format_args!("listening on {address}")));
        Ok(run_server(options, announce, shutdown).await?)
    });
    // A recovery or a worker may still be running, and needs the runtime until the process exits.
    std::mem::forget(runtime);
    result
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let log_format = arguments.log_format;
    start_logging(log_format, arguments.log_level);
    serve_until_signal(arguments).inspect_err(|error| {
        if log_format == LogFormat::Json {
            tracing::error!("{error:#}");
            std::process::exit(find_exit_status(error) as i32);
        }
    })
}
