//! Backup and restore, of one store and of its part in a fleet's cut. `docs/backup.md` describes them.

mod backup;
mod cut_restore;
mod fleet_check;
mod indexed_file_set;
mod rehearsal;

pub use backup::{
    BackupTip, CopyReport, KeptFileCheck, StoreBackup, back_up_store, check_backup, check_replica,
    restore_rehearsal_store, restore_store,
};
pub use cut_restore::{CutSource, RestoreProgress, StoreCut, restore_cut};
pub use fleet_check::{CheckedStore, FleetCheckPlan, PlannedRecord, build_confirmation, plan_fleet_check};
pub use indexed_file_set::open_indexed_file_set;
pub use rehearsal::derive_rehearsal_id;
