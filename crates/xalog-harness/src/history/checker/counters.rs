//! Escrow counters: a read returns the sum of the committed increments, a grant holds in every outcome
//! of the undecided ones, and so does a `CONDITION_FAILED`.
//!
//! Increments commute, so a counter has no order of versions. Its dependencies are between reads and increments.

use super::{
    Report, ViolationKind,
    accesses::{Access, Key, LockMode, Owner},
    branches::Branches,
    serializability::{Dependency, DependencyGraph},
};
use crate::history::{Time, display::format_value};

/// Amounts by time.
#[derive(Default)]
struct Timeline(Vec<(Time, i128)>);

impl Timeline {
    fn compute_prefix_sums(&mut self) {
        self.0.sort_unstable();
        for index in 1..self.0.len() {
            self.0[index].1 += self.0[index - 1].1;
        }
    }

    fn get_sum_before(&self, time: Time) -> i128 {
        self.0[..self.0.partition_point(|entry| entry.0 < time)].last().map_or(0, |entry| entry.1)
    }
}

fn split_by_owner<'a, 'h>(accesses: &'a [Access<'h>]) -> impl Iterator<Item = &'a [Access<'h>]> {
    accesses
        .chunk_by(|first, second| (first.owner, first.is_completed) == (second.owner, second.is_completed))
}

/// The last granted increment of one owner, from which on it holds the sum of its deltas.
fn find_reservation<'a, 'h>(run: &'a [Access<'h>]) -> Option<(&'a Access<'h>, i128)> {
    let mut grants = run.iter().rev().filter(|access| !access.has_failed);
    grants.find_map(|access| Some((access, access.own_delta + i128::from(access.increment?.delta))))
}

/// The reservations of one sign.
#[derive(Default)]
struct Deltas {
    /// Those that may have committed, by the first request to commit.
    commit_requests: Timeline,
    /// Those that committed, by their grant. Each later read waits for the commit.
    committed_grants: Timeline,
    /// The others, by their grant, and by the time until which they were certainly held.
    other_grants: Timeline,
    other_releases: Timeline,
}

impl Deltas {
    /// The amounts are the absolute values of the deltas with `sign`.
    fn collect_deltas(accesses: &[Access], branches: &Branches, sign: i128) -> Self {
        let mut deltas = Self::default();
        for (access, delta) in split_by_owner(accesses).filter_map(find_reservation) {
            let Owner::Branch(index) = access.owner else { continue };
            let (branch, amount) = (&branches.all[index], (sign * delta).max(0));
            if access.is_completed && (branch.is_committed() || branch.outcome.is_none()) {
                deltas.commit_requests.0.push((branch.commit_requested_at, amount));
            }
            if access.is_completed && branch.is_committed() {
                deltas.committed_grants.0.push((access.received_at, amount));
            } else if access.received_at < access.held_until {
                deltas.other_grants.0.push((access.received_at, amount));
                deltas.other_releases.0.push((access.held_until, amount));
            }
        }
        let Self { commit_requests, committed_grants, other_grants, other_releases } = &mut deltas;
        for timeline in [commit_requests, committed_grants, other_grants, other_releases] {
            timeline.compute_prefix_sums();
        }
        deltas
    }

    fn get_max_committed(&self, access: &Access) -> i128 {
        self.commit_requests.get_sum_before(access.received_at)
    }

    fn get_min_read(&self, access: &Access) -> i128 {
        self.committed_grants.get_sum_before(access.sent_at)
    }

    /// A lower bound for the amount that was committed or reserved during all of `access`.
    fn get_min_reserved(&self, access: &Access) -> i128 {
        let held_amount = self.other_grants.get_sum_before(access.sent_at)
            - self.other_releases.get_sum_before(access.received_at);
        self.get_min_read(access) + held_amount.max(0)
    }
}

pub fn check_counter(key: Key, accesses: &[Access], branches: &Branches, report: &mut Report) {
    let [positive, negative] = [1, -1].map(|sign| Deltas::collect_deltas(accesses, branches, sign));
    for (run, access) in split_by_owner(accesses).flat_map(|run| run.iter().map(move |access| (run, access)))
    {
        let violation = if access.increment.is_some() {
            report.add_count(if access.has_failed { "failed increments" } else { "granted increments" }, 1);
            find_wrong_increment(access, &positive, &negative)
        } else {
            report.add_count("counter reads", access.read.is_some().into());
            let reservation = find_reservation(run).filter(|(grant, _)| grant.received_at < access.sent_at);
            find_wrong_read(access, reservation.map_or(0, |(_, delta)| delta), &positive, &negative)
        };
        if let Some((kind, reason)) = violation {
            let message = format!("{}, on {key}, {reason}", access.owner.format_name(branches));
            report.add_violation(kind, [access.sent_at, access.received_at], message);
        }
    }
}

/// A locking read follows each increment that was granted before it, whose decision it has awaited, and precedes each
/// that was sent after it.
pub fn add_dependencies(accesses: &[Access], graph: &mut DependencyGraph) {
    let list_intervals = |is_selected: fn(&Access) -> bool| -> Vec<(Time, Time, Owner)> {
        // All intervals of an owner start with its first access, so that it never depends on itself.
        let find_interval = |run: &[Access]| {
            let access = run.iter().find(|access| access.is_completed && is_selected(access))?;
            Some((run[0].sent_at, access.received_at, access.owner))
        };
        split_by_owner(accesses).filter_map(find_interval).collect()
    };
    let increments = list_intervals(|access| access.increment.is_some());
    let reads = list_intervals(|access| access.read.is_some() && access.mode != LockMode::ReadCommitted);
    graph.add_ordered_dependencies(&increments, &reads, Dependency::WriteRead);
    graph.add_ordered_dependencies(&reads, &increments, Dependency::ReadWrite);
}

/// `reserved_delta` is the part of the reader's `own_delta` that `positive` or `negative` may include.
fn find_wrong_read(
    access: &Access,
    reserved_delta: i128,
    positive: &Deltas,
    negative: &Deltas,
) -> Option<(ViolationKind, String)> {
    let value = access.read.as_ref()?.as_deref();
    let lowest = access.own_delta - reserved_delta.max(0) + positive.get_min_read(access)
        - negative.get_max_committed(access);
    let highest = access.own_delta - reserved_delta.min(0) + positive.get_max_committed(access)
        - negative.get_min_read(access);
    let actual = match value.map_or(Some(0), |bytes| bytes.try_into().ok().map(i64::from_be_bytes)) {
        Some(count) if access.has_failed && lowest == highest && lowest == count.into() => {
            let reason = format!("got CONDITION_FAILED for a check of {count}, which was its value");
            return Some((ViolationKind::PrematureConditionFailure, reason));
        }
        _ if access.has_failed => return None,
        Some(count) if (lowest..=highest).contains(&count.into()) => return None,
        Some(count) => count.to_string(),
        None => format_value(value),
    };
    Some((ViolationKind::WrongCounterValue, format!("read {actual} instead of {lowest} to {highest}")))
}

fn find_wrong_increment(
    access: &Access,
    positive: &Deltas,
    negative: &Deltas,
) -> Option<(ViolationKind, String)> {
    let increment = access.increment?;
    let delta = access.own_delta + i128::from(increment.delta);
    // The lowest outcome was at most `low_sum`, and the highest at least `high_sum`.
    let low_sum = delta + positive.get_max_committed(access) - negative.get_min_reserved(access);
    let high_sum = delta + positive.get_min_reserved(access) - negative.get_max_committed(access);
    let minimum = i128::from(increment.minimum.unwrap_or(i64::MIN));
    let maximum = i128::from(increment.maximum.unwrap_or(i64::MAX));
    let (kind, answer) = match access.has_failed {
        false if low_sum < minimum || high_sum > maximum => (ViolationKind::BoundNotReserved, "a grant"),
        true if high_sum >= minimum && low_sum <= maximum => {
            (ViolationKind::PrematureConditionFailure, "CONDITION_FAILED")
        }
        _ => return None,
    };
    Some((
        kind,
        format!(
            "got {answer} with minimum {minimum} and maximum {maximum}, although the sums reached down to {low_sum} and up to {high_sum}"
        ),
    ))
}
