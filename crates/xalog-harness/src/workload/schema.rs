//! The workload file format. [`Workload::validate`] has the range of each field.

use std::{fmt::Debug, fs, ops::RangeInclusive, path::Path, str::FromStr};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

const MAX_VALUE_BYTES: usize = 8 << 20;
const MAX_OPERATION_COUNT: usize = 100_000;
const MAX_UPDATED_VALUE_BYTES: usize = 4096;
const MAX_PERIOD_SECONDS: f64 = 86_400.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Determines the rows and the bookings.
    pub seed: u64,
    pub node_count: usize,
    /// Preloaded rows.
    pub keys_per_node: u64,
    /// Loads the rows out of key order, so that neighbours in the log are far apart in the index.
    #[serde(default)]
    pub scatters_rows: bool,
    pub key_bytes: usize,
    /// Uniform lengths; the contents are incompressible.
    pub value_bytes: Bounds,
    pub nodes_per_booking: Bounds,
    /// Skew of the node choice; 0 is uniform.
    pub node_zipf_theta: f64,
    /// Skew of the key choice. Hot keys are scattered over the key space.
    pub key_zipf_theta: f64,
    /// Share of the branches that only scan and read `reads + updates` rows.
    pub read_only_branch_ratio: f64,
    /// Share of the bookings that are rolled back after their prepare.
    pub rollback_ratio: f64,
    /// In doubt for the whole run, each with three rows outside the workload and an increment of the
    /// most popular counter.
    pub stalled_branches_per_node: u64,
    /// A different workload on the same rows, which the option --field-updates selects too. An update is a bounded add
    /// to the row's counter, and a read covers only the payload, which never changes.
    #[serde(default)]
    pub field_updates: bool,
    pub branch: BranchMix,
    pub load: LoadShape,
    #[serde(default)]
    pub counters: CounterMix,
}

/// An inclusive range.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { min = 2, max = 4 }")]
pub struct Bounds {
    pub min: usize,
    pub max: usize,
}

/// The operations in a writing branch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BranchMix {
    /// Reads under a shared lock.
    pub reads: usize,
    /// `read_committed` reads, in read-only branches too.
    #[serde(default)]
    pub committed_reads: usize,
    /// Read-modify-writes of preloaded rows.
    pub updates: usize,
    /// Their keys ascend within each coordinator.
    pub inserts: usize,
    /// Of rows that this run inserted, oldest first. Skipped while there is none.
    pub deletes: usize,
    /// Each reads `scan_rows` preloaded rows from a chosen key.
    pub scans: usize,
    pub scan_rows: u32,
}

/// The 8-byte rows beside the preloaded ones, and their `Increment`s in a writing branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CounterMix {
    pub count_per_node: u64,
    pub zipf_theta: f64,
    /// Of distinct counters, by 1, with bounds that no run reaches.
    pub increments: usize,
}

/// The load is multiplied by `burst_factor` for the first `burst_seconds` of each period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadShape {
    pub burst_factor: f64,
    pub burst_seconds: f64,
    pub burst_period_seconds: f64,
}

impl Workload {
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read workload {path:?}"))?;
        // A byte order mark selects UTF-16.
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        text.parse().with_context(|| format!("invalid workload {path:?}"))
    }

    pub fn validate(&self) -> Result<()> {
        let Self { value_bytes, nodes_per_booking, branch, load, counters, .. } = self;
        check_range("node_count", self.node_count, 1..=1000)?;
        check_range("keys_per_node", self.keys_per_node, 1..=1 << 40)?;
        check_range("key_bytes", self.key_bytes, 16..=256)?;
        check_range("value_bytes.min", value_bytes.min, 32..=MAX_VALUE_BYTES)?;
        check_range("value_bytes.max", value_bytes.max, 32..=MAX_VALUE_BYTES)?;
        check_order(("value_bytes.min", value_bytes.min), ("value_bytes.max", value_bytes.max))?;
        if self.field_updates {
            check_range("value_bytes.max with field updates", value_bytes.max, 32..=MAX_UPDATED_VALUE_BYTES)?;
        }
        check_range("nodes_per_booking.min", nodes_per_booking.min, 1..=1000)?;
        let max_nodes = ("nodes_per_booking.max", nodes_per_booking.max);
        check_order(("nodes_per_booking.min", nodes_per_booking.min), max_nodes)?;
        check_order(max_nodes, ("node_count", self.node_count))?;
        let theta = self.node_zipf_theta;
        ensure!(
            (0.0..1.0).contains(&theta),
            "node_zipf_theta is {theta}, but must be at least 0 and below 1"
        );
        check_range("key_zipf_theta", self.key_zipf_theta, 0.0..=4.0)?;
        check_range("read_only_branch_ratio", self.read_only_branch_ratio, 0.0..=1.0)?;
        check_range("rollback_ratio", self.rollback_ratio, 0.0..=1.0)?;
        check_range("stalled_branches_per_node", self.stalled_branches_per_node, 0..=100_000)?;

        check_range("counters.count_per_node", counters.count_per_node, 0..=1 << 40)?;
        check_range("counters.zipf_theta", counters.zipf_theta, 0.0..=4.0)?;
        let increments = ("counters.increments", counters.increments as u64);
        check_order(increments, ("counters.count_per_node", counters.count_per_node))?;

        let BranchMix { reads, committed_reads, updates, inserts, deletes, scans, .. } = *branch;
        let counts = [reads, committed_reads, updates, inserts, deletes, scans, counters.increments];
        check_range(
            "the sum of branch.reads, committed_reads, updates, inserts, deletes, scans and counters.increments",
            counts.into_iter().fold(0, usize::saturating_add),
            1..=MAX_OPERATION_COUNT,
        )?;
        let row_count = (branch.reads + branch.updates) as u64;
        check_order(("branch.reads + branch.updates", row_count), ("keys_per_node", self.keys_per_node))?;
        ensure!(
            branch.deletes == 0 || branch.inserts > 0,
            "branch.deletes is {}, but branch.inserts is 0: only inserted rows are deleted",
            branch.deletes
        );
        check_range("branch.scan_rows", branch.scan_rows, u32::from(branch.scans > 0)..=1_000_000)?;

        check_range("load.burst_factor", load.burst_factor, 0.001..=1000.0)?;
        check_range("load.burst_seconds", load.burst_seconds, 0.0..=MAX_PERIOD_SECONDS)?;
        check_range("load.burst_period_seconds", load.burst_period_seconds, 0.0..=MAX_PERIOD_SECONDS)?;
        let period = ("load.burst_period_seconds", load.burst_period_seconds);
        check_order(("load.burst_seconds", load.burst_seconds), period)
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        // The library's own rendering would copy the file's bytes to the terminal unescaped.
        let workload: Self = toml::from_str(text).map_err(|error| {
            let message = error.message().replace(char::is_control, "\u{fffd}");
            match error.span().filter(|span| span.end > 0 && !message.starts_with("missing field")) {
                Some(span) => {
                    let line_index =
                        text.as_bytes()[..span.start].iter().filter(|byte| **byte == b'\n').count();
                    let line: String =
                        text.lines().nth(line_index).unwrap_or_default().chars().take(60).collect();
                    anyhow!("line {}, {:?}: {message}", line_index + 1, line.trim())
                }
                None => anyhow!(message),
            }
        })?;
        workload.validate()?;
        Ok(workload)
    }
}

fn check_range<T: PartialOrd + Debug>(field: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{field} is {value:?}, but must be from {:?} to {:?}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn check_order<T: PartialOrd + Debug>(lower: (&str, T), upper: (&str, T)) -> Result<()> {
    ensure!(
        lower.1 <= upper.1,
        "{} is {:?}, but must not exceed {}, which is {:?}",
        lower.0,
        lower.1,
        upper.0,
        upper.1
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: &str = include_str!("../../../../workloads/fleet.toml");

    #[test]
    fn workload_file_may_be_utf_16() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("\u{feff}{}", FLEET.replace('\n', "\r\n"));
        fs::write(&file, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
        assert_eq!(Workload::read_file(file.path()).unwrap(), FLEET.parse().unwrap());
    }

    #[test]
    fn every_bundled_workload_is_valid() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert!(paths.len() >= 4);
        for path in paths {
            Workload::read_file(&path).unwrap();
        }
    }

    #[test]
    fn byte_order_mark_and_crlf_give_the_same_workload() {
        let saved = format!("\u{feff}{}", FLEET.replace('\n', "\r\n"));
        assert_eq!(saved.parse::<Workload>().unwrap(), FLEET.parse().unwrap());
    }

    #[test]
    fn errors_name_the_field() {
        for (original, replacement, expected) in [
            ("key_bytes = 24", "key_bytes = 8", "key_bytes is 8"),
            ("key_bytes = 24", "key_bytes = -1", "key_bytes = -1"),
            ("key_bytes = 24", "key_bytes = \"24\"", "key_bytes"),
            ("key_bytes = 24", "", "missing field `key_bytes`"),
            ("key_bytes = 24", "key_size = 24", "unknown field `key_size`"),
            ("min = 200", "min = 700", "value_bytes.min is 700"),
            ("node_count = 40", "node_count = 3", "nodes_per_booking.max is 4"),
            ("node_zipf_theta = 0.0", "node_zipf_theta = 1.0", "node_zipf_theta is 1"),
            ("rollback_ratio = 0.01", "rollback_ratio = nan", "rollback_ratio is NaN"),
            ("keys_per_node = 250000", "keys_per_node = 1", "branch.reads + branch.updates is 2"),
            ("burst_seconds = 0", "burst_seconds = 5", "load.burst_seconds is 5"),
            ("seed = 1", "seed = 1\ncounters.increments = 1", "counters.count_per_node, which is 0"),
            ("seed = 1", "seed = 1\ncounters.zipf_theta = -1", "counters.zipf_theta is -1"),
            ("seed = 1", "seed = 1\ncounters.count = 1", "unknown field `count`"),
            ("seed = 1", "\"\\u001b[2J\" = \u{1b}", "line 2"),
        ] {
            let message = FLEET.replace(original, replacement).parse::<Workload>().unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains('\u{1b}'), "{replacement}: {message}");
        }
    }
}
