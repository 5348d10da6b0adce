//! A consumer that reads from one random member after another, while the leaders take snapshots. Its rows must equal
//! each snapshot when it passes that position.

use std::{cell::RefCell, collections::VecDeque, convert::Infallible, time::Duration};

use anyhow::{Result, bail};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use xalog_engine::FeedPosition;
use xalog_history::{ChangeDecoder, StreamError};
use xalog_log::{HistoryError, HistoryRetention};
use xalog_proto::CommittedBranch;

use super::cluster::Group;
use crate::{World, feed_consumer::RowCopy, workload::choose_one};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many refusals in a row, probably no member has the position.
const MAX_EXPIRY_COUNT: usize = 20;

impl World {
    /// The error is a violation.
    pub fn run_feed_schedules(&mut self) -> Result<()> {
        self.prepare_for_snapshots();
        let max_bytes = choose_one(&mut self.random, &[1, 8, 1 << 20, 1 << 20]) * self.options.segment_size;
        self.options.history_retention = HistoryRetention { max_age: Duration::MAX, max_bytes };
        self.run_group_schedules()
    }
}

#[derive(Default)]
struct Consumer {
    /// Of the last page. `None` until a snapshot is loaded.
    position: Option<FeedPosition>,
    /// As of the last snapshot that was compared.
    copy: Option<RowCopy>,
    commits: VecDeque<CommittedBranch>,
    snapshots: VecDeque<RowCopy>,
}

impl Consumer {
    /// Returns the number of snapshots that the feed has passed.
    fn compare_snapshots(&mut self) -> Result<u64> {
        let (Some(position), Some(copy)) = (&self.position, &mut self.copy) else { return Ok(0) };
        let mut count = 0;
        while let Some(snapshot) =
            self.snapshots.pop_front_if(|next| next.position.history.sequence <= position.history.sequence)
        {
            let is_included = |commit: &mut CommittedBranch| {
                commit
                    .position
                    .parse()
                    .is_ok_and(|own: FeedPosition| own.history.sequence <= snapshot.position.history.sequence)
            };
            while let Some(commit) = self.commits.pop_front_if(is_included) {
                copy.apply_commit(commit)?;
            }
            copy.check_rows(&snapshot)?;
            count += 1;
        }
        Ok(count)
    }
}

async fn take_snapshots(group: &RefCell<Group>, consumer: &RefCell<Consumer>) -> Infallible {
    loop {
        sleep(Duration::from_millis(150)).await;
        let engine = group.borrow().find_leader().and_then(|(_, leader)| leader.member.get_leading_engine());
        if let Some(engine) = engine
            && let Ok(Some(snapshot)) = timeout(CALL_TIMEOUT, RowCopy::load_snapshot(&engine)).await
        {
            let consumer = &mut *consumer.borrow_mut();
            consumer.position.get_or_insert_with(|| snapshot.position.clone());
            consumer.copy.get_or_insert_with(|| snapshot.clone());
            consumer.snapshots.push_back(snapshot);
        }
    }
}

async fn read_pages(
    group: &RefCell<Group>,
    consumer: &RefCell<Consumer>,
    random: &mut SmallRng,
) -> Result<Infallible> {
    let (mut expiry_count, permits) = (0, Semaphore::new(1));
    let add_count = |name, count| group.borrow_mut().coverage.add_count("feed", name, count);
    loop {
        sleep(Duration::from_millis(choose_one(random, &[1, 1, 1, 1, 1, 10, 10, 100, 1_500]))).await;
        let chosen = (group.borrow().machines.iter().filter_map(|machine| machine.process.as_ref()))
            .choose(random)
            .map(|process| (process.host.environment.clone(), process.member.clone()));
        let (Some((environment, member)), position @ Some(_)) = (chosen, consumer.borrow().position.clone())
        else {
            continue;
        };
        let read_from_member = async {
            let mut stream =
                ChangeDecoder::open_stream(environment, member.clone(), position.clone(), Vec::new()).await?;
            for _ in 0..random.random_range(1..20) {
                let page;
                (page, stream) = stream.read_page(&permits).await?;
                let name =
                    if member.get_leading_engine().is_some() { "from a leader" } else { "from a follower" };
                let commits = page.output.commits.decode_commits().expect("a page is valid");
                add_count(name, commits.len() as u64);
                let consumer = &mut *consumer.borrow_mut();
                consumer.position = Some(page.format_feed_position().parse().expect("a page has a position"));
                consumer.commits.extend(commits);
            }
            Ok(())
        };
        let result = timeout(CALL_TIMEOUT, read_from_member).await;
        add_count("equals a snapshot", consumer.borrow_mut().compare_snapshots()?);
        if consumer.borrow().position != position {
            add_count("another member has the position", u64::from(std::mem::take(&mut expiry_count) > 0));
        }
        match result {
            Ok(Err(error @ StreamError::Diverged { .. })) => {
                bail!("the feed has published a lost record: {error}")
            }
            Ok(Err(StreamError::History(HistoryError::Expired(_)))) => expiry_count += 1,
            _ => {}
        }
        if expiry_count > MAX_EXPIRY_COUNT {
            add_count("starts again from a snapshot", 1);
            (expiry_count, *consumer.borrow_mut()) = Default::default();
        }
    }
}

/// Returns only with a violation.
pub(super) async fn consume_change_feed(group: &RefCell<Group>) -> Result<Infallible> {
    let (consumer, mut random) = (RefCell::default(), SmallRng::from_rng(&mut group.borrow_mut().random));
    tokio::select! {
        biased;
        never = take_snapshots(group, &consumer) => Ok(never),
        result = read_pages(group, &consumer, &mut random) => result,
    }
}
