//! Small checksummed files that are replaced atomically: the identity, the manifest and checkpoints.
//!
//! Layout: magic (8 bytes), format version (4), a postcard value, CRC-32C of all before it (4).

use std::{
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use xalog_platform::file_system::{File, FileSystem, ReadMode};

use crate::{
    error::{IoAction, IoContext, LogError},
    format::get_max_format,
    tuning::BACKGROUND_WRITE_SIZE,
};

const MAGIC: &[u8; 8] = b"xalog\0\r\n";

/// For a file of a store, `format` is at most its active format.
pub fn encode(format: u32, value: &impl Serialize) -> Vec<u8> {
    let mut header = Vec::with_capacity(measure_length(value));
    header.extend(MAGIC.iter().copied().chain(format.to_le_bytes()));
    let mut bytes = postcard::to_extend(value, header).expect("encoding into memory cannot fail");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

/// Returns a copy of the intact file `bytes` whose value starts with `leading_bytes`. It keeps its format version.
pub fn overwrite_leading_bytes(bytes: &[u8], leading_bytes: &[u8]) -> Vec<u8> {
    let mut content = bytes[..bytes.len() - size_of::<u32>()].to_vec();
    content[MAGIC.len() + size_of::<u32>()..][..leading_bytes.len()].copy_from_slice(leading_bytes);
    content.extend(crc32c::crc32c(&content).to_le_bytes());
    content
}

/// The length of the result of [`encode`].
pub fn measure_length(value: &impl Serialize) -> usize {
    let length = postcard::experimental::serialized_size(value).expect("measuring cannot fail");
    MAGIC.len() + length + 2 * size_of::<u32>()
}

/// Appends to a file. It keeps the first error, because postcard would discard its cause.
struct ChecksummedWriter<'a> {
    file: &'a dyn File,
    length: u64,
    checksum: u32,
    result: io::Result<()>,
}

impl Write for ChecksummedWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.result.is_ok() {
            self.result = self.file.write_at(bytes, self.length);
        }
        self.length += bytes.len() as u64;
        self.checksum = crc32c::crc32c_append(self.checksum, bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the result of [`encode`] through a small buffer.
fn write_value(file: &dyn File, format: u32, value: &impl Serialize) -> io::Result<()> {
    let mut writer = ChecksummedWriter { file, length: 0, checksum: 0, result: Ok(()) };
    let mut buffer = BufWriter::with_capacity(BACKGROUND_WRITE_SIZE, &mut writer);
    buffer.write_all(&[&MAGIC[..], &format.to_le_bytes()].concat())?;
    postcard::to_io(value, buffer).expect("the writer keeps its errors").flush()?;
    writer.write_all(&writer.checksum.to_le_bytes())?;
    writer.result
}

/// The format version in the header of `bytes`, whose checksum it does not verify.
pub fn peek_version(bytes: &[u8]) -> Option<u32> {
    bytes.strip_prefix(MAGIC)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// `path` only labels errors.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], path: &Path) -> Result<T, LogError> {
    decode_prefix(bytes, path).map(|(value, _)| value)
}

/// Checks the whole file and decodes its leading fields. Also returns where in `bytes` the others are.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8], path: &Path) -> Result<(T, Range<usize>), LogError> {
    let corrupted = |reason: &str| LogError::from_corruption(path, 0u64, reason);
    let (content, checksum) = bytes.split_last_chunk::<4>().ok_or_else(|| corrupted("file is truncated"))?;
    if crc32c::crc32c(content) != u32::from_le_bytes(*checksum) {
        return Err(corrupted("file checksum mismatch"));
    }
    let (version, body) = content
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::split_first_chunk::<4>)
        .ok_or_else(|| corrupted("not a xalog file"))?;
    let found = u32::from_le_bytes(*version);
    if found > get_max_format() {
        return Err(LogError::NewerFormat { path: path.into(), found, supported: get_max_format() });
    }
    let (value, rest) = decode_fields(body, path)?;
    Ok((value, content.len() - rest.len()..content.len()))
}

/// Decodes bytes that [`decode_prefix`] has checked, and returns those that follow the value.
pub fn decode_fields<'a, T: DeserializeOwned>(
    bytes: &'a [u8],
    path: &Path,
) -> Result<(T, &'a [u8]), LogError> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| LogError::from_corruption(path, 0u64, format!("undecodable content: {error}")))
}

/// Returns `None` if the file does not exist.
pub fn read<T: DeserializeOwned>(file_system: &dyn FileSystem, path: &Path) -> Result<Option<T>, LogError> {
    read_bytes(file_system, path)?.map(|bytes| decode(&bytes, path)).transpose()
}

/// [`read`], without decoding.
pub fn read_bytes(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Vec<u8>>, LogError> {
    let file = match file_system.open_for_reading(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_path(IoAction::Open, path)?,
    };
    let mut bytes = vec![0; file.get_length().with_path(IoAction::Read, path)? as usize];
    file.read_at(&mut bytes, 0, ReadMode::Blocking).with_path(IoAction::Read, path)?;
    Ok(Some(bytes))
}

/// Where [`replace`] writes the new content of `path`.
pub fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_extension("tmp")
}

/// Durably replaces the file at `path`. An error for which [`LogError::is_storage_full`] holds
/// leaves the old content; after any other, a crash may leave either.
pub fn replace(file_system: &dyn FileSystem, path: &Path, bytes: &[u8]) -> Result<(), LogError> {
    replace_without_directory_sync(file_system, path, bytes)?;
    sync_parent(file_system, path)
}

/// [`replace`] with the result of [`encode`], for a value that is too large to be in memory twice.
pub fn replace_with_value(
    file_system: &dyn FileSystem,
    path: &Path,
    format: u32,
    value: &impl Serialize,
) -> Result<(), LogError> {
    write_and_rename(file_system, path, |file| write_value(file, format, value))?;
    sync_parent(file_system, path)
}

fn sync_parent(file_system: &dyn FileSystem, path: &Path) -> Result<(), LogError> {
    let directory = path.parent().expect("a file path has a parent");
    // The rename has happened, so even ENOSPC must not read as "no effect".
    file_system.sync_directory(directory).map_err(io::Error::other).with_path(IoAction::Sync, directory)
}

/// [`replace`], after which a crash may leave either content until the caller has synced the directory.
pub fn replace_without_directory_sync(
    file_system: &dyn FileSystem,
    path: &Path,
    bytes: &[u8],
) -> Result<(), LogError> {
    write_and_rename(file_system, path, |file| file.write_at(bytes, 0))
}

fn write_and_rename(
    file_system: &dyn FileSystem,
    path: &Path,
    write_content: impl Fn(&dyn File) -> io::Result<()>,
) -> Result<(), LogError> {
    let temporary_path = get_temporary_path(path);
    let run_steps = || {
        let file = file_system.create_file(&temporary_path).with_path(IoAction::Create, &temporary_path)?;
        write_content(&*file).with_path(IoAction::Write, &temporary_path)?;
        file.sync().with_path(IoAction::Sync, &temporary_path)?;
        drop(file);
        file_system.rename_file(&temporary_path, path).with_path(IoAction::Rename, &temporary_path)
    };
    run_steps().inspect_err(|error| {
        // The partial file may hold the volume's last free bytes.
        if error.is_storage_full() {
            let _ = file_system.remove_file(&temporary_path);
        }
    })
}
