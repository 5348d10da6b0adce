//! What the rows of a node must add up to, in constant memory.
//!
//! A row has a weight: 1 if it is inserted, and otherwise the number in its first 8 bytes. A digest is a
//! linear hash of all weights, so digests of separate generators, processes and runs simply add, and
//! any wrong weight changes the digest except with a probability of about 2^-64.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::workload::{BranchPlan, RowCodec, RowKind, Step, mix_bits};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowDigest {
    weight_sum: i64,
    /// Identifies the row when exactly one differs. Wraps, like `hash_sum`.
    id_sum: i64,
    hash_sum: i64,
}

impl RowDigest {
    pub fn add_weight(&mut self, id: u64, weight: i64) {
        *self += Self {
            weight_sum: weight,
            id_sum: weight.wrapping_mul(id as i64),
            hash_sum: weight.wrapping_mul((mix_bits(id) | 1) as i64),
        };
    }

    pub fn get_weight_sum(&self) -> i64 {
        self.weight_sum
    }

    /// The row and its excess weight, if `self` differs from `expected` in exactly one row.
    fn find_single_difference(&self, expected: &Self) -> Option<(u64, i64)> {
        let weight = self.weight_sum.wrapping_sub(expected.weight_sum);
        let id = self.id_sum.wrapping_sub(expected.id_sum).checked_div(weight)? as u64;
        let mut corrected = *expected;
        corrected.add_weight(id, weight);
        (corrected == *self).then_some((id, weight))
    }
}

impl AddAssign for RowDigest {
    fn add_assign(&mut self, other: Self) {
        self.weight_sum = self.weight_sum.wrapping_add(other.weight_sum);
        self.id_sum = self.id_sum.wrapping_add(other.id_sum);
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeLedger {
    pub updates: RowDigest,
    pub inserted_rows: RowDigest,
    pub increments: RowDigest,
}

impl NodeLedger {
    pub fn record_committed_branch(&mut self, branch: &BranchPlan) {
        for step in &branch.steps {
            match *step {
                Step::Update(row) => self.updates.add_weight(row, 1),
                Step::Insert(id) => self.inserted_rows.add_weight(id, 1),
                Step::Delete(id) => self.inserted_rows.add_weight(id, -1),
                Step::Increment(id) => self.increments.add_weight(id, 1),
                Step::Read(_) | Step::CommittedRead(_) | Step::Scan(_) => {}
            }
        }
    }

    /// One message for each kind of row that differs from `expected`.
    pub fn describe_differences(&self, expected: &Self, codec: &RowCodec) -> Vec<String> {
        let pairs = [
            (RowKind::Preloaded, "updates", self.updates, expected.updates),
            (RowKind::Inserted, "inserted rows", self.inserted_rows, expected.inserted_rows),
            (RowKind::Counter, "increments", self.increments, expected.increments),
        ];
        let describe_pair = |(kind, noun, actual, expected): (RowKind, &str, RowDigest, RowDigest)| {
            let location = match actual.find_single_difference(&expected) {
                Some((id, weight)) => {
                    format!("row {} is off by {weight:+}", codec.build_key(kind, id).escape_ascii())
                }
                None => "several rows differ".to_owned(),
            };
            format!("found {} {noun}, committed {}: {location}", actual.weight_sum, expected.weight_sum)
        };
        pairs.into_iter().filter(|(_, _, actual, expected)| actual != expected).map(describe_pair).collect()
    }
}

impl AddAssign for NodeLedger {
    fn add_assign(&mut self, other: Self) {
        self.updates += other.updates;
        self.inserted_rows += other.inserted_rows;
        self.increments += other.increments;
    }
}
