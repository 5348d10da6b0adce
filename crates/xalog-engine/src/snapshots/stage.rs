//! How far the creation of a snapshot has come. [`super::creation`] has the steps.

use std::{collections::BTreeSet, sync::Arc};

use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    snapshots::{cut::Cut, evidence::Visibility, hold_budget::BudgetedHold, rows::Snapshot},
};

pub struct Parameters {
    pub exact_range: Option<KeyRange>,
    pub store_count: usize,
    /// The end of the log when `CreateSnapshot` arrived.
    pub start_sequence: u64,
    /// The retention clock's at that time.
    pub start_timestamp: u32,
    /// For a fleet, until the cut. A step that waited behind an inline sync would extend every store's hold.
    pub inline_sync_suspension: Option<Arc<()>>,
}

pub enum Step {
    Created,
    /// A single store needs no hold.
    Holding(Option<BudgetedHold>),
    Cut(Arc<Cut>),
    /// The store's own questions start at `first_question_index`.
    Answered {
        cut: Arc<Cut>,
        first_question_index: usize,
        reused_ids: BTreeSet<BranchId>,
    },
    Decided(Choice),
    /// The store's own decided branches start at `first_index` among those of all stores.
    Checked {
        choice: Choice,
        first_index: usize,
    },
}

/// How a store shows the branches in doubt at its cut.
pub struct Choice {
    pub cut: Arc<Cut>,
    pub visibilities: Vec<Visibility>,
    /// The branches that are refused only because their transaction may have a vote after the cuts.
    pub unproven_indexes: Vec<usize>,
}

pub enum Stage {
    /// A request is running a step, or the step has failed.
    Running,
    Incomplete(Parameters, Step),
    Ready(Arc<Snapshot>),
}

impl Stage {
    pub fn get_cut(&self) -> Option<&Arc<Cut>> {
        match self {
            Self::Incomplete(
                _,
                Step::Cut(cut)
                | Step::Answered { cut, .. }
                | Step::Decided(Choice { cut, .. })
                | Step::Checked { choice: Choice { cut, .. }, .. },
            ) => Some(cut),
            Self::Ready(snapshot) => Some(&snapshot.cut),
            _ => None,
        }
    }
}
