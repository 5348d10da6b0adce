//! The shared range locks: a treap ordered by start, in which each node knows its subtree's highest end.

use std::cmp::Ordering;

use xalog_index::Key;

use crate::format::{branch_id::BranchId, keys::KeyRange};

type Tree = Option<Box<RangeTreeNode>>;

struct RangeTreeNode {
    range: KeyRange,
    owner: BranchId,
    priority: u32,
    max_end: Key,
    left: Tree,
    right: Tree,
}

impl RangeTreeNode {
    fn compare_with(&self, range: &KeyRange, owner: &BranchId) -> Ordering {
        (&self.range, &self.owner).cmp(&(range, owner))
    }

    fn update_max_end(&mut self) {
        let child_ends = [&self.left, &self.right].into_iter().flatten().map(|child| &child.max_end);
        self.max_end = child_ends.fold(&self.range.end, Ord::max).clone();
    }
}

/// Returns the nodes that `compare` finds less and those that it finds greater. Drops an equal one.
fn split_tree(tree: Tree, compare: &mut impl FnMut(&RangeTreeNode) -> Ordering) -> (Tree, Tree) {
    let Some(mut node) = tree else { return (None, None) };
    match compare(&node) {
        Ordering::Equal => (node.left, node.right),
        Ordering::Less => {
            let after;
            (node.right, after) = split_tree(node.right.take(), compare);
            node.update_max_end();
            (Some(node), after)
        }
        Ordering::Greater => {
            let before;
            (before, node.left) = split_tree(node.left.take(), compare);
            node.update_max_end();
            (before, Some(node))
        }
    }
}

/// Every node of `before` precedes every node of `after`.
fn join_trees(before: Tree, after: Tree) -> Tree {
    let mut root = match (before, after) {
        (None, tree) | (tree, None) => return tree,
        (Some(mut before), Some(after)) if before.priority > after.priority => {
            before.right = join_trees(before.right.take(), Some(after));
            before
        }
        (before, Some(mut after)) => {
            after.left = join_trees(before, after.left.take());
            after
        }
    };
    root.update_max_end();
    Some(root)
}

fn find_in_tree<'a>(
    tree: &'a Tree,
    key: &[u8],
    predicate: &impl Fn(&BranchId) -> bool,
) -> Option<&'a RangeTreeNode> {
    let node = tree.as_ref().filter(|node| key < &node.max_end[..])?;
    if node.range.contains(key) && predicate(&node.owner) {
        return Some(node);
    }
    find_in_tree(&node.left, key, predicate)
        .or_else(|| (&node.range.start[..] <= key).then(|| find_in_tree(&node.right, key, predicate))?)
}

#[derive(Default)]
pub struct RangeLocks {
    root: Tree,
    insertion_count: u64,
}

impl RangeLocks {
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn insert(&mut self, range: &KeyRange, owner: &BranchId) {
        self.insertion_count = self.insertion_count.wrapping_add(1);
        let priority =
            crc32c::crc32c(&self.insertion_count.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
        let node = RangeTreeNode {
            range: range.clone(),
            owner: owner.clone(),
            priority,
            max_end: range.end.clone(),
            left: None,
            right: None,
        };
        let (before, after) = split_tree(self.root.take(), &mut |node| node.compare_with(range, owner));
        self.root = join_trees(join_trees(before, Some(Box::new(node))), after);
    }

    /// Returns whether the lock was present.
    pub fn remove(&mut self, range: &KeyRange, owner: &BranchId) -> bool {
        let mut last_ordering = None;
        let (before, after) =
            split_tree(self.root.take(), &mut |node| *last_ordering.insert(node.compare_with(range, owner)));
        self.root = join_trees(before, after);
        last_ordering == Some(Ordering::Equal)
    }

    /// Returns the locks that start at or after `key`, and moves the others that contain it to `crossing`.
    pub fn split_off(&mut self, key: &Key, crossing: &mut Self) -> Self {
        let (before, after) =
            split_tree(self.root.take(), &mut |node| node.range.start.cmp(key).then(Ordering::Greater));
        self.root = before;
        while let Some(node) = find_in_tree(&self.root, key, &|_| true) {
            let (range, owner) = (node.range.clone(), node.owner.clone());
            self.remove(&range, &owner);
            crossing.insert(&range, &owner);
        }
        Self { root: after, insertion_count: !self.insertion_count }
    }

    /// Every lock of `other` starts after every lock of `self`.
    pub fn append(&mut self, other: Self) {
        self.root = join_trees(self.root.take(), other.root);
    }

    /// Returns an owner that satisfies `predicate` and has a range that contains `key`.
    pub fn find_owner(&self, key: &[u8], predicate: impl Fn(&BranchId) -> bool) -> Option<&BranchId> {
        find_in_tree(&self.root, key, &predicate).map(|node| &node.owner)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn owners_match_a_linear_search() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut locks, mut expected) = (RangeLocks::default(), BTreeSet::new());
        for _ in 0..3000 {
            let start = random.random_range(0..40u8);
            let range = KeyRange::from_user_keys(&[start], &[start + random.random_range(1..4)]);
            let owner = BranchId::from_read_number(random.random_range(0..3));
            if random.random_bool(0.3) {
                locks.insert(&range, &owner);
                expected.insert((range, owner.clone()));
            } else {
                assert_eq!(locks.remove(&range, &owner), expected.remove(&(range, owner.clone())));
            }
            let key = crate::format::keys::to_row_key(&[random.random_range(0..44)]);
            assert_eq!(
                locks.find_owner(&key, |candidate| *candidate == owner).is_some(),
                expected.iter().any(|(range, candidate)| range.contains(&key) && *candidate == owner)
            );
        }
    }
}
