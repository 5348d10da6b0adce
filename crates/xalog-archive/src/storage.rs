//! Checksummed, versioned objects in a directory or a bucket.
//!
//! An object is [`MAGIC`], a checksum (8 bytes), a version (4) and the body. The checksum also covers the version and
//! the object's name, so neither damage nor a misplaced object passes for anything else.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::{Buf, Bytes};
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig, aws::AmazonS3Builder,
    local::LocalFileSystem, path::Path, prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{task::JoinSet, time::sleep};
use xalog_platform::file_system::{FileSystem, OsFileSystem};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    ArchiveError, Result,
    error::{MISSING_REASON, UNREADABLE_REASON, describe_with_cause},
    layout::parse_round_number,
    request_timeout::TimeoutConnector,
};

const MAGIC: &[u8] = b"XALOGARC";
/// `hyper` queues up to 16 slices of a body, and sends those even after a timeout, which would starve the next attempt.
pub(crate) const UPLOAD_SLICE_SIZE: usize = 16 << 10;
const HEADER_SIZE: usize = MAGIC.len() + 8 + 4;
const VERSION: u32 = 1;
/// Callers report a longer outage, and the archiver then starts its round again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before [`Archive::retry_request`] repeats a request doubles from one second up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// The delays between them take 47 s.
const READ_ATTEMPT_COUNT: u32 = 7;
/// A local file is damaged if its read fails again after each of these.
const REREAD_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

#[derive(Clone)]
pub struct Archive {
    pub(crate) objects: Arc<dyn ObjectStore>,
    /// `None` for a bucket.
    pub(crate) directory: Option<PathBuf>,
    pub(crate) read_attempt_count: u32,
    /// Until a request has succeeded, no read is repeated, so that a wrong endpoint fails quickly.
    pub(crate) has_responded: Arc<AtomicBool>,
}

fn compute_checksum(path: &Path, version: u32, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, xxh3_64_with_seed(path.as_ref().as_bytes(), version.into()))
}

pub(crate) fn encode_object(path: &Path, version: u32, body: Bytes) -> PutPayload {
    let header = [MAGIC, &compute_checksum(path, version, &body).to_le_bytes(), &version.to_le_bytes()];
    let slices = body.chunks(UPLOAD_SLICE_SIZE).map(|slice| body.slice_ref(slice));
    [header.concat().into()].into_iter().chain(slices).collect()
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("every collection has a known length").into()
}

/// Also returns the bytes that follow the value.
pub(crate) fn decode_value<'a, T: DeserializeOwned>(path: &Path, bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| ArchiveError::from_damage(path, format!("cannot be decoded: {error}")))
}

impl Archive {
    /// `url` is an existing directory, `file://DIRECTORY` or `s3://BUCKET[/PREFIX]`. S3 is configured by the
    /// `AWS_*` environment variables.
    pub fn open(url: &str) -> Result<Self> {
        let to_error = |reason: &dyn std::fmt::Display| {
            ArchiveError::InvalidArgument(format!("cannot open the archive {url:?}: {reason}"))
        };
        let (scheme, location) = url.split_once("://").unwrap_or(("file", url));
        let objects: Arc<dyn ObjectStore> = match (scheme, location) {
            ("file", directory) if !std::path::Path::new(directory).is_dir() => {
                return Err(to_error(&"it is not an existing directory"));
            }
            ("file", directory) => Arc::new(
                LocalFileSystem::new_with_prefix(directory)?.with_fsync(true).with_automatic_cleanup(true),
            ),
            ("s3", location) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                if bucket.is_empty() {
                    return Err(to_error(&"the bucket name is empty"));
                }
                // Fails only if a provider is installed already.
                #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
                let _ = rustls::crypto::ring::default_provider().install_default();
                let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                let bucket = match std::env::var_os("AWS_TIMEOUT") {
                    Some(_) => builder.build(),
                    None => builder.with_http_connector(TimeoutConnector).build(),
                };
                let prefix = Path::parse(prefix).map_err(|error| to_error(&error))?;
                Arc::new(PrefixStore::new(
                    bucket.map_err(|error| to_error(&describe_with_cause(&error)))?,
                    prefix,
                ))
            }
            _ => return Err(to_error(&"expected a directory or s3://BUCKET/PREFIX")),
        };
        Ok(Self::from_objects(objects, (scheme == "file").then(|| location.into())))
    }

    pub(crate) fn from_objects(objects: Arc<dyn ObjectStore>, directory: Option<PathBuf>) -> Self {
        Self { objects, directory, read_attempt_count: READ_ATTEMPT_COUNT, has_responded: Arc::default() }
    }

    /// Repeats an idempotent request to a bucket, unless the server has refused the credentials or lacks the object.
    /// `object_store` repeats one only within [`RETRY_TIMEOUT`], so never after a timeout.
    pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(
        &self,
        attempt_count: u32,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let mut delay = Duration::from_secs(1);
        for _ in 1..attempt_count {
            match send_request().await {
                Err(ArchiveError::Storage(error))
                    if self.directory.is_none() && matches!(*error, object_store::Error::Generic { .. }) =>
                {
                    tracing::debug!(%error, "repeating a request");
                }
                result => return result,
            }
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
        send_request().await
    }

    /// Creates the first directory of `path` without access for other users. `LocalFileSystem` leaves the modes to the
    /// umask, which Linux ignores below a default ACL.
    async fn create_private_directory(&self, path: &Path) -> Result<()> {
        let Some((root, part)) = self.directory.as_ref().zip(path.parts().next()) else { return Ok(()) };
        let directory = root.join(part.as_ref());
        let create_directory = move || match directory.is_dir() {
            true => Ok(()),
            false => OsFileSystem.create_directory(&directory).map_err(ArchiveError::for_file(&directory)),
        };
        let result = tokio::task::spawn_blocking(create_directory).await;
        result.map_err(|error| ArchiveError::for_file(root)(error.into()))?
    }

    pub(crate) async fn write_object(&self, path: &Path, body: Bytes) -> Result<()> {
        self.create_private_directory(path).await?;
        Ok(self.objects.put(path, encode_object(path, VERSION, body)).await.map(drop)?)
    }

    /// Returns `false` if the object exists. After a lost response, that may be the caller's own.
    pub(crate) async fn create_object(&self, path: &Path, body: Bytes) -> Result<bool> {
        self.create_private_directory(path).await?;
        match self.objects.put_opts(path, encode_object(path, VERSION, body), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    async fn download_object(&self, path: &Path) -> Result<Bytes> {
        let send_request = || async {
            match self.objects.get(path).await {
                Err(object_store::Error::NotFound { .. }) => {
                    Err(ArchiveError::from_damage(path, MISSING_REASON))
                }
                result => Ok(result?.bytes().await?),
            }
        };
        let mut delays = REREAD_DELAYS.into_iter();
        let attempt_count = if self.has_responded.load(Relaxed) { self.read_attempt_count } else { 1 };
        loop {
            match self.retry_request(attempt_count, send_request).await {
                Err(error) if self.directory.is_some() && error.is_media_error() => {
                    sleep(delays.next().ok_or_else(|| ArchiveError::from_damage(path, UNREADABLE_REASON))?)
                        .await
                }
                result => return result.inspect(|_| self.has_responded.store(true, Relaxed)),
            }
        }
    }

    pub(crate) async fn read_object(&self, path: &Path) -> Result<Bytes> {
        // A buffered stream leaves its reads unpolled while its consumer works, but their timeouts run. The set aborts
        // the task when it is dropped.
        let (mut tasks, archive, owned_path) = (JoinSet::new(), self.clone(), path.clone());
        tasks.spawn(async move { archive.download_object(&owned_path).await });
        let result = tasks.join_next().await.expect("the set has a task");
        // Only a runtime that shuts down cancels the task.
        let mut bytes =
            result.map_err(|error| ArchiveError::Store(format!("cannot read {path}: {error}")))??;
        if bytes.len() < HEADER_SIZE || bytes.split_to(MAGIC.len()) != MAGIC {
            return Err(ArchiveError::from_damage(path, "has no valid header"));
        }
        match (bytes.get_u64_le(), bytes.get_u32_le()) {
            (checksum, version) if checksum != compute_checksum(path, version, &bytes) => {
                Err(ArchiveError::from_damage(path, "fails its checksum"))
            }
            (_, VERSION) => Ok(bytes),
            (_, version) => Err(ArchiveError::UnsupportedVersion { object: path.to_string(), version }),
        }
    }

    pub(crate) async fn read_value<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        Ok(decode_value(path, &self.read_object(path).await?)?.0)
    }

    /// Returns the objects and prefixes directly under `prefix` that start with a round number, in its order.
    pub(crate) async fn list_numbered_children(&self, prefix: &Path) -> Result<Vec<(u64, Path)>> {
        let listing = self.objects.list_with_delimiter(Some(prefix)).await?;
        self.has_responded.store(true, Relaxed);
        // A bucket may have an empty object for a directory. Its path is `prefix` itself, and has no extension.
        let paths = listing.objects.into_iter().map(|object| object.location);
        let paths = paths.filter(|path| path.extension().is_some()).chain(listing.common_prefixes);
        let mut children = Vec::from_iter(paths.filter_map(|path| Some((parse_round_number(&path)?, path))));
        children.sort();
        Ok(children)
    }
}
