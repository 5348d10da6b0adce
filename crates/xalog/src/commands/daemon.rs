//! The listeners, messages and signals of a server process.

use std::{
    io::{self, IsTerminal, Write},
    net::{SocketAddr, ToSocketAddrs},
    str::FromStr,
    time::Duration,
};

use anyhow::Context;
use clap::{Args, ValueEnum};
use futures::future::LocalBoxFuture;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use xalog_client::{CertificateUsage, TlsContext};

use crate::{
    arguments::TlsArguments,
    exit_status::{ExitStatus, find_exit_status},
    log_writer::{LogWriter, flush_lines},
    output::print_line,
};

/// Threads for reads that miss the cache, and so the disk's queue depth.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// How long an exit waits for the reader of standard error.
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Flatten it last, since it sets the help heading.
#[derive(Args)]
pub struct DaemonArguments {
    /// Address for /metrics and /health, over plain HTTP
    #[arg(long, env = "XALOG_METRICS_LISTEN", value_name = "HOST:PORT")]
    metrics_listen: Option<ListenAddress>,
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

/// `HOST:PORT`. Parsing does not resolve the host: a parser's error exits with status 2, after which
/// a supervisor does not restart the process, but DNS may be back in a second.
#[derive(Clone)]
pub struct ListenAddress {
    pub text: String,
}

impl FromStr for ListenAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim().rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
                Ok(Self { text: text.trim().into() })
            }
            _ => Err("expected HOST:PORT"),
        }
    }
}

impl ListenAddress {
    fn resolve_host(&self, flag: &str) -> anyhow::Result<SocketAddr> {
        let describe_failure = || format!("cannot resolve {flag} {:?}", self.text);
        self.text.to_socket_addrs().with_context(describe_failure)?.next().with_context(describe_failure)
    }
}

pub struct ListenOptions {
    pub listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub tls: Option<TlsContext>,
}

pub fn start_logging(log_level: Level, log_format: LogFormat) {
    LogWriter::start_thread();
    let subscriber =
        tracing_subscriber::fmt().with_writer(|| LogWriter).with_max_level(log_level).with_target(false);
    match log_format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

impl DaemonArguments {
    /// Fails if `listen` or the metrics address would be open to the network without permission.
    pub fn build_listen_options(
        &self,
        listen: &ListenAddress,
        usage: CertificateUsage,
    ) -> anyhow::Result<ListenOptions> {
        let metrics_address = self
            .metrics_listen
            .as_ref()
            .map(|address| address.resolve_host("--metrics-listen"))
            .transpose()?;
        let listen_address = listen.resolve_host("--listen")?;
        let tls = self.tls.get_files().map(|files| files.start_reloading_for(usage)).transpose()?;
        let mut addresses = [Some(listen_address), metrics_address].into_iter().flatten();
        if let Some(address) = addresses.find(|address| !address.ip().to_canonical().is_loopback())
            && tls.is_none()
            && !self.allow_insecure
        {
            return Err(ExitStatus::InvalidArgument.with_message(format!(
                "{address} is not a loopback address: pass --tls-certificate, --tls-key and --tls-ca, or \
                 --allow-insecure to serve anyone who can connect"
            )));
        }
        Ok(ListenOptions { listen_address, metrics_address, tls })
    }

    /// [`Self::build_listen_options`] for a process that serves only metrics.
    pub fn resolve_metrics_address(&self) -> anyhow::Result<Option<SocketAddr>> {
        self.metrics_listen.as_ref().map_or(Ok(None), |address| {
            Ok(self.build_listen_options(address, CertificateUsage::Client)?.metrics_address)
        })
    }

    /// `serve` gets a function that prints its address, and a future that a signal completes.
    pub fn run(
        &self,

        serve: impl AsyncFnOnce(fn(SocketAddr), LocalBoxFuture<'static, ()>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        start_logging(self.log_level, self.log_format);
        xalog_replication::grpc::start_runtimes();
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
        // The error is not returned, because `main` would wait for standard error without a timeout.
        match (&result, self.log_format) {
            (Ok(()), _) => {}
            (Err(error), LogFormat::Json) => tracing::error!("{error:#}"),
            (Err(error), LogFormat::Text) => LogWriter.write_all(format!("error: {error:#}\n").as_bytes())?,
        }
        flush_lines(LOG_FLUSH_TIMEOUT);
        result.map_err(|error| std::process::exit(find_exit_status(&error) as i32))
    }
}

/// A large store keeps thousands of segments and index tables open.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
}
