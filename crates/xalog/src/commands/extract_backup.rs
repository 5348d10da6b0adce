use std::{
    fs::{self, File},
    path::{self, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use clap::Args;
use xalog_archive::{Archive, MAX_POINT_DISTANCE_MS};
use xalog_log::StoreId;

use super::{archive::format_unix_time, daemon::raise_open_file_limit};
use crate::{
    arguments::parse_store_id,
    exit_status::ExitStatus,
    output::{create_byte_progress_bar, print_line},
};

const VERIFY_HINT: &str = "`xalog verify --archive` lists the restorable times";

/// Make a backup of one store from an archive, as of any restorable time
///
/// `xalog restore` takes it like any backup of one store. Backups of several stores are not a consistent cut: a
/// transaction that was committing at that time may be in only some of them.
#[derive(Args)]
pub struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables
    #[arg(long, env = "XALOG_ARCHIVE", value_name = "URL")]
    archive: String,
    #[arg(long, env = "XALOG_STORE_ID", value_name = "HEX", value_parser = parse_store_id)]
    store_id: [u8; 16],
    /// A UTC time such as 2027-01-09T17:00:00Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    until: Option<SystemTime>,
    /// Must not exist
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: PathBuf,
}

pub async fn run(Arguments { archive, store_id, until, backup_directory }: Arguments) -> Result<()> {
    let (archive, store_id, destination) =
        (Archive::open(&archive)?, StoreId(store_id), path::absolute(backup_directory)?);
    let Some(parent_directory) = destination.parent().filter(|_| destination.symlink_metadata().is_err())
    else {
        return Err(
            ExitStatus::InvalidArgument.with_message(format!("--backup-directory {destination:?} exists"))
        );
    };
    let until_ms =
        until.map(|time| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
    let Some(point) = archive.find_restore_point(until_ms.unwrap_or(u64::MAX)).await? else {
        return Err(
            ExitStatus::NotFound.with_message(format!("no time up to --until is restorable; {VERIFY_HINT}"))
        );
    };
    let time = format_unix_time(point.start.unix_time_ms);
    if until_ms.is_some_and(|until_ms| until_ms > point.start.unix_time_ms + MAX_POINT_DISTANCE_MS) {
        let message =
            format!("--until is not restorable, and the last time before it is {time}; {VERIFY_HINT}");
        return Err(ExitStatus::NotFound.with_message(message));
    }
    let describe_failure = || format!("cannot extract store {store_id} as of {time} ({VERIFY_HINT})");
    let round = archive.read_round(point.start.number).await.with_context(describe_failure)?;
    let Some((base, position)) =
        round.find_store(store_id).and_then(|store| Some((store.base?, store.position)))
    else {
        let store_ids =
            Vec::from_iter(round.stores.iter().map(|store| store.store_id.to_string())).join(", ");
        return Err(ExitStatus::NotFound
            .with_message(format!("the archive has no store {store_id} at {time}, only {store_ids}")));
    };
    raise_open_file_limit();
    // An unfinished extraction would pass for a backup, of an earlier time.
    let directory = tempfile::Builder::new().prefix("unfinished-extraction-").tempdir_in(parent_directory)?;
    let bar = create_byte_progress_bar(base.byte_count);
    let report_progress = |byte_count| {
        bar.inc(byte_count);
        bar.set_length(bar.position().max(base.byte_count));
    };
    let extraction =
        archive.extract_backup(base, (round.number, position.sequence), directory.path(), report_progress);
    extraction.await.with_context(describe_failure)?;
    let parent_file = File::open(parent_directory)?;
    rustix::fs::syncfs(&parent_file)?;
    fs::rename(directory.path(), &destination).with_context(|| format!("cannot create {destination:?}"))?;
    parent_file.sync_all()?;
    bar.finish_and_clear();
    Ok(print_line(format_args!("store {store_id} as of {time}, up to record {}", position.sequence))?)
}
