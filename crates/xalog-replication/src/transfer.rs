//! Copies a file set from one peer to another: only the files that the destination lacks.

mod rate_limiter;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use xalog_engine::Engine;

use self::rate_limiter::RateLimiter;
use crate::{
    error::{ReplicationError, Result},
    file_set::{FileEntry, FileSet, MAX_CHUNK_SIZE},
    protocol::{FileChecks, Link, Request},
    tuning::TARGET_CHUNK_COUNT,
};

/// Bytes of the latest transfer.
#[derive(Debug, Default)]
pub struct TransferProgress {
    completed_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl TransferProgress {
    pub fn get_completed_bytes(&self) -> u64 {
        self.completed_bytes.load(Ordering::Relaxed)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Clone, Copy)]
pub struct Pace {
    /// Files that are copied at the same time, each over its own connection.
    connection_count: usize,
    min_chunk_size: u32,
}

impl Pace {
    pub const CATCH_UP: Self = Self { connection_count: 6, min_chunk_size: MAX_CHUNK_SIZE };
    /// For a destination whose log syncs share the disk and the network with the transfer. A batch may
    /// queue behind one chunk of each connection.
    pub const BACKGROUND: Self = Self { connection_count: 2, min_chunk_size: 128 << 10 };
}

/// Pairs of a source and a destination.
pub struct Transfer {
    links: Vec<(Link, Link)>,
    min_chunk_size: u32,
    is_urgent: AtomicBool,
    pub rate_limiter: RateLimiter,
    /// Of the only process that may install the file set. See [`Request::Install`].
    pub destination_process_id: Option<u64>,
    /// Set if the source is a leader, which repairs the files that the destination refuses.
    pub source_engine: Option<Engine>,
}

impl Transfer {
    pub fn new(pace: Pace, connect: impl Fn() -> Result<(Link, Link)>) -> Result<Self> {
        let links = (0..pace.connection_count).map(|_| connect()).collect::<Result<_>>()?;
        Ok(Self {
            links,
            min_chunk_size: pace.min_chunk_size,
            is_urgent: AtomicBool::new(false),
            rate_limiter: RateLimiter::default(),
            destination_process_id: None,
            source_engine: None,
        })
    }

    /// An urgent transfer sends the largest chunks. The destination syncs each, so they limit its speed.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Ordering::Relaxed);
    }

    pub async fn copy_file_set(&self, file_set: FileSet, progress: &TransferProgress) -> Result<()> {
        self.copy_files(&file_set, progress).await?;
        self.install_file_set(file_set).await
    }

    pub async fn install_file_set(&self, file_set: FileSet) -> Result<()> {
        let request =
            Request::Install { file_set: Box::new(file_set), process_id: self.destination_process_id };
        self.links[0].1.call(request).await.map(drop)
    }

    pub async fn list_missing_files(&self, file_set: &FileSet) -> Result<Vec<FileEntry>> {
        self.links[0].1.list_missing_files(file_set).await
    }

    pub async fn copy_files(&self, file_set: &FileSet, progress: &TransferProgress) -> Result<()> {
        let files = self.list_missing_files(file_set).await?;
        self.stage_files(file_set.identity.salt, files, progress, |_| true).await.map(drop)
    }

    /// Skips a file for which `is_retained` is false after a read, because the source may have deleted or recycled it.
    /// Returns whether all of `files` are staged.
    pub async fn stage_files(
        &self,
        salt: u64,
        files: Vec<FileEntry>,
        progress: &TransferProgress,
        is_retained: impl Fn(&FileEntry) -> bool + Copy,
    ) -> Result<bool> {
        progress.completed_bytes.store(0, Ordering::Relaxed);
        progress.total_bytes.store(files.iter().map(|file| file.length).sum(), Ordering::Relaxed);
        let files = Mutex::new(files.into_iter());
        let take_file = || files.lock().next();
        let results = try_join_all(self.links.iter().map(|links| async move {
            let mut is_complete = true;
            while let Some(file) = take_file() {
                is_complete &= self.copy_file(links, salt, &file, progress, is_retained).await?;
            }
            Ok::<_, ReplicationError>(is_complete)
        }));
        Ok(!results.await?.contains(&false))
    }

    /// `token` is that of a [`ReplicationError::DiscardNeeded`] from [`Self::copy_file_set`]. The destination compares
    /// its log with the history of `file_set`.
    pub async fn discard_copy(&self, token: u64, file_set: FileSet) -> Result<()> {
        let file_set = Some(Box::new(FileSet { checkpoint: None, files: Vec::new(), ..file_set }));
        self.links[0].1.call(Request::DiscardCopy { token, file_set }).await.map(drop)
    }

    /// [`Self::copy_file_set`] to a destination whose copy is of no use, and is discarded if both do not fit.
    pub async fn overwrite_copy(&self, file_set: FileSet, progress: &TransferProgress) -> Result<()> {
        loop {
            match self.copy_file_set(file_set.clone(), progress).await {
                Err(ReplicationError::DiscardNeeded { token, .. }) => {
                    self.discard_copy(token, file_set.clone()).await?
                }
                result => return result,
            }
        }
    }

    fn choose_checks(&self, file: &FileEntry) -> FileChecks {
        let (Some(engine), segment) = (&self.source_engine, file.get_segment()) else {
            return FileChecks::default();
        };
        FileChecks {
            lost_offsets: segment.map_or_else(Vec::new, |segment| engine.list_lost_offsets(segment)),
            verifies_table: segment.is_none() && !engine.has_index_repair_failed(),
        }
    }

    /// Reads each chunk while the one before it is written.
    async fn copy_file(
        &self,
        (source, destination): &(Link, Link),
        salt: u64,
        file: &FileEntry,
        progress: &TransferProgress,
        is_retained: impl Fn(&FileEntry) -> bool + Copy,
    ) -> Result<bool> {
        let chunk_size = (progress.get_total_bytes() / TARGET_CHUNK_COUNT)
            .next_power_of_two()
            .clamp(self.min_chunk_size.into(), MAX_CHUNK_SIZE.into());
        let read_chunk = |offset: u64| async move {
            let max_length =
                if self.is_urgent.load(Ordering::Relaxed) { MAX_CHUNK_SIZE.into() } else { chunk_size };
            let length = file.length.saturating_sub(offset).min(max_length) as u32;
            if length == 0 || !is_retained(file) {
                return Ok(Bytes::new());
            }
            let length = self.rate_limiter.acquire_bytes(length).await;
            let result = source.call(Request::ReadFile { name: file.name.clone(), offset, length }).await;
            if is_retained(file) { result } else { Ok(Bytes::new()) }
        };
        let (mut offset, mut chunk) = (0, read_chunk(0).await?);
        while !chunk.is_empty() {
            let length = chunk.len() as u64;
            let checks = self.choose_checks(file);
            let write =
                destination.send(Request::WriteFile { salt, file: file.clone(), offset, checks }, chunk);
            offset += length;
            chunk = futures::try_join!(write, read_chunk(offset))?.1;
            progress.completed_bytes.fetch_add(length, Ordering::Relaxed);
        }
        Ok(offset == file.length)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::*;
    use crate::protocol::{Call, LocalPeer, Response};

    #[tokio::test(start_paused = true)]
    async fn an_urgent_transfer_sends_the_largest_chunks() {
        let environment = SimulatedScheduler::new(1).create_environment(&SimulatedDisk::new(1));
        let write_count = Arc::new(AtomicU64::new(0));
        let peer_write_count = write_count.clone();
        let handle_call = move |call: Call| {
            let Request::ReadFile { length, .. } = call.request else {
                peer_write_count.fetch_add(1, Ordering::Relaxed);
                return Ok((Response::Done, Bytes::new()));
            };
            Ok((Response::Done, vec![0; length as usize].into()))
        };
        let link = Link::new(LocalPeer::create(&environment, handle_call), 0);
        let transfer = Transfer::new(Pace::BACKGROUND, || Ok((link.clone(), link.clone()))).unwrap();
        let file = FileEntry { name: "file".into(), length: MAX_CHUNK_SIZE.into(), version: (0, 0) };
        for (is_urgent, expected_count) in
            [(true, 1), (false, MAX_CHUNK_SIZE / Pace::BACKGROUND.min_chunk_size)]
        {
            transfer.set_urgent(is_urgent);
            transfer
                .copy_file(&transfer.links[0], 0, &file, &TransferProgress::default(), |_| true)
                .await
                .unwrap();
            assert_eq!(write_count.swap(0, Ordering::Relaxed), u64::from(expected_count));
        }
    }
}
