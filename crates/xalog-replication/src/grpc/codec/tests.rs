use xalog_log::{Location, LogTip, Manifest, SegmentId, StoreId};

use super::*;
use crate::{
    protocol::{FileEntry, FileSet, SpaceReport},
    space_report::ReportedSegments,
};

const TIP: LogTip = LogTip {
    incarnation: 1,
    last_batch: Location { segment: SegmentId(2), offset: 3 },
    next_batch: Location { segment: SegmentId(4), offset: 5 },
    sequence: 6,
};
const IDENTITY: Identity = Identity { store_id: StoreId([7; 16]), salt: 8 };
/// Of epoch 9, with [`TIP`] and a segment size of 10.
const APPEND_BYTES: &[u8] = b"\x80\x02\x02\x89\x02\x09\0\0\0\0\0\0\0\
    \x92\x02\x17\x09\x01\0\0\0\0\0\0\0\x12\x04\x08\x02\x10\x03\x1a\x04\x08\x04\x10\x05\x20\x06\x98\x02\x0a";

fn create_file() -> FileEntry {
    FileEntry { name: "file".into(), length: 9, version: (10, 11) }
}

fn create_file_set(checkpoint: Option<&'static str>) -> Box<FileSet> {
    let (manifest, checkpoint) = (Manifest::new(IDENTITY.store_id), checkpoint.map(Bytes::from));
    Box::new(FileSet { identity: IDENTITY, tip: TIP, manifest, checkpoint, files: vec![create_file()] })
}

#[test]
fn every_request_keeps_its_fields() {
    for request in [
        Request::Control(ControlRequest::ListMembers(())),
        Request::Control(ControlRequest::WaitForConfirmation(12)),
        Request::GetStatus,
        Request::Append { previous: TIP, segment_size: 12 },
        Request::ReadAfter { tip: TIP },
        Request::ReadBatch { location: Location { segment: SegmentId(0), offset: 0 } },
        Request::OpenFileSet,
        Request::CloseFileSet,
        Request::ReadFile { name: "name".into(), offset: 12, length: 13 },
        Request::ListMissingFiles {
            identity: IDENTITY,
            tip: TIP,
            files: vec![create_file()],
            is_incremental: true,
        },
        Request::WriteFile {
            salt: 12,
            file: create_file(),
            offset: 13,
            checks: FileChecks { lost_offsets: vec![4096], verifies_table: true },
        },
        Request::Install { file_set: create_file_set(None), process_id: None },
        Request::Install { file_set: create_file_set(Some("")), process_id: Some(0) },
        Request::ReserveSpace {
            reserve: ReserveTarget { length: 12, spare_segment_floor: 13, recycling_capacity: 15 },
            segments_digest: 14,
        },
        Request::DiscardCopy { token: 12, file_set: None },
        Request::DiscardCopy { token: 12, file_set: Some(create_file_set(None)) },
        Request::HoldCommits { timeout: Duration::new(12, 13) },
        Request::TakeCut,
        Request::WaitForWrites,
        Request::CheckTable { name: "name".into() },
    ] {
        let decoded = decode_request(&encode_request(14, request.clone())).unwrap();
        assert_eq!(format!("{decoded:?}"), format!("{:?}", (14, request)));
    }
}

#[test]
fn every_response_and_error_keeps_its_fields() {
    let space = SpaceReport {
        available_bytes: 1,
        index_available_bytes: 2,
        available_inode_count: u64::MAX,
        reserve_length: 3,
        table_bytes: 4,
        table_count: Some(9),
        has_index_volume: true,
        segments: ReportedSegments::new([(SegmentId(0), 0), (SegmentId(5), 6)].into_iter().collect()),
        segments_digest: 8,
        open_head_number: 7,
    };
    let responses = [
        Response::Control(ControlResponse::Members(Default::default())),
        Response::Control(ControlResponse::ConfirmedRecord(crate::control::RecordId {
            epoch: 12,
            sequence: 13,
        })),
        Response::Done,
        Response::Status(ReplicaStatus { process_id: 12, tip: None, reached_tip: Some(TIP) }),
        Response::Status(ReplicaStatus { process_id: 12, tip: Some(TIP), reached_tip: None }),
        Response::Tip(TIP),
        Response::FileSet { file_set: create_file_set(Some("checkpoint")), lease: 12 },
        Response::MissingFiles(vec![create_file()]),
        Response::Space(space),
        Response::Cut { file_set: create_file_set(None), hold_duration: Duration::new(12, 13) },
    ];
    let errors = [
        ReplicationError::Unreachable,
        ReplicationError::Superseded,
        ReplicationError::Refused,
        ReplicationError::Incomplete,
        ReplicationError::DamagedFile,
        ReplicationError::FileSetNeeded,
        |message| ReplicationError::DiscardNeeded { message, token: 12 },
        |_| ReplicationError::HandshakeNeeded,
    ];
    for result in
        responses.map(Ok).into_iter().chain(errors.map(|create_error| Err(create_error("text".into()))))
    {
        let decoded = decode_response(&encode_response(result.clone())).unwrap();
        assert_eq!(format!("{decoded:?}"), format!("{result:?}"));
    }
}

#[test]
fn an_append_has_fixed_bytes_and_may_get_further_fields() {
    assert_eq!(encode_request(9, Request::Append { previous: TIP, segment_size: 10 }), APPEND_BYTES);
    let (epoch, request) = decode_request(&[APPEND_BYTES, b"\xa0\x06\x01"].concat()).unwrap();
    assert_eq!(encode_request(epoch, request), APPEND_BYTES);
}

#[test]
fn an_unknown_kind_and_a_missing_field_are_errors() {
    assert!(matches!(decode_request(b"\x80\x02\x63"), Err(DecodeError::UnknownKind(99))));
    assert!(matches!(decode_response(b"\x80\x02\x63"), Err(DecodeError::UnknownKind(99))));
    assert!(matches!(decode_request(b"\x80\x02\x02"), Err(DecodeError::InvalidField("tip"))));
    assert!(matches!(decode_response(b""), Err(DecodeError::InvalidField("control"))));
}
