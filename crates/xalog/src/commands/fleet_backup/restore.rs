//! `restore` from a fleet backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use xalog_backup::{StoreCut, derive_rehearsal_id, restore_cut};
use xalog_coordinator::{Decision, build_decision_request};
use xalog_engine::Environment;
use xalog_proto::Xid;
use xalog_replication::TransferProgress;

use super::directory::{FleetDirectory, FleetManifest, InDoubtTransaction, StoreEntry};
use crate::{
    arguments::parse_store_id,
    commands::{backup::run_with_progress_bar, verify::check_restored_store},
    exit_status::ExitStatus,
    linked_directories::claim_linked_directories,
    output::{escape_bytes, print_line, print_table},
    transaction_xid::parse_transaction_xid,
};

const CONCURRENT_STORE_COUNT: usize = 8;

#[derive(Args)]
#[command(next_help_heading = "Fleet backup")]
pub struct FleetRestoreArguments {
    /// Restore only this store, into --data-directory itself [default: each into DIRECTORY/STORE_ID]
    #[arg(long, value_name = "HEX", value_parser = parse_store_id)]
    store_id: Option<[u8; 16]>,
    /// Commit this transaction, which the backup does not decide. Pass the same flags for every store
    #[arg(long, value_name = "XID", allow_hyphen_values = true, value_parser = parse_transaction_xid)]
    commit: Vec<Xid>,
    /// Roll back this transaction, likewise
    #[arg(long, value_name = "XID", allow_hyphen_values = true, value_parser = parse_transaction_xid)]
    rollback: Vec<Xid>,
}

impl FleetRestoreArguments {
    pub fn has_flags(&self) -> bool {
        self.store_id.is_some() || !self.commit.is_empty() || !self.rollback.is_empty()
    }

    /// Fails unless every transaction then has a decision.
    fn apply_decisions(&self, transactions: &mut [InDoubtTransaction]) -> Result<()> {
        for (xids, decision) in [(&self.commit, Decision::Commit), (&self.rollback, Decision::Rollback)] {
            for xid in xids.iter().map(Xid::to_string) {
                let refuse =
                    |cause| ExitStatus::InvalidArgument.with_message(format!("--{decision} {xid}: {cause}"));
                let transaction = transactions.iter_mut().find(|transaction| transaction.xid == xid);
                let transaction =
                    transaction.ok_or_else(|| refuse("it is not in doubt in this backup".into()))?;
                let assessment = &mut transaction.assessment;
                if let Err(other) =
                    assessment.override_decision(decision, format!("the operator passed --{decision}"))
                {
                    return Err(refuse(format!("its decision is {other}, because {}", assessment.reason)));
                }
            }
        }
        let title = "nothing was restored, because the backup lacks the evidence for these transactions. Look each up in \
                     its manager's log or the application's records, and pass --commit XID or --rollback XID";
        check_transactions(
            transactions,
            |transaction| transaction.assessment.decision.is_none(),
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
    Ok(StoreCut {
        cut_id: manifest.compute_cut_name(),
        fleet_store_ids: manifest
            .stores
            .iter()
            .map(|store| store.store_id.parse())
            .collect::<Result<_, _>>()?,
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
            json!({ "cut_time": cut_time, "stores": stores, "in_doubt_transactions": transactions }),
        )?);
    }
    print_table(["ENDPOINT", "STORE_ID", "DATA_DIRECTORY"], &rows.collect::<Vec<_>>())?;
    let commit_count = transactions
        .iter()
        .filter(|transaction| transaction.assessment.decision == Some(Decision::Commit))
        .count();
    print_line(format_args!(
        "Restored to {cut_time}. The fleet's transactions in doubt: {commit_count} committed, {} rolled back.",
        transactions.len() - commit_count
    ))?;
    eprintln!(
        "note: this is cut {}; its stores refuse votes and commits until `xalog status --endpoints` has passed for all of them",
        manifest.compute_cut_name()
    );
    let store_ids: Vec<_> =
        manifest.stores.iter().map(|store| get_restored_id(store, is_rehearsal)).collect();
    eprintln!(
        "note: before a xalog coordinator starts, run `xalog resolve --directory DIRECTORY --accept-data-loss {}`",
        store_ids.join(",")
    );
    Ok(())
}

pub async fn restore_fleet(
    arguments: &FleetRestoreArguments,
    directory: FleetDirectory<'_>,
    data_directory: &Path,
    accepts_data_loss: bool,
    is_rehearsal: bool,
    json: bool,
) -> Result<()> {
    let refuse = |cause: &str| ExitStatus::Refused.with_message(format!("{:?} {cause}", directory.0));
    let (mut manifest, _lock) = directory.lock_complete_cut()?;
    if !accepts_data_loss {
        return Err(refuse(&format!(
            "holds a fleet backup, whose restore discards everything after {} and needs --accept-data-loss. To restore \
             one store beside running ones, use {:?}",
            manifest.cut_time,
            directory.get_store_path(manifest.cut_number, "STORE_ID")
        )));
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
    let environment = Environment::from_os();
    let progress: Vec<TransferProgress> = destinations.iter().map(|_| TransferProgress::default()).collect();
    let restores = stream::iter(destinations.iter().zip(&progress)).map(async |((store, path), progress)| {
        let (cut, source) = (
            build_store_cut(&manifest, store, is_rehearsal)?,
            directory.get_store_path(manifest.cut_number, &store.store_id),
        );
        let result = restore_cut(&environment, &source, path, cut, progress).await;
        result
            .map(|damage| (path, damage))
            .with_context(|| format!("cannot restore store {}", store.store_id))
    });
    let results: Vec<_> =
        run_with_progress_bar(&progress, restores.buffer_unordered(CONCURRENT_STORE_COUNT).try_collect())
            .await?;
    print_summary(&manifest, &destinations, is_rehearsal, json)?;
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
