//! Promise 3: conflicting accesses exclude each other, and nothing else is refused.

use std::collections::HashSet;

use xalog_proto::{ErrorCode, Response, operation::Kind};

use super::{
    Report, ViolationKind,
    accesses::{Access, Key, LockMode, get_lock_mode},
    branches::{Branch, Branches},
    fields::{FieldLocks, covers_key},
    outcomes::find_node_stop,
};
use crate::history::{Exchange, History, Time};

/// Two accesses conflict unless one can have released its lock before the other acquired it.
pub fn check_exclusion(key: Key, accesses: &[Access], branches: &Branches, report: &mut Report) {
    for writer_mode in [LockMode::Exclusive, LockMode::Escrow] {
        check_writers(key, writer_mode, accesses, branches, report);
    }
}

fn check_writers(
    key: Key,
    writer_mode: LockMode,
    accesses: &[Access],
    branches: &Branches,
    report: &mut Report,
) {
    let mut writers: Vec<&Access> = accesses.iter().filter(|access| access.mode == writer_mode).collect();
    writers.sort_by_key(|writer| writer.received_at);
    let mut latest_releases: Vec<Time> = Vec::with_capacity(writers.len());
    for writer in &writers {
        latest_releases.push(writer.held_until.max(latest_releases.last().copied().unwrap_or(0)));
    }
    for access in accesses.iter().filter(|access| [access.mode, writer_mode] != [LockMode::Escrow; 2]) {
        let earlier_count = writers.partition_point(|writer| writer.received_at < access.held_until);
        let conflict = (0..earlier_count)
            .rev()
            .take_while(|index| latest_releases[*index] > access.received_at)
            .map(|index| writers[index])
            .find(|writer| writer.held_until > access.received_at && writer.owner != access.owner);
        if let Some(writer) = conflict {
            let (holder, other) = (writer.owner.format_name(branches), access.owner.format_name(branches));
            report.add_violation(
                ViolationKind::ConflictingLocks,
                [writer.received_at, writer.held_until, access.received_at, access.held_until],
                format!("{holder} had an {writer_mode:?} lock on {key} while {other} had a lock on it"),
            );
        }
    }
}

/// The branch that a `LOCK_CONFLICT` names can still have held a lock that conflicts with the refused
/// one, or with a writer that was queued ahead of it.
pub fn check_refusals(
    history: &History,
    branches: &Branches,
    field_rows: &HashSet<Key>,
    report: &mut Report,
) {
    for exchange in &history.exchanges {
        let Some(Response::Error(error)) = &exchange.response else { continue };
        if error.code() != ErrorCode::LockConflict {
            continue;
        }
        let Some(blocking_xid) = &error.blocking_xid else {
            report.add_count("lock conflicts that name no holder", 1);
            continue;
        };
        report.add_count("lock conflicts checked against their holder", 1);
        let operations = exchange.request.get_operations().iter().enumerate();
        let mut refused = operations
            .filter(|(index, _)| error.operation_index.is_none_or(|failed| failed as usize == *index))
            .filter_map(|(_, operation)| operation.kind.as_ref());
        let is_justified = branches.find(exchange.node, blocking_xid).is_some_and(|holder| {
            can_hold_locks(history, holder, exchange)
                && refused.any(|kind| {
                    if let Some(key) = kind.get_key()
                        && field_rows.contains(&Key::new(exchange.node, key))
                    {
                        return can_block_fields(history, branches, holder, exchange, key);
                    }
                    holder.list_operations().any(|held| do_conflict(kind, held))
                        || list_waiting_operations(history, exchange).any(|waiting| {
                            do_conflict(kind, waiting)
                                && holder.list_operations().any(|held| do_conflict(waiting, held))
                        })
                })
        });
        if !is_justified {
            let message = format!("node {} blamed {blocking_xid}, which held no such lock", exchange.node);
            let events = [exchange.sent_at, exchange.received_at];
            report.add_violation(ViolationKind::SpuriousLockConflict, events, message);
        }
    }
}

/// Behind other waiters of the row, a request may wait for a holder with which it could share it.
fn can_block_fields(
    history: &History,
    branches: &Branches,
    holder: &Branch,
    refused: &Exchange,
    key: &[u8],
) -> bool {
    let refused_locks = match refused.request.get_xid().and_then(|xid| branches.find(refused.node, xid)) {
        Some(branch) => FieldLocks::collect_locks(key, branch.list_operations()),
        None => {
            let operations = refused.request.get_operations().iter();
            FieldLocks::collect_locks(key, operations.filter_map(|operation| operation.kind.as_ref()))
        }
    };
    holder.list_operations().any(|held| covers_key(held, key))
        && (refused_locks.may_conflict(&FieldLocks::collect_locks(key, holder.list_operations()))
            || list_waiting_operations(history, refused).any(|waiting| covers_key(waiting, key)))
}

fn can_hold_locks(history: &History, holder: &Branch, refused: &Exchange) -> bool {
    let executes = holder.exchanges.iter().filter(|exchange| !exchange.request.get_operations().is_empty());
    let last_execute =
        executes.map(|execute| execute.sent_at).rfind(|sent_at| *sent_at < refused.received_at);
    last_execute.is_some_and(|executed_at| {
        let stopped_at = find_node_stop(history, holder.node, executed_at, refused.sent_at);
        stopped_at.is_none_or(|stopped_at| holder.prepare_requested_at < stopped_at)
            && holder.decided_at.min(holder.release_acknowledged_at) > refused.sent_at
    })
}

/// The operations of the other requests that were in progress on the node, newest first.
fn list_waiting_operations<'h>(history: &'h History, refused: &Exchange) -> impl Iterator<Item = &'h Kind> {
    let earlier_count = history.exchanges.partition_point(|exchange| exchange.sent_at < refused.received_at);
    let concurrent = history.exchanges[..earlier_count].iter().rev().filter(|exchange| {
        exchange.node == refused.node
            && exchange.sent_at != refused.sent_at
            && exchange.received_at > refused.sent_at
            && find_node_stop(history, refused.node, exchange.sent_at, refused.sent_at).is_none()
    });
    concurrent
        .flat_map(|exchange| exchange.request.get_operations())
        .filter_map(|operation| operation.kind.as_ref())
}

/// Whether `first` may have to wait for `second`. An increment may wait for another one's reservation.
fn do_conflict(first: &Kind, second: &Kind) -> bool {
    let is_write = |kind| matches!(get_lock_mode(kind), LockMode::Escrow | LockMode::Exclusive);
    (is_write(first) || is_write(second))
        && get_lock_mode(second) != LockMode::ReadCommitted
        && match (first, second) {
            (scan @ Kind::Scan(_), other) | (other, scan @ Kind::Scan(_)) => {
                other.get_key().is_some_and(|key| covers_key(scan, key))
            }
            _ => first.get_key() == second.get_key(),
        }
}
