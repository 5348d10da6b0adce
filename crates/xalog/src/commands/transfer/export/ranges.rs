//! Each store's keys are a set of ranges, each read page by page. While connections are idle, a range
//! that has more pages is split, so the work spreads without knowing how the keys are distributed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xalog_client::Client;
use xalog_proto::{Operation, Scan, operation::Kind};

use crate::{
    commands::transfer::{Totals, retry_request},
    output::append_json_bytes,
};

const PAGE_ROW_COUNT: u32 = 4096;
/// Keys that share a longer prefix are read by one connection.
const MAX_SPLIT_KEY_LENGTH: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct StoreProgress {
    pub snapshot_id: u64,
    /// For `xalog changes --from`.
    pub position: String,
    /// What is in the file. Later bytes are cut off on resumption.
    pub totals: Totals,
    /// The ranges that remain, as start key and end key. An empty end key means no upper bound.
    pub ranges: BTreeMap<Vec<u8>, Vec<u8>>,
    pub has_undecided_write: bool,
}

pub struct Page {
    pub lines: Vec<u8>,
    start_key: Vec<u8>,
    row_count: u64,
    resume_key: Option<Vec<u8>>,
    has_undecided_write: bool,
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

async fn read_page(client: Client, scan: Scan, retry_timeout: Duration) -> Result<Page> {
    let send_request = || client.run_read(Operation { kind: Some(Kind::Scan(scan.clone())) }, None);
    let (result, mut lines) = (retry_request(retry_timeout, send_request).await?, Vec::new());
    for row in &result.rows {
        lines.push(b'{');
        append_json_bytes(&mut lines, "key", &row.key)?;
        lines.push(b',');
        append_json_bytes(&mut lines, "value", &row.value)?;
        lines.extend(b"}\n");
    }
    Ok(Page {
        lines,
        start_key: scan.start_key,
        row_count: result.rows.len() as u64,
        resume_key: result.resume_key,
        has_undecided_write: result.has_undecided_write,
        client,
    })
}

/// Assigns one store's ranges to its connections.
pub struct RangeQueue {
    idle_clients: VecDeque<Client>,
    waiting_starts: VecDeque<Vec<u8>>,
}

impl RangeQueue {
    pub fn new(clients: &[Client], progress: &StoreProgress) -> Self {
        Self {
            idle_clients: clients.to_vec().into(),
            waiting_starts: progress.ranges.keys().cloned().collect(),
        }
    }

    /// Returns `None` if no connection is idle, or no range waits.
    pub fn start_read(
        &mut self,
        progress: &StoreProgress,
        retry_timeout: Duration,
    ) -> Option<impl Future<Output = Result<Page>> + use<>> {
        let client = self.idle_clients.pop_front_if(|_| !self.waiting_starts.is_empty())?;
        let start_key = self.waiting_starts.pop_front()?;
        let (end_key, snapshot_id) = (progress.ranges[&start_key].clone(), progress.snapshot_id);
        Some(read_page(
            client,
            Scan { start_key, end_key, limit: PAGE_ROW_COUNT, snapshot_id, ..Scan::default() },
            retry_timeout,
        ))
    }

    /// Follows the write of the page's lines.
    pub fn finish_read(&mut self, progress: &mut StoreProgress, page: Page) {
        self.idle_clients.push_back(page.client);
        progress.totals.row_count += page.row_count;
        progress.totals.byte_count += page.lines.len() as u64;
        progress.has_undecided_write |= page.has_undecided_write;
        let mut end =
            progress.ranges.remove(&page.start_key).expect("a range stays until its page is written");
        let Some(start) = page.resume_key.filter(|start| end.is_empty() || *start < end) else { return };
        while self.waiting_starts.len() + 1 < self.idle_clients.len()
            && let Some(midpoint) = find_midpoint(&start, &end)
        {
            progress.ranges.insert(midpoint.clone(), std::mem::replace(&mut end, midpoint.clone()));
            self.waiting_starts.push_back(midpoint);
        }
        progress.ranges.insert(start.clone(), end);
        self.waiting_starts.push_front(start);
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
