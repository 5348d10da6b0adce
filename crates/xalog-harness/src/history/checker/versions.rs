//! Promises 2, 3 and 5: a read returns the newest committed version of its key.

use std::collections::{HashMap, HashSet};

use super::{
    Report, ViolationKind,
    accesses::{Access, Key, LockMode, Owner, Value},
    branches::Branches,
    serializability::{Dependency, DependencyGraph},
};
use crate::history::{History, NEVER, Time, display::format_value};

struct Version<'a, 'h> {
    /// `None` for the initial, absent version.
    writer: Option<Owner>,
    value: &'a Value<'h>,
    /// The writer held its exclusive lock at this time, unless `overwritten` is set.
    locked_at: Time,
    /// What a writer read, if it acquired and released its lock within one request.
    overwritten: Option<&'a Value<'h>>,
    commit_requested_at: Time,
    acknowledged_at: Time,
}

/// A resolver can commit an `Add` whose response was lost. Its sum must be the previous one plus its delta.
/// Each writer of such a key was seen holding its lock at `received_at`, which therefore orders them.
pub fn compute_unanswered_sums(accesses: &mut [Access], branches: &Branches) {
    let is_committed = |access: &&mut Access| {
        access.is_completed
            && matches!(access.owner, Owner::Branch(index) if branches.all[index].is_committed())
    };
    let mut committed_accesses: Vec<_> = accesses.iter_mut().filter(is_committed).collect();
    committed_accesses.sort_by_key(|access| access.received_at);
    let mut sum = 0i64;
    for access in committed_accesses {
        if let Some(delta) = access.unanswered_delta {
            access.written = Some(Some(sum.wrapping_add(delta).to_be_bytes().to_vec().into()));
        }
        if let Some(value) = &access.written {
            sum = value.as_deref().and_then(<[u8]>::first_chunk).copied().map_or(0, i64::from_be_bytes);
        }
    }
}

pub fn check_reads(
    key: Key,
    accesses: &[Access],
    branches: &Branches,
    graph: &mut DependencyGraph,
    report: &mut Report,
) {
    let versions = order_versions(list_versions(accesses, branches));
    let version_indexes: HashMap<Option<Owner>, usize> =
        versions.iter().enumerate().map(|(index, version)| (version.writer, index)).collect();
    let requested_by = compute_suffix_minimums(versions.iter().map(|version| version.commit_requested_at));
    let acknowledged_by = compute_suffix_minimums(versions.iter().map(|version| version.acknowledged_at));
    for pair in versions.windows(2) {
        graph.add_dependency(pair[0].writer, pair[1].writer, Dependency::WriteWrite);
    }

    let mut read_count = 0;
    for access in accesses {
        let Some(actual) = &access.read else { continue };
        read_count += 1;
        let is_match = |index: &usize| (versions[*index].value == actual) != access.has_failed;
        let own_index = version_indexes.get(&Some(access.owner)).copied().filter(|_| access.is_completed);
        // Nothing older than the last acknowledged commit, nothing newer than the last requested one.
        let oldest = acknowledged_by.partition_point(|time| *time < access.sent_at).saturating_sub(1);
        let newest = requested_by.partition_point(|time| *time < access.received_at).saturating_sub(1);
        let mut candidates = (oldest..=newest).filter(is_match).filter(|index| Some(*index) != own_index);
        let mut add_violation = |kind, evidence_at: Time, reason: String| {
            let (reader, value) = (access.owner.format_name(branches), format_value(actual.as_deref()));
            let relation = if access.has_failed { "anything but " } else { "" };
            let message = format!("{reader} found {relation}{value} in {key}, {reason}");
            report.add_violation(kind, [evidence_at, access.sent_at, access.received_at], message);
        };
        let format_version = |version: &Version| {
            let writer = version.writer.map_or("nobody".into(), |writer| writer.format_name(branches));
            format!("{}, committed by {writer}", format_value(version.value.as_deref()))
        };

        let Some(first) = candidates.next() else {
            if (0..oldest).any(|index| is_match(&index)) || access.has_failed {
                let reason = format!("instead of {}", format_version(&versions[oldest]));
                add_violation(ViolationKind::CommittedWriteMissing, versions[oldest].acknowledged_at, reason);
            } else {
                let (kind, written_at, reason) = explain_uncommitted_value(key, access, branches);
                add_violation(kind, written_at, reason);
            }
            continue;
        };
        if access.mode == LockMode::ReadCommitted {
            continue;
        }
        if let Some(own_index) = own_index {
            if !is_match(&(own_index - 1)) {
                let previous = &versions[own_index - 1];
                let reason = format!("and overwrote {}", format_version(previous));
                add_violation(ViolationKind::LostUpdate, previous.acknowledged_at, reason);
            }
        } else if access.is_completed {
            // Several absent versions can match; these two edges hold whichever was read.
            let last = candidates.next_back().unwrap_or(first);
            graph.add_dependency(versions[first].writer, Some(access.owner), Dependency::WriteRead);
            let overwriter = versions.get(last + 1).and_then(|version| version.writer);
            graph.add_dependency(Some(access.owner), overwriter, Dependency::ReadWrite);
        }
    }
    report.add_count("key reads", read_count);
    report.add_count("committed writes", versions.len() - 1);
}

pub fn check_audit(key: Key, accesses: &[Access], history: &History, report: &mut Report) {
    if let Some(audit_started_at) = history.audit_started_at
        && !accesses.iter().any(|access| access.read.is_some() && access.sent_at > audit_started_at)
    {
        report.add_violation(ViolationKind::IncompleteAudit, [], format!("the audit did not read {key}"));
    }
}

fn list_versions<'a, 'h>(accesses: &'a [Access<'h>], branches: &Branches) -> Vec<Version<'a, 'h>> {
    let mut versions = Vec::new();
    // A branch's completed accesses are adjacent and in program order.
    for run in accesses
        .chunk_by(|first, second| (first.owner, first.is_completed) == (second.owner, second.is_completed))
    {
        if let (Owner::Branch(index), true) = (run[0].owner, run[0].is_completed)
            && let branch = &branches.all[index]
            && branch.is_committed()
            && let Some(value) = run.iter().rev().find_map(|access| access.written.as_ref())
            && let Some(lock) = run.iter().find(|access| access.mode == LockMode::Exclusive)
        {
            let is_lock_observed = lock.received_at < lock.held_until;
            let mut locked_accesses = run.iter().filter(|access| access.mode != LockMode::ReadCommitted);
            versions.push(Version {
                writer: Some(Owner::Branch(index)),
                value,
                locked_at: if lock.received_at == NEVER { lock.sent_at } else { lock.received_at },
                overwritten: locked_accesses
                    .find_map(|access| access.read.as_ref())
                    .filter(|_| !is_lock_observed),
                commit_requested_at: branch.commit_requested_at,
                acknowledged_at: branch.decided_at,
            });
        }
    }
    versions
}

/// Exclusive locks order the writers that were seen holding them. Each other writer directly follows
/// the version that it read.
fn order_versions<'a, 'h>(mut unordered: Vec<Version<'a, 'h>>) -> Vec<Version<'a, 'h>> {
    unordered.sort_by_key(|version| version.locked_at);
    let values: HashSet<&Value> = unordered.iter().map(|version| version.value).collect();
    let mut successors: HashMap<&Value, Vec<Version>> = HashMap::new();
    let mut pending = Vec::new();
    for version in unordered.into_iter().rev() {
        match version.overwritten.filter(|value| value.is_some() && values.contains(value)) {
            Some(overwritten) => successors.entry(overwritten).or_default().push(version),
            None => pending.push(version),
        }
    }
    let initial = Version {
        writer: None,
        value: &None,
        locked_at: 0,
        overwritten: None,
        commit_requested_at: 0,
        acknowledged_at: 0,
    };
    let mut ordered = vec![initial];
    while let Some(version) = pending.pop() {
        pending.extend(successors.remove(version.value).unwrap_or_default());
        ordered.push(version);
    }
    // These writers read each other's values, which the read check reports.
    ordered.extend(successors.into_values().flatten());
    ordered
}

fn compute_suffix_minimums(times: impl Iterator<Item = Time>) -> Vec<Time> {
    let mut minimums: Vec<Time> = times.collect();
    for index in (1..minimums.len()).rev() {
        minimums[index - 1] = minimums[index - 1].min(minimums[index]);
    }
    minimums
}

fn explain_uncommitted_value(
    key: Key,
    access: &Access,
    branches: &Branches,
) -> (ViolationKind, Time, String) {
    let value = access.read.as_ref().and_then(|value| value.as_deref());
    match value.and_then(|value| branches.find_writer(key.node, key.bytes, value)) {
        Some(writer) => {
            let is_undecided = writer.is_committed()
                || access.received_at < writer.rollback_requested_at.min(writer.decided_at)
                    && writer.prepared_at != NEVER;
            let (kind, reason) = match is_undecided {
                true => (ViolationKind::UndecidedWriteVisible, format!("before {writer} was decided")),
                false => {
                    (ViolationKind::RolledBackWriteVisible, format!("although {writer} never committed"))
                }
            };
            (kind, writer.exchanges[0].sent_at, reason)
        }
        None => (ViolationKind::UnwrittenValue, NEVER, "which no committed branch had written".into()),
    }
}
