//! Chooses the nodes and rows of each booking.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, Zipf};
use smallvec::SmallVec;

use super::{BranchPlan, SEQUENCE_BITS, Step, Workload, mix_bits};

/// A key is hot when it gets at least this share of its node's key choices.
const HOT_KEY_SHARE: f64 = 0.001;
/// Inserted rows that are remembered for deletion, for each node. Further ones are never deleted.
const MAX_DELETABLE_ROW_COUNT: usize = 1 << 16;
const SAMPLING_ROUND_COUNT: usize = 8;

pub struct Booking {
    /// In ascending node order.
    pub branches: SmallVec<[BranchPlan; 4]>,
    /// The booking is rolled back after its prepare.
    pub is_rollback: bool,
    /// Counters do not count, because increments share them.
    pub touches_hot_key: bool,
}

/// Draws ranks from 0, the most popular, to `count - 1`.
struct RankSampler {
    count: u64,
    zipf: Option<Zipf<f64>>,
}

impl RankSampler {
    fn new(count: u64, theta: f64) -> Self {
        Self {
            count,
            zipf: (theta > 0.0).then(|| Zipf::new(count as f64, theta).expect("the workload is valid")),
        }
    }

    fn sample_rank(&self, random: &mut SmallRng) -> u64 {
        match &self.zipf {
            Some(zipf) => (zipf.sample(random) as u64).clamp(1, self.count) - 1,
            None => random.random_range(0..self.count),
        }
    }

    /// Ascending. `sample_count` is at most `self.count`.
    fn sample_distinct_ranks(&self, random: &mut SmallRng, sample_count: usize) -> SmallVec<[u64; 8]> {
        let mut ranks = SmallVec::<[u64; 8]>::new();
        for _ in 0..SAMPLING_ROUND_COUNT {
            ranks.resize_with(sample_count, || self.sample_rank(random));
            ranks.sort_unstable();
            ranks.dedup();
            if ranks.len() == sample_count {
                return ranks;
            }
        }
        // Rejection is unbounded when nearly every rank is needed; take the most popular unused ones.
        let unused_ranks = (0..).filter(|rank| ranks.binary_search(rank).is_err());
        let additions: Vec<u64> = unused_ranks.take(sample_count - ranks.len()).collect();
        ranks.extend(additions);
        ranks.sort_unstable();
        ranks
    }
}

/// Scatters the popular ranks over the key space, differently on each node.
struct RankPermutation {
    seed: u64,
    row_count: u64,
    /// Coprime with `row_count`, so multiplying by it permutes the rows.
    multiplier: u64,
}

impl RankPermutation {
    fn new(seed: u64, row_count: u64) -> Self {
        let golden_section = (row_count as f64 * 0.618) as u64;
        let multiplier = (golden_section..).find(|candidate| compute_gcd(*candidate, row_count) == 1);
        Self { seed, row_count, multiplier: multiplier.expect("row_count + 1 is coprime with row_count") }
    }

    fn get_row(&self, node_index: usize, rank: u64) -> u64 {
        let offset = mix_bits(self.seed ^ mix_bits(node_index as u64));
        let position = u128::from(rank) * u128::from(self.multiplier) + u128::from(offset);
        (position % u128::from(self.row_count)) as u64
    }
}

/// The ID of the node's most popular counter. `None` if the workload has no counters.
pub fn find_hottest_counter(workload: &Workload, node_index: usize) -> Option<u64> {
    let counter_count = workload.counters.count_per_node;
    (counter_count > 0).then(|| RankPermutation::new(workload.seed, counter_count).get_row(node_index, 0))
}

pub struct BookingGenerator {
    workload: Workload,
    random: SmallRng,
    node_sampler: RankSampler,
    key_sampler: RankSampler,
    key_permutation: RankPermutation,
    counter_sampler: RankSampler,
    counter_permutation: RankPermutation,
    hot_key_count: u64,
    next_insert_id: u64,
    /// Committed inserts that no running booking deletes, for each node.
    deletable_ids: Vec<VecDeque<u64>>,
}

impl BookingGenerator {
    /// Generators with different `stream_number`s share hot keys but never insert the same key.
    pub fn new(workload: &Workload, stream_number: u64) -> Self {
        let (row_count, counter_count) = (workload.keys_per_node, workload.counters.count_per_node.max(1));
        Self {
            workload: workload.clone(),
            random: SmallRng::seed_from_u64(mix_bits(workload.seed) ^ stream_number),
            node_sampler: RankSampler::new(workload.node_count as u64, workload.node_zipf_theta),
            key_sampler: RankSampler::new(row_count, workload.key_zipf_theta),
            key_permutation: RankPermutation::new(workload.seed, row_count),
            counter_sampler: RankSampler::new(counter_count, workload.counters.zipf_theta),
            counter_permutation: RankPermutation::new(workload.seed, counter_count),
            hot_key_count: count_hot_keys(row_count, workload.key_zipf_theta),
            next_insert_id: stream_number << SEQUENCE_BITS,
            deletable_ids: vec![VecDeque::new(); workload.node_count],
        }
    }

    pub fn generate_booking(&mut self) -> Booking {
        let bounds = self.workload.nodes_per_booking;
        let branch_count = self.random.random_range(bounds.min..=bounds.max);
        let mut booking = Booking {
            branches: SmallVec::new(),
            is_rollback: self.random.random_bool(self.workload.rollback_ratio),
            touches_hot_key: false,
        };
        for node_index in self.node_sampler.sample_distinct_ranks(&mut self.random, branch_count) {
            let branch = self.generate_branch(node_index as usize, &mut booking.touches_hot_key);
            booking.branches.push(branch);
        }
        booking
    }

    /// Makes a committed booking's inserts, or another booking's deletes, available for deletion.
    pub fn finish_booking(&mut self, booking: &Booking, is_committed: bool) {
        if self.workload.branch.deletes == 0 {
            return;
        }
        for branch in &booking.branches {
            let ids = &mut self.deletable_ids[branch.node_index];
            for step in &branch.steps {
                match *step {
                    Step::Insert(id) if is_committed && ids.len() < MAX_DELETABLE_ROW_COUNT => {
                        ids.push_back(id)
                    }
                    Step::Delete(id) if !is_committed => ids.push_front(id),
                    _ => {}
                }
            }
        }
    }

    fn generate_branch(&mut self, node_index: usize, touches_hot_key: &mut bool) -> BranchPlan {
        let mix = self.workload.branch;
        let is_read_only = self.random.random_bool(self.workload.read_only_branch_ratio);
        let mut branch = BranchPlan { node_index, steps: SmallVec::new(), updates_hottest_key: false };
        // A read-only branch reads the rows that a writing one would update, and is never empty.
        let row_count =
            (mix.reads + mix.updates).max(usize::from(is_read_only && mix.scans + mix.committed_reads == 0));
        let mut update_count = if is_read_only { 0 } else { mix.updates };
        for (index, rank) in
            self.key_sampler.sample_distinct_ranks(&mut self.random, row_count).into_iter().enumerate()
        {
            // Selection sampling: each subset of the rows is equally likely to be the updated one.
            let is_update = self.random.random_range(0..row_count - index) < update_count;
            update_count -= usize::from(is_update);
            *touches_hot_key |= rank < self.hot_key_count;
            branch.updates_hottest_key |= is_update && rank == 0;
            let row = self.key_permutation.get_row(node_index, rank);
            branch.steps.push(if is_update { Step::Update(row) } else { Step::Read(row) });
        }
        for index in 0..mix.scans + mix.committed_reads {
            let rank = self.key_sampler.sample_rank(&mut self.random);
            *touches_hot_key |= rank < self.hot_key_count;
            let row = self.key_permutation.get_row(node_index, rank);
            branch.steps.push(if index < mix.scans { Step::Scan(row) } else { Step::CommittedRead(row) });
        }
        // Key order avoids most deadlocks within a node.
        branch.steps.sort_unstable_by_key(Step::get_id);
        if !is_read_only {
            let increment_count = self.workload.counters.increments;
            for rank in self.counter_sampler.sample_distinct_ranks(&mut self.random, increment_count) {
                branch.steps.push(Step::Increment(self.counter_permutation.get_row(node_index, rank)));
            }
            let deletable_ids = &mut self.deletable_ids[node_index];
            branch
                .steps
                .extend(deletable_ids.drain(..mix.deletes.min(deletable_ids.len())).map(Step::Delete));
            branch.steps.extend((self.next_insert_id..).take(mix.inserts).map(Step::Insert));
            self.next_insert_id += mix.inserts as u64;
        }
        branch
    }
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}

/// The shares of a node's key choices that its most popular keys get, in descending order.
pub fn list_key_shares(row_count: u64, theta: f64) -> impl Iterator<Item = f64> {
    const EXACT_TERM_COUNT: u64 = 1000;
    let get_weight = move |rank: u64| (rank as f64).powf(-theta);
    let exact_ranks = 1..=row_count.min(EXACT_TERM_COUNT);
    // The remaining terms of the normalizing sum are approximated by their integral.
    let (lower, upper) = (*exact_ranks.end() as f64 + 0.5, row_count as f64 + 0.5);
    let exponent = 1.0 - theta;
    let tail = if exponent == 0.0 {
        (upper / lower).ln()
    } else {
        (upper.powf(exponent) - lower.powf(exponent)) / exponent
    };
    let total_weight = exact_ranks.clone().map(get_weight).sum::<f64>() + tail;
    exact_ranks.map(move |rank| get_weight(rank) / total_weight)
}

fn count_hot_keys(row_count: u64, theta: f64) -> u64 {
    list_key_shares(row_count, theta).take_while(|share| *share >= HOT_KEY_SHARE).count() as u64
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;

    fn parse_fleet() -> Workload {
        include_str!("../../../../workloads/fleet.toml").parse().unwrap()
    }

    #[test]
    fn fleet_bookings_follow_the_workload() {
        let mut generator = BookingGenerator::new(&parse_fleet(), 1);
        let (mut rollback_count, mut branch_count) = (0, 0);
        let mut update_counts = HashMap::<u64, u32>::new();
        for _ in 0..200_000 {
            let booking = generator.generate_booking();
            assert!((2..=4).contains(&booking.branches.len()));
            assert!(booking.branches.is_sorted_by(|left, right| left.node_index < right.node_index));
            rollback_count += u32::from(booking.is_rollback);
            for branch in booking.branches.iter().filter(|branch| branch.node_index == 0) {
                let [Step::Update(first), Step::Update(second), Step::Insert(_)] = branch.steps[..] else {
                    panic!("{:?}", branch.steps)
                };
                assert!(first < second);
                branch_count += 1;
                [first, second].into_iter().for_each(|row| *update_counts.entry(row).or_default() += 1);
            }
        }
        assert!((1800..2200).contains(&rollback_count), "{rollback_count}");
        assert!((14_500..15_500).contains(&branch_count), "{branch_count}");
        // At theta 0.7 the first of 250,000 ranks gets 0.735% of about 30,000 choices.
        let (hottest_row, count) = update_counts.into_iter().max_by_key(|(_, count)| *count).unwrap();
        assert_eq!(hottest_row, generator.key_permutation.get_row(0, 0));
        assert!((170..270).contains(&count), "{count}");
        assert_eq!(generator.hot_key_count, 17);
    }

    #[test]
    fn counter_bookings_add_a_committed_read_and_a_skewed_increment() {
        let workload = include_str!("../../../../workloads/fleet-counters.toml").parse().unwrap();
        let mut generator = BookingGenerator::new(&workload, 1);
        let mut hottest_counter_count = 0;
        for node_index in (0..40).cycle().take(10_000) {
            let steps = generator.generate_branch(node_index, &mut false).steps;
            let [ref reads @ .., Step::Increment(id), Step::Insert(_)] = steps[..] else {
                panic!("{steps:?}")
            };
            let committed_reads = reads.iter().filter(|step| matches!(step, Step::CommittedRead(_)));
            assert_eq!((reads.len(), committed_reads.count()), (3, 1));
            hottest_counter_count += u32::from(Some(id) == find_hottest_counter(&workload, node_index));
        }
        // At theta 1.2 the first of 1,000 ranks gets 23% of the choices.
        assert!((2100..2500).contains(&hottest_counter_count), "{hottest_counter_count}");
    }

    #[test]
    fn branch_may_need_every_row_and_node() {
        let mut workload = parse_fleet();
        (workload.node_count, workload.nodes_per_booking.min) = (4, 4);
        (workload.keys_per_node, workload.key_zipf_theta) = (100, 2.0);
        (workload.branch.reads, workload.branch.updates, workload.branch.inserts) = (30, 70, 0);
        let booking = BookingGenerator::new(&workload, 1).generate_booking();
        assert_eq!(booking.branches.len(), 4);
        for branch in &booking.branches {
            assert!(branch.steps.iter().map(Step::get_id).eq(0..100));
            assert_eq!(branch.steps.iter().filter(|step| matches!(step, Step::Update(_))).count(), 70);
        }
    }

    #[test]
    fn only_committed_inserts_are_deleted_and_each_only_once() {
        let mut workload = parse_fleet();
        (workload.branch.deletes, workload.rollback_ratio, workload.read_only_branch_ratio) = (1, 0.3, 0.2);
        let mut generator = BookingGenerator::new(&workload, 1);
        let (mut rows, mut delete_count) = (HashSet::new(), 0);
        for _ in 0..5000 {
            let booking = generator.generate_booking();
            for branch in booking.branches.iter().filter(|_| !booking.is_rollback) {
                for step in &branch.steps {
                    match *step {
                        Step::Insert(id) => assert!(rows.insert((branch.node_index, id))),
                        Step::Delete(id) => {
                            assert!(rows.remove(&(branch.node_index, id)));
                            delete_count += 1;
                        }
                        _ => {}
                    }
                }
            }
            generator.finish_booking(&booking, !booking.is_rollback);
        }
        assert!(delete_count > 7000 && rows.len() == 40, "{delete_count} deletes left {} rows", rows.len());
    }
}
