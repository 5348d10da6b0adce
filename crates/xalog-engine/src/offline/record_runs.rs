//! Finds the sequence number after which damage can hide no write.

use xalog_log::{Location, Record};

/// Readable records of one head segment, with consecutive sequence numbers.
struct Run {
    first_sequence: u64,
    last_sequence: u64,
    last_location: Location,
}

#[derive(Default)]
pub struct RecordRuns(Vec<Run>);

impl RecordRuns {
    /// Takes the records of one segment in file order.
    pub fn add_record(&mut self, record: &Record<'_>) {
        let (sequence, last_location) = (record.sequence, record.location);
        if !last_location.segment.is_head() {
            return;
        }
        let previous_run = self.0.pop_if(|run| run.last_sequence + 1 == sequence);
        let first_sequence = previous_run.map_or(sequence, |run| run.first_sequence);
        self.0.push(Run { first_sequence, last_sequence: sequence, last_location });
    }

    pub fn merge_segments(segments: Vec<Self>) -> Self {
        let mut runs: Vec<Run> = segments.into_iter().flat_map(|segment| segment.0).collect();
        runs.sort_by_key(|run| run.last_location);
        Self(runs)
    }

    /// The sequence number and the location of the last readable record.
    pub fn get_last_record(&self) -> Option<(u64, Location)> {
        self.0.last().map(|run| (run.last_sequence, run.last_location))
    }

    /// The highest version that an unreadable write before [`Self::get_last_record`] can have. A later
    /// commit of an unreadable prepare record hides nothing newer, because its keys were locked meanwhile.
    pub fn find_max_hidden_version(&self) -> u64 {
        let mut groups = self.0.chunk_by(|earlier, later| earlier.last_sequence + 1 == later.first_sequence);
        groups.next_back().map_or(u64::MAX, |last_runs| last_runs[0].first_sequence.saturating_sub(1))
    }
}
