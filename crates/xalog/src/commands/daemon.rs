//! What `serve` and `mirror` share: listeners, messages and signals.

use std::{
    io::{self, IsTerminal},
    net::{SocketAddr, ToSocketAddrs},
};

use clap::{Args, ValueEnum};
use futures::future::LocalBoxFuture;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use xalog_client::{TlsContext, TlsFiles};

use crate::{
    arguments::TlsArguments,
    exit_status::{ExitStatus, find_exit_status},
    output::print_line,
};

/// Threads for reads that miss the cache, and so the disk's queue depth.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Flatten it last, since it sets the help heading.
#[derive(Args)]
pub struct DaemonArguments {
    /// Address for /metrics and /health, over plain HTTP
    #[arg(long, env = "XALOG_METRICS_LISTEN", value_name = "HOST:PORT", value_parser = parse_address)]
    pub metrics_listen: Option<SocketAddr>,
    /// Listen beyond loopback without TLS, where anyone who can connect can read and write
    #[arg(long, env = "XALOG_ALLOW_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    allow_insecure: bool,
    /// Format of the messages on standard error
    #[arg(long, env = "XALOG_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// error, warn, info, debug or trace
    #[arg(long, env = "XALOG_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    #[command(flatten)]
    pub tls: TlsArguments,
}

pub fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses =
        text.trim().to_socket_addrs().map_err(|error| format!("expected HOST:PORT: {error}"))?;
    addresses.next().ok_or_else(|| "the host has no address".into())
}

impl DaemonArguments {
    fn start_logging(&self) {
        // By default a failed write is reported with `eprintln!`, which panics when the log's disk is full.
        let subscriber = tracing_subscriber::fmt()
            .with_writer(io::stderr)
            .with_max_level(self.log_level)
            .with_target(false)
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => subscriber.json().flatten_event(true).init(),
        }
    }

    /// Fails if `listen` or the metrics address would be open to the network without permission.
    pub fn read_server_tls(&self, listen: SocketAddr) -> anyhow::Result<Option<TlsContext>> {
        let tls = self.tls.get_files().map(TlsFiles::start_reloading).transpose()?;
        let mut addresses = [Some(listen), self.metrics_listen].into_iter().flatten();
        if let Some(address) = addresses.find(|address| !address.ip().to_canonical().is_loopback())
            && tls.is_none()
            && !self.allow_insecure
        {
            return Err(ExitStatus::InvalidArgument.with_message(format!(
                "{address} is not a loopback address: pass --tls-certificate, --tls-key and --tls-ca, or \
                 --allow-insecure to serve anyone who can connect"
            )));
        }
        Ok(tls)
    }

    /// `serve` gets a function that prints its address, and a future that a signal completes.
    pub fn run(
        &self,

        serve: impl AsyncFnOnce(fn(SocketAddr), LocalBoxFuture<'static, ()>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.start_logging();
        raise_open_file_limit();
        let runtime =
            xalog_server::create_runtime_builder().max_blocking_threads(MAX_BLOCKING_THREAD_COUNT).build()?;
        let result = runtime.block_on(async {
            let (mut terminate, mut interrupt) =
                (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            let shutdown = async move {
                tokio::select! {
                    _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
                    _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
                }
            };
            // A node serves whether or not anyone reads its standard output.
            serve(|address| drop(print_line(format_args!("listening on {address}"))), Box::pin(shutdown))
                .await
        });
        // A recovery or a worker may still be running, and needs the runtime until the process exits.
        std::mem::forget(runtime);
        result.inspect_err(|error| {
            if self.log_format == LogFormat::Json {
                tracing::error!("{error:#}");
                std::process::exit(find_exit_status(error) as i32);
            }
        })
    }
}

/// A large store keeps thousands of segments and index tables open.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
