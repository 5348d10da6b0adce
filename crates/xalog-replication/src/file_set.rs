//! A file set describes a store at one log tip, as files whose versions identify their content.

mod saved_headers;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xalog_engine::{
    INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
    replication::{CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME, CheckpointHeader},
};
use xalog_log::{
    IDENTITY_FILE_NAME, Identity, IoAction, IoContext, LogError, LogTip, Manifest, SegmentId, SegmentLengths,
    SegmentReader, StoreId,
    batch::{BATCH_HEADER_SIZE, BatchHeader},
    metadata_file, retry_failed_read,
};
use xalog_platform::{
    Environment,
    file_system::{File, ReadMode},
};

use self::saved_headers::{MAX_UNSAVED_COUNT, SegmentHeader};
use crate::error::{ReplicationError, Result, fail};

pub const MAX_CHUNK_SIZE: u32 = 4 << 20;
/// Of a sealed segment whose first header is unreadable. It equals no other version.
const UNKNOWN_VERSION: (u64, u64) = (0, 0);

/// Names are reused after a crash, a rebuild or a failover, so the version decides whether two
/// files are equal:
///
/// - Table: its root checksum and length.
/// - Sealed segment: the incarnation that wrote it, and its length.
/// - Sealed segment without a readable header: 0, and a checksum of all bytes after the first header.
/// - Full head segment: an incarnation that wrote a later batch, and 0. See [`LogTip`].
/// - Last head segment: the incarnation of the tip, and its offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub name: String,
    pub length: u64,
    pub version: (u64, u64),
}

impl FileEntry {
    pub fn get_segment(&self) -> Option<SegmentId> {
        SegmentId::from_file_name(&self.name)
    }

    fn is_satisfied_by(&self, own: &Self) -> bool {
        own.version != UNKNOWN_VERSION && self.version == own.version
    }
}

/// A segment's [`FileEntry`] without its name, which is too slow to format for each segment of a large store.
#[derive(Clone, Copy)]
pub struct SegmentEntry {
    pub segment: SegmentId,
    length: u64,
    version: (u64, u64),
}

impl From<SegmentEntry> for FileEntry {
    fn from(SegmentEntry { segment, length, version }: SegmentEntry) -> Self {
        Self { name: segment.to_string(), length, version }
    }
}

/// The segments of a file set that one process of a follower has installed in the current epoch. A leader reuses no
/// name within its epoch, so its later file sets for that process may omit their entries.
#[derive(Clone)]
pub struct InstalledSegments {
    segments: SegmentLengths,
    /// It may have grown since.
    last_head: SegmentId,
}

impl InstalledSegments {
    pub fn from_file_set(file_set: &FileSet) -> Self {
        Self { segments: file_set.manifest.segments.clone(), last_head: file_set.tip.last_batch.segment }
    }

    /// `entries` are in ascending order.
    fn remove_from(&self, entries: &mut Vec<SegmentEntry>) {
        let mut segments = self.segments.keys().filter(|segment| **segment != self.last_head).peekable();
        entries.retain(|entry| {
            while segments.next_if(|segment| **segment < entry.segment).is_some() {}
            segments.peek() != Some(&&entry.segment)
        });
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileSet {
    pub identity: Identity,
    pub tip: LogTip,
    /// Lists no head segment after the tip's.
    pub manifest: Manifest,
    #[serde(serialize_with = "serialize_checkpoint", deserialize_with = "deserialize_checkpoint")]
    pub checkpoint: Option<Bytes>,
    /// See [`Self::is_incremental`].
    pub files: Vec<FileEntry>,
}

fn serialize_checkpoint<S: Serializer>(checkpoint: &Option<Bytes>, serializer: S) -> Result<S::Ok, S::Error> {
    serde_bytes::serialize(&checkpoint.as_deref(), serializer)
}

fn deserialize_checkpoint<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Bytes>, D::Error> {
    serde_bytes::deserialize(deserializer).map(|bytes: Option<Vec<u8>>| bytes.map(Bytes::from))
}

#[derive(Clone, Copy, Debug)]
pub struct FileSetSummary {
    pub store_id: StoreId,
    pub incarnation: u64,
    pub last_sequence: u64,
    pub total_bytes: u64,
    pub has_checkpoint: bool,
}

fn list_table_entries(checkpoint: &CheckpointHeader) -> Vec<FileEntry> {
    let identities = checkpoint.index.list_file_identities().into_iter();
    identities
        .map(|(name, length, checksum)| FileEntry { name, length, version: (checksum.into(), length) })
        .collect()
}

/// Returns `None` for a file that is missing or unreadable. A lack of descriptors or memory says neither.
pub fn catch_file_damage<T>(result: Result<T, LogError>) -> Result<Option<T>, LogError> {
    match result {
        Err(error) if error.is_resource_exhausted() => Err(error),
        result => Ok(result.ok()),
    }
}

/// Returns the first valid header at any offset. An unreadable block is part of the segment's damage.
pub fn find_readable_header(reader: &mut SegmentReader) -> Result<Option<BatchHeader>, LogError> {
    reader.read_headers().find_map(|header| catch_file_damage(header).transpose()).transpose()
}

impl FileSet {
    /// Whether `files` omits [`InstalledSegments`], which `manifest` still lists.
    pub fn is_incremental(&self) -> bool {
        self.files.iter().filter_map(FileEntry::get_segment).count() < self.manifest.segments.len()
    }

    /// Adds the index of `checkpoint`, if [`StoreFiles::describe_store`] has left it out.
    pub fn add_incomplete_index(&mut self, checkpoint: &Bytes) -> Result<(), LogError> {
        if self.checkpoint.is_none() {
            self.files.extend(list_table_entries(&metadata_file::decode(
                checkpoint,
                Path::new(CHECKPOINT_FILE_NAME),
            )?));
            self.checkpoint = Some(checkpoint.clone());
        }
        Ok(())
    }

    /// Whoever serves the copy rebuilds it.
    pub fn remove_index(&mut self) {
        self.checkpoint = None;
        self.files.retain(|file| file.get_segment().is_some());
    }

    pub fn summarize(&self) -> FileSetSummary {
        FileSetSummary {
            store_id: self.identity.store_id,
            incarnation: self.tip.incarnation,
            last_sequence: self.tip.sequence,
            total_bytes: self.files.iter().map(|file| file.length).sum(),
            has_checkpoint: self.checkpoint.is_some(),
        }
    }
}

/// The files of one data directory.
pub struct StoreFiles {
    pub environment: Environment,
    pub data_directory: PathBuf,
    pub log_directory: PathBuf,
    pub index_directory: PathBuf,
    /// Set for a member's directory.
    pub history_retention: std::sync::OnceLock<xalog_log::HistoryRetention>,
    known_headers: Mutex<KnownHeaders>,
}

#[derive(Default)]
struct KnownHeaders {
    /// In descending order.
    headers: Vec<SegmentHeader>,
    /// `None` unless [`StoreFiles::enable_saved_headers`] was called.
    unsaved_count: Option<usize>,
}

impl StoreFiles {
    pub fn new(environment: &Environment, data_directory: &Path) -> Self {
        Self {
            environment: environment.clone(),
            data_directory: data_directory.into(),
            log_directory: data_directory.join(LOG_DIRECTORY_NAME),
            index_directory: data_directory.join(INDEX_DIRECTORY_NAME),
            history_retention: Default::default(),
            known_headers: Mutex::default(),
        }
    }

    /// Accepts only the names of segments and tables, since `name` comes from another process.
    pub fn get_path(&self, name: &str) -> Result<PathBuf> {
        if SegmentId::from_file_name(name).is_some() {
            Ok(self.log_directory.join(name))
        } else if name.strip_suffix(".table").is_some_and(|number| number.parse::<u64>().is_ok()) {
            Ok(self.index_directory.join(name))
        } else {
            fail!(Refused, "{name:?} is not the name of a segment or a table")
        }
    }

    pub fn get_checkpoint_path(&self) -> PathBuf {
        self.index_directory.join(CHECKPOINT_FILE_NAME)
    }

    /// Callers take a failure for damage, so one is not enough.
    fn open_file(&self, path: &Path) -> Result<Arc<dyn File>, LogError> {
        retry_failed_read(|| self.environment.file_system.open_for_reading(path))
            .with_path(IoAction::Open, path)
    }

    pub fn get_length(&self, path: &Path) -> Result<u64, LogError> {
        self.open_file(path)?.get_length().with_path(IoAction::Open, path)
    }

    pub fn open_segment(
        &self,
        path: PathBuf,
        segment: SegmentId,
        salt: u64,
    ) -> Result<SegmentReader, LogError> {
        let file = self.open_file(&path)?;
        SegmentReader::new(file, path, segment, salt)
    }

    pub fn read_chunk(&self, name: &str, offset: u64, length: u32) -> Result<Bytes> {
        let path = self.get_path(name)?;
        if length > MAX_CHUNK_SIZE {
            fail!(Refused, "length is {length}, which exceeds the limit of {MAX_CHUNK_SIZE}");
        }
        let mut bytes = vec![0; length as usize];
        let file = self.open_file(&path)?;
        let read_bytes = |bytes: &mut [u8]| {
            retry_failed_read(|| file.read_at(bytes, offset, ReadMode::Blocking))
                .with_path(IoAction::Read, &path)
        };
        let mut result = read_bytes(&mut bytes);
        // Nothing needs or repairs the blocks after the last batch of a full segment.
        if result.is_err()
            && let Some(used_length) =
                self.find_end_of_batches(name)?.map(|end| end.saturating_sub(offset) as usize)
            && used_length < bytes.len()
        {
            bytes.fill(0);
            result = read_bytes(&mut bytes[..used_length]);
        }
        match result {
            Ok(()) => Ok(bytes.into()),
            Err(error) if error.is_resource_exhausted() => Err(error.into()),
            // A copy must not wait for derived data. Whoever serves it finds the damage, and repairs it.
            Err(_) if xalog_engine::ownership::is_table_file_name(name) => Ok(bytes.into()),
            Err(_) => Err(ReplicationError::DamagedFile(name.into())),
        }
    }

    /// Returns `None` unless `name` is a full segment whose batches are all readable.
    fn find_end_of_batches(&self, name: &str) -> Result<Option<u64>, LogError> {
        let Some(segment) = SegmentId::from_file_name(name) else { return Ok(None) };
        let find_end = || {
            let path = self.log_directory.join(IDENTITY_FILE_NAME);
            let Some(Identity { salt, .. }) = metadata_file::read(&*self.environment.file_system, &path)?
            else {
                return Ok(None);
            };
            let (mut reader, mut end) = (self.open_segment(self.log_directory.join(name), segment, salt)?, 0);
            while let Some(batch) = reader.read_next_batch()? {
                end += batch.bytes.len() as u64;
            }
            Ok(Some(end))
        };
        catch_file_damage(find_end()).map(Option::flatten)
    }

    /// Returns the checkpoint that a start would use: the file, or else its copy. `None` if neither is intact.
    pub fn read_checkpoint(&self) -> Result<Option<(Bytes, CheckpointHeader)>, LogError> {
        let read_file = |name| self.read_checkpoint_file(name).transpose();
        [CHECKPOINT_FILE_NAME, CHECKPOINT_COPY_FILE_NAME].into_iter().find_map(read_file).transpose()
    }

    fn read_checkpoint_file(&self, name: &str) -> Result<Option<(Bytes, CheckpointHeader)>, LogError> {
        let path = self.index_directory.join(name);
        let bytes = catch_file_damage(metadata_file::read_bytes(&*self.environment.file_system, &path))?;
        Ok(bytes
            .flatten()
            .and_then(|bytes| metadata_file::decode(&bytes, &path).ok().map(|header| (bytes.into(), header))))
    }

    /// The incarnation of the first batch of `segment`, if an earlier call has read its header.
    pub(crate) fn find_known_incarnation(&self, segment: SegmentId) -> Option<u64> {
        let headers = &self.known_headers.lock().headers;
        headers.iter().find(|(known, ..)| *known == segment).map(|(_, incarnation, _)| *incarnation)
    }

    /// Must be called when a listed segment is replaced.
    pub fn forget_headers(&self) {
        self.known_headers.lock().headers.clear();
    }

    /// For a directory with a scrub, which finds the truncated segments that a listing then no longer does.
    pub fn enable_saved_headers(&self) {
        self.known_headers.lock().unsaved_count.get_or_insert(0);
    }

    /// Lists the checkpoint's tables that exist with the right length, and whether those are all.
    pub fn list_tables(&self, checkpoint: &CheckpointHeader) -> Result<(Vec<FileEntry>, bool)> {
        let (mut tables, mut is_complete) = (Vec::new(), true);
        for table in list_table_entries(checkpoint) {
            if catch_file_damage(self.get_length(&self.index_directory.join(&table.name)))?
                == Some(table.length)
            {
                tables.push(table);
            } else {
                is_complete = false;
            }
        }
        Ok((tables, is_complete))
    }

    /// Lists the segments of `manifest` that exist, up to `tip`. Without a tip, it leaves out the
    /// last head segment in use.
    pub fn list_segments(
        &self,
        manifest: &Manifest,
        salt: u64,
        tip: Option<LogTip>,
    ) -> Result<Vec<SegmentEntry>> {
        let KnownHeaders { headers, unsaved_count } = &mut *self.known_headers.lock();
        let mut unsaved_count =
            unsaved_count.as_mut().filter(|_| manifest.segments.len() > MAX_UNSAVED_COUNT);
        if let Some(tip) = tip.filter(|_| headers.is_empty() && unsaved_count.is_some()) {
            *headers = self.load_headers(manifest, salt, tip)?;
        }
        let (mut old_headers, mut new_headers) =
            (headers.iter().peekable(), Vec::with_capacity(headers.len()));
        let mut later_incarnation = tip.map(|tip| tip.incarnation);
        let mut entries = Vec::with_capacity(manifest.segments.len());
        for (&segment, &listed_length) in manifest.segments.iter().rev() {
            let last_head = tip.filter(|tip| segment.is_head() && segment >= tip.last_batch.segment);
            if last_head.is_some_and(|tip| segment > tip.last_batch.segment) {
                continue;
            }
            while old_headers.next_if(|(other, ..)| *other > segment).is_some() {}
            let old_header = old_headers.next_if(|(other, ..)| *other == segment);
            let (incarnation, mut length) = match old_header {
                Some(&(_, incarnation, length)) => (Some(incarnation), length),
                None => {
                    let path = self.log_directory.join(segment.to_string());
                    match catch_file_damage(self.open_segment(path, segment, salt))? {
                        Some(mut reader) if reader.get_file_length() >= listed_length as usize => {
                            let header = catch_file_damage(reader.read_header(0))?.flatten();
                            (header.map(|header| header.incarnation), reader.get_file_length() as u64)
                        }
                        _ => continue,
                    }
                }
            };
            if old_header.is_some() || (tip.is_some() && last_head.is_none()) {
                new_headers.extend(incarnation.map(|incarnation| (segment, incarnation, length)));
                if let Some(count) = &mut unsaved_count {
                    **count += usize::from(old_header.is_none() && incarnation.is_some());
                }
            }
            let version = match last_head {
                Some(tip) if tip.next_batch.segment == segment => {
                    length = tip.next_batch.offset.into();
                    Some((tip.incarnation, length))
                }
                _ if segment.is_head() => later_incarnation.map(|incarnation| (incarnation, 0)),
                _ => Some(incarnation.map_or(UNKNOWN_VERSION, |incarnation| (incarnation, length))),
            };
            if segment.is_head() {
                later_incarnation = incarnation.or(later_incarnation);
            }
            entries.extend(version.map(|version| SegmentEntry { segment, length, version }));
        }
        *headers = new_headers;
        if let Some(count) = unsaved_count.filter(|count| **count >= MAX_UNSAVED_COUNT) {
            self.save_headers(manifest, salt, headers);
            *count = 0;
        }
        entries.reverse();
        Ok(entries)
    }

    /// The version that `file` has if none of its headers is readable.
    fn compute_checksum_version(&self, file: &FileEntry) -> Result<(u64, u64)> {
        let mut checksum = 0;
        for offset in (BATCH_HEADER_SIZE as u64..file.length).step_by(MAX_CHUNK_SIZE as usize) {
            let length = (file.length - offset).min(MAX_CHUNK_SIZE.into()) as u32;
            checksum = crc32c::crc32c_append(checksum, &self.read_chunk(&file.name, offset, length)?);
        }
        Ok((0, file.length << 32 | u64::from(checksum)))
    }

    /// Identifies a sealed segment whose first header is damaged, so that a destination keeps its copy
    /// only if that is the same segment, and not one of the same name from another incarnation.
    fn identify_damaged_segment(&self, file: &FileEntry, salt: u64) -> Result<(u64, u64)> {
        let segment = file.get_segment().expect("only a segment has UNKNOWN_VERSION");
        let mut reader = self.open_segment(self.get_path(&file.name)?, segment, salt)?;
        match find_readable_header(&mut reader)? {
            Some(header) => Ok((header.incarnation, file.length)),
            None => self.compute_checksum_version(file),
        }
    }

    /// Whether `own`, a file in this directory, has the content that a file set lists as `file`.
    pub fn has_content(&self, own: &FileEntry, file: &FileEntry) -> bool {
        let has_checksum_version = file.get_segment().is_some() && file.version.0 == 0;
        file.is_satisfied_by(own)
            || (has_checksum_version
                && own.version != UNKNOWN_VERSION
                && self.compute_checksum_version(own).is_ok_and(|version| version == file.version))
    }

    /// `manifest` may be older than `tip`. The caller keeps all files from changing.
    pub fn describe_store(
        &self,
        identity: Identity,
        manifest: Manifest,
        tip: LogTip,
        checkpoint: Option<Bytes>,
    ) -> Result<FileSet> {
        self.describe_increment(identity, manifest, tip, checkpoint, None)
    }

    /// [`Self::describe_store`] without the entries of `installed`.
    pub fn describe_increment(
        &self,
        identity: Identity,
        mut manifest: Manifest,
        tip: LogTip,
        checkpoint: Option<Bytes>,
        installed: Option<&InstalledSegments>,
    ) -> Result<FileSet> {
        let last_head = tip.last_batch.segment;
        let new_heads = (manifest.next_head_number..=last_head.get_number()).map(SegmentId::from_head_number);
        manifest.segments.extend(new_heads.map(|segment| (segment, 0)));
        manifest
            .segments
            .extract_if(last_head.get_successor().., |segment, _| segment.is_head())
            .for_each(drop);
        manifest.next_head_number = last_head.get_number() + 1;
        manifest.synced_sequence = tip.sequence;
        let mut entries = self.list_segments(&manifest, identity.salt, Some(tip))?;
        let mut listed = entries.iter().map(|entry| entry.segment);
        if let Some(segment) = manifest.segments.keys().find(|segment| listed.next() != Some(**segment)) {
            return Err(ReplicationError::DamagedFile(segment.to_string()));
        }
        installed.inspect(|installed| installed.remove_from(&mut entries));
        let mut files = Vec::from_iter(entries.into_iter().map(FileEntry::from));
        for file in files.iter_mut().filter(|file| file.version == UNKNOWN_VERSION) {
            file.version = self.identify_damaged_segment(file, identity.salt)?;
        }
        // An incomplete index is left out. Whoever serves the copy rebuilds it.
        let header = checkpoint
            .as_ref()
            .and_then(|bytes| metadata_file::decode(bytes, &self.get_checkpoint_path()).ok());
        let (tables, is_complete) =
            header.map(|header| self.list_tables(&header)).transpose()?.unwrap_or_default();
        files.extend(tables.into_iter().filter(|_| is_complete));
        let checkpoint = checkpoint.filter(|_| is_complete);
        Ok(FileSet { identity, tip, manifest, checkpoint, files })
    }
}
