//! A follower's last steps before a leader's log overwrites its own.

use std::sync::atomic::{AtomicU64, Ordering};

use xalog_log::{Identity, Incarnation, IoAction, IoContext, LogError, metadata_file};

use crate::{
    error::{Result, fail},
    file_set::FileSet,
    replica::{LogScanner, Replica},
};

const DISCARDED_FILE_SUFFIX: &str = ".discarded";
/// Most failovers under load discard a tail, so only the files of the latest incarnations are kept.
const MAX_DISCARDED_FILE_COUNT: usize = 8;

/// An election proves that the records which its winner lacks were never acknowledged, unless two disks lost data, a
/// sole voter did, or the operator forced something wrongly. Fails if the follower's own headers show that.
pub fn check_discarded_tail(
    replica: &Replica,
    FileSet { identity, manifest, tip: latest_tip, .. }: &FileSet,
) -> Result<()> {
    let is_lost =
        |incarnation, sequence| !manifest.contains_point(incarnation, sequence, latest_tip.sequence);
    let may_have_lost_tail = match replica.get_log() {
        Some((directory, Some(tip))) => {
            let own_manifest = directory.get_manifest();
            let last_writer =
                own_manifest.incarnations.iter().rfind(|listed| listed.first_sequence <= tip.sequence);
            tip.incarnation != latest_tip.incarnation
                && last_writer.is_some_and(|Incarnation { id, .. }| is_lost(*id, tip.sequence))
        }
        // Only the headers show where the log of a damaged copy ends.
        _ => replica.get_damage().is_some(),
    };
    if may_have_lost_tail
        && let Some(scanner) = create_store_scanner(replica, identity)
        && let Some(header) = scanner.find_last_settled_header()?
        && header.incarnation != latest_tip.incarnation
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

/// A leader of release 0.3.0 requests a discard without its history, which only its `Install` has. It sends that once no
/// file is missing. So after a refused discard the follower lists none, and the installation fails after the comparison.
#[derive(Default)]
pub struct HistoryExchange {
    /// Of the last leader whose discard was refused.
    requested_epoch: AtomicU64,
    /// Of the last leader whose history has passed [`check_discarded_tail`] and [`save_discarded_tail`].
    compared_epoch: AtomicU64,
}

impl HistoryExchange {
    /// Only a copy that ends in the leader's `epoch`, or is discarded already, needs no comparison.
    pub fn check_discard(&self, replica: &Replica, epoch: u64) -> Result<()> {
        if self.compared_epoch.load(Ordering::Relaxed) != epoch
            && replica.get_reached_tip().is_none_or(|tip| tip.incarnation != epoch)
            && !replica.staging.is_marked_incomplete()?
        {
            self.requested_epoch.store(epoch, Ordering::Relaxed);
            fail!(
                Refused,
                "its volume is too small for two copies, and it deletes its own only after a leader of release 0.3.0 \
                 has sent its history, which the next attempt does"
            );
        }
        Ok(())
    }

    pub fn awaits_history(&self, epoch: u64) -> bool {
        self.requested_epoch.load(Ordering::Relaxed) == epoch
            && self.compared_epoch.load(Ordering::Relaxed) != epoch
    }

    pub fn record_comparison(&self, epoch: u64) {
        self.compared_epoch.store(epoch, Ordering::Relaxed);
    }
}

/// Returns `None` for a copy of another store. If the copy's identity is damaged, its batches show whether they belong to
/// the store with `identity`, whose salt is in their checksums.
fn create_store_scanner<'a>(replica: &'a Replica, identity: &Identity) -> Option<LogScanner<'a>> {
    let may_be_same_store =
        replica.get_identity().map_or(replica.get_damage().is_some(), |own| own == *identity);
    may_be_same_store.then(|| replica.create_scanner().with_salt(identity.salt))
}

/// Saves and reports the batches of this copy that the file set lacks. Those of a deposed leader were never acknowledged,
/// but a disk that returns after an election on older disks has the same bytes. So this fails if they do not fit.
pub fn save_discarded_tail(
    replica: &Replica,
    FileSet { identity, manifest, tip, .. }: &FileSet,
) -> Result<()> {
    let is_kept = |incarnation, sequence| {
        incarnation >= tip.incarnation || manifest.contains_point(incarnation, sequence, tip.sequence)
    };
    // The installation refuses another store.
    let Some(scanner) = create_store_scanner(replica, identity) else { return Ok(()) };
    // Only a damaged copy has batches and no tip.
    if replica.get_tip().is_some_and(|own_tip| is_kept(own_tip.incarnation, own_tip.sequence)) {
        return Ok(());
    }
    let batches = scanner.read_batches_after(|header| is_kept(header.incarnation, header.first_sequence))?;
    let Some(((first_header, _), (last_header, _))) = batches.first().zip(batches.last()) else {
        return Ok(());
    };
    let (incarnation, first_record, batch_count) =
        (last_header.incarnation, first_header.first_sequence, batches.len());
    let bytes = Vec::from_iter(batches.into_iter().flat_map(|(_, bytes)| bytes));
    // With the length in the name, the rest of a tail after an interrupted discard does not replace the whole.
    let name = format!("{incarnation:020}-{first_record}-{}{DISCARDED_FILE_SUFFIX}", bytes.len());
    if list_discarded_files(replica)?.contains(&name) {
        return Ok(());
    }
    let path = replica.files.log_directory.join(name);
    let write_file = || metadata_file::replace(&*replica.files.environment.file_system, &path, &bytes);
    let mut result = write_file();
    if result.as_ref().is_err_and(LogError::is_storage_full) {
        // The sender stages the files again, or has the copy discarded if they no longer fit.
        replica.delete_staged_files()?;
        replica.delete_unused_segments()?;
        result = write_file();
    }
    match result {
        Err(error) if error.is_storage_full() => fail!(
            Refused,
            "it has {batch_count} batches that the group's history lacks and that may have been acknowledged, and its \
             volume lacks the {} bytes to save them in {path:?}; free space on that volume, or enlarge it",
            bytes.len()
        ),
        result => result?,
    }
    tracing::warn!(
        incarnation,
        first_record,
        batch_count,
        saved_to = %path.display(),
        "discarding batches that the group's history lacks; they were acknowledged only if other members' disks were \
         reverted or wrongly recovered"
    );
    Ok(delete_old_discarded_files(replica)?)
}

fn list_discarded_files(replica: &Replica) -> Result<Vec<String>, LogError> {
    let (file_system, directory) = (&*replica.files.environment.file_system, &replica.files.log_directory);
    let mut names = file_system.list_directory(directory).with_path(IoAction::List, directory)?;
    names.retain(|name| name.ends_with(DISCARDED_FILE_SUFFIX));
    Ok(names)
}

fn delete_old_discarded_files(replica: &Replica) -> Result<(), LogError> {
    let (file_system, directory) = (&*replica.files.environment.file_system, &replica.files.log_directory);
    let mut names = list_discarded_files(replica)?;
    names.sort_unstable();
    let mut paths = names.iter().rev().skip(MAX_DISCARDED_FILE_COUNT).map(|name| directory.join(name));
    paths.try_for_each(|path| file_system.remove_file(&path).with_path(IoAction::Delete, &path))
}
