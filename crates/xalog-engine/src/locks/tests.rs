use std::sync::atomic::AtomicI32;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const KEY_COUNT: u8 = 24;

/// Locks the keys `start..end`. A key lock has one key.
#[derive(Clone, Copy, Debug)]
struct Request {
    start: u8,
    end: u8,
    mode: LockMode,
    is_range: bool,
}

impl Request {
    fn generate(random: &mut StdRng, range_ratio: f64) -> Self {
        let (start, is_range) = (random.random_range(0..KEY_COUNT), random.random_bool(range_ratio));
        let end = KEY_COUNT.min(start + if is_range { random.random_range(1..5) } else { 1 });
        let mode = if is_range || random.random_bool(0.4) {
            LockMode::Shared
        } else if random.random_bool(0.4) {
            LockMode::Escrow
        } else {
            LockMode::Exclusive
        };
        Self { start, end, mode, is_range }
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.start < other.end
            && other.start < self.end
            && (self.mode != other.mode || self.mode == LockMode::Exclusive)
    }

    fn get_range(&self) -> KeyRange {
        KeyRange::from_user_keys(&[self.start], &[self.end])
    }

    fn acquire_lock(
        &self,
        locks: &LockTable,
        owner: &BranchId,
        held: &[Self],
        may_wait: bool,
    ) -> Acquisition {
        if !self.is_range {
            return locks.acquire_key(
                &self.get_range().start,
                owner,
                self.mode,
                if may_wait { WaitLimit::UNLIMITED } else { WaitLimit::NO_WAIT },
            );
        }
        let has_key_lock =
            |key: &Key| held.iter().any(|lock| !lock.is_range && lock.get_range().start == *key);
        locks
            .try_acquire_range(&self.get_range(), owner, has_key_lock)
            .map_or(Acquisition::Refused(owner.clone()), Acquisition::Granted)
    }

    fn release_lock(&self, locks: &LockTable, owner: &BranchId, release_sequence: ReleaseSequence) {
        if self.is_range {
            locks.release_ranges(&[self.get_range()], owner, release_sequence);
        } else {
            locks.release_key(&self.get_range().start, owner, release_sequence);
        }
    }
}

fn count_key_locks(locks: &LockTable) -> usize {
    locks.lock_each_bucket().map(|bucket| bucket.locks.list_locks().count()).sum()
}

/// Two buckets overflow all the time, and make the order lapse after a few insertions. Partitions
/// are split and merged under the locks.
#[test]
fn grants_and_release_sequences_match_a_list_of_locks() {
    let (locks, mut random) = (LockTable::with_bucket_count(2), StdRng::seed_from_u64(1));
    let mut held: [Vec<Request>; 6] = Default::default();
    let mut released: Vec<(Request, ReleaseSequence)> = Vec::new();
    let (mut sweep_count, mut refusal_count) = (0, 0);
    for step in 1..100_000 {
        let index = random.random_range(0..held.len());
        let owner = BranchId::from_read_number(index as u64);
        let request = Request::generate(&mut random, if step / 1000 % 2 == 0 { 0.001 } else { 0.3 });
        if step % 50 == 0 {
            locks.ranges.split_at(&request.get_range().start);
        }
        // A scan first makes its branch's escrow locks in the range exclusive.
        if request.is_range
            && held[index].iter().any(|lock| lock.mode == LockMode::Escrow && lock.conflicts_with(&request))
        {
            continue;
        }
        sweep_count += usize::from(request.is_range && !locks.ranges.has_order());
        let has_conflict = held.iter().enumerate().any(|(other_index, other_locks)| {
            other_index != index && other_locks.iter().any(|other| other.conflicts_with(&request))
        });
        if let Acquisition::Granted(release_sequence) =
            request.acquire_lock(&locks, &owner, &held[index], false)
        {
            assert!(!has_conflict, "step {step}: {request:?} was granted");
            let mut decisions =
                released.iter().rev().take(50).filter(|(lock, _)| lock.conflicts_with(&request));
            assert!(
                decisions.all(|(_, sequence)| *sequence <= release_sequence),
                "step {step}: release sequence {release_sequence} is too low"
            );
            held[index].push(request);
            if random.random_bool(0.8) {
                continue;
            }
        } else {
            assert!(has_conflict, "step {step}: {request:?} was refused");
            refusal_count += 1;
        }
        released.extend(held[index].iter().map(|lock| (*lock, step)));
        held[index].drain(..).chain([request]).for_each(|lock| lock.release_lock(&locks, &owner, step));
    }
    assert!(sweep_count > 50 && refusal_count > 10_000, "{sweep_count} sweeps, {refusal_count} refusals");
}

#[test]
fn range_lock_blocks_and_then_wakes_a_writer_after_the_order_has_lapsed() {
    let locks = LockTable::with_bucket_count(2);
    let [scanner, writer] = [1, 2].map(BranchId::from_read_number);
    let (range, other_key) = (KeyRange::from_user_keys(b"a", b"c"), crate::format::keys::to_row_key(b"z"));
    locks.try_acquire_range(&range, &scanner, |_| false).unwrap();
    for _ in 0..100 {
        locks.acquire_key(&other_key, &writer, LockMode::Exclusive, WaitLimit::NO_WAIT);
        locks.release_key(&other_key, &writer, 0);
    }
    assert!(!locks.ranges.has_order());
    let Acquisition::Queued(mut grant, _) =
        locks.acquire_key(&range.start, &writer, LockMode::Exclusive, WaitLimit::UNLIMITED)
    else {
        panic!("the writer does not wait")
    };
    locks.release_ranges(&[range], &scanner, 7);
    assert_eq!(grant.try_recv(), Ok(7));
}

/// Each thread holds one lock at a time, so a wait that never ends is a lost wake-up.
#[test]
fn concurrent_requests_exclude_each_other_and_every_waiter_is_woken() {
    let locks = LockTable::with_bucket_count(4);
    // The number of shared holders of each key, or the negated number of its writers.
    let holder_counts: [AtomicI32; KEY_COUNT as usize] = Default::default();
    let run_requests = |seed: u64| {
        let (owner, mut random) = (BranchId::from_read_number(seed), StdRng::seed_from_u64(seed));
        for step in 0..40_000 {
            let request = Request::generate(&mut random, if step / 1000 % 2 == 0 { 0.002 } else { 0.3 });
            if step % 200 == 0 {
                locks.ranges.split_at(&request.get_range().start);
            }
            match request.acquire_lock(&locks, &owner, &[], true) {
                Acquisition::Refused(_) => continue,
                Acquisition::Queued(grant, _) => drop(grant.blocking_recv().unwrap()),
                Acquisition::Granted(_) => {}
            }
            let counts = &holder_counts[request.start.into()..request.end.into()];
            let increment = if request.mode.is_write() { -1 } else { 1 };
            let previous_counts = counts.iter().map(|count| count.fetch_add(increment, Ordering::SeqCst));
            let conflict_count = previous_counts
                .filter(|&count| count * increment < 0 || (count < 0 && request.mode == LockMode::Exclusive))
                .count();
            counts.iter().for_each(|count| _ = count.fetch_sub(increment, Ordering::SeqCst));
            request.release_lock(&locks, &owner, 0);
            assert_eq!(conflict_count, 0, "{request:?}");
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || run_requests(seed)))));
    assert_eq!(count_key_locks(&locks), 0);
}

#[test]
fn writer_is_granted_when_the_last_of_200_000_readers_releases() {
    let (locks, key) = (LockTable::default(), Key::from(&b"tariff"[..]));
    let readers: Vec<_> = (1..=200_000).map(BranchId::from_read_number).collect();
    for reader in &readers {
        assert!(matches!(
            locks.acquire_key(&key, reader, LockMode::Shared, WaitLimit::NO_WAIT),
            Acquisition::Granted(_)
        ));
    }
    let writer = BranchId::from_read_number(0);
    let Acquisition::Queued(mut grant, _) =
        locks.acquire_key(&key, &writer, LockMode::Exclusive, WaitLimit::UNLIMITED)
    else {
        panic!("the writer does not wait")
    };
    for (reader, sequence) in readers.iter().rev().zip(1..) {
        assert!(grant.try_recv().is_err());
        locks.release_key(&key, reader, sequence);
    }
    assert_eq!(grant.try_recv(), Ok(200_000));
}

/// A comparison of each request with every held field would take minutes.
#[test]
fn holders_of_many_distinct_fields_share_a_key() {
    let (locks, key) = (LockTable::default(), Key::from(&b"sailing"[..]));
    let is_granted = |index: u32, fields: &[Field]| {
        let owner = BranchId::from_parts(1, &index.to_be_bytes(), &[]);
        let acquisition = locks.acquire_fields(&key, &owner, LockMode::Escrow, fields, WaitLimit::NO_WAIT);
        matches!(acquisition, Acquisition::Granted(_))
    };
    assert!((8..200_000).all(|offset| is_granted(offset, &[Field::for_add(0), Field::for_read(offset, 1)])));
    assert!(!is_granted(0, &[Field::for_add(199_999)]));
    assert!(!is_granted(1, &[Field::for_read(7, 1)]));
}

#[test]
fn reader_is_named_as_a_blocker_only_where_a_writer_is_involved() {
    let (locks, key) = (LockTable::default(), Key::from(&b"slot"[..]));
    let [writer, reader, refused] = [b"w", b"r", b"x"].map(|name| BranchId::from_parts(1, name, &[]));
    let is_blocker = |expected: Option<&BranchId>, mode| {
        locks.find_blocker(&key, &refused, mode, &[]).as_ref() == expected
    };
    locks.acquire_key(&key, &writer, LockMode::Exclusive, WaitLimit::NO_WAIT);
    locks.acquire_key(&key, &reader, LockMode::Shared, WaitLimit::UNLIMITED);
    assert!(is_blocker(Some(&writer), LockMode::Shared));

    // The writer finishes between a request's timeout and the search for its blocker.
    locks.release_key(&key, &writer, 0);
    assert!(is_blocker(None, LockMode::Shared));
    assert!(is_blocker(Some(&reader), LockMode::Exclusive));

    locks.acquire_key(&key, &writer, LockMode::Exclusive, WaitLimit::UNLIMITED);
    assert!(is_blocker(Some(&reader), LockMode::Shared));
}
