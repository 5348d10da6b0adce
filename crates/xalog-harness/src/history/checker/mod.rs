//! Tests a [`History`] against the promises. It knows the API's messages and nothing of the engine.
//!
//! Every check is sound: it reports only what no correct node could have answered, whatever the
//! faults were. That relies on four properties of the workload:
//!
//! - Each `Put` writes a value that is unique in the history. `Add` has a positive delta and is the
//!   only write to its key. So is `Increment`, with any delta.
//! - A branch sends one distinct `Execute` for each token; copies of it may be sent at any time.
//! - The `Execute` that commits in one phase first reads or checks each key that it writes and did
//!   not lock earlier, and finds it present, unless no other branch writes that key.
//! - A row that an `Update` or a ranged `Get` names has [`FIELD_COUNT`] fields of [`FIELD_SIZE`] bytes, and is
//!   addressed in whole fields. A `Put` creates it before any other write, and each later one directly follows a
//!   `Check` of the row.

mod accesses;
mod atomicity;
mod branches;
mod counters;
mod fields;
mod incarnations;
mod locks;
mod outcomes;
mod recover;
mod report;
mod serializability;
mod sessions;
#[cfg(test)]
mod tests;
mod versions;

pub use fields::{FIELD_COUNT, FIELD_SIZE};
pub use report::{Report, Violation, ViolationKind};

use super::{History, NEVER};

pub fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    for (time, message) in &history.failures {
        report.add_violation(ViolationKind::ProcessFailure, [*time], message.escape_debug().to_string());
    }
    if history.audit_started_at.is_none() {
        report.add_violation(ViolationKind::IncompleteAudit, [], "the history has no final audit".into());
    }
    report.add_count("requests", history.exchanges.len());
    let unanswered = history.exchanges.iter().filter(|exchange| exchange.received_at == NEVER);
    report.add_count("requests without a response", unanswered.count());

    let branches = branches::Branches::collect(history, &mut report);
    let fences = sessions::Fences::collect(history);
    fences.check_fenced_requests(history, &mut report);
    outcomes::check_outcomes(history, &branches, &fences, &mut report);
    recover::check_listings(history, &branches, &mut report);
    atomicity::check_atomicity(history, &branches, &mut report);
    report.add_count("incarnations that served", incarnations::count_incarnations(history));
    let field_rows = accesses::list_field_rows(history);
    locks::check_refusals(history, &branches, &field_rows, &mut report);

    let mut graph = serializability::DependencyGraph::new(history, &branches);
    for (key, mut accesses) in accesses::collect_accesses(history, &branches, &field_rows, &mut report) {
        if key.field_index.is_some() {
            fields::remove_reads_before_creation(&mut accesses);
        }
        versions::compute_unanswered_sums(&mut accesses, &branches);
        locks::check_exclusion(key, &accesses, &branches, &mut report);
        if key.field_index.is_some() || accesses.iter().any(|access| access.increment.is_some()) {
            counters::check_counter(key, &accesses, &branches, &mut report);
            counters::add_dependencies(&accesses, &mut graph);
        } else {
            versions::check_reads(key, &accesses, &branches, &mut graph, &mut report);
        }
        versions::check_audit(key, &accesses, history, &mut report);
    }
    graph.check_acyclicity(&branches, &mut report);
    report
}
