//! The layout of a fleet backup: `cut-N/STORE_ID/` is one store's backup, and `fleet.json` names the complete cut.
//!
//! A run fills `cut-(N+1)`, which starts as hard links to `cut-N`, and then replaces `fleet.json`. So a run that
//! fails anywhere leaves the previous cut whole, and its files for the next run.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xalog_coordinator::assessment::Assessment;
use xalog_engine::ownership::LOST_AND_FOUND_NAME;
use xalog_log::metadata_file;
use xalog_platform::file_system::{FileSystem, OsFileSystem};

use crate::{exit_status::ExitStatus, output::escape_bytes, private_files::build_private_file_options};

const MANIFEST_FILE_NAME: &str = "fleet.json";
const TEMPORARY_MANIFEST_FILE_NAME: &str = "fleet.tmp";
const CUT_PREFIX: &str = "cut-";
/// The field of `fleet.json` that covers all others. Release 0.2.0 wrote none.
const CHECKSUM_FIELD_NAME: &str = "checksum";

/// The content of `fleet.json`, or of a plan.
#[derive(Serialize, Deserialize)]
pub struct FleetManifest {
    /// In a plan, the number of the round.
    pub cut_number: u64,
    /// RFC 3339.
    pub cut_time: String,
    pub stores: Vec<StoreEntry>,
    pub in_doubt_transactions: Vec<InDoubtTransaction>,
    /// Only in a plan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ArchiveEntry {
    pub url: String,
    /// In hexadecimal.
    pub round_id: String,
    /// Stores that joined the archive after the round. They may have branches of the discarded transactions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_store_ids: Vec<String>,
    /// By store ID, the position after which the original store's change feed has the commits that the cut lacks.
    #[serde(default)]
    pub feed_positions: BTreeMap<String, String>,
}

/// Independent of the order of fields and of white space.
fn compute_checksum(mut value: Value) -> String {
    value.sort_all_objects();
    format!("{:08x}", crc32c::crc32c(value.to_string().as_bytes()))
}

impl FleetManifest {
    pub(super) fn encode(&self) -> serde_json::Result<Vec<u8>> {
        let mut value = serde_json::to_value(self)?;
        value[CHECKSUM_FIELD_NAME] = compute_checksum(value.clone()).into();
        serde_json::to_vec_pretty(&value)
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let mut fields: serde_json::Map<String, Value> = serde_json::from_slice(bytes)?;
        let checksum = fields.remove(CHECKSUM_FIELD_NAME);
        let value = Value::Object(fields);
        ensure!(
            checksum.as_ref().is_none_or(|checksum| *checksum == compute_checksum(value.clone())),
            "checksum mismatch"
        );
        let mut manifest: Self = serde_json::from_value(value)?;
        if checksum.is_none() {
            let transactions = manifest.in_doubt_transactions.iter_mut();
            transactions.for_each(|transaction| transaction.assessment.infer_heuristic_fields());
        }
        Ok(manifest)
    }

    /// Names the cut together with its decisions, which the operator's flags may have changed.
    pub fn compute_cut_name(&self) -> String {
        let tips =
            self.stores.iter().map(|store| json!([store.store_id, store.incarnation, store.last_record]));
        let transactions = self.in_doubt_transactions.iter();
        let decisions =
            transactions.map(|transaction| json!([transaction.xid, transaction.assessment.decision]));
        format!("{}/{}", self.cut_time, compute_checksum(tips.chain(decisions).collect()))
    }

    /// The branches that `store` has in doubt, each with its transaction.
    pub fn list_branches(
        &self,
        store: &StoreEntry,
    ) -> impl Iterator<Item = (&InDoubtTransaction, &BranchEntry)> {
        let branches = self
            .in_doubt_transactions
            .iter()
            .flat_map(|transaction| transaction.branches.iter().map(move |branch| (transaction, branch)));
        branches.filter(|(_, branch)| branch.store_id == store.store_id)
    }

    pub fn warn_of_unproven_rollbacks(&self) {
        let transactions = self.in_doubt_transactions.iter();
        let count = transactions.filter(|transaction| transaction.may_discard_earlier_commit()).count();
        if count > 0 {
            eprintln!(
                "warning: {count} transactions may have a commit that only their manager knows, so a restore will ask \
                 for their decisions or --presume-abort"
            );
        }
    }

    /// Returns their number.
    pub fn warn_of_undecided_transactions(&self) -> usize {
        self.warn_of_unproven_rollbacks();
        let transactions = self.in_doubt_transactions.iter();
        let undecided: Vec<_> =
            transactions.filter(|transaction| transaction.assessment.decision.is_none()).collect();
        if let Some(first) = undecided.first() {
            let example = escape_bytes(format!("{}: {}", first.xid, first.assessment.reason).as_bytes());
            eprintln!(
                "warning: a restore will ask for the decisions of {} transactions, such as {example}",
                undecided.len()
            );
        }
        undecided.len()
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoreEntry {
    pub endpoint: String,
    pub store_id: String,
    pub incarnation: u64,
    pub last_record: u64,
}

#[derive(Serialize, Deserialize)]
pub struct InDoubtTransaction {
    /// Without a branch qualifier.
    pub xid: String,
    #[serde(flatten)]
    pub assessment: Assessment,
    /// Its branches in doubt voted after the backup began, or after the round before the plan's. Any commit is then
    /// among the later ones, whose loss every restore accepts. Release 0.3.0 does not record this.
    #[serde(default)]
    pub has_only_recent_votes: bool,
    pub branches: Vec<BranchEntry>,
}

impl InDoubtTransaction {
    /// Whether its rollback is only presumed, and may discard a commit that its manager had reported in time for the cut.
    pub fn may_discard_earlier_commit(&self) -> bool {
        self.assessment.is_presumed_abort && !self.has_only_recent_votes
    }
}

#[derive(Serialize, Deserialize)]
pub struct BranchEntry {
    pub store_id: String,
    pub xid: String,
}

fn parse_cut_number(name: &str) -> Option<u64> {
    name.strip_prefix(CUT_PREFIX)?.parse().ok().filter(|number| name == format!("{CUT_PREFIX}{number}"))
}

/// Copies the files where the file system has no hard links.
fn link_directory(source: &Path, destination: &Path) -> io::Result<()> {
    OsFileSystem.create_directory(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.path().is_dir() {
            link_directory(&entry.path(), &path)?;
        } else if fs::hard_link(entry.path(), &path).is_err() {
            let mut file = build_private_file_options().create_new(true).open(&path)?;
            io::copy(&mut File::open(entry.path())?, &mut file)?;
            file.sync_all()?;
        }
    }
    OsFileSystem.sync_directory(destination)
}

pub struct FleetDirectory<'a>(pub &'a Path);

impl FleetDirectory<'_> {
    fn get_cut_path(&self, cut_number: u64) -> PathBuf {
        self.0.join(format!("{CUT_PREFIX}{cut_number}"))
    }

    pub fn get_store_path(&self, cut_number: u64, store_id: &str) -> PathBuf {
        self.get_cut_path(cut_number).join(store_id)
    }

    fn list_cut_numbers(&self) -> Vec<u64> {
        let names = OsFileSystem.list_directory(self.0).unwrap_or_default();
        names.iter().filter_map(|name| parse_cut_number(name)).collect()
    }

    /// Whether a fleet backup has begun here.
    pub fn is_fleet_backup(&self) -> bool {
        self.0.join(MANIFEST_FILE_NAME).exists() || !self.list_cut_numbers().is_empty()
    }

    /// Creates the directory, and excludes other backups until the result is dropped. Refuses unrelated files,
    /// since old cuts are deleted.
    pub fn lock_for_backup(&self) -> Result<File> {
        let path = self.0;
        OsFileSystem.create_directory(path).with_context(|| format!("cannot create {path:?}"))?;
        let lock = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        lock.try_lock().with_context(|| format!("another process is using {path:?}"))?;
        let check_names = |directory: &Path, is_expected: &dyn Fn(&str) -> bool| {
            let names = OsFileSystem
                .list_directory(directory)
                .with_context(|| format!("cannot list {directory:?}"))?;
            let Some(name) = names.iter().find(|name| !is_expected(name)) else { return Ok(()) };
            let message =
                format!("{directory:?} contains {name:?}; expected a fleet backup or an empty directory");
            Err(ExitStatus::Refused.with_message(message))
        };
        check_names(path, &|name| {
            [MANIFEST_FILE_NAME, TEMPORARY_MANIFEST_FILE_NAME, LOST_AND_FOUND_NAME].contains(&name)
                || parse_cut_number(name).is_some()
        })?;
        let next_number = self.read_manifest()?.map_or(1, |manifest| manifest.cut_number + 1);
        for cut_number in self.list_cut_numbers() {
            let cut_path = self.get_cut_path(cut_number);
            if cut_number > next_number {
                let message =
                    format!("{cut_path:?} is newer than {MANIFEST_FILE_NAME}; use another directory");
                return Err(ExitStatus::Refused.with_message(message));
            }
            check_names(&cut_path, &|name| {
                name.trim_end_matches(".tmp").parse::<xalog_log::StoreId>().is_ok()
            })?;
        }
        Ok(lock)
    }

    /// Keeps a backup from deleting the manifest's cut until the returned file is dropped.
    pub fn lock_complete_cut(&self) -> Result<(FleetManifest, File)> {
        let manifest = self.read_manifest()?.ok_or_else(|| {
            ExitStatus::Refused.with_message(format!(
                "{:?} holds no complete fleet backup; `xalog backup --endpoints` creates one",
                self.0
            ))
        })?;
        let path = self.get_cut_path(manifest.cut_number);
        File::open(&path)
            .and_then(|lock| lock.lock_shared().map(|()| (manifest, lock)))
            .with_context(|| format!("cannot lock {path:?}"))
    }

    /// Returns `None` if no cut is complete.
    pub fn read_manifest(&self) -> Result<Option<FleetManifest>> {
        let path = self.0.join(MANIFEST_FILE_NAME);
        let bytes = metadata_file::read_bytes(&OsFileSystem, &path)?;
        let manifest = bytes.map(|bytes| FleetManifest::decode(&bytes)).transpose();
        manifest
            .map_err(|error| ExitStatus::DamagedStore.with_message(format!("{path:?} is damaged: {error}")))
    }

    /// Makes cut `cut_number` hold no stores but `store_ids`, each with the files of the previous cut unless
    /// an interrupted run has left its own.
    pub fn prepare_cut(&self, cut_number: u64, store_ids: &[String]) -> io::Result<()> {
        let cut_path = self.get_cut_path(cut_number);
        OsFileSystem.create_directory(&cut_path)?;
        for name in OsFileSystem.list_directory(&cut_path)?.iter().filter(|name| !store_ids.contains(name)) {
            fs::remove_dir_all(cut_path.join(name))?;
        }
        for store_id in store_ids {
            let [previous_path, path] =
                [cut_number - 1, cut_number].map(|number| self.get_store_path(number, store_id));
            if previous_path.try_exists()? && !path.try_exists()? {
                let temporary_path = path.with_extension("tmp");
                link_directory(&previous_path, &temporary_path)?;
                fs::rename(temporary_path, path)?;
            }
        }
        OsFileSystem.sync_directory(&cut_path)
    }

    /// Makes `manifest`'s cut the backup, and deletes the earlier cuts that no restore is reading.
    pub fn publish_cut(&self, manifest: &FleetManifest) -> Result<()> {
        metadata_file::replace(&OsFileSystem, &self.0.join(MANIFEST_FILE_NAME), &manifest.encode()?)?;
        for cut_number in self.list_cut_numbers().into_iter().filter(|number| *number < manifest.cut_number) {
            let path = self.get_cut_path(cut_number);
            let lock = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
            if lock.try_lock().is_ok() {
                fs::remove_dir_all(&path)
                    .with_context(|| format!("cannot delete the previous cut {path:?}"))?;
            }
        }
        Ok(())
    }
}
