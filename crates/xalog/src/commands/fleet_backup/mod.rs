//! The fleet forms of `backup` and `restore`, and `plan-restore`. `docs/backup.md` and `docs/archive.md` describe them.

mod ages;
mod backup;
mod cut_check;
mod directory;
mod earlier_votes;
mod in_doubt;
mod later_commits;
mod plan;
mod restore;

pub use backup::back_up_fleet;
pub use cut_check::{check_restored_cuts, describe_store};
pub use directory::{FleetDirectory, FleetManifest, StoreEntry};
pub use plan::{PlanArguments, restore_plan, run_plan};
pub use restore::{FleetRestoreArguments, RestoreOptions, restore_fleet};
