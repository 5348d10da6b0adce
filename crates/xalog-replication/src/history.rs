//! A follower's last check before a leader's log overwrites its own.

use xalog_log::Incarnation;

use crate::{
    error::{Result, fail},
    file_set::FileSet,
    replica::Replica,
};

/// An election proves that the records which its winner lacks were never acknowledged, unless two disks lost data, a
/// sole voter did, or the operator forced something wrongly. Fails if the follower's own headers show that.
pub fn check_discarded_tail(
    replica: &Replica,
    FileSet { manifest, tip: latest_tip, .. }: &FileSet,
) -> Result<()> {
    let Some((directory, Some(tip))) = replica.get_log() else { return Ok(()) };
    let is_lost =
        |incarnation, sequence| !manifest.contains_point(incarnation, sequence, latest_tip.sequence);
    let own_manifest = directory.get_manifest();
    let last_writer = own_manifest.incarnations.iter().rfind(|listed| listed.first_sequence <= tip.sequence);
    if tip.incarnation != latest_tip.incarnation
        && last_writer.is_some_and(|Incarnation { id, .. }| is_lost(*id, tip.sequence))
        && let Some(header) = replica.create_scanner().find_last_settled_header()?
        && is_lost(header.incarnation, header.first_sequence - 1)
    {
        fail!(
            Refused,
            "it has records that may have been acknowledged, up to record {} of incarnation {}, and the history that \
             ends at record {} of incarnation {} lacks them; neither copy was changed; move the directory whose records \
             are to be discarded aside, as \"Two histories of one store\" in docs/runbook.md describes",
            header.first_sequence - 1,
            header.incarnation,
            latest_tip.sequence,
            latest_tip.incarnation
        );
    }
    Ok(())
}
