//! The messages of `proto/xalog/v1`, and the text form of an XID.

mod xid;

include!(concat!(env!("OUT_DIR"), "/xalog.v1.rs"));

pub use multiplex_request::Request;
pub use multiplex_response::Response;
pub use xid::ParseXidError;

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
