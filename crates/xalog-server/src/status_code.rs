//! The server's own errors, and the gRPC status of each error.

use prost::Message;
use tonic::{Code, Status, metadata::MetadataValue};
use xalog_proto::{ERROR_TRAILER, Error, ErrorCode};

/// Many gRPC clients reject trailers above 8 KiB. The message is in them twice, encoded.
const MAX_MESSAGE_LENGTH: usize = 1024;

/// `OVERLOADED`, for lack of memory for requests or responses.
pub(crate) fn create_buffer_error(message: String) -> Error {
    Error {
        limit: xalog_proto::OverloadLimit::NetworkBuffers.into(),
        ..create_error(ErrorCode::Overloaded, message)
    }
}

pub(crate) fn create_error(code: ErrorCode, message: impl Into<String>) -> Error {
    Error {
        code: code.into(),
        message: message.into(),
        retryable: matches!(
            code,
            ErrorCode::Unavailable | ErrorCode::NotLeader | ErrorCode::StorageFull | ErrorCode::Overloaded
        ),
        ..Error::default()
    }
}

pub(crate) fn create_stopping_error() -> Error {
    create_error(ErrorCode::Unavailable, "the node is stopping or restarting its engine")
}

pub(crate) fn convert_to_status(mut error: Error) -> Status {
    let code = match error.code() {
        ErrorCode::LockConflict => Code::Aborted,
        ErrorCode::Overloaded | ErrorCode::StorageFull => Code::ResourceExhausted,
        ErrorCode::ConditionFailed
        | ErrorCode::AlreadyDecided
        | ErrorCode::InvalidState
        | ErrorCode::OutcomeReleased
        | ErrorCode::OutcomeExpired
        | ErrorCode::ClockMismatch
        | ErrorCode::SnapshotExpired
        | ErrorCode::HistoryExpired
        | ErrorCode::HistoryDiverged
        | ErrorCode::StaleStore => Code::FailedPrecondition,
        ErrorCode::UnknownXid => Code::NotFound,
        ErrorCode::DuplicateXid => Code::AlreadyExists,
        ErrorCode::InvalidArgument => Code::InvalidArgument,
        ErrorCode::DataCorrupted => Code::DataLoss,
        ErrorCode::Unavailable | ErrorCode::NotLeader => Code::Unavailable,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::Unspecified => Code::Unknown,
    };
    error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_LENGTH));
    let trailer = MetadataValue::from_bytes(&error.encode_to_vec());
    let mut status = Status::new(code, error.message);
    status.metadata_mut().insert_bin(ERROR_TRAILER, trailer);
    status
}
