//! Backup and restore, of one store and of its part in a fleet's cut. `docs/backup.md` describes them.

mod backup;
mod cut_restore;

pub use backup::{
    BackupTip, CopyReport, StoreBackup, back_up_store, check_backup, check_replica, restore_store,
};
pub use cut_restore::{StoreCut, detach_from_cut, restore_cut};
