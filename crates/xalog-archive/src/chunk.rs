//! A chunk is consecutive batches of one store, markers included: the first one's location, then the batches without
//! their padding.

use std::{ops::RangeInclusive, pin::pin};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use xalog_log::{
    Batch, Location, LogTip,
    batch::{SegmentTag, padding::restore_padding},
};

use crate::{
    Archive, ArchiveError, Base, Result, Round, StoreEntry,
    layout::{get_chunk_path, get_round_path},
    storage::encode_value,
};

pub(crate) const CONCURRENT_CHUNK_READ_COUNT: usize = 8;

/// Verified batches, as the log had them.
pub struct Chunk {
    salt: u64,
    bytes: Vec<u8>,
    /// Each batch's offset in `bytes`, and the tip after it.
    batches: Vec<(usize, LogTip)>,
    pub(crate) path: Path,
}

impl Chunk {
    fn decode(path: Path, salt: u64, body: &[u8]) -> Option<Self> {
        let (mut location, unpadded_bytes) = postcard::take_from_bytes::<Location>(body).ok()?;
        let bytes = restore_padding(unpadded_bytes, u32::MAX as usize)?;
        let (mut batches, mut offset) = (Vec::<(usize, LogTip)>::new(), 0);
        while offset < bytes.len() {
            let batch = Batch::parse(&bytes[offset..], SegmentTag::new(salt, location.segment), location)?;
            let is_consecutive =
                batches.last().is_none_or(|(_, tip)| tip.sequence + 1 == batch.header.first_sequence);
            let tip = batch.check_records().ok().filter(|_| is_consecutive && batch.is_intact())?;
            batches.push((offset, tip));
            (location, offset) = (tip.next_batch, offset + batch.bytes.len());
        }
        Some(Self { salt, bytes, batches, path })
    }

    /// They may span segments.
    pub fn list_batches(&self) -> impl Iterator<Item = Batch<'_>> {
        self.batches.iter().map(|&(offset, LogTip { last_batch, .. })| {
            Batch::parse(&self.bytes[offset..], SegmentTag::new(self.salt, last_batch.segment), last_batch)
                .expect("decode has parsed the batch")
        })
    }

    /// Drops the batches before `tip`, checks that the rest continue it, and advances it.
    pub(crate) fn continue_from(&mut self, tip: &mut LogTip) -> Result<()> {
        self.batches.retain(|(_, end)| end.last_batch >= tip.next_batch || end.sequence > tip.sequence);
        let expected_start = (tip.next_batch, tip.sequence + 1);
        let start = self.list_batches().next().map(|batch| (batch.location, batch.header.first_sequence));
        if start.is_some_and(|start| start != expected_start) {
            let reason = format!("does not continue the log after record {}", tip.sequence);
            return Err(ArchiveError::from_damage(&self.path, reason));
        }
        *tip = self.batches.last().map_or(*tip, |(_, end)| *end);
        Ok(())
    }

    /// With their padding.
    pub(crate) fn get_length(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Fails if a base that ends at `tip` is of another history. A base ends with the markers that follow its last
    /// record, and a store can lose those without losing a position. The chunk must not start after the next record.
    pub(crate) fn check_base_tip(&mut self, tip: LogTip) -> Result<()> {
        if self.batches.iter().any(|(_, end)| end.last_batch == tip.last_batch && *end != tip) {
            let reason = format!("has other markers than its base after record {}", tip.sequence);
            return Err(ArchiveError::from_damage(&self.path, reason));
        }
        self.continue_from(&mut { tip })
    }
}

fn encode_chunk(first_batch: Location, unpadded_batches: &[u8]) -> Bytes {
    [&encode_value(&first_batch), unpadded_batches].concat().into()
}

async fn decode_chunk(path: Path, salt: u64, body: Bytes) -> Result<Chunk> {
    let error = ArchiveError::from_damage(&path, "has an invalid batch");
    let chunk = tokio::task::spawn_blocking(move || Chunk::decode(path, salt, &body)).await;
    chunk.expect("the job is not cancelled").ok_or(error)
}

impl Archive {
    /// Writes the chunk that follows `store.chunk_count` others in `round`, and starts at `store.next_batch`.
    pub async fn write_chunk(
        &self,
        round: &Round,
        store: &StoreEntry,
        unpadded_batches: &[u8],
    ) -> Result<Chunk> {
        let path = get_chunk_path(round, store, store.chunk_count);
        let body = encode_chunk(store.next_batch, unpadded_batches);
        // Otherwise damage in transit would get a valid checksum, and be found only once the history has expired.
        let chunk = decode_chunk(path.clone(), store.salt, body.clone()).await?;
        self.write_object(&path, body).await.map(|()| chunk)
    }

    /// Applies [`Chunk::check_base_tip`] to the archived chunks, up to the first record after `base`.
    pub(crate) async fn check_base_continuation(&self, base: Base, last_round_number: u64) -> Result<()> {
        let first_number = self.find_round_of_record(base, last_round_number, base.tip.sequence + 1).await?;
        let numbers = first_number.unwrap_or(base.round_number + 1)..=last_round_number;
        let mut chunks = pin!(self.map_chunks(base, numbers, |round, store, index| {
            self.read_chunk(get_chunk_path(round, store, index), store.salt)
        }));
        while let Some(mut chunk) = chunks.try_next().await? {
            chunk.check_base_tip(base.tip)?;
            if chunk.batches.last().is_some_and(|(_, end)| end.sequence > base.tip.sequence) {
                break;
            }
        }
        Ok(())
    }

    pub(crate) async fn read_chunk(&self, path: Path, salt: u64) -> Result<Chunk> {
        let body = self.read_object(&path).await?;
        decode_chunk(path, salt, body).await
    }

    /// Yields the result of `read_chunk` for each chunk that the store of `base` has in the rounds of `numbers`, which
    /// follow that base. A gap is an error, after which the caller must stop.
    pub(crate) fn map_chunks<T, F: Future<Output = Result<T>>>(
        &self,
        base: Base,
        numbers: RangeInclusive<u64>,
        read_chunk: impl Fn(&Round, &StoreEntry, u32) -> F,
    ) -> impl Stream<Item = Result<T>> {
        let list_reads = move |round: Result<Round>| {
            let round = round?;
            let store = round.find_store(base.store_id);
            let Some(store) = store.filter(|store| store.chain_round_number <= base.round_number) else {
                let reason = format!("follows a gap in the log of store {}", base.store_id);
                return Err(ArchiveError::from_damage(&get_round_path(round.number), reason));
            };
            let reads = (0..store.chunk_count).map(|index| Ok(read_chunk(&round, store, index)));
            Ok(stream::iter(Vec::from_iter(reads)))
        };
        self.stream_rounds(numbers).map(list_reads).try_flatten().try_buffered(CONCURRENT_CHUNK_READ_COUNT)
    }
}
