//! Takes one base: a verified backup into a temporary directory, and then its upload.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use xalog_backup::{StoreBackup, open_indexed_file_set};
use xalog_log::StoreId;
use xalog_platform::Environment;
use xalog_replication::{TransferProgress, grpc::GrpcTransport};

use crate::{Archive, ArchiveError, ArchiverOptions, Base, Result, Round, base::has_position};

const DIRECTORY_PREFIX: &str = "xalog-staged-base-";

/// Is locked while its job runs.
pub(crate) struct JobDirectory {
    directory: tempfile::TempDir,
    _lock: File,
}

impl JobDirectory {
    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// First removes the directories of processes that have stopped during a job.
    pub fn create(staging_directory: &Path) -> Result<Self> {
        let create_directory = || -> io::Result<Self> {
            for entry in fs::read_dir(staging_directory)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().starts_with(DIRECTORY_PREFIX)
                    && entry.file_type()?.is_dir()
                    && let Ok(lock) = File::open(entry.path())
                    && lock.try_lock().is_ok()
                {
                    // It may be another user's. `lock` is held until the removal has ended.
                    let _ = fs::remove_dir_all(entry.path());
                }
            }
            let mut builder = tempfile::Builder::new();
            builder.prefix(DIRECTORY_PREFIX).permissions(Permissions::from_mode(0o700));
            // Until it is locked, another process may take the new directory for a stopped job's, and remove it.
            loop {
                let directory = builder.tempdir_in(staging_directory)?;
                let lock = match File::open(directory.path()) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    lock => lock?,
                };
                lock.lock()?;
                if directory.path().try_exists()? {
                    return Ok(Self { directory, _lock: lock });
                }
            }
        };
        create_directory().map_err(ArchiveError::for_file(staging_directory))
    }
}

/// `round` has been written, and `address` leads the store. Blocks at times.
pub(crate) async fn take_base(
    archive: &Archive,
    options: &ArchiverOptions,
    address: &str,
    store_id: StoreId,
    round: &Round,
) -> Result<Base> {
    let job_directory = JobDirectory::create(&options.staging_directory)?;
    let backup_directory = job_directory.get_path().join("backup");
    let (environment, transport) = (Environment::from_os(), GrpcTransport(options.client_options.clone()));
    let mut backup =
        StoreBackup::new(&environment, &transport, address, transport.0.request_timeout, &backup_directory)?;
    backup.is_archive_base = true;
    let copy_store = async {
        let summary = open_indexed_file_set(&mut backup, address, &transport.0).await?;
        if summary.store_id != store_id {
            return Err(ArchiveError::Store(format!("{address} serves store {} now", summary.store_id)));
        }
        // Otherwise the chunks of later rounds would not continue the base.
        let position = round.find_store(store_id).expect("the round has the store").position;
        if !has_position(backup.get_file_set().expect("the file set is open"), position) {
            return Err(ArchiveError::Store(format!("{address} lacks the archived position {position}")));
        }
        // A plan may need its outcomes.
        if !backup.copy_file_set(&TransferProgress::default()).await?.summary.has_checkpoint {
            return Err(ArchiveError::Store(format!("the index of {address} is damaged or being rebuilt")));
        }
        let file_set = backup.get_file_set().expect("the file set is open");
        let base = Base {
            store_id,
            round_number: round.number,
            id: round.id,
            unix_time_ms: round.unix_time_ms,
            tip: file_set.tip,
            position: file_set.manifest.get_history_position(file_set.tip.sequence),
            byte_count: summary.total_bytes,
            log_bytes: round.find_store(store_id).map_or(0, |store| store.log_bytes),
        };
        Ok((base, file_set.clone()))
    };
    let result = copy_store.await;
    backup.close().await;
    let (base, file_set) = result?;
    archive.upload_base(&base, &file_set, &backup_directory).await.map(|()| base)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_jobs_keep_their_directories() {
        let staging_directory = tempfile::tempdir().unwrap();
        let run_jobs = || {
            for _ in 0..300 {
                let directory = JobDirectory::create(staging_directory.path()).unwrap();
                let path = directory.get_path().join("index");
                fs::write(&path, "").unwrap();
                std::thread::yield_now();
                assert!(path.exists(), "another job has removed {path:?}");
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(run_jobs);
            }
        });
        assert_eq!(fs::read_dir(staging_directory.path()).unwrap().count(), 0);
    }
}
