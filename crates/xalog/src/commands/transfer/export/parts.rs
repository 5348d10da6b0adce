//! Each store's remaining rows are a set of parts, each read page by page. In log order the store names the parts.
//! In key order a range that has more pages is split while connections are idle, so the work spreads without
//! knowing how the keys are distributed.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xalog_client::Client;
use xalog_proto::{LogOrderRequest, Operation, OperationResult, Scan, compute_prefix_end, operation::Kind};

use crate::{
    commands::transfer::{Totals, retry_request},
    output::append_json_bytes,
};

const PAGE_ROW_COUNT: u32 = 4096;
/// Keys that share a longer prefix are read by one connection.
const MAX_SPLIT_KEY_LENGTH: usize = 256;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// An empty `end_key` means no upper bound.
    Keys {
        start_key: Vec<u8>,
        end_key: Vec<u8>,
    },
    Log {
        cursor: Vec<u8>,
    },
}

impl Part {
    pub fn from_prefix(prefix: &[u8]) -> Self {
        Self::Keys { start_key: prefix.into(), end_key: compute_prefix_end(prefix) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoreProgress {
    pub snapshot_id: u64,
    /// For `xalog changes --from`.
    pub position: String,
    /// What is in the file. Later bytes are cut off on resumption.
    pub totals: Totals,
    /// Each stays until its page is written.
    pub parts: BTreeSet<Part>,
    pub has_undecided_write: bool,
}

pub struct Page {
    pub lines: Vec<u8>,
    part: Part,
    row_count: u64,
    /// Without its rows.
    result: OperationResult,
    client: Client,
}

/// Returns a key about halfway between `start` and `end`, and strictly between them.
fn find_midpoint(start: &[u8], end: &[u8]) -> Option<Vec<u8>> {
    let length = (start.len().max(end.len()) + 1).min(MAX_SPLIT_KEY_LENGTH);
    let get_digit = |key: &[u8], index: usize| u16::from(key.get(index).copied().unwrap_or(0));
    let mut midpoint = vec![0u8; length];
    // The keys are base-256 fractions, and an empty `end` is 1. Add them, then halve the sum.
    let mut carry = 0;
    for index in (0..length).rev() {
        let sum = get_digit(start, index) + get_digit(end, index) + carry;
        (midpoint[index], carry) = (sum as u8, sum >> 8);
    }
    carry += u16::from(end.is_empty());
    for digit in &mut midpoint {
        (*digit, carry) = (((carry << 8 | u16::from(*digit)) >> 1) as u8, u16::from(*digit & 1));
    }
    (start < &midpoint[..] && (end.is_empty() || &midpoint[..] < end)).then_some(midpoint)
}

async fn read_page(client: Client, part: Part, scan: Scan, retry_timeout: Duration) -> Result<Page> {
    let send_request = || client.run_read(Operation { kind: Some(Kind::Scan(scan.clone())) }, None);
    let mut result = retry_request(retry_timeout, send_request).await?;
    let rows = std::mem::take(&mut result.rows);
    let mut lines =
        Vec::with_capacity(rows.iter().map(|row| 2 * (row.key.len() + row.value.len()) + 32).sum());
    for row in &rows {
        lines.push(b'{');
        append_json_bytes(&mut lines, "key", &row.key)?;
        lines.push(b',');
        append_json_bytes(&mut lines, "value", &row.value)?;
        lines.extend(b"}\n");
    }
    Ok(Page { lines, part, row_count: rows.len() as u64, result, client })
}

/// Assigns one store's parts to its connections.
pub struct PartQueue {
    prefix: Vec<u8>,
    idle_clients: VecDeque<Client>,
    waiting_parts: VecDeque<Part>,
}

impl PartQueue {
    pub fn new(clients: &[Client], progress: &StoreProgress, prefix: &[u8]) -> Self {
        Self {
            prefix: prefix.into(),
            idle_clients: clients.to_vec().into(),
            waiting_parts: progress.parts.iter().cloned().collect(),
        }
    }

    /// Returns `None` if no connection is idle, or no part waits.
    pub fn start_read(
        &mut self,
        progress: &StoreProgress,
        retry_timeout: Duration,
    ) -> Option<impl Future<Output = Result<Page>> + use<>> {
        let client = self.idle_clients.pop_front_if(|_| !self.waiting_parts.is_empty())?;
        let part = self.waiting_parts.pop_front()?;
        let (start_key, end_key, log_order) = match part.clone() {
            Part::Keys { start_key, end_key } => (start_key, end_key, None),
            Part::Log { cursor } => {
                let request = Box::new(LogOrderRequest { cursor });
                (self.prefix.clone(), compute_prefix_end(&self.prefix), Some(request))
            }
        };
        let snapshot_id = progress.snapshot_id;
        let scan =
            Scan { start_key, end_key, limit: PAGE_ROW_COUNT, snapshot_id, log_order, ..Scan::default() };
        Some(read_page(client, part, scan, retry_timeout))
    }

    /// Returns a part for each idle connection, as far as the range can be split. The lowest keys are first.
    fn split_range(&self, start_key: Vec<u8>, mut end_key: Vec<u8>) -> Vec<Part> {
        let mut parts = Vec::new();
        while self.waiting_parts.len() + parts.len() + 1 < self.idle_clients.len()
            && let Some(midpoint) = find_midpoint(&start_key, &end_key)
        {
            parts.push(Part::Keys { start_key: midpoint.clone(), end_key });
            end_key = midpoint;
        }
        parts.insert(0, Part::Keys { start_key, end_key });
        parts
    }

    /// Follows the write of the page's lines.
    pub fn finish_read(&mut self, progress: &mut StoreProgress, page: Page) {
        self.idle_clients.push_back(page.client);
        progress.totals.row_count += page.row_count;
        progress.totals.byte_count += page.lines.len() as u64;
        progress.has_undecided_write |= page.result.has_undecided_write;
        progress.parts.remove(&page.part);
        let next_parts = match (page.part, page.result.log_order, page.result.resume_key) {
            (Part::Log { .. }, Some(result), _) if !result.requires_key_order => {
                result.next_cursors.into_iter().map(|cursor| Part::Log { cursor }).collect()
            }
            (Part::Log { .. }, ..) => vec![Part::from_prefix(&self.prefix)],
            (Part::Keys { end_key, .. }, _, Some(start_key)) if end_key.is_empty() || start_key < end_key => {
                self.split_range(start_key, end_key)
            }
            (Part::Keys { .. }, ..) => Vec::new(),
        };
        progress.parts.extend(next_parts.iter().cloned());
        let mut next_parts = next_parts.into_iter();
        next_parts.next().into_iter().for_each(|part| self.waiting_parts.push_front(part));
        self.waiting_parts.extend(next_parts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn midpoint_lies_strictly_inside_its_range() {
        assert_eq!(find_midpoint(b"", b""), Some(vec![0x80]));
        assert_eq!(find_midpoint(b"a", b"b"), Some(b"a\x80".into()));
        assert_eq!(find_midpoint(b"\xff", b""), Some(b"\xff\x80".into()));
        assert_eq!(find_midpoint(b"\xfe\xff", b"\xff\x01"), Some(b"\xff\0\0".into()));
        assert_eq!(find_midpoint(b"a", b"a\0"), None);
        assert_eq!(find_midpoint(&[7; 300], &[7; 301]), None);
    }
}
