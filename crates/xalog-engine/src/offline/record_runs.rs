//! Finds the sequence number after which damage can hide no write.

use xalog_log::{Location, Record};

use crate::format::records::LogRecord;

/// Readable records of one head segment, with consecutive sequence numbers.
struct Run {
    first_sequence: u64,
    last_sequence: u64,
    last_location: Location,
    /// The sequence numbers of a prepare record before this run, and of its commit in it.
    unpaired_commits: Vec<(u64, u64)>,
}

#[derive(Default)]
pub struct RecordRuns(Vec<Run>);

impl RecordRuns {
    /// Takes the records of one segment in file order.
    pub fn add_record(&mut self, record: &Record<'_>, content: &LogRecord) {
        let (sequence, last_location) = (record.sequence, record.location);
        if !last_location.segment.is_head() {
            return;
        }
        let (first_sequence, mut unpaired_commits) = (self.0.pop_if(|run| run.last_sequence + 1 == sequence))
            .map_or((sequence, Vec::new()), |run| (run.first_sequence, run.unpaired_commits));
        if let LogRecord::Update { decision: Some(decision), .. } = content
            && decision.outcome.is_committed()
            && let Some(prepare_sequence) = decision.prepare_sequence
            && prepare_sequence < first_sequence
        {
            unpaired_commits.push((prepare_sequence, sequence));
        }
        self.0.push(Run { first_sequence, last_sequence: sequence, last_location, unpaired_commits });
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

    /// The highest version that an unreadable write before [`Self::get_last_record`] can have.
    pub fn find_max_hidden_version(&self) -> u64 {
        let mut groups = self.0.chunk_by(|earlier, later| earlier.last_sequence + 1 == later.first_sequence);
        let Some(last_runs) = groups.next_back() else { return u64::MAX };
        let first_sequence = last_runs[0].first_sequence;
        // A commit does not name its keys.
        (last_runs.iter().flat_map(|run| &run.unpaired_commits))
            .filter(|(prepare_sequence, _)| *prepare_sequence < first_sequence)
            .fold(first_sequence.saturating_sub(1), |maximum, (_, sequence)| maximum.max(*sequence))
    }
}
