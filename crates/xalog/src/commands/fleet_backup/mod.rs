//! The fleet forms of `backup` and `restore`. `docs/backup.md` describes them.

mod backup;
mod directory;
mod in_doubt;
mod restore;

pub use backup::back_up_fleet;
pub use directory::{FleetDirectory, FleetManifest, StoreEntry};
pub use restore::{FleetRestoreArguments, restore_fleet};
