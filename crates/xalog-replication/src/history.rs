//! A follower's last steps before a leader's log overwrites its own.

use xalog_log::{Incarnation, IoAction, IoContext, LogError, metadata_file};

use crate::{
    error::{Result, fail},
    file_set::FileSet,
    replica::Replica,
};

const DISCARDED_FILE_SUFFIX: &str = ".discarded";
/// Most failovers under load discard a tail, so only the files of the latest incarnations are kept.
const MAX_DISCARDED_FILE_COUNT: usize = 8;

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

/// Saves and reports the batches of this copy that the file set lacks. Those of a deposed leader were never acknowledged,
/// but a disk that returns after an election on older disks has the same bytes.
pub fn save_discarded_tail(
    replica: &Replica,
    FileSet { identity, manifest, tip, .. }: &FileSet,
) -> Result<()> {
    let is_kept = |incarnation, sequence| {
        incarnation >= tip.incarnation || manifest.contains_point(incarnation, sequence, tip.sequence)
    };
    // The installation refuses another store. Only a damaged copy has batches and no tip.
    if replica.get_identity() != Some(*identity)
        || replica.get_tip().is_some_and(|own_tip| is_kept(own_tip.incarnation, own_tip.sequence))
    {
        return Ok(());
    }
    let scanner = replica.create_scanner();
    let batches = scanner.read_batches_after(|header| is_kept(header.incarnation, header.first_sequence))?;
    let Some((header, _)) = batches.first() else { return Ok(()) };
    let (incarnation, first_record, batch_count) = (header.incarnation, header.first_sequence, batches.len());
    let (file_system, directory) = (&*replica.files.environment.file_system, &replica.files.log_directory);
    let path = directory.join(format!("{incarnation:020}-{first_record}{DISCARDED_FILE_SUFFIX}"));
    let bytes = Vec::from_iter(batches.into_iter().flat_map(|(_, bytes)| bytes));
    // A follower that stayed out of its group for lack of space would put later commits at risk.
    let saved_to = match metadata_file::replace(file_system, &path, &bytes) {
        Ok(()) => path.display().to_string(),
        Err(error) if error.is_storage_full() => "nowhere, because the volume is full".into(),
        Err(error) => return Err(error.into()),
    };
    tracing::warn!(
        incarnation,
        first_record,
        batch_count,
        saved_to,
        "discarding batches that the group's history lacks; they were acknowledged only if other members' disks were \
         reverted or wrongly admitted"
    );
    Ok(delete_old_discarded_files(replica)?)
}

fn delete_old_discarded_files(replica: &Replica) -> Result<(), LogError> {
    let (file_system, directory) = (&*replica.files.environment.file_system, &replica.files.log_directory);
    let mut names = file_system.list_directory(directory).with_path(IoAction::List, directory)?;
    names.retain(|name| name.ends_with(DISCARDED_FILE_SUFFIX));
    names.sort_unstable();
    let mut paths = names.iter().rev().skip(MAX_DISCARDED_FILE_COUNT).map(|name| directory.join(name));
    paths.try_for_each(|path| file_system.remove_file(&path).with_path(IoAction::Delete, &path))
}
