//! The fleet forms of `backup` and `restore`. `docs/backup.md` describes them.

mod ages;
mod backup;
mod cut_check;
mod directory;
mod in_doubt;
mod restore;

pub use backup::back_up_fleet;
pub use cut_check::{check_restored_cuts, describe_store};
pub use directory::{FleetDirectory, FleetManifest, StoreEntry};
pub use restore::{FleetRestoreArguments, restore_fleet};
