//! Restores a backup whose log is damaged after its checkpoint, as the older copy that it was before the damage.

use xalog_engine::offline::find_earliest_log_end;
use xalog_log::Manifest;

use crate::{error::Result, replica::Replica, snapshot::Snapshot};

/// Returns the snapshot that ends before the damage, and a description of what it lacks. Returns `None` if the
/// log is intact, or if no such snapshot is a state that the store has had. Blocks.
pub fn describe_intact_prefix(replica: &Replica) -> Result<Option<(Snapshot, String)>> {
    let files = &replica.files;
    let (Some(damage), Some(identity), Some(manifest), Some((checkpoint, _))) =
        (replica.get_damage(), replica.get_identity(), replica.get_manifest(), files.read_checkpoint()?)
    else {
        return Ok(None);
    };
    let Some(start) = find_earliest_log_end(&files.environment, &files.index_directory, &manifest)? else {
        return Ok(None);
    };
    let tip = replica.create_scanner(None).find_tip_before_damage(start.batch)?;
    let Some(tip) = tip.filter(|tip| tip.sequence >= start.sequence) else { return Ok(None) };
    let description = format!(
        "{damage}; the log is restored up to record {} of {}",
        tip.sequence, manifest.synced_sequence
    );
    let mut manifest = Manifest::clone(&manifest);
    // The file may end at the damage. Its batches up to the tip have just been read.
    manifest.segments.entry(tip.last_batch.segment).and_modify(|length| *length = 0);
    manifest.incarnations.retain(|incarnation| incarnation.id <= tip.incarnation);
    Ok(Some((files.describe_store(identity, manifest, tip, Some(checkpoint))?, description)))
}
