//! The protobuf encoding of calls and replies, which is independent of the store's format.
//!
//! Members of consecutive releases exchange these during an upgrade. So a tag or a kind is never reused, and a release
//! relies on a new one only once the store's active format excludes the previous release.

mod fields;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use prost::{Enumeration, Message};
use xalog_engine::replication::ReserveTarget;
use xalog_log::{Identity, LogError};

use self::fields::{
    FileMessage, FileSetMessage, LocationMessage, SpaceMessage, TipMessage, convert_files, decode_file_set,
    decode_identity, encode_file_set,
};
use crate::{
    error::{ReplicationError, Result},
    protocol::{ControlRequest, ControlResponse, FileChecks, ReplicaStatus, Request, Response},
};

#[derive(Debug, thiserror::Error)]
pub(super) enum DecodeError {
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error("the message has the unknown kind {0}")]
    UnknownKind(i32),
    #[error("the message's field {0} is missing or invalid")]
    InvalidField(&'static str),
    #[error(transparent)]
    Manifest(#[from] LogError),
}

fn require_field<T>(field: Option<impl Into<T>>, name: &'static str) -> Result<T, DecodeError> {
    field.map(Into::into).ok_or(DecodeError::InvalidField(name))
}

fn decode_kind<T: TryFrom<i32>>(kind: i32) -> Result<T, DecodeError> {
    T::try_from(kind).map_err(|_| DecodeError::UnknownKind(kind))
}

fn convert_to_nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
enum CallKind {
    Control = 0,
    GetStatus = 1,
    Append = 2,
    ReadAfter = 3,
    ReadBatch = 4,
    OpenFileSet = 5,
    CloseFileSet = 6,
    ReadFile = 7,
    ListMissingFiles = 8,
    WriteFile = 9,
    Install = 10,
    ReserveSpace = 11,
    DiscardCopy = 12,
    HoldCommits = 13,
    TakeCut = 14,
    WaitForWrites = 15,
    CheckTable = 16,
}

/// Has the fields of the [`Request`] that `kind` names. The tags below 32 belong to [`ControlRequest`].
#[derive(Message)]
struct CallMessage {
    #[prost(oneof = "ControlRequest", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 15, 16, 17")]
    control: Option<ControlRequest>,
    #[prost(enumeration = "CallKind", tag = 32)]
    kind: i32,
    #[prost(fixed64, tag = 33)]
    epoch: u64,
    #[prost(message, optional, tag = 34)]
    tip: Option<TipMessage>,
    #[prost(uint64, tag = 35)]
    segment_size: u64,
    #[prost(message, optional, tag = 36)]
    location: Option<LocationMessage>,
    #[prost(string, tag = 37)]
    name: String,
    #[prost(uint64, tag = 38)]
    offset: u64,
    #[prost(uint32, tag = 39)]
    length: u32,
    #[prost(bytes = "vec", tag = 40)]
    store_id: Vec<u8>,
    #[prost(fixed64, tag = 41)]
    salt: u64,
    #[prost(uint32, repeated, tag = 70)]
    lost_offsets: Vec<u32>,
    #[prost(bool, tag = 71)]
    verifies_table: bool,
    #[prost(bool, tag = 80)]
    is_incremental: bool,
    #[prost(message, repeated, tag = 42)]
    files: Vec<FileMessage>,
    #[prost(message, optional, boxed, tag = 43)]
    file_set: Option<Box<FileSetMessage>>,
    #[prost(fixed64, optional, tag = 44)]
    process_id: Option<u64>,
    #[prost(uint64, tag = 45)]
    reserve_length: u64,
    #[prost(uint64, tag = 46)]
    spare_segment_floor: u64,
    #[prost(fixed64, tag = 47)]
    token: u64,
    #[prost(uint64, tag = 48)]
    timeout_ns: u64,
    #[prost(uint64, tag = 55)]
    recycling_capacity: u64,
    #[prost(fixed64, tag = 60)]
    segments_digest: u64,
}

pub(super) fn encode_request(epoch: u64, request: Request) -> Bytes {
    let create_message = |kind: CallKind| CallMessage { kind: kind.into(), epoch, ..CallMessage::default() };
    let message = match request {
        Request::Control(request) => {
            CallMessage { control: Some(request), ..create_message(CallKind::Control) }
        }
        Request::GetStatus => create_message(CallKind::GetStatus),
        Request::Append { previous, segment_size } => {
            CallMessage { tip: Some(previous.into()), segment_size, ..create_message(CallKind::Append) }
        }
        Request::ReadAfter { tip } => {
            CallMessage { tip: Some(tip.into()), ..create_message(CallKind::ReadAfter) }
        }
        Request::ReadBatch { location } => {
            CallMessage { location: Some(location.into()), ..create_message(CallKind::ReadBatch) }
        }
        Request::OpenFileSet => create_message(CallKind::OpenFileSet),
        Request::CloseFileSet => create_message(CallKind::CloseFileSet),
        Request::ReadFile { name, offset, length } => {
            CallMessage { name, offset, length, ..create_message(CallKind::ReadFile) }
        }
        Request::ListMissingFiles { identity: Identity { store_id, salt }, tip, files, is_incremental } => {
            CallMessage {
                is_incremental,
                store_id: store_id.0.into(),
                salt,
                tip: Some(tip.into()),
                files: convert_files(files),
                ..create_message(CallKind::ListMissingFiles)
            }
        }
        Request::WriteFile { salt, file, offset, checks: FileChecks { lost_offsets, verifies_table } } => {
            CallMessage {
                salt,
                files: vec![file.into()],
                offset,
                lost_offsets,
                verifies_table,
                ..create_message(CallKind::WriteFile)
            }
        }
        Request::Install { file_set, process_id } => CallMessage {
            file_set: encode_file_set(*file_set),
            process_id,
            ..create_message(CallKind::Install)
        },
        Request::ReserveSpace { reserve, segments_digest } => {
            let ReserveTarget { length: reserve_length, spare_segment_floor, recycling_capacity } = reserve;
            CallMessage {
                reserve_length,
                spare_segment_floor,
                recycling_capacity,
                segments_digest,
                ..create_message(CallKind::ReserveSpace)
            }
        }
        Request::DiscardCopy { token, file_set } => CallMessage {
            token,
            file_set: file_set.and_then(|file_set| encode_file_set(*file_set)),
            ..create_message(CallKind::DiscardCopy)
        },
        Request::HoldCommits { timeout } => CallMessage {
            timeout_ns: convert_to_nanoseconds(timeout),
            ..create_message(CallKind::HoldCommits)
        },
        Request::TakeCut => create_message(CallKind::TakeCut),
        Request::WaitForWrites => create_message(CallKind::WaitForWrites),
        Request::CheckTable { name } => CallMessage { name, ..create_message(CallKind::CheckTable) },
    };
    message.encode_to_vec().into()
}

/// Also returns the epoch.
pub(super) fn decode_request(bytes: &[u8]) -> Result<(u64, Request), DecodeError> {
    let mut message = CallMessage::decode(bytes)?;
    let CallMessage { segment_size, name, offset, length, salt, process_id, spare_segment_floor, .. } =
        message;
    let tip = require_field(message.tip, "tip");
    let request = match decode_kind(message.kind)? {
        CallKind::Control => Request::Control(require_field(message.control, "control")?),
        CallKind::GetStatus => Request::GetStatus,
        CallKind::Append => Request::Append { previous: tip?, segment_size },
        CallKind::ReadAfter => Request::ReadAfter { tip: tip? },
        CallKind::ReadBatch => Request::ReadBatch { location: require_field(message.location, "location")? },
        CallKind::OpenFileSet => Request::OpenFileSet,
        CallKind::CloseFileSet => Request::CloseFileSet,
        CallKind::ReadFile => Request::ReadFile { name, offset, length },
        CallKind::ListMissingFiles => Request::ListMissingFiles {
            identity: decode_identity(&message.store_id, salt)?,
            tip: tip?,
            files: convert_files(message.files),
            is_incremental: message.is_incremental,
        },
        CallKind::WriteFile => {
            let checks =
                FileChecks { lost_offsets: message.lost_offsets, verifies_table: message.verifies_table };
            Request::WriteFile { salt, file: require_field(message.files.pop(), "files")?, offset, checks }
        }
        CallKind::Install => Request::Install { file_set: decode_file_set(message.file_set)?, process_id },
        CallKind::ReserveSpace => {
            let reserve = ReserveTarget {
                length: message.reserve_length,
                spare_segment_floor,
                recycling_capacity: message.recycling_capacity,
            };
            Request::ReserveSpace { reserve, segments_digest: message.segments_digest }
        }
        CallKind::DiscardCopy => Request::DiscardCopy {
            token: message.token,
            file_set: message.file_set.map(|file_set| decode_file_set(Some(file_set))).transpose()?,
        },
        CallKind::HoldCommits => Request::HoldCommits { timeout: Duration::from_nanos(message.timeout_ns) },
        CallKind::TakeCut => Request::TakeCut,
        CallKind::WaitForWrites => Request::WaitForWrites,
        CallKind::CheckTable => Request::CheckTable { name },
    };
    Ok((message.epoch, request))
}

/// Of a [`Response`], or from 32 on of a [`ReplicationError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
enum ReplyKind {
    Control = 0,
    Done = 1,
    Status = 2,
    Tip = 3,
    FileSet = 4,
    MissingFiles = 5,
    Space = 6,
    Cut = 7,
    Unreachable = 32,
    Superseded = 33,
    Refused = 34,
    Incomplete = 35,
    DamagedFile = 36,
    FileSetNeeded = 37,
    DiscardNeeded = 38,
    HandshakeNeeded = 39,
}

/// The tags below 32 belong to [`ControlResponse`].
#[derive(Message)]
struct ReplyMessage {
    #[prost(oneof = "ControlResponse", tags = "1, 2, 3")]
    control: Option<ControlResponse>,
    #[prost(enumeration = "ReplyKind", tag = 32)]
    kind: i32,
    #[prost(message, optional, tag = 33)]
    tip: Option<TipMessage>,
    #[prost(message, optional, tag = 34)]
    reached_tip: Option<TipMessage>,
    #[prost(fixed64, tag = 35)]
    process_id: u64,
    #[prost(message, optional, boxed, tag = 36)]
    file_set: Option<Box<FileSetMessage>>,
    #[prost(fixed64, tag = 37)]
    lease: u64,
    #[prost(message, repeated, tag = 38)]
    files: Vec<FileMessage>,
    #[prost(message, optional, tag = 39)]
    space: Option<SpaceMessage>,
    #[prost(uint64, tag = 40)]
    hold_duration_ns: u64,
    /// An error's message, or the name of a damaged file.
    #[prost(string, tag = 41)]
    error_text: String,
    #[prost(fixed64, tag = 42)]
    token: u64,
}

pub(super) fn encode_response(response: Result<Response>) -> Bytes {
    let create_message = |kind: ReplyKind| ReplyMessage { kind: kind.into(), ..ReplyMessage::default() };
    let create_error = |kind, error_text| ReplyMessage { error_text, ..create_message(kind) };
    let message = match response {
        Ok(Response::Control(response)) => {
            ReplyMessage { control: Some(response), ..create_message(ReplyKind::Control) }
        }
        Ok(Response::Done) => create_message(ReplyKind::Done),
        Ok(Response::Status(ReplicaStatus { process_id, tip, reached_tip })) => ReplyMessage {
            process_id,
            tip: tip.map(Into::into),
            reached_tip: reached_tip.map(Into::into),
            ..create_message(ReplyKind::Status)
        },
        Ok(Response::Tip(tip)) => ReplyMessage { tip: Some(tip.into()), ..create_message(ReplyKind::Tip) },
        Ok(Response::FileSet { file_set, lease }) => {
            ReplyMessage { file_set: encode_file_set(*file_set), lease, ..create_message(ReplyKind::FileSet) }
        }
        Ok(Response::MissingFiles(files)) => {
            ReplyMessage { files: convert_files(files), ..create_message(ReplyKind::MissingFiles) }
        }
        Ok(Response::Space(report)) => {
            ReplyMessage { space: Some(report.into()), ..create_message(ReplyKind::Space) }
        }
        Ok(Response::Cut { file_set, hold_duration }) => ReplyMessage {
            file_set: encode_file_set(*file_set),
            hold_duration_ns: convert_to_nanoseconds(hold_duration),
            ..create_message(ReplyKind::Cut)
        },
        Err(ReplicationError::Unreachable(text) | ReplicationError::NotListening(text)) => {
            create_error(ReplyKind::Unreachable, text)
        }
        Err(ReplicationError::Superseded(text)) => create_error(ReplyKind::Superseded, text),
        Err(ReplicationError::Refused(text)) => create_error(ReplyKind::Refused, text),
        Err(ReplicationError::Store(error)) => create_error(ReplyKind::Refused, error.to_string()),
        Err(ReplicationError::Incomplete(text)) => create_error(ReplyKind::Incomplete, text),
        Err(ReplicationError::DamagedFile(name)) => create_error(ReplyKind::DamagedFile, name),
        Err(ReplicationError::FileSetNeeded(text)) => create_error(ReplyKind::FileSetNeeded, text),
        Err(ReplicationError::DiscardNeeded { message, token }) => {
            ReplyMessage { token, ..create_error(ReplyKind::DiscardNeeded, message) }
        }
        Err(ReplicationError::HandshakeNeeded) => create_message(ReplyKind::HandshakeNeeded),
    };
    message.encode_to_vec().into()
}

pub(super) fn decode_response(bytes: &[u8]) -> Result<Result<Response>, DecodeError> {
    let message = ReplyMessage::decode(bytes)?;
    let ReplyMessage { tip, reached_tip, process_id, file_set, lease, error_text, token, .. } = message;
    Ok(match decode_kind(message.kind)? {
        ReplyKind::Control => Ok(Response::Control(require_field(message.control, "control")?)),
        ReplyKind::Done => Ok(Response::Done),
        ReplyKind::Status => Ok(Response::Status(ReplicaStatus {
            process_id,
            tip: tip.map(Into::into),
            reached_tip: reached_tip.map(Into::into),
        })),
        ReplyKind::Tip => Ok(Response::Tip(require_field(tip, "tip")?)),
        ReplyKind::FileSet => Ok(Response::FileSet { file_set: decode_file_set(file_set)?, lease }),
        ReplyKind::MissingFiles => Ok(Response::MissingFiles(convert_files(message.files))),
        ReplyKind::Space => Ok(Response::Space(require_field(message.space, "space")?)),
        ReplyKind::Cut => Ok(Response::Cut {
            file_set: decode_file_set(file_set)?,
            hold_duration: Duration::from_nanos(message.hold_duration_ns),
        }),
        ReplyKind::Unreachable => Err(ReplicationError::Unreachable(error_text)),
        ReplyKind::Superseded => Err(ReplicationError::Superseded(error_text)),
        ReplyKind::Refused => Err(ReplicationError::Refused(error_text)),
        ReplyKind::Incomplete => Err(ReplicationError::Incomplete(error_text)),
        ReplyKind::DamagedFile => Err(ReplicationError::DamagedFile(error_text)),
        ReplyKind::FileSetNeeded => Err(ReplicationError::FileSetNeeded(error_text)),
        ReplyKind::DiscardNeeded => Err(ReplicationError::DiscardNeeded { message: error_text, token }),
        ReplyKind::HandshakeNeeded => Err(ReplicationError::HandshakeNeeded),
    })
}
