use std::time::Duration;

use std::sync::atomic::{AtomicI32, Ordering};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample};
use xalog_client::operation;

use super::*;

struct Reserver(KeyReservations, Option<oneshot::Receiver<()>>);

impl Reserver {
    fn start(queues: &KeyQueues, priority: u64, written_ids: &[u64], read_ids: &[u64]) -> Self {
        let writes = written_ids.iter().map(|&id| KeyUse::new(id, false));
        let mut key_uses: KeyUses = writes.chain(read_ids.iter().map(|&id| KeyUse::new(id, true))).collect();
        key_uses.sort_unstable();
        let (reservations, completion) = queues.reserve_keys(key_uses, priority);
        Self(reservations, completion)
    }

    fn has_keys(&mut self) -> bool {
        self.1.take_if(|completion| completion.try_recv().is_ok());
        self.1.is_none()
    }
}

#[test]
fn waiting_transaction_holds_no_other_key() {
    let queues = KeyQueues::default();
    let mut holder = Reserver::start(&queues, 0, &[2], &[]);
    let mut waiter = Reserver::start(&queues, 1, &[1, 2], &[]);
    let mut bystander = Reserver::start(&queues, 2, &[1], &[]);
    assert!(holder.has_keys() && !waiter.has_keys() && bystander.has_keys());
    queues.release_keys(&mut holder.0);
    assert!(!waiter.has_keys());
    queues.release_keys(&mut bystander.0);
    assert!(waiter.has_keys());
}

#[test]
fn readers_share_a_key_and_queue_behind_an_older_writer() {
    let queues = KeyQueues::default();
    let mut readers = [0, 1].map(|priority| Reserver::start(&queues, priority, &[], &[1]));
    let mut writer = Reserver::start(&queues, 2, &[1], &[]);
    let mut late_readers = [3, 4].map(|priority| Reserver::start(&queues, priority, &[], &[1]));
    for reader in &mut readers {
        assert!(reader.has_keys() && !writer.has_keys());
        queues.release_keys(&mut reader.0);
    }
    assert!(writer.has_keys() && !late_readers.iter_mut().any(Reserver::has_keys));
    queues.release_keys(&mut writer.0);
    assert!(late_readers.iter_mut().all(Reserver::has_keys));
}

#[test]
fn writer_that_gives_up_admits_the_readers_behind_it() {
    let queues = KeyQueues::default();
    let _stalled_reader = Reserver::start(&queues, 0, &[], &[1]);
    let mut writer = Reserver::start(&queues, 1, &[1], &[]);
    let mut reader = Reserver::start(&queues, 2, &[], &[1]);
    assert!(!reader.has_keys());
    queues.release_keys(&mut writer.0);
    assert!(reader.has_keys());
}

#[test]
fn key_that_is_read_and_written_is_reserved_once_and_exclusively() {
    let operations = [operation::get("a"), operation::put("a", ""), operation::scan("a", "", 1)];
    let key_uses = KeyQueues::default().list_key_uses([(StoreKey([0; 8]), &operations[..])].into_iter());
    assert!(matches!(key_uses[..], [key_use] if !key_use.is_shared()));
}

/// Two keys change hands in turn, `step_count` times. Returns whether an older transaction got both.
fn alternate_holders(step_count: u64, step_time: Duration) -> bool {
    let queues = KeyQueues::default();
    let mut holders = [0, 1].map(|key_id| Reserver::start(&queues, 9, &[key_id], &[]));
    let mut waiter = Reserver::start(&queues, 1, &[0, 1], &[]);
    (0..step_count).any(|step| {
        std::thread::sleep(step_time);
        let holder = &mut holders[step as usize % 2];
        queues.release_keys(&mut holder.0);
        *holder = Reserver::start(&queues, 9, &[step % 2], &[]);
        waiter.has_keys()
    })
}

#[test]
fn transaction_gets_two_keys_that_are_never_free_together() {
    assert!(alternate_holders(2 * u64::from(MAX_YIELDING_WAIT_COUNT), Duration::ZERO));
    assert!(alternate_holders(6, MAX_YIELDING_TIME));
}

#[test]
fn reservations_exclude_each_other_and_cancelled_waits_leak_nothing() {
    let queues = KeyQueues::default();
    // The number of readers of each key, or -1 for a writer.
    let holder_counts: [AtomicI32; 6] = Default::default();
    let run_transactions = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        for priority in 0..3000 {
            let ids: Vec<u64> = sample(&mut random, 6, 3).iter().map(|index| index as u64).collect();
            let (written_ids, read_ids) = ids.split_at(random.random_range(0..=3));
            let Reserver(mut reservations, completion) =
                Reserver::start(&queues, priority, written_ids, read_ids);
            let mut conflict_count = 0;
            if completion
                .is_none_or(|completion| random.random_bool(0.8) && completion.blocking_recv().is_ok())
            {
                let increments =
                    written_ids.iter().map(|&id| (id, -1)).chain(read_ids.iter().map(|&id| (id, 1)));
                for (id, increment) in increments.clone() {
                    let count = holder_counts[id as usize].fetch_add(increment, Ordering::SeqCst);
                    conflict_count += i32::from(count < 0 || count * increment < 0);
                }
                increments
                    .for_each(|(id, step)| _ = holder_counts[id as usize].fetch_sub(step, Ordering::SeqCst));
            }
            queues.release_keys(&mut reservations);
            assert_eq!(conflict_count, 0);
        }
    };
    std::thread::scope(|scope| (0..12).for_each(|seed| drop(scope.spawn(move || run_transactions(seed)))));
    assert!(queues.shards.is_empty());
}
