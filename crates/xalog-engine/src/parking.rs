//! Trial: a refused request waits for its key on the node, holding nothing, and is woken by a release.

use std::{collections::BTreeMap, hash::BuildHasher, sync::LazyLock};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

type Queue = Mutex<BTreeMap<Instant, oneshot::Sender<()>>>;

fn get_queue(key: &[u8]) -> &'static Queue {
    static QUEUES: LazyLock<Vec<Queue>> = LazyLock::new(|| (0..65536).map(|_| Queue::default()).collect());
    &QUEUES[foldhash::fast::FixedState::default().hash_one(key) as usize % 65536]
}

pub fn park_request(key: &[u8], deadline: Instant) -> (oneshot::Receiver<()>, usize) {
    let (sender, receiver) = oneshot::channel();
    let mut queue = get_queue(key).lock();
    queue.retain(|_, sender| !sender.is_closed());
    queue.insert(deadline, sender);
    (receiver, queue.range(..deadline).count())
}

pub fn wake_requests(key: &[u8], mut count: usize) {
    while count > 0
        && let Some((_, sender)) = get_queue(key).lock().pop_first()
    {
        count -= usize::from(sender.send(()).is_ok());
    }
}
