//! Turns records into committed branches. A commit record has only the rows that it adds to, and names the prepare record with its
//! other writes.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use xalog_engine::{
    Environment, FeedPosition, format_signed_position,
    records::{
        Access, LockedKey, LogRecord, ROW_SPACE, decode_record, get_payload_location, get_stored_value,
        list_writes, split_stored_value,
    },
};
use xalog_index::Value;
use xalog_log::{Batch, ConfirmedLog, HistoryPosition, LogError, Record, RecordFinder};
use xalog_proto::{CommittedBranch, EncodedChanges, EncodedCommits, RowChange};

use crate::{
    BatchDecoder, BatchStream, HistorySource, Page, Readiness, StreamError, batch_stream::PAGE_LOG_BYTES,
    snapshot_overlay::SnapshotOverlay,
};

/// Beyond this, the oldest prepared writes are dropped, and read again at their commit.
const MAX_CACHED_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 1 << 20;
/// Of a cached vote, without its changes.
const ENTRY_OVERHEAD: usize = 128;

fn measure_changes(changes: &EncodedChanges) -> usize {
    ENTRY_OVERHEAD + changes.as_bytes().len()
}

/// The user's key, if `key` is that of a row under `key_prefix`.
pub(crate) fn strip_row_space<'a>(key: &'a [u8], key_prefix: &[u8]) -> Option<&'a [u8]> {
    // With AVX-512, glibc's `memcmp` takes a microcode assist for the dangling pointer of an empty slice.
    key.strip_prefix(&[ROW_SPACE]).filter(|key| key_prefix.is_empty() || key.starts_with(key_prefix))
}

/// The writes of `record` to rows under `key_prefix`. `keys` are those of its metadata.
fn list_changes(
    record: &Record<'_>,
    keys: &[LockedKey],
    key_prefix: &[u8],
) -> Result<Vec<RowChange>, LogError> {
    let written_keys = keys.iter().filter(|locked| locked.access.get_stored_row().is_some());
    let mut changes = Vec::new();
    for (write, locked) in list_writes(keys, get_payload_location(record)).zip(written_keys) {
        let Some(key) = strip_row_space(write.key, key_prefix) else {
            continue;
        };
        let is_value_damaged = matches!(locked.access, Access::DamagedCounter { .. });
        let value = match write.value {
            _ if is_value_damaged => Some(Vec::new()),
            Value::Location { offset, length, .. } => {
                let (value, mask) = split_stored_value(write.key, get_stored_value(record, offset, length));
                if mask != record.seed.compute_mask(offset) {
                    return Err(record.to_error("a value of the record is damaged"));
                }
                Some(value.to_vec())
            }
            _ => None,
        };
        changes.push(RowChange { key: key.to_vec(), value, is_value_damaged });
    }
    Ok(changes)
}

#[derive(Default)]
pub struct Commits {
    pub commits: EncodedCommits,
    /// The text of the [`FeedPosition::branches`] after the page.
    included_branches: String,
    salt: u64,
    /// The consumer's position before the page.
    start_position: Option<HistoryPosition>,
}

impl Page<Commits> {
    /// The text of the [`FeedPosition`] after this page.
    pub fn format_feed_position(&self) -> String {
        let start_position =
            self.output.start_position.filter(|start| start.sequence == self.position.sequence);
        format_signed_position(
            start_position.unwrap_or(self.position),
            &self.output.included_branches,
            self.output.salt,
        )
    }
}

#[derive(Default)]
pub struct ChangeDecoder {
    key_prefix: Vec<u8>,
    /// By the sequence number of the prepare record.
    prepared_changes: BTreeMap<u64, EncodedChanges>,
    cached_bytes: usize,
    finder: RecordFinder,
    overlay: SnapshotOverlay,
    /// The consumer's, until the first page has checked its signature.
    unverified_position: Option<FeedPosition>,
}

impl ChangeDecoder {
    /// Opens the feed of the rows under `key_prefix`, after `position` or else at the present.
    pub async fn open_stream(
        environment: Environment,
        source: Arc<dyn HistorySource>,
        position: Option<FeedPosition>,
        key_prefix: Vec<u8>,
    ) -> Result<BatchStream<Self>, StreamError> {
        let history_position = position.as_ref().map(|position| position.history);
        let decoder = Self { key_prefix, unverified_position: position, ..Self::default() };
        BatchStream::open(environment, source, history_position, decoder).await
    }

    fn cache_changes(&mut self, sequence: u64, changes: Vec<RowChange>) {
        let changes = EncodedChanges::new(changes);
        self.cached_bytes += measure_changes(&changes);
        self.prepared_changes.insert(sequence, changes);
        while self.cached_bytes > MAX_CACHED_BYTES
            && let Some((_, changes)) = self.prepared_changes.pop_first()
        {
            self.cached_bytes -= measure_changes(&changes);
        }
    }

    /// Returns the commit in `record`, without its position, if that has any change. The cached ones come apart.
    fn decode_commit(
        &mut self,
        log: &ConfirmedLog,
        record: &Record<'_>,
    ) -> Result<Option<(EncodedChanges, CommittedBranch)>, StreamError> {
        let (decision, writes) = match decode_record(record)? {
            LogRecord::Update { decision: Some(decision), writes } => (decision, writes),
            // A larger one would evict all others.
            LogRecord::Prepare(vote) if record.payload.len() < MAX_CACHED_BYTES / 2 => {
                self.cache_changes(record.sequence, list_changes(record, &vote.keys, &self.key_prefix)?);
                return Ok(None);
            }
            _ => return Ok(None),
        };
        let cached_changes =
            decision.prepare_sequence.and_then(|sequence| self.prepared_changes.remove(&sequence));
        self.cached_bytes -= cached_changes.as_ref().map_or(0, measure_changes);
        if self.overlay.remove_branch(&decision)? {
            return Ok(None);
        }
        if !decision.outcome.is_committed() {
            return Ok(None);
        }
        let mut changes = match (&cached_changes, decision.prepare_sequence) {
            (None, Some(sequence)) => {
                self.finder.visit_record(log, sequence, |prepare| match decode_record(prepare)? {
                    LogRecord::Prepare(vote) if vote.id == decision.id => {
                        list_changes(prepare, &vote.keys, &self.key_prefix)
                    }
                    _ => Err(prepare
                        .to_error(format!("record {sequence} is not the vote of branch {}", decision.id))),
                })?
            }
            _ => Vec::new(),
        };
        let mut own_changes = list_changes(record, &writes, &self.key_prefix)?;
        self.overlay.add_included_deltas(&mut own_changes);
        changes.extend(own_changes);
        let cached_changes = cached_changes.unwrap_or_default();
        if changes.is_empty() && cached_changes.as_bytes().is_empty() {
            return Ok(None);
        }
        let commit = CommittedBranch {
            position: String::new(),
            xid: Some(decision.id.to_xid()),
            commit_time_unix_ms: i64::from(decision.time_unix_s) * 1000,
            changes,
        };
        Ok(Some((cached_changes, commit)))
    }

    /// Like [`BatchDecoder::decode_batch`], but an error may leave a part of the commits in `output`.
    fn add_commits(
        &mut self,
        log: &ConfirmedLog,
        batch: &Batch<'_>,
        sequence: u64,
        output: &mut Commits,
    ) -> Result<ControlFlow<u64>, StreamError> {
        let manifest = log.directory.get_manifest();
        for record in batch.parse_records() {
            let record = record?;
            if record.sequence <= sequence {
                continue;
            }
            if let Some((cached_changes, commit)) = self.decode_commit(log, &record)? {
                let history = manifest.get_history_position(record.sequence);
                let position = format_signed_position(history, &self.overlay.branches, output.salt);
                output.commits.add_commit(&cached_changes, &CommittedBranch { position, ..commit });
            }
            // The commits of one small batch may have gigabytes of prepared writes, also outside `key_prefix`.
            if output.commits.0.len() >= PAGE_BYTES || self.finder.read_byte_count >= PAGE_LOG_BYTES {
                return Ok(ControlFlow::Break(record.sequence));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl BatchDecoder for ChangeDecoder {
    type Output = Commits;

    fn start_page(
        &mut self,
        log: &ConfirmedLog,
        sequence: u64,
        output: &mut Commits,
    ) -> Result<Readiness, StreamError> {
        output.salt = log.directory.get_identity().salt;
        output.start_position = Some(log.directory.get_feed_position(sequence));
        if let Some(position) = self.unverified_position.take() {
            if !position.has_valid_signature(output.salt) {
                let reason = "its signature does not match; pass a position as the store returned it";
                return Err(StreamError::InvalidPosition(reason.into()));
            }
            self.overlay = SnapshotOverlay::new(position.branches);
        }
        self.finder.read_byte_count = 0;
        let readiness = self.overlay.load_branches(log, sequence, &mut self.finder, &self.key_prefix)?;
        output.included_branches = self.overlay.branches.to_string();
        Ok(readiness)
    }

    fn decode_batch(
        &mut self,
        log: &ConfirmedLog,
        batch: &Batch<'_>,
        sequence: u64,
        output: &mut Commits,
    ) -> Result<ControlFlow<u64>, StreamError> {
        let (length, branch_count) = (output.commits.0.len(), self.overlay.branches.0.len());
        let result = self.add_commits(log, batch, sequence, output);
        let flow = result.inspect_err(|_| output.commits.0.truncate(length))?;
        if self.overlay.branches.0.len() < branch_count {
            output.included_branches = self.overlay.branches.to_string();
        }
        Ok(flow)
    }
}
