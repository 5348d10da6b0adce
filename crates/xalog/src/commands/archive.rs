//! `archive` and `verify --archive`.

use std::{
    ops::RangeInclusive,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use serde_json::json;
use tokio::net::TcpListener;
use xalog_archive::{
    Archive, ArchiveMetrics, ArchiverOptions, Gap, VerificationReport, run_archiver, serve_metrics,
};
use xalog_cli::store_selection::FleetFlag;
use xalog_client::ClientOptions;
use xalog_log::StoreId;

use super::daemon::DaemonArguments;
use crate::{
    arguments::{parse_duration, parse_store_id, split_endpoint_list},
    exit_status::ExitStatus,
    output::{escape_bytes, print_line},
};

/// For each response of a store, and for a silent member that may have what the others' history has lost.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Copy a fleet's logs and base backups to an archive, until stopped
///
/// The fleet can then be restored to any second of the retention. It pauses nothing, and resumes by itself. Two
/// archivers may share an archive.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    fleet_flag: FleetFlag,
    /// Every store of the fleet, instead of --fleet; + joins the members of a group
    #[arg(long, env = "XALOG_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(required_unless_present = "fleet")]
    endpoints: Vec<String>,
    /// An existing directory, or s3://BUCKET/PREFIX with the AWS_* variables
    #[arg(long, env = "XALOG_ARCHIVE", value_name = "URL")]
    archive: String,
    /// How long a time stays restorable
    #[arg(long, env = "XALOG_ARCHIVE_RETENTION", value_name = "DURATION", default_value = "7d")]
    #[arg(value_parser = create_duration_parser(Duration::from_secs(1)..=Duration::MAX))]
    retention: Duration,
    /// Time between a store's base backups, which bounds the log that a restore replays
    #[arg(long, env = "XALOG_BASE_INTERVAL", value_name = "DURATION", default_value = "24h")]
    #[arg(value_parser = create_duration_parser(Duration::from_secs(1)..=Duration::MAX))]
    base_interval: Duration,
    /// Time between restore points
    #[arg(long, env = "XALOG_ROUND_INTERVAL", value_name = "DURATION", default_value = "1s")]
    #[arg(value_parser = create_duration_parser(Duration::from_millis(10)..=Duration::from_secs(10)))]
    round_interval: Duration,
    /// Holds one base during its upload, so it needs space for the largest store
    #[arg(long, env = "XALOG_STAGING_DIRECTORY", value_name = "DIRECTORY", default_value = "/var/tmp")]
    staging_directory: PathBuf,
    /// Stop waiting for this archived store, which is gone for good
    #[arg(long, env = "XALOG_RETIRE_STORE", value_name = "HEX,...", value_delimiter = ',', value_parser = parse_store_id)]
    retire_store: Vec<[u8; 16]>,
    /// Continue the archive with stores that have replaced the archived ones. The archiver's error names the round
    #[arg(long, env = "XALOG_ACCEPT_HISTORY_CHANGE", value_name = "ROUND")]
    accept_history_change: Option<u64>,
    #[command(flatten)]
    daemon: DaemonArguments,
}

fn create_duration_parser(
    range: RangeInclusive<Duration>,
) -> impl Fn(&str) -> Result<Duration, String> + Clone {
    move |text| match parse_duration(text).map_err(|error| error.to_string())? {
        duration if duration < *range.start() => Err(format!("expected at least {:?}", range.start())),
        duration if duration > *range.end() => Err(format!("expected at most {:?}", range.end())),
        duration => Ok(duration),
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        fleet_flag,
        endpoints,
        archive,
        retention,
        base_interval,
        round_interval,
        staging_directory,
        retire_store,
        accept_history_change,
        daemon,
    } = arguments;
    let fleet_file = fleet_flag.open_file()?;
    let endpoints = if fleet_file.is_some() { Vec::new() } else { split_endpoint_list::<String>(&endpoints) };
    if endpoints.is_empty() && fleet_file.is_none() {
        return Err(ExitStatus::InvalidArgument.with_message("--endpoints is empty"));
    }
    daemon.run(async |_, shutdown| {
        let options = ArchiverOptions {
            endpoints,
            fleet_file,
            retired_store_ids: retire_store.into_iter().map(StoreId).collect(),
            accepted_change_round_number: accept_history_change,
            client_options: ClientOptions {
                request_timeout: REQUEST_TIMEOUT,
                ..daemon.tls.build_client_options()?
            },
            staging_directory,
            retention,
            base_interval,
            round_interval,
        };
        let (archive, metrics) = (Archive::open(&archive)?, ArchiveMetrics::default());
        if let Some(address) = daemon.resolve_metrics_address()? {
            let listener =
                TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            tracing::info!(address = %listener.local_addr()?, "serving /metrics");
            tokio::spawn(serve_metrics(listener, metrics.clone()));
        }
        tokio::select! {
            result = run_archiver(&archive, options, &metrics) => match result? {},
            () = shutdown => Ok(()),
        }
    })
}

pub fn format_unix_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms)).to_string()
}

pub fn describe_gap(Gap { store_id, last_position, next_position, round }: &Gap) -> String {
    let time = format_unix_time(round.unix_time_ms);
    format!(
        "store {store_id} has a gap from position {last_position} to {next_position}, which ends at {time}"
    )
}

/// Reads every object, with a progress bar.
pub async fn verify_objects(archive: &Archive) -> Result<VerificationReport> {
    let bar = ProgressBar::no_length();
    let report_progress = |checked_count, total_count| {
        bar.set_length(total_count);
        bar.set_position(checked_count);
    };
    let result = archive.verify_objects(report_progress).await;
    bar.finish_and_clear();
    Ok(result?)
}

pub async fn verify_archive(url: &str, is_json: bool) -> Result<()> {
    let VerificationReport { round_count, damage, gaps, restorable_times, mismatched_times } =
        verify_objects(&Archive::open(url)?).await?;
    let mismatches = mismatched_times.iter().map(|(times, difference)| {
        let [from, until] = [*times.start(), *times.end()].map(format_unix_time);
        format!(
            "from {from} until {until}, {}, so `plan-restore` refuses those times unless it has --waive-store; pass that \
             only if that store was waived, or has run `xalog accept-data-loss` since the restore",
            escape_bytes(difference.as_bytes())
        )
    });
    let damage = Vec::from_iter(damage.iter().map(|(_, error)| error.to_string()).chain(mismatches));
    let gaps = Vec::from_iter(gaps.iter().map(describe_gap));
    let times = restorable_times.iter().map(|times| [*times.start(), *times.end()].map(format_unix_time));
    if is_json {
        let times = Vec::from_iter(times.map(|[from, until]| json!({ "from": from, "until": until })));
        print_line(
            json!({ "round_count": round_count, "damage": damage, "gaps": gaps, "restorable_times": times }),
        )?;
    } else {
        let time_lines = times.map(|[from, until]| format!("restorable from {from} until {until}"));
        damage.iter().chain(&gaps).cloned().chain(time_lines).try_for_each(print_line)?;
    }
    let (status, cause) = match (damage.first(), gaps.first()) {
        (Some(damage), _) => (ExitStatus::DamagedStore, damage.clone()),
        _ if restorable_times.is_empty() => {
            (ExitStatus::NotFound, format!("{url:?} has {round_count} rounds"))
        }
        (None, Some(gap)) => (ExitStatus::HarmlessDamage, gap.clone()),
        (None, None) => return Ok(()),
    };
    let consequence = if restorable_times.is_empty() { "no time is" } else { "only the listed times are" };
    Err(status.with_message(format!("{cause}; {consequence} restorable")))
}
