//! One module for each subcommand, with its `Arguments` and its `run` function.

mod accepted_loss;
mod archive;
mod backup;
mod branches;
mod changes;
mod cluster;
mod completions;
mod daemon;
mod decisions;
mod demo;
mod dump;
mod finalize_upgrade;
mod fleet_backup;
mod fleet_file;
mod group;
mod init;
mod maintenance;
mod member_list;
mod members;
mod recover;
mod resolve;
mod rows;
mod safe_stop;
mod salvage;
mod serve;
mod status;
mod top;
mod transaction;
mod transfer;
mod verify;

use clap::Subcommand;
use xalog_cli::block_on;

#[derive(Subcommand)]
pub enum Command {
    Init(init::Arguments),
    Serve(serve::Arguments),
    RegisterStores(fleet_file::RegisterArguments),
    Status(status::Arguments),
    Get(rows::GetArguments),
    Put(rows::PutArguments),
    Increment(rows::IncrementArguments),
    Update(rows::UpdateArguments),
    Delete(rows::DeleteArguments),
    Scan(rows::ScanArguments),
    Estimate(rows::ranges::EstimateArguments),
    Changes(changes::Arguments),
    Branches(branches::Arguments),
    Top(top::Arguments),
    Recover(recover::Arguments),
    Transaction(transaction::Arguments),
    /// Commit a branch that is in doubt, as a heuristic decision
    ///
    /// This decides one branch in place of its transaction manager. If another branch of the same
    /// transaction is rolled back, the transaction is split.
    Commit(decisions::DecisionArguments),
    /// Roll back a branch; for one that is in doubt, this is a heuristic decision
    ///
    /// This decides one branch in place of its transaction manager. If another branch of the same
    /// transaction is committed, the transaction is split.
    Rollback(decisions::DecisionArguments),
    Forget(decisions::ForgetArguments),
    /// Write a checkpoint now, which shortens the next restart
    Checkpoint(maintenance::Arguments),
    /// Clean the log now, which frees the space of overwritten and deleted rows
    Clean(maintenance::CleanArguments),
    Resolve(resolve::Arguments),
    #[command(alias = "mirrors")]
    Members(member_list::Arguments),
    AddMember(group::AddArguments),
    RemoveMember(group::RemoveArguments),
    TransferLeadership(group::TransferArguments),
    ReplaceMember(group::ReplaceArguments),
    AdmitMember(group::AdmitArguments),
    FinalizeUpgrade(finalize_upgrade::Arguments),
    Archive(archive::Arguments),
    PlanRestore(fleet_backup::PlanArguments),
    Backup(backup::BackupArguments),
    Restore(backup::RestoreArguments),
    AcceptDataLoss(backup::AcceptArguments),
    Verify(verify::Arguments),
    Dump(dump::Arguments),
    Salvage(salvage::Arguments),
    Import(transfer::import::Arguments),
    Export(transfer::export::Arguments),
    Cluster(cluster::Arguments),
    Demo(demo::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        // A fleet's members take several connections each.
        daemon::raise_open_file_limit();
        match self {
            Self::Init(arguments) => block_on(init::run(arguments)),
            Self::Serve(arguments) => serve::run(arguments),
            Self::RegisterStores(arguments) => block_on(fleet_file::run_register(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Branches(arguments) => block_on(branches::run(arguments)),
            Self::Top(arguments) => block_on(top::run(arguments)),
            Self::Checkpoint(arguments) => block_on(maintenance::run_checkpoint(arguments)),
            Self::Clean(arguments) => block_on(maintenance::run_clean(arguments)),
            Self::Get(arguments) => block_on(rows::run_get(arguments)),
            Self::Put(arguments) => block_on(rows::run_put(arguments)),
            Self::Increment(arguments) => block_on(rows::run_increment(arguments)),
            Self::Update(arguments) => block_on(rows::run_update(arguments)),
            Self::Delete(arguments) => block_on(rows::run_delete(arguments)),
            Self::Scan(arguments) => block_on(rows::run_scan(arguments)),
            Self::Estimate(arguments) => block_on(rows::ranges::run_estimate(arguments)),
            Self::Changes(arguments) => block_on(changes::run(arguments)),
            Self::Recover(arguments) => block_on(recover::run(arguments)),
            Self::Transaction(arguments) => block_on(transaction::run(arguments)),
            Self::Commit(arguments) => block_on(decisions::run_commit(arguments)),
            Self::Rollback(arguments) => block_on(decisions::run_rollback(arguments)),
            Self::Forget(arguments) => block_on(decisions::run_forget(arguments)),
            Self::Resolve(arguments) => resolve::run(arguments),
            Self::Members(arguments) => block_on(member_list::run(arguments)),
            Self::AddMember(arguments) => block_on(group::run_add(arguments)),
            Self::RemoveMember(arguments) => block_on(group::run_remove(arguments)),
            Self::TransferLeadership(arguments) => block_on(group::run_transfer(arguments)),
            Self::ReplaceMember(arguments) => block_on(group::run_replace(arguments)),
            Self::AdmitMember(arguments) => block_on(group::run_admit(arguments)),
            Self::FinalizeUpgrade(arguments) => block_on(finalize_upgrade::run(arguments)),
            Self::Archive(arguments) => archive::run(arguments),
            Self::PlanRestore(arguments) => block_on(fleet_backup::run_plan(arguments)),
            Self::Backup(arguments) => block_on(backup::run_backup(arguments)),
            Self::Restore(arguments) => block_on(backup::run_restore(arguments)),
            Self::AcceptDataLoss(arguments) => block_on(backup::run_accept(arguments)),
            Self::Verify(arguments) => block_on(verify::run(arguments)),
            Self::Dump(arguments) => block_on(async { dump::run(arguments) }),
            Self::Salvage(arguments) => block_on(async { salvage::run(arguments) }),
            Self::Import(arguments) => transfer::import::run(arguments),
            Self::Export(arguments) => transfer::export::run(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Demo(arguments) => demo::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
