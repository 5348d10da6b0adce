//! Flags and value parsers that several subcommands share.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use bytesize::ByteSize;
use clap::{ArgMatches, Args, FromArgMatches, Id, parser::ValueSource};
use xalog_client::{ClientOptions, TlsContext, TlsFiles};
use xalog_log::SegmentId;

use crate::exit_status::ExitStatus;
pub use crate::store_selection::ConnectionArguments;

pub const DEFAULT_ENDPOINT: &str = "127.0.0.1:7420";

/// Parses a size such as `4MiB`, `1.5 GB` or `4096` into bytes.
pub fn parse_size(text: &str) -> Result<u64, String> {
    text.trim().parse::<ByteSize>().map(|size| size.as_u64())
}

/// Parses a duration such as `30s`, `250ms` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text)
}

/// Parses the name or the path of a segment file.
pub fn parse_segment(text: &str) -> Result<SegmentId, &'static str> {
    let name = Path::new(text).file_name().and_then(|name| name.to_str());
    name.and_then(SegmentId::from_file_name).ok_or("expected a name such as head-000000000007.segment")
}

/// The values of `--endpoints`, without blank ones. Each may hold several lines, as from `"$(cat FILE)"`.
pub fn split_endpoint_list<'a, T: From<&'a str>>(values: &'a [String]) -> Vec<T> {
    let endpoints = values.iter().flat_map(|value| value.split(['\n', '\r', '\u{feff}'])).map(str::trim);
    endpoints.filter(|endpoint| !endpoint.is_empty()).map(T::from).collect()
}

pub fn parse_store_id(text: &str) -> Result<[u8; 16], String> {
    hex::FromHex::from_hex(text.trim()).map_err(|error| format!("expected 32 hexadecimal digits: {error}"))
}

/// The arguments that are on the command line, and not from a variable or a default. It adds no flag. Flatten it before
/// the arguments that it is asked about, because parsing removes them.
#[derive(Clone)]
pub struct ExplicitFlags(Vec<Id>);

impl ExplicitFlags {
    pub fn contains(&self, field_name: &str) -> bool {
        self.0.iter().any(|id| id == field_name)
    }

    /// For a flag that the command would ignore. Unlike `conflicts_with`, it accepts the flag's variable, which may be set
    /// for other commands.
    pub fn refuse_flag(&self, field_name: &str, reason: &str) -> anyhow::Result<()> {
        if self.contains(field_name) {
            let message = format!("--{} does not apply: {reason}", field_name.replace('_', "-"));
            return Err(ExitStatus::InvalidArgument.with_message(message));
        }
        Ok(())
    }
}

impl FromArgMatches for ExplicitFlags {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_explicit = |id: &&Id| matches.value_source(id.as_str()) == Some(ValueSource::CommandLine);
        Ok(Self(matches.ids().filter(is_explicit).cloned().collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|updated| *self = updated)
    }
}

impl Args for ExplicitFlags {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Mutual TLS")]
pub struct TlsArguments {
    /// PEM file with this side's certificate chain
    #[arg(long, env = "XALOG_TLS_CERTIFICATE", value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    pub tls_certificate: Option<PathBuf>,
    /// PEM file with this side's private key
    #[arg(long, env = "XALOG_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// PEM file with the authorities that may sign the other side's certificate
    #[arg(long, env = "XALOG_TLS_CA", value_name = "FILE", requires = "tls_certificate")]
    pub tls_ca: Option<PathBuf>,
}

impl TlsArguments {
    pub fn get_files(&self) -> Option<TlsFiles> {
        Some(TlsFiles {
            certificate_path: self.tls_certificate.clone()?,
            key_path: self.tls_key.clone()?,
            ca_path: self.tls_ca.clone()?,
        })
    }

    /// A command such as `resolve --watch` or `import` may outlive its certificate.
    pub fn start_reloading(&self) -> anyhow::Result<Option<TlsContext>> {
        let context = self.get_files().map(TlsFiles::start_reloading).transpose();
        context.map_err(|error| ExitStatus::InvalidArgument.with_message(error))
    }

    /// The default client options, with these TLS files.
    pub fn build_client_options(&self) -> anyhow::Result<ClientOptions> {
        Ok(ClientOptions { tls_context: self.start_reloading()?, ..ClientOptions::default() })
    }
}
