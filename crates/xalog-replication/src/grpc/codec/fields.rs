//! The messages that are fields of calls and replies.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use prost::Message;
use xalog_log::{Identity, Location, LogTip, SegmentId, StoreId, metadata_file};

use super::{DecodeError, require_field};
use crate::{
    protocol::{FileEntry, FileSet, SpaceReport},
    space_report::ReportedSegments,
};

#[derive(Message)]
pub struct LocationMessage {
    #[prost(uint64, tag = 1)]
    segment: u64,
    #[prost(uint32, tag = 2)]
    offset: u32,
}

impl From<Location> for LocationMessage {
    fn from(Location { segment, offset }: Location) -> Self {
        Self { segment: segment.0, offset }
    }
}

impl From<LocationMessage> for Location {
    fn from(LocationMessage { segment, offset }: LocationMessage) -> Self {
        Self { segment: SegmentId(segment), offset }
    }
}

/// Converts in both directions between two structs that have the same field names.
macro_rules! implement_conversions {
    ($value:ident, $message:ident, $($field:ident),*) => {
        impl From<$value> for $message {
            fn from(value: $value) -> Self {
                Self { $($field: value.$field.into()),* }
            }
        }

        impl From<$message> for $value {
            fn from(message: $message) -> Self {
                Self { $($field: message.$field.into()),* }
            }
        }
    };
}

#[derive(Message)]
pub struct TipMessage {
    #[prost(fixed64, tag = 1)]
    incarnation: u64,
    #[prost(message, required, tag = 2)]
    last_batch: LocationMessage,
    #[prost(message, required, tag = 3)]
    next_batch: LocationMessage,
    #[prost(uint64, tag = 4)]
    sequence: u64,
}

implement_conversions!(LogTip, TipMessage, incarnation, last_batch, next_batch, sequence);

/// Packed, because a map of a large store's segments takes ten times as long.
#[derive(Message)]
struct SegmentLengths {
    #[prost(uint64, repeated, tag = 2)]
    ids: Vec<u64>,
    #[prost(uint32, repeated, tag = 3)]
    lengths: Vec<u32>,
}

impl From<Arc<ReportedSegments>> for SegmentLengths {
    fn from(segments: Arc<ReportedSegments>) -> Self {
        let (ids, lengths) = segments.lengths.iter().map(|(segment, length)| (segment.0, *length)).unzip();
        Self { ids, lengths }
    }
}

impl From<SegmentLengths> for Arc<ReportedSegments> {
    fn from(SegmentLengths { ids, lengths }: SegmentLengths) -> Self {
        ReportedSegments::new(ids.into_iter().map(SegmentId).zip(lengths).collect())
    }
}

#[derive(Message)]
pub struct SpaceMessage {
    #[prost(uint64, tag = 1)]
    available_bytes: u64,
    #[prost(uint64, tag = 2)]
    index_available_bytes: u64,
    #[prost(uint64, tag = 3)]
    available_inode_count: u64,
    #[prost(uint64, tag = 4)]
    reserve_length: u64,
    #[prost(uint64, tag = 5)]
    table_bytes: u64,
    #[prost(message, required, tag = 6)]
    segments: SegmentLengths,
    #[prost(uint64, tag = 7)]
    open_head_number: u64,
    #[prost(fixed64, tag = 8)]
    segments_digest: u64,
    #[prost(bool, tag = 9)]
    has_index_volume: bool,
    #[prost(uint64, optional, tag = 10)]
    table_count: Option<u64>,
}

implement_conversions!(
    SpaceReport,
    SpaceMessage,
    available_bytes,
    index_available_bytes,
    available_inode_count,
    reserve_length,
    table_bytes,
    table_count,
    has_index_volume,
    segments,
    segments_digest,
    open_head_number
);

#[derive(Message)]
pub struct FileMessage {
    #[prost(string, tag = 1)]
    name: String,
    #[prost(uint64, tag = 2)]
    length: u64,
    #[prost(uint64, tag = 3)]
    version_high: u64,
    #[prost(uint64, tag = 4)]
    version_low: u64,
}

impl From<FileEntry> for FileMessage {
    fn from(FileEntry { name, length, version: (version_high, version_low) }: FileEntry) -> Self {
        Self { name, length, version_high, version_low }
    }
}

impl From<FileMessage> for FileEntry {
    fn from(FileMessage { name, length, version_high, version_low }: FileMessage) -> Self {
        Self { name, length, version: (version_high, version_low) }
    }
}

pub fn convert_files<T>(files: Vec<impl Into<T>>) -> Vec<T> {
    files.into_iter().map(Into::into).collect()
}

pub fn decode_identity(store_id: &[u8], salt: u64) -> Result<Identity, DecodeError> {
    Ok(Identity { store_id: require_field(store_id.try_into().ok().map(StoreId), "store_id")?, salt })
}

#[derive(Message)]
pub struct FileSetMessage {
    #[prost(bytes = "vec", tag = 1)]
    store_id: Vec<u8>,
    #[prost(fixed64, tag = 2)]
    salt: u64,
    #[prost(message, optional, tag = 3)]
    tip: Option<TipMessage>,
    /// A file in the store's active format, like the checkpoint.
    #[prost(bytes = "vec", tag = 4)]
    manifest: Vec<u8>,
    #[prost(bytes = "bytes", optional, tag = 5)]
    checkpoint: Option<Bytes>,
    #[prost(message, repeated, tag = 6)]
    files: Vec<FileMessage>,
}

pub fn encode_file_set(file_set: FileSet) -> Option<Box<FileSetMessage>> {
    let FileSet { identity: Identity { store_id, salt }, tip, manifest, checkpoint, files } = file_set;
    Some(Box::new(FileSetMessage {
        store_id: store_id.0.into(),
        salt,
        tip: Some(tip.into()),
        manifest: manifest.encode_file(),
        checkpoint,
        files: convert_files(files),
    }))
}

pub fn decode_file_set(message: Option<Box<FileSetMessage>>) -> Result<Box<FileSet>, DecodeError> {
    let message = *message.ok_or(DecodeError::InvalidField("file_set"))?;
    Ok(Box::new(FileSet {
        identity: decode_identity(&message.store_id, message.salt)?,
        tip: require_field(message.tip, "tip")?,
        manifest: metadata_file::decode(&message.manifest, Path::new("the store"))?,
        checkpoint: message.checkpoint,
        files: convert_files(message.files),
    }))
}
