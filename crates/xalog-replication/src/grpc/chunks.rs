//! Sends the large checkpoint of a file set in chunks, because encoding one message copies it twice.
//!
//! Each chunk is a frame with only data. The message follows them, with an empty checkpoint.

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tonic::Status;

use super::{Frame, MAX_MESSAGE_SIZE};
use crate::{
    file_set::MAX_CHUNK_SIZE,
    protocol::{Call, Reply, Request, Response},
};

pub(super) trait Message {
    fn get_checkpoint(&mut self) -> Option<&mut Bytes>;
}

impl Message for Call {
    fn get_checkpoint(&mut self) -> Option<&mut Bytes> {
        let Request::Install { file_set, .. } = &mut self.request else { return None };
        file_set.checkpoint.as_mut()
    }
}

impl Message for Reply {
    fn get_checkpoint(&mut self) -> Option<&mut Bytes> {
        let Ok((Response::FileSet { file_set, .. } | Response::Cut { file_set, .. }, _)) = self else {
            return None;
        };
        file_set.checkpoint.as_mut()
    }
}

/// The chunks share the checkpoint's buffer.
pub(super) fn split_message<M: Message>(mut message: M, encode_message: fn(M) -> Frame) -> Vec<Frame> {
    let chunk_size = MAX_CHUNK_SIZE as usize;
    let checkpoint = message.get_checkpoint().filter(|bytes| bytes.len() > chunk_size).map(std::mem::take);
    let checkpoint = checkpoint.unwrap_or_default();
    let chunks = checkpoint
        .chunks(chunk_size)
        .map(|chunk| Frame { data: checkpoint.slice_ref(chunk), ..Frame::default() });
    chunks.chain([encode_message(message)]).collect()
}

/// Reads the frames of one message. Returns `None` if `frames` end first.
pub(super) async fn receive_message<M: Message>(
    frames: &mut (impl Stream<Item = Result<Frame, Status>> + Unpin),
    decode_message: impl FnOnce(Frame) -> Result<M, Status>,
) -> Result<Option<M>, Status> {
    let mut checkpoint = Vec::new();
    while let Some(frame) = frames.next().await.transpose()? {
        if !frame.message.is_empty() || !frame.format_3_header.is_empty() || frame.data.is_empty() {
            let mut message = decode_message(frame)?;
            if let Some(bytes) = message.get_checkpoint().filter(|bytes| bytes.is_empty()) {
                *bytes = checkpoint.into();
            }
            return Ok(Some(message));
        }
        if checkpoint.len() + frame.data.len() > MAX_MESSAGE_SIZE {
            return Err(Status::out_of_range(format!(
                "a checkpoint exceeds the limit of {MAX_MESSAGE_SIZE} bytes"
            )));
        }
        checkpoint.extend_from_slice(&frame.data);
    }
    Ok(None)
}
