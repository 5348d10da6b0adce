//! One store's base and chunks, as the source of a restore.

use std::{
    collections::HashMap,
    mem,
    pin::pin,
    sync::{Arc, atomic::Ordering},
};

use futures::{SinkExt, StreamExt, TryStreamExt, channel::mpsc, future::BoxFuture};
use parking_lot::Mutex;
use xalog_backup::{CutSource, RestoreProgress, StoreCut};
use xalog_engine::replication::remove_checkpoint;
use xalog_log::{LogTip, MIN_SEGMENT_SIZE};
use xalog_platform::Environment;
use xalog_replication::{
    ReplicationError,
    file_set::FileSet,
    protocol::{Call, Link, Peer, Reply, Request, Response},
    replica::Replica,
};

use crate::{
    Archive, ArchiveError, Base, Result, Round, StoreEntry, base::PART_SIZE, layout::get_chunk_path,
};

/// Batches of one segment share a write and a sync until they reach this size.
const APPEND_SIZE: usize = 16 << 20;

pub struct ArchivedStore {
    archive: Archive,
    base: Base,
    round_number: u64,
    log_bytes: u64,
    /// The first error of a [`BaseReader`], whose interface cannot carry it.
    part_error: Arc<Mutex<Option<ArchiveError>>>,
}

/// Serves the files of a base to a transfer.
struct BaseReader {
    archive: Archive,
    base: Base,
    file_indexes: HashMap<String, usize>,
    part_error: Arc<Mutex<Option<ArchiveError>>>,
}

impl Peer for BaseReader {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let Request::ReadFile { name, offset, length } = call.request else {
            // A repeated restore asks for single batches, and reports those that stay damaged.
            let error = ReplicationError::Refused("a base serves only its files".into());
            return Box::pin(std::future::ready(Err(error)));
        };
        let (archive, base, file_index) = (self.archive.clone(), self.base, self.file_indexes[&name]);
        let part_error = self.part_error.clone();
        Box::pin(async move {
            let part = archive.read_part(base, file_index, offset / PART_SIZE).await.map_err(|error| {
                ReplicationError::Incomplete(part_error.lock().get_or_insert(error).to_string())
            })?;
            let start = (offset % PART_SIZE) as usize;
            Ok((Response::Done, part.slice(start..part.len().min(start + length as usize))))
        })
    }
}

impl ArchivedStore {
    /// Returns `None` unless `store`, which is one of `round`, has a base.
    pub fn new(archive: &Archive, round: &Round, store: &StoreEntry) -> Option<Self> {
        store.base.map(|base| Self {
            archive: archive.clone(),
            base,
            round_number: round.number,
            log_bytes: store.log_bytes - base.log_bytes,
            part_error: Arc::default(),
        })
    }

    /// About the size of the restored directory, before its cleaner has run.
    pub fn get_total_bytes(&self) -> u64 {
        self.base.byte_count + self.log_bytes
    }

    /// Returns the cause of `error`, which a restore from this source has returned.
    pub fn find_cause(&self, error: ArchiveError) -> ArchiveError {
        self.part_error.lock().take().unwrap_or(error)
    }

    /// Sends the batches after `tip` up to record `last_sequence`, in groups that each follow the tip beside them.
    async fn send_batches(
        &self,
        mut tip: LogTip,
        last_sequence: u64,
        mut sender: mpsc::Sender<(LogTip, Vec<u8>)>,
    ) -> Result<()> {
        let Self { archive, base, round_number, .. } = self;
        // The round of the last record may have been the last to add markers.
        let first_number = archive.find_round_of_record(*base, *round_number, tip.sequence).await?;
        let numbers = first_number.unwrap_or(base.round_number + 1)..=*round_number;
        let mut chunks = pin!(archive.map_chunks(*base, numbers, |round, store, index| {
            archive.read_chunk(get_chunk_path(round, store, index), store.salt)
        }));
        let (mut previous_tip, mut bytes) = (tip, Vec::new());
        while tip.sequence < last_sequence
            && let Some(mut chunk) = chunks.try_next().await?
        {
            chunk.continue_from(&mut { tip })?;
            for batch in chunk.list_batches().take_while(|batch| batch.header.first_sequence <= last_sequence)
            {
                bytes.extend_from_slice(batch.bytes);
                tip = batch.compute_tip();
                if batch.header.ends_segment || bytes.len() >= APPEND_SIZE || tip.sequence >= last_sequence {
                    // The receiver reports its own failure.
                    let _ = sender.send((mem::replace(&mut previous_tip, tip), mem::take(&mut bytes))).await;
                }
            }
        }
        Ok(())
    }
}

impl CutSource for ArchivedStore {
    type Error = ArchiveError;

    async fn open_file_set(&self, _: &Environment, _: &StoreCut) -> Result<(Link, FileSet)> {
        let file_set = self.archive.read_file_set(self.base).await?;
        let reader = BaseReader {
            archive: self.archive.clone(),
            base: self.base,
            file_indexes: file_set.files.iter().map(|file| file.name.clone()).zip(0..).collect(),
            part_error: self.part_error.clone(),
        };
        Ok((Link::new(Arc::new(reader), 0), file_set))
    }

    async fn extend_log(
        &self,
        replica: &Arc<Replica>,
        cut: &StoreCut,
        progress: &RestoreProgress,
    ) -> Result<()> {
        let ((sender, mut receiver), link) = (mpsc::channel::<(LogTip, Vec<u8>)>(0), replica.connect());
        let append_batches = async move {
            while let Some((previous_tip, bytes)) = receiver.next().await {
                let length = bytes.len() as u64;
                link.append_batches(previous_tip, MIN_SEGMENT_SIZE, bytes.into()).await?;
                progress.appended_bytes.fetch_add(length, Ordering::Relaxed);
            }
            Ok(())
        };
        futures::try_join!(
            self.send_batches(replica.require_log()?.1, cut.last_sequence, sender),
            append_batches
        )?;
        // A replay from the base's checkpoint would hold every later key in memory, and its records name segments that
        // the store's cleaner wrote after the base. A rebuild has neither problem.
        Ok(remove_checkpoint(&*replica.files.environment.file_system, &replica.files.index_directory)?)
    }
}
