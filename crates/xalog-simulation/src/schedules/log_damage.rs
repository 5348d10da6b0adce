//! Misplaced blocks, and damage to the end of the log. Each gives right answers, or an error that names the file.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::sleep;
use xalog_engine::{LOG_DIRECTORY_NAME, StoreError};
use xalog_log::LogError;
use xalog_platform::simulated_disk::BLOCK_SIZE;
use xalog_proto::{Completion, ErrorCode};

use crate::{
    inspection::LogContents,
    requests::{build_execute, build_put},
    world::{DATA_DIRECTORY, Stop, World},
};

/// Of one key and one length, so that the blocks of their commits have equal layouts.
const VALUES: [&[u8]; 3] = [b"version 1 of the row", b"version 2 of the row", b"version 3 of the row"];
/// Longer than the interval at which the log records its synced position.
const IDLE_TIME: Duration = Duration::from_millis(1200);

struct Block {
    path: PathBuf,
    range: Range<usize>,
    bytes: Vec<u8>,
}

impl World {
    /// Commits [`VALUES`] unless their key is locked, and stops cleanly or after an idle period.
    fn write_versions(&mut self, writes_checkpoint: bool) -> Result<()> {
        let closes_engine = self.random.random();
        self.run_process(async |process, workload| {
            let puts = VALUES.iter().map(|value| build_put(&workload.keys[0], value));
            // A replay starts at the batch of the last record.
            for (index, put) in puts.chain([build_put(&workload.keys[1], b"")]).enumerate() {
                let xid = process.model.borrow().get_xid(workload.get_probe_index(index));
                process.send_request(build_execute(xid, vec![put], Completion::Commit)).await?;
            }
            if writes_checkpoint {
                process.wait_for("a checkpoint", process.engine.write_checkpoint()).await??;
            }
            if closes_engine {
                return process.wait_for("closing", process.engine.close()).await;
            }
            sleep(IDLE_TIME).await;
            Ok(())
        })
    }

    /// The blocks of segments that are not all zeros.
    fn list_used_blocks(&self) -> Vec<Block> {
        let mut blocks = Vec::new();
        for path in self.disk.list_files(DATA_DIRECTORY) {
            if path.extension().is_some_and(|extension| extension == "segment") {
                for (index, bytes) in self.disk.read_file(&path).chunks_exact(BLOCK_SIZE).enumerate() {
                    let range = index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE;
                    blocks.push(Block { path: path.clone(), range, bytes: bytes.into() });
                }
            }
        }
        blocks.retain(|block| block.bytes != [0; BLOCK_SIZE]);
        blocks
    }

    fn overwrite_range(&self, path: &Path, range: Range<usize>, change: impl FnOnce(&mut [u8])) {
        self.print_trace(format_args!("damaging {range:?} of {path:?}"));
        let mut bytes = self.disk.read_file(path);
        change(&mut bytes[range]);
        self.disk.write_file(path, &bytes);
    }

    /// Overwrites a block with the most similar other one, which is the likeliest to pass for it.
    fn misplace_block(&mut self) -> Result<PathBuf> {
        self.write_versions(true)?;
        let blocks = self.list_used_blocks();
        let has_last_value =
            |block: &&Block| block.bytes.windows(VALUES[2].len()).any(|bytes| bytes == VALUES[2]);
        let target = blocks.iter().find(has_last_value).filter(|_| self.random.random());
        let target = target.or_else(|| blocks.choose(&mut self.random)).context("the log is empty")?;
        let count_differences = |block: &&Block| {
            block.bytes.iter().zip(&target.bytes).filter(|(left, right)| left != right).count()
        };
        let source = blocks.iter().filter(|block| block.bytes != target.bytes).min_by_key(count_differences);
        let source = source.context("the log has one block")?;
        self.overwrite_range(&target.path, target.range.clone(), |bytes| {
            bytes.copy_from_slice(&source.bytes)
        });
        Ok(target.path.clone())
    }

    /// Zeroes the last batches, with their marker.
    fn erase_end_of_log(&mut self) -> Result<PathBuf> {
        self.write_versions(false)?;
        let last_batch = LogContents::read_from(&self.disk)?.last_batch.context("the log is empty")?;
        let path = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME).join(last_batch.segment.to_string());
        let offset = (last_batch.offset as usize).saturating_sub(self.random.random_range(0..4) * BLOCK_SIZE);
        self.overwrite_range(&path, offset..self.disk.read_file(&path).len(), |bytes| bytes.fill(0));
        Ok(path)
    }

    /// Damages the log. Then restarts and cleans, and rebuilds.
    pub(super) fn verify_log_damage(&mut self) -> Result<()> {
        let (name, path) = match self.random.random() {
            true => ("a misplaced block", self.misplace_block()?),
            false => ("an erased end", self.erase_end_of_log()?),
        };
        self.model.tolerated_codes = vec![ErrorCode::DataCorrupted];
        for stage in ["restart", "rebuild"] {
            let result = self.try_run_process(async |process, workload| {
                process.check_rows(workload).await?;
                let segments = process.engine.get_log().list_segments();
                process.wait_for("cleaning", process.engine.clean_segments(segments)).await??;
                process.check_rows(workload).await
            });
            let effect = match result.with_context(|| format!("{stage} after {name} in {path:?}"))? {
                Ok(()) => "served",
                Err(Stop::OpenFailed(StoreError::Log(LogError::Corrupted {
                    path: reported_path, ..
                }))) if reported_path == path => "refused",
                Err(stop) => bail!("{name} in {path:?} does not justify {stop:?} in a {stage}"),
            };
            self.coverage.add_count("log damage", &format!("{effect} after {name}"), 1);
            self.delete_derived_state();
        }
        Ok(())
    }
}
