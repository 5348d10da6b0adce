//! Copies consecutive confirmed batches, markers included, for an archive.

use std::{ops::ControlFlow, sync::Arc};

use tokio::sync::Semaphore;
use xalog_log::{Batch, ConfirmedLog, HistoryPosition, Location, batch::padding::remove_padding};
use xalog_platform::Environment;

use crate::{BatchDecoder, BatchStream, HistorySource, StreamError, batch_stream::PAGE_LOG_BYTES};

/// A range ends with the batch that reaches either limit.
const MAX_UNPADDED_BYTES: usize = 8 << 20;
const MAX_PADDED_BYTES: usize = 32 << 20;

pub struct BatchRange {
    /// In parts, so that they are not copied again.
    pub unpadded_batches: Vec<Vec<u8>>,
    /// Of the last record.
    pub position: HistoryPosition,
    pub next_batch: Location,
}

#[derive(Default)]
struct CopiedBatches {
    unpadded_batches: Vec<u8>,
    next_batch: Option<Location>,
    is_full: bool,
}

#[derive(Default)]
struct BatchCopier {
    last_sequence: u64,
    unpadded_byte_count: usize,
    padded_byte_count: usize,
}

impl BatchDecoder for BatchCopier {
    type Output = CopiedBatches;

    fn decode_batch(
        &mut self,
        _: &ConfirmedLog,
        batch: &Batch<'_>,
        _: u64,
        output: &mut CopiedBatches,
    ) -> Result<ControlFlow<u64>, StreamError> {
        let bytes = remove_padding(batch.bytes).ok_or_else(|| batch.to_damage_error())?;
        let tip = batch.compute_tip();
        self.unpadded_byte_count += bytes.len();
        self.padded_byte_count += batch.bytes.len();
        if output.unpadded_batches.is_empty() {
            output.unpadded_batches.reserve(PAGE_LOG_BYTES + bytes.len());
        }
        output.unpadded_batches.extend(bytes);
        output.next_batch = Some(tip.next_batch);
        output.is_full =
            self.unpadded_byte_count >= MAX_UNPADDED_BYTES || self.padded_byte_count >= MAX_PADDED_BYTES;
        Ok(match output.is_full || tip.sequence >= self.last_sequence {
            true => ControlFlow::Break(tip.sequence),
            false => ControlFlow::Continue(()),
        })
    }
}

/// Reads from `next_batch`, which follows `position`, up to the batch of record `last_sequence` at most.
pub async fn read_batch_range(
    environment: Environment,
    source: Arc<dyn HistorySource>,
    (position, next_batch): (HistoryPosition, Location),
    last_sequence: u64,
    read_permits: &Semaphore,
) -> Result<BatchRange, StreamError> {
    let copier = BatchCopier { last_sequence, ..BatchCopier::default() };
    let mut stream = BatchStream::open(environment, source, Some(position), copier).await?;
    stream.start_at_batch(next_batch);
    let mut range = BatchRange { unpadded_batches: Vec::new(), position, next_batch };
    while range.position.sequence < last_sequence {
        let page;
        (page, stream) = match stream.read_page(read_permits).await {
            // Another member may have what follows, and lack what this range has.
            Err(_) if !range.unpadded_batches.is_empty() => break,
            result => result?,
        };
        range.unpadded_batches.extend(Some(page.output.unpadded_batches).filter(|part| !part.is_empty()));
        (range.position, range.next_batch) =
            (page.position, page.output.next_batch.unwrap_or(range.next_batch));
        if page.output.is_full || page.has_caught_up {
            break;
        }
    }
    Ok(range)
}
