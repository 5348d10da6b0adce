//! Classifies writes by how much of a full volume they may use.

use xalog_log::batch::BLOCK_SIZE;
use xalog_proto::{Operation, operation::Kind};

use crate::state::workspace::{KeyState, Workspace};

/// In the order in which a volume that fills up refuses them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    /// Needs a complete reserve, and the headroom beside it.
    StoresValues,
    /// Leaves only outcomes, tombstones or fences. It may use one segment of the reserve, so that reads in a
    /// branch go on after another process has filled the volume.
    FreesNothing,
    /// May use all of the reserve that checkpoints and cleaning do not need.
    DeletesRows,
}

impl WriteKind {
    /// Before any row is looked up, so each delete counts as that of a row.
    pub fn from_operations(operations: &[Operation]) -> Self {
        let classify = |operation: &Operation| match &operation.kind {
            Some(Kind::Put(_) | Kind::Add(_) | Kind::Increment(_)) => Some(Self::StoresValues),
            Some(Kind::Update(update)) if update.has_add() => Some(Self::StoresValues),
            Some(Kind::Delete(_) | Kind::DeleteRange(_)) => Some(Self::DeletesRows),
            _ => None,
        };
        operations.iter().filter_map(classify).min_by_key(|kind| *kind as u8).unwrap_or(Self::FreesNothing)
    }

    /// A small branch may repeat a delete. Its refusal would take a block of the log as well.
    pub fn from_workspace(workspace: &Workspace) -> Self {
        let is_small = workspace.byte_count <= BLOCK_SIZE;
        let is_delete =
            |key: &KeyState| key.write.is_some() && (is_small || key.committed.flatten().is_some());
        if workspace.has_puts() {
            Self::StoresValues
        } else if workspace.has_range_delete || workspace.keys.values().any(is_delete) {
            Self::DeletesRows
        } else {
            Self::FreesNothing
        }
    }
}
