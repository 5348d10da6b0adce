//! `restore` from a fleet backup or a plan.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use xalog_archive::is_commit_implied;
use xalog_backup::{RestoreProgress, StoreCut, derive_rehearsal_id, restore_cut};
use xalog_coordinator::{Decision, build_decision_request};
use xalog_engine::Environment;
use xalog_fleet::FleetFile;
use xalog_proto::Xid;

use super::directory::{FleetDirectory, FleetManifest, InDoubtTransaction, StoreEntry};
use crate::{
    arguments::parse_store_id,
    commands::{backup::run_with_progress, verify::check_restored_store},
    exit_status::ExitStatus,
    linked_directories::claim_linked_directories,
    output::{escape_bytes, print_line, print_table},
    transaction_xid::parse_transaction_xid,
};

const CONCURRENT_STORE_COUNT: usize = 8;

#[derive(Args)]
#[command(next_help_heading = "Fleet backup or plan")]
pub struct FleetRestoreArguments {
    /// With --store: the fleet file
    #[arg(long = "fleet", env = "XALOG_FLEET", value_name = "FILE")]
    fleet_path: Option<PathBuf>,
    /// Restore only the fleet file's store with this name, into --data-directory itself [default: each into
    /// DIRECTORY/STORE_ID]
    #[arg(long, value_name = "NAME", requires = "fleet_path", conflicts_with = "store_id")]
    store: Option<String>,
    /// Likewise, by its ID
    #[arg(long, value_name = "HEX", value_parser = parse_store_id)]
    store_id: Option<[u8; 16]>,
    /// Commit this transaction, which the backup or plan does not decide. Pass the same flags for every store
    #[arg(long, value_name = "XID", allow_hyphen_values = true, value_parser = parse_transaction_xid)]
    pub(super) commit: Vec<Xid>,
    /// Roll back this transaction, likewise
    #[arg(long, value_name = "XID", allow_hyphen_values = true, value_parser = parse_transaction_xid)]
    rollback: Vec<Xid>,
    /// Roll back every other transaction that has no commit in the cut, although its manager may have logged one before
    #[arg(long)]
    presume_abort: bool,
    /// Commit every other one-sync transaction that has all of its votes, although the original fleet may roll it back
    #[arg(long, requires = "rehearsal")]
    presume_commit: bool,
}

pub struct RestoreOptions<'a> {
    pub fleet: &'a FleetRestoreArguments,
    pub data_directory: &'a Path,
    pub accepts_data_loss: bool,
    pub is_rehearsal: bool,
    pub is_json: bool,
}

impl FleetRestoreArguments {
    /// A lost site's fleet file may be missing, so only `--store` reads it.
    pub fn resolve_store_name(&mut self) -> Result<()> {
        if let Some((name, path)) = self.store.as_ref().zip(self.fleet_path.as_ref()) {
            self.store_id = Some(FleetFile::open(path)?.get_endpoint(name)?.get_store().id);
        }
        Ok(())
    }

    pub fn has_flags(&self) -> bool {
        self.store_id.is_some()
            || !self.commit.is_empty()
            || !self.rollback.is_empty()
            || self.presume_abort
            || self.presume_commit
    }

    /// A replacement must commit a transaction that has all of its votes, because its owner may have reported that.
    /// Beside a copy, the original fleet may still roll it back.
    fn clear_implied_commits(&self, manifest: &mut FleetManifest) {
        let (source_name, advice) = match manifest.archive {
            Some(_) => ("plan", format!(", and a new plan with --until {} may find it", manifest.cut_time)),
            None => ("backup", String::new()),
        };
        for InDoubtTransaction { xid, assessment, .. } in &mut manifest.in_doubt_transactions {
            let is_presumed =
                self.presume_commit && self.rollback.iter().all(|other| other.to_string() != *xid);
            if is_commit_implied(assessment) && !assessment.is_heuristic && !is_presumed {
                assessment.decision = None;
                assessment.reason = format!(
                    "it has all of its votes, but the {source_name} has no decision of it; `xalog transaction` shows the \
                     original fleet's{advice}. --presume-commit commits all such transactions, as a replacement does"
                );
            }
        }
    }

    /// Fails unless every transaction then has a decision.
    fn apply_decisions(&self, transactions: &mut [InDoubtTransaction]) -> Result<()> {
        for (xids, decision) in [(&self.commit, Decision::Commit), (&self.rollback, Decision::Rollback)] {
            for xid in xids.iter().map(Xid::to_string) {
                let refuse =
                    |cause| ExitStatus::InvalidArgument.with_message(format!("--{decision} {xid}: {cause}"));
                let transaction = transactions.iter_mut().find(|transaction| transaction.xid == xid);
                let transaction =
                    transaction.ok_or_else(|| refuse("it is not in doubt at this cut".into()))?;
                let assessment = &mut transaction.assessment;
                if let Err(other) =
                    assessment.override_decision(decision, format!("the operator passed --{decision}"))
                {
                    return Err(refuse(format!("its decision is {other}, because {}", assessment.reason)));
                }
            }
        }
        let title = "nothing was restored, because the cut lacks the evidence for these transactions. Look each up in \
                     its manager's log or the application's records, and pass --commit XID or --rollback XID";
        check_transactions(
            transactions,
            |transaction| transaction.assessment.decision.is_none(),
            ExitStatus::Refused,
            title,
        )?;
        if self.presume_abort {
            return Ok(());
        }
        let title = "nothing was restored, because these transactions had been in doubt for a while, and their managers \
                     may have logged a commit that no store had received. Pass --commit XID for each that its manager \
                     had committed before the cut; for a later commit, the cut may lack a branch. For the others, pass \
                     --rollback XID, or --presume-abort for all";
        check_transactions(
            transactions,
            |transaction| transaction.may_discard_earlier_commit(),
            ExitStatus::Refused,
            title,
        )
    }
}

/// Fails with the list of the transactions that match `is_reported`, if there are any.
fn check_transactions(
    transactions: &[InDoubtTransaction],
    is_reported: fn(&&InDoubtTransaction) -> bool,
    status: ExitStatus,
    title: &str,
) -> Result<()> {
    let describe = |InDoubtTransaction { xid, assessment, .. }: &_| {
        escape_bytes(format!("{xid} ({})", assessment.reason).as_bytes())
    };
    let lines: Vec<String> = transactions.iter().filter(is_reported).map(describe).collect();
    if lines.is_empty() {
        Ok(())
    } else {
        Err(status.with_message(format!("{title}:\n{}", lines.join("\n"))))
    }
}

fn build_store_cut(manifest: &FleetManifest, store: &StoreEntry, is_rehearsal: bool) -> Result<StoreCut> {
    let mut decisions = Vec::new();
    for (transaction, branch) in manifest.list_branches(store) {
        let decision = transaction.assessment.decision.expect("apply_decisions has succeeded");
        decisions.push(build_decision_request(decision, branch.xid.parse()?));
    }
    // As stores of the cut that were not restored, they fail the fleet check even if the operator omits them.
    let later_ids =
        manifest.archive.iter().filter(|_| !is_rehearsal).flat_map(|entry| &entry.later_store_ids);
    let store_ids = manifest.stores.iter().map(|store| &store.store_id).chain(later_ids);
    Ok(StoreCut {
        cut_id: manifest.compute_cut_name(),
        fleet_store_ids: store_ids.map(|store_id| store_id.parse()).collect::<Result<_, _>>()?,
        store_id: store.store_id.parse()?,
        incarnation: store.incarnation,
        last_sequence: store.last_record,
        decisions,
        is_rehearsal,
    })
}

/// The ID that `store` has once it is restored.
fn get_restored_id(store: &StoreEntry, is_rehearsal: bool) -> String {
    let original_id = store.store_id.parse().ok().filter(|_| is_rehearsal);
    original_id.map_or_else(|| store.store_id.clone(), |store_id| derive_rehearsal_id(store_id).to_string())
}

pub(super) fn describe_decisions(manifest: &FleetManifest) -> String {
    let [commit_count, rollback_count] = [Decision::Commit, Decision::Rollback].map(|decision| {
        let transactions = manifest.in_doubt_transactions.iter();
        transactions.filter(|transaction| transaction.assessment.decision == Some(decision)).count()
    });
    format!("The fleet's transactions in doubt: {commit_count} committed, {rollback_count} rolled back.")
}

fn print_summary(
    manifest: &FleetManifest,
    destinations: &[(&StoreEntry, PathBuf)],
    is_rehearsal: bool,
    json: bool,
) -> Result<()> {
    let FleetManifest { cut_time, in_doubt_transactions: transactions, .. } = manifest;
    let rows = destinations.iter().map(|(store, path)| {
        [store.endpoint.clone(), get_restored_id(store, is_rehearsal), path.display().to_string()]
    });
    if json {
        let stores = rows.map(|[endpoint, store_id, path]| json!({ "endpoint": endpoint, "store_id": store_id, "data_directory": path }));
        let stores = Value::from_iter(stores);
        return Ok(print_line(
            json!({ "cut": manifest.compute_cut_name(), "cut_time": cut_time, "stores": stores, "in_doubt_transactions": transactions }),
        )?);
    }
    print_table(["ENDPOINT", "STORE_ID", "DATA_DIRECTORY"], &rows.collect::<Vec<_>>())?;
    print_line(format_args!("Restored to {cut_time}. {}", describe_decisions(manifest)))?;
    eprintln!(
        "note: this is cut {0}; its stores refuse votes and commits until `xalog status --endpoints` has passed for all of \
         them, to which add --restored-cut {0}",
        manifest.compute_cut_name()
    );
    // No decision log knows a rehearsal's stores.
    if is_rehearsal {
        return Ok(());
    }
    let store_ids: Vec<_> = manifest.stores.iter().map(|store| &store.store_id[..]).collect();
    eprintln!(
        "note: before a xalog coordinator starts, run `xalog resolve --directory DIRECTORY --accept-data-loss {}`",
        store_ids.join(",")
    );
    Ok(())
}

pub async fn restore_fleet(directory: FleetDirectory<'_>, options: RestoreOptions<'_>) -> Result<()> {
    let (manifest, _lock) = directory.lock_complete_cut()?;
    let cut_number = manifest.cut_number;
    if !options.accepts_data_loss {
        return Err(ExitStatus::Refused.with_message(format!(
            "{:?} holds a fleet backup, whose restore discards everything after {} and needs --accept-data-loss. To restore \
             one store beside running ones, use {:?}",
            directory.0,
            manifest.cut_time,
            directory.get_store_path(cut_number, "STORE_ID")
        )));
    }
    let restore_store = async |path: &Path, cut: StoreCut, progress: &RestoreProgress| {
        let source = directory.get_store_path(cut_number, &cut.store_id.to_string());
        Ok(restore_cut(&Environment::from_os(), source.as_path(), path, cut, progress).await?)
    };
    restore_stores(
        directory.0,
        manifest,
        options,
        |_, progress| progress.transfer.get_total_bytes(),
        restore_store,
    )
    .await
}

/// `source_path` has `manifest`. `get_total_bytes` bounds a store's progress, and `restore_store` is [`restore_cut`].
pub(super) async fn restore_stores(
    source_path: &Path,
    mut manifest: FleetManifest,
    RestoreOptions { fleet: arguments, data_directory, is_rehearsal, is_json, .. }: RestoreOptions<'_>,
    get_total_bytes: impl Fn(&StoreEntry, &RestoreProgress) -> u64,
    restore_store: impl AsyncFn(&Path, StoreCut, &RestoreProgress) -> Result<Vec<String>>,
) -> Result<()> {
    let refuse = |cause: &str| ExitStatus::Refused.with_message(format!("{source_path:?} {cause}"));
    if is_rehearsal {
        arguments.clear_implied_commits(&mut manifest);
    }
    arguments.apply_decisions(&mut manifest.in_doubt_transactions)?;
    let destinations: Vec<(&StoreEntry, PathBuf)> = match arguments.store_id.map(hex::encode) {
        None => manifest
            .stores
            .iter()
            .map(|store| (store, data_directory.join(get_restored_id(store, is_rehearsal))))
            .collect(),
        Some(store_id) => {
            let store = manifest.stores.iter().find(|store| store.store_id == store_id);
            vec![(store.ok_or_else(|| refuse(&format!("has no store {store_id}")))?, data_directory.into())]
        }
    };
    destinations.iter().try_for_each(|(_, path)| claim_linked_directories(path))?;
    let progress: Vec<RestoreProgress> = destinations.iter().map(|_| RestoreProgress::default()).collect();
    let restores = stream::iter(destinations.iter().zip(&progress)).map(async |((store, path), progress)| {
        let result = restore_store(path, build_store_cut(&manifest, store, is_rehearsal)?, progress).await;
        result
            .map(|damage| (path, damage))
            .with_context(|| format!("cannot restore store {}", store.store_id))
    });
    let measure_progress = || {
        let totals =
            destinations.iter().zip(&progress).map(|((store, _), progress)| get_total_bytes(store, progress));
        (progress.iter().map(RestoreProgress::get_completed_bytes).sum(), totals.sum())
    };
    let results: Vec<_> =
        run_with_progress(measure_progress, restores.buffer_unordered(CONCURRENT_STORE_COUNT).try_collect())
            .await?;
    print_summary(&manifest, &destinations, is_rehearsal, is_json)?;
    let title = "the restore is complete, but an earlier decision of a branch has split these transactions";
    let atomicity = check_transactions(
        &manifest.in_doubt_transactions,
        |transaction| transaction.assessment.is_split,
        ExitStatus::NotAtomic,
        title,
    );
    let checks = results.iter().map(|(path, damage)| check_restored_store(path, damage)).chain([atomicity]);
    let mut errors: Vec<_> = checks.filter_map(Result::err).collect();
    let last_error = errors.pop();
    errors.iter().for_each(|error| eprintln!("error: {error:#}"));
    last_error.map_or(Ok(()), Err)
}
