//! One process's bookings. Each is a list of rounds, and a round goes to all of its stores at once.

use std::{
    net::{Ipv4Addr, TcpListener},
    num::NonZeroU64,
    os::fd::OwnedFd,
    path::PathBuf,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::{
    member::{LogFile, serve_connections},
    network::{Kind, Message, Receiver, Sender, connect_socket},
};

const MIN_STORE_COUNT: usize = 2;
const MAX_STORE_COUNT: usize = 4;
const WARM_UP: Duration = Duration::from_secs(1);
/// From the end of the measurement until the last booking must have finished.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Options {
    /// Each store's leader. With LEADER+INDEX=FOLLOWER, that follower confirms to the client itself,
    /// which is a majority only in a group of three
    #[arg(long, value_delimiter = ',', required = true)]
    stores: Vec<String>,
    #[arg(long)]
    client_index: u32,
    /// Bookings a second, evenly spaced, with latency from the intended start; 0 is a closed loop
    #[arg(long)]
    rate: f64,
    /// The most bookings that run at once
    #[arg(long)]
    concurrency: u32,
    /// The start of the measurement, in Unix seconds
    #[arg(long)]
    start_time: u64,
    #[arg(long)]
    duration_seconds: u64,
    /// A booking first reads from its stores
    #[arg(long)]
    reads: bool,
    /// Commits in two phases, with the decision log in this directory
    #[arg(long)]
    decision_directory: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct Store {
    connection_index: usize,
    confirmer_index: u8,
}

#[derive(Clone, Copy)]
enum Round {
    OnStores(Kind),
    OnDecisionLog(Store),
}

#[derive(Default)]
struct Booking {
    /// Like every time here, since the Unix epoch.
    start_time: Duration,
    stores: Vec<Store>,
    round_index: usize,
    pending_reply_count: usize,
}

struct Client {
    client_index: u32,
    receiver: Receiver,
    sender: Sender,
}

impl Client {
    /// Returns once the member knows this client, because a follower may have to answer it at once.
    fn connect_member(&mut self, address: &str) -> Result<usize> {
        let index = self.receiver.add_connection(connect_socket(address)?, &mut self.sender)?;
        let hello = Message {
            kind: Kind::Hello,
            confirmer_index: 0,
            client_index: self.client_index,
            booking_index: 0,
        };
        self.sender.queue_message(index, hello);
        self.sender.flush_messages();
        let mut replies = Vec::new();
        self.receiver.receive_messages(&mut replies)?;
        ensure!(!replies.is_empty(), "{address} has closed the connection");
        Ok(index)
    }

    fn connect_store(&mut self, text: &str) -> Result<Store> {
        let (leader, confirmer) = text.split_once('+').unwrap_or((text, ""));
        let mut store = Store { connection_index: self.connect_member(leader)?, confirmer_index: 0 };
        if let Some((index, follower)) = confirmer.split_once('=') {
            store.confirmer_index = index.parse()?;
            self.connect_member(follower)?;
        }
        Ok(store)
    }

    fn list_rounds(&mut self, options: &Options) -> Result<Vec<Round>> {
        let mut rounds = Vec::from_iter(options.reads.then_some(Round::OnStores(Kind::Read)));
        rounds.push(Round::OnStores(Kind::Vote));
        let Some(directory) = &options.decision_directory else {
            rounds.push(Round::OnStores(Kind::LazyCommit));
            return Ok(rounds);
        };
        let (listener, log) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, LogFile::create(directory)?);
        let address = listener.local_addr()?.to_string();
        thread::spawn(move || {
            serve_connections(&listener, log, 0, &[]).expect("the decision log has failed")
        });
        rounds.extend([
            Round::OnDecisionLog(self.connect_store(&address)?),
            Round::OnStores(Kind::SyncedCommit),
        ]);
        Ok(rounds)
    }

    fn send_round(&mut self, round: Round, booking_index: u32, booking: &mut Booking) {
        let (kind, stores) = match &round {
            Round::OnStores(kind) => (*kind, &booking.stores[..]),
            Round::OnDecisionLog(store) => (Kind::SyncedCommit, std::slice::from_ref(store)),
        };
        for &Store { connection_index, confirmer_index } in stores {
            let message = Message { kind, confirmer_index, client_index: self.client_index, booking_index };
            self.sender.queue_message(connection_index, message);
            if kind != Kind::LazyCommit {
                booking.pending_reply_count += if confirmer_index == 0 { 1 } else { 2 };
            }
        }
    }
}

fn read_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is before 1970")
}

/// Also makes an expired timer unreadable.
fn set_timer(timer: &OwnedFd, time: Duration) -> Result<()> {
    let setting = Itimerspec { it_interval: Timespec::default(), it_value: time.try_into()? };
    timerfd_settime(timer, TimerfdTimerFlags::ABSTIME, &setting)?;
    Ok(())
}

pub fn run_client(options: &Options) -> Result<()> {
    ensure!(options.stores.len() >= MIN_STORE_COUNT, "--stores needs at least {MIN_STORE_COUNT} stores");
    rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
    let timer = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::empty())?;
    let mut client = Client {
        client_index: options.client_index,
        receiver: Receiver::new(&timer)?,
        sender: Sender::default(),
    };
    let stores: Vec<_> =
        options.stores.iter().map(|text| client.connect_store(text)).collect::<Result<_>>()?;
    let rounds = client.list_rounds(options)?;

    let start_time = Duration::from_secs(options.start_time);
    let measurement = start_time..start_time + Duration::from_secs(options.duration_seconds);
    ensure!(
        read_clock() < start_time,
        "the client was connected only after --start-time {}",
        options.start_time
    );
    let mut random = SmallRng::seed_from_u64(options.client_index.into());
    let interval = (options.rate > 0.0).then(|| Duration::from_secs_f64(1.0 / options.rate));
    let mut next_start_time =
        read_clock().max(start_time - WARM_UP) + interval.unwrap_or_default().mul_f64(random.random());
    let mut bookings: Vec<_> = (0..options.concurrency).map(|_| Booking::default()).collect();
    let mut free_indexes: Vec<_> = (0..options.concurrency).collect();
    let (mut latency_us, mut commit_count) = (Histogram::<u64>::new(2)?, 0);
    let (mut replies, mut timer_time) = (Vec::new(), Duration::ZERO);
    loop {
        let now = read_clock();
        while next_start_time <= now
            && next_start_time < measurement.end
            && let Some(index) = free_indexes.pop()
        {
            let store_count = random.random_range(MIN_STORE_COUNT..=MAX_STORE_COUNT.min(stores.len()));
            let booking = &mut bookings[index as usize];
            *booking = Booking {
                start_time: if interval.is_some() { next_start_time } else { now },
                stores: sample(&mut random, stores.len(), store_count)
                    .iter()
                    .map(|index| stores[index])
                    .collect(),
                ..Booking::default()
            };
            client.send_round(rounds[0], index, booking);
            next_start_time = booking.start_time + interval.unwrap_or_default();
        }
        client.sender.flush_messages();
        let has_ended = next_start_time >= measurement.end;
        if has_ended && free_indexes.len() == bookings.len() {
            break;
        }
        let deadline = measurement.end + DRAIN_TIMEOUT;
        ensure!(now < deadline, "bookings are unfinished {DRAIN_TIMEOUT:?} after the measurement");
        let wake_time = if has_ended || free_indexes.is_empty() { deadline } else { next_start_time };
        if std::mem::replace(&mut timer_time, wake_time) != wake_time {
            set_timer(&timer, wake_time)?;
        }
        client.receiver.receive_messages(&mut replies)?;
        for (_, Message { booking_index, .. }) in replies.drain(..) {
            let booking = &mut bookings[booking_index as usize];
            booking.pending_reply_count -= 1;
            while booking.pending_reply_count == 0 && booking.round_index + 1 < rounds.len() {
                booking.round_index += 1;
                client.send_round(rounds[booking.round_index], booking_index, booking);
            }
            if booking.pending_reply_count == 0 {
                let end_time = read_clock();
                commit_count += u64::from(measurement.contains(&end_time));
                if measurement.contains(&booking.start_time) {
                    latency_us.record(end_time.saturating_sub(booking.start_time).as_micros() as u64)?;
                }
                free_indexes.push(booking_index);
            }
        }
    }
    let buckets: Vec<_> = latency_us
        .iter_recorded()
        .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
        .collect();
    println!("{}", serde_json::json!({ "commit_count": commit_count, "latency_us": buckets }));
    Ok(())
}
