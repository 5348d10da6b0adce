//! Decides whether one copy of a store may overwrite another.
//!
//! The order of log tips says which copy is later, but not that the earlier one acknowledged nothing
//! of its own: an operator's command, a copied directory or a rolled-back disk can make two copies
//! diverge. So records are discarded only with a proof that they were never acknowledged. Without
//! one, the operator chooses, by emptying a directory.

use xalog_log::{Incarnation, Log, LogTip, batch::BatchHeader};

use crate::{
    error::{Result, fail},
    protocol::ReplicaStatus,
    replica::{LogScanner, Replica},
    snapshot::Snapshot,
    startup::{Statuses, find_salt},
    state::Membership,
};

pub const CONFLICT_ADVICE: &str = "neither copy was changed; move the directory whose records are to be \
    discarded aside, as \"Two histories of one store\" in docs/runbook.md describes";

/// The log as `incarnation` had written it up to record `sequence`.
#[derive(Clone, Copy)]
struct Point {
    incarnation: u64,
    sequence: u64,
}

/// Which incarnation wrote each record of an intact copy.
pub struct History {
    incarnations: Vec<Incarnation>,
    last_sequence: u64,
}

impl History {
    pub fn from_log(log: &Log) -> Self {
        let incarnations = log.get_manifest().incarnations.clone();
        Self { incarnations, last_sequence: log.get_end_position().sequence }
    }

    pub fn from_tip(incarnations: &[Incarnation], tip: Option<LogTip>) -> Option<Self> {
        Some(Self { incarnations: incarnations.to_vec(), last_sequence: tip?.sequence })
    }

    fn from_replica(replica: &Replica) -> Option<Self> {
        let (directory, tip) = replica.get_log()?;
        Self::from_tip(&directory.get_manifest().incarnations, tip)
    }

    /// The last sequence number of `incarnation`, if this history includes that incarnation.
    fn find_end_sequence(&self, incarnation: u64) -> Option<u64> {
        let index = self.incarnations.iter().position(|listed| listed.id == incarnation)?;
        Some(self.incarnations.get(index + 1).map_or(self.last_sequence, |next| next.first_sequence - 1))
    }

    fn contains_point(&self, point: Point) -> bool {
        self.find_end_sequence(point.incarnation).is_some_and(|end_sequence| point.sequence <= end_sequence)
    }

    /// Whether the log that ends at `tip` is a prefix of this history.
    pub fn contains_tip(&self, tip: LogTip) -> bool {
        self.contains_point(Point { incarnation: tip.incarnation, sequence: tip.sequence })
    }

    fn find_last_record(&self) -> Option<Point> {
        let writer = self.incarnations.iter().rfind(|listed| listed.first_sequence <= self.last_sequence)?;
        Some(Point { incarnation: writer.id, sequence: self.last_sequence })
    }

    /// Returns why this history must not overwrite the mirror's copy, if it must not. `is_member` says
    /// that a copy with this history lists the mirror's ID.
    ///
    /// A startup adopts the latest log of all members, so a mirror has no records to discard.
    pub fn find_mirror_conflict(&self, status: &ReplicaStatus, is_member: bool) -> Option<String> {
        let Some(mirror_history) = Self::from_tip(&status.incarnations, status.tip) else {
            // Each incarnation before the last one that the manifest lists has ended.
            let last_sequence = status.incarnations.last()?.first_sequence - 1;
            let known_history = Self { incarnations: status.incarnations.clone(), last_sequence };
            let is_contained = known_history.find_last_record().is_none_or(|last| self.contains_point(last));
            return (!(is_member || status.is_discarded) || !is_contained).then(|| {
                format!("has a damaged copy, which may have records that the store lacks; {CONFLICT_ADVICE}")
            });
        };
        let last_record = mirror_history.find_last_record().filter(|last| !self.contains_point(*last))?;
        Some(self.describe_conflict(last_record))
    }

    fn describe_conflict(&self, Point { incarnation, sequence }: Point) -> String {
        let own_incarnation = self.incarnations.last().map_or(0, |last| last.id);
        format!(
            "has records that may have been acknowledged, up to record {sequence} of incarnation \
             {incarnation}, and the history that ends at record {} of incarnation {own_incarnation} lacks \
             them; {CONFLICT_ADVICE}",
            self.last_sequence
        )
    }
}

/// Returns a point that `latest` lacks, although a header of this copy shows that it was confirmed.
fn find_lost_confirmed_point(scanner: &LogScanner<'_>, latest: &History) -> Result<Option<Point>> {
    let point =
        scanner.find_last_settled_header()?.map(|BatchHeader { incarnation, first_sequence, .. }| Point {
            incarnation,
            sequence: first_sequence - 1,
        });
    Ok(point.filter(|point| !latest.contains_point(*point)))
}

/// An election proves that the records which its winner lacks were never acknowledged, unless two disks
/// lost data or an admission was forced wrongly. Fails if the member's own headers show that.
pub fn check_discarded_tail(replica: &Replica, snapshot: &Snapshot) -> Result<()> {
    if replica.get_tip().is_none_or(|tip| tip.incarnation == snapshot.tip.incarnation) {
        return Ok(());
    }
    let latest = History {
        incarnations: snapshot.manifest.incarnations.clone(),
        last_sequence: snapshot.tip.sequence,
    };
    let last_record = History::from_replica(replica).and_then(|history| history.find_last_record());
    if last_record.is_some_and(|point| !latest.contains_point(point))
        && let Some(point) = find_lost_confirmed_point(&replica.create_scanner(None), &latest)?
    {
        fail!(Refused, "it {}", latest.describe_conflict(point));
    }
    Ok(())
}

/// Returns a point of the node's copy that `latest` lacks, unless the startup can append it to `latest`.
/// `has_all_confirmations` says that `latest` includes every record that a mirror has confirmed to it.
fn find_node_conflict(
    replica: &Replica,
    scanner: &LogScanner<'_>,
    latest: &History,
    has_all_confirmations: bool,
) -> Result<Option<Point>> {
    let last_record = if replica.get_damage().is_some() {
        // The damage may hide the last records, but not the marker that follows them.
        if let Some(point) = find_lost_confirmed_point(scanner, latest)? {
            return Ok(Some(point));
        }
        let header = scanner.find_last_record_header()?;
        header.map(|header| Point { incarnation: header.incarnation, sequence: header.first_sequence })
    } else {
        History::from_replica(replica).and_then(|history| history.find_last_record())
    };
    let Some(last_record) = last_record.filter(|point| !latest.contains_point(*point)) else {
        return Ok(None);
    };
    // Only the tail of a damaged copy can continue the latest log, and `save_intact_tail` keeps it. A tail that a
    // later incarnation has superseded may be acknowledged, because that one may have started on old disks.
    let continues_latest = latest.incarnations.last().is_some_and(|last| last.id == last_record.incarnation);
    Ok((!(continues_latest && has_all_confirmations)).then_some(last_record))
}

/// Fails unless the latest of a startup's copies may overwrite all others. `own_membership` is the one
/// that the node's directory has stored, and `base` the latest that any copy has.
pub fn check_histories(
    replica: &Replica,
    own_membership: &Membership,
    base: &Membership,
    statuses: &Statuses,
) -> Result<()> {
    let latest = match statuses.values().max_by_key(|status| status.tip) {
        Some(status) if status.tip > replica.get_tip() => History::from_tip(&status.incarnations, status.tip),
        _ => History::from_replica(replica),
    };
    // A store that has never started has no history.
    let latest = latest.unwrap_or(History { incarnations: Vec::new(), last_sequence: 0 });
    for (address, status) in statuses {
        let intact_statuses = statuses.values().filter(|other| other.tip.is_some());
        let mut memberships = intact_statuses.map(|other| &other.membership).chain([own_membership]);
        let is_member = memberships.any(|membership| membership.contains_id(status.id));
        if let Some(conflict) = latest.find_mirror_conflict(status, is_member) {
            fail!(Incomplete, "mirror {address} {conflict}");
        }
    }
    let is_state_lost = replica.get_damage().is_some() && *own_membership == Membership::default();
    // A node without mirrors acknowledges alone, and a changed membership may hide a mirror that confirmed.
    let has_all_confirmations = (own_membership == base || is_state_lost)
        && !base.members.is_empty()
        && base
            .members
            .iter()
            .all(|member| statuses.values().any(|status| status.id == member.id && status.tip.is_some()));
    let scanner = replica.create_scanner(find_salt(statuses));
    if let Some(point) = find_node_conflict(replica, &scanner, &latest, has_all_confirmations)? {
        let damage = replica.get_damage().map_or(String::new(), |damage| format!("{damage}; "));
        fail!(Incomplete, "{damage}{:?} {}", replica.files.data_directory, latest.describe_conflict(point));
    }
    Ok(())
}
