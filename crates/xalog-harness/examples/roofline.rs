//! The syncs and messages of `xalog bench`, without a database: no locks, no index, no gRPC, no
//! checkpoints. Its latency is the bound that the disk and the scheduler set for a booking.
//!
//! A node is a thread that reads fixed-size requests from loopback sockets, writes one batch, syncs
//! and answers. A coordinator's decision log is such a thread too. See `docs/fleet-performance.md`.

use std::{
    fs::{File, OpenOptions},
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use rand::{Rng, seq::index::sample};
use rustix::{
    buffer::spare_capacity,
    event::{Timespec, epoll},
    fd::OwnedFd,
    fs::OFlags,
};
use xalog_harness::{bench::statistics::LoadStatistics, process::CpuList};

const BLOCK_SIZE: usize = 4096;
const FILE_SIZE: usize = 4 << 20;
/// The booking's index and the length of its log record, as two 32-bit integers.
const MESSAGE_SIZE: usize = 8;
/// Of a prepare, a decision and a commit.
const RECORD_LENGTHS: [u32; 3] = [1400, 100, 80];
const WARM_UP: Duration = Duration::from_millis(500);
const MIN_TICK: Duration = Duration::from_micros(100);

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 40)]
    nodes: usize,
    #[arg(long, default_value_t = 4)]
    coordinators: usize,
    /// Bookings a second. Without it, each coordinator runs one booking at a time
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
    /// Write with O_DIRECT
    #[arg(long)]
    direct: bool,
    /// The least time from the start of a node's sync to the start of its next
    #[arg(long, default_value_t = 0)]
    sync_interval_us: u64,
    #[arg(long)]
    align: bool,
    #[arg(long, default_value_t = 99)]
    k: usize,
    #[arg(long, default_value_t = 0)]
    dec: u64,
    /// Keep each thread on one CPU
    #[arg(long)]
    pin: bool,
}

#[repr(align(4096))]
struct AlignedBuffer([u8; 1 << 20]);

static BATCH: AlignedBuffer = AlignedBuffer([1; 1 << 20]);

/// Sockets with their buffers. A flush makes one `write` call for each socket that has output.
struct Connections {
    poller: OwnedFd,
    sockets: Vec<(TcpStream, Vec<u8>)>,
}

impl Connections {
    fn new(sockets: Vec<TcpStream>) -> Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::empty())?;
        for (socket, index) in sockets.iter().zip(0..) {
            socket.set_nodelay(true)?;
            epoll::add(&poller, socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
        }
        Ok(Self { poller, sockets: sockets.into_iter().map(|socket| (socket, Vec::new())).collect() })
    }

    /// Returns (socket index, booking index, record length) for each message. Fails at end of file.
    fn receive_messages(&mut self, timeout: Option<Duration>) -> Result<Vec<(usize, u32, u32)>> {
        let timeout = timeout.map(Timespec::try_from).transpose()?;
        let mut events = Vec::with_capacity(self.sockets.len());
        epoll::wait(&self.poller, spare_capacity(&mut events), timeout.as_ref())?;
        let (mut messages, mut buffer) = (Vec::new(), [0; 8192]);
        for socket_index in events.iter().map(|event| event.data.u64() as usize) {
            let socket = &mut self.sockets[socket_index].0;
            let length = socket.read(&mut buffer)?;
            ensure!(length > 0, "socket {socket_index} is closed");
            let padded_length = length.next_multiple_of(MESSAGE_SIZE);
            socket.read_exact(&mut buffer[length..padded_length])?;
            let words = buffer[..padded_length].as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
            messages.extend(words.map(|word| (socket_index, word as u32, (word >> 32) as u32)));
        }
        Ok(messages)
    }

    fn queue_message(&mut self, socket_index: usize, booking_index: u32, record_length: u32) {
        let word = u64::from(booking_index) | u64::from(record_length) << 32;
        self.sockets[socket_index].1.extend(word.to_le_bytes());
    }

    fn flush_messages(&mut self) -> Result<()> {
        for (socket, output) in self.sockets.iter_mut().filter(|(_, output)| !output.is_empty()) {
            socket.write_all(output)?;
            output.clear();
        }
        Ok(())
    }
}

fn create_log_file(path: &Path, is_direct: bool) -> Result<File> {
    let flags = if is_direct { OFlags::DIRECT } else { OFlags::empty() };
    let mut file =
        OpenOptions::new().write(true).create_new(true).custom_flags(flags.bits() as i32).open(path)?;
    std::fs::remove_file(path)?;
    // Small writes make small folios, which are cheaper to sync.
    let chunk = &BATCH.0[..if is_direct { BATCH.0.len() } else { 4 * BLOCK_SIZE }];
    (0..FILE_SIZE / chunk.len()).try_for_each(|_| file.write_all(chunk))?;
    file.sync_all()?;
    Ok(file)
}

/// Runs until a coordinator closes its socket.
fn run_log(
    file: File,
    mut connections: Connections,
    sync_interval: Duration,
    epoch: Option<Instant>,
) -> Result<()> {
    let mut offset = 0;
    rustix::thread::set_current_timer_slack(1.try_into().ok())?;
    loop {
        let requests = connections.receive_messages(None)?;
        let start_time = Instant::now();
        let length =
            requests.iter().map(|request| request.2 as usize).sum::<usize>().next_multiple_of(BLOCK_SIZE);
        offset = if offset + length > FILE_SIZE { 0 } else { offset };
        file.write_all_at(&BATCH.0[..length.min(BATCH.0.len())], offset as u64)?;
        file.sync_data()?;
        offset += length;
        requests
            .iter()
            .for_each(|&(socket_index, index, _)| connections.queue_message(socket_index, index, 0));
        connections.flush_messages()?;
        thread::sleep(match epoch {
            Some(epoch) if !sync_interval.is_zero() => {
                sync_interval
                    - Duration::from_nanos((epoch.elapsed().as_nanos() % sync_interval.as_nanos()) as u64)
            }
            _ => sync_interval.saturating_sub(start_time.elapsed()),
        });
    }
}

struct Booking {
    node_indexes: Vec<usize>,
    /// The intended start, the actual start, and the end of each finished stage.
    times: Vec<Duration>,
    pending_count: usize,
}

/// The last of `connections` leads to the decision log.
fn run_coordinator(
    arguments: &Arguments,
    mut connections: Connections,
) -> Result<(LoadStatistics, Connections)> {
    let (start_time, end) = (Instant::now(), WARM_UP + Duration::from_secs_f64(arguments.seconds));
    let interval = arguments.rate.map(|rate| Duration::from_secs_f64(arguments.coordinators as f64 / rate));
    let (mut bookings, mut running_count, mut next_arrival) =
        (Vec::<Booking>::new(), 0, Some(Duration::ZERO));
    let (mut statistics, mut random) = (LoadStatistics::default(), rand::rng());
    let start_stage = |connections: &mut Connections, booking: &mut Booking, index: u32| {
        let stage_index = booking.times.len() - 2;
        let socket_indexes = if stage_index == 1 { &[arguments.nodes][..] } else { &booking.node_indexes };
        socket_indexes
            .iter()
            .for_each(|&socket| connections.queue_message(socket, index, RECORD_LENGTHS[stage_index]));
        booking.pending_count = socket_indexes.len();
    };
    while next_arrival.is_some() || running_count > 0 {
        let now = start_time.elapsed();
        while let Some(arrival) = next_arrival.filter(|arrival| *arrival <= now) {
            let node_count = random.random_range(2..=4).min(arguments.nodes);
            let node_indexes = sample(&mut random, arguments.nodes, node_count).into_vec();
            let mut booking = Booking { node_indexes, times: vec![arrival, now], pending_count: 0 };
            start_stage(&mut connections, &mut booking, bookings.len() as u32);
            bookings.push(booking);
            running_count += 1;
            next_arrival = interval.map(|interval| arrival + interval).filter(|arrival| *arrival < end);
        }
        connections.flush_messages()?;
        for (_, index, _) in
            connections.receive_messages(next_arrival.map(|arrival| (arrival - now).max(MIN_TICK)))?
        {
            let booking = &mut bookings[index as usize];
            booking.pending_count -= 1;
            if booking.pending_count > 0 {
                continue;
            }
            let now = start_time.elapsed();
            booking.times.push(now);
            let Ok(times) = booking.times[..].try_into() else {
                start_stage(&mut connections, booking, index);
                continue;
            };
            running_count -= 1;
            if booking.times[0] >= WARM_UP {
                statistics.record_stages(times);
                statistics.get_interval(0).latency.record_latency(now - booking.times[0]);
            }
            if interval.is_none() && now < end {
                next_arrival = Some(now);
            }
        }
    }
    Ok((statistics, connections))
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let cpu_count = thread::available_parallelism()?.get();
    let pin_thread = |index: usize| -> Result<()> {
        if arguments.pin {
            let reserved_count = 2 * arguments.coordinators;
            let cpu = if index < reserved_count {
                index
            } else {
                reserved_count + (index - reserved_count) % arguments.k.min(cpu_count - 1 - reserved_count)
            };
            cpu.to_string().parse::<CpuList>()?.apply_to_current_thread()?;
        }
        Ok(())
    };
    let mut coordinator_sockets: Vec<_> = (0..arguments.coordinators).map(|_| Vec::new()).collect();
    let mut logs = Vec::new();
    for log_index in 0..arguments.nodes + arguments.coordinators {
        let owner_index = log_index.checked_sub(arguments.nodes);
        let mut sockets = Vec::new();
        for (index, client_sockets) in coordinator_sockets.iter_mut().enumerate() {
            if owner_index.is_none_or(|owner_index| owner_index == index) {
                client_sockets.push(TcpStream::connect(listener.local_addr()?)?);
                sockets.push(listener.accept()?.0);
            }
        }
        let path = arguments.directory.join(format!("roofline-{log_index}"));
        let sync_interval = Duration::from_micros(if owner_index.is_some() {
            arguments.dec
        } else {
            arguments.sync_interval_us
        });
        logs.push((create_log_file(&path, arguments.direct)?, Connections::new(sockets)?, sync_interval));
    }
    let mut statistics = LoadStatistics::default();
    let epoch = Instant::now();
    thread::scope(|scope| {
        for ((file, connections, sync_interval), index) in
            logs.into_iter().rev().zip(arguments.coordinators..)
        {
            scope.spawn(move || {
                pin_thread(index).and_then(|()| {
                    run_log(
                        file,
                        connections,
                        sync_interval,
                        (arguments.align && index >= 2 * arguments.coordinators).then_some(epoch),
                    )
                })
            });
        }
        let mut results = Vec::new();
        let spawn_coordinator = |(index, sockets)| {
            scope.spawn(move || {
                pin_thread(index).and_then(|()| run_coordinator(arguments, Connections::new(sockets)?))
            })
        };
        for coordinator in
            coordinator_sockets.into_iter().enumerate().map(spawn_coordinator).collect::<Vec<_>>()
        {
            results.push(coordinator.join().expect("run_coordinator panicked")?);
        }
        // The first closed socket ends the logs, so all stay open until every coordinator has finished.
        results.into_iter().for_each(|(own_statistics, _)| statistics += own_statistics);
        anyhow::Ok(())
    })?;
    let latency = statistics.sum_intervals().latency;
    let report = serde_json::json!({
        "bookings_per_second": latency.get_count() as f64 / arguments.seconds,
        "latency_ms": latency.summarize_latency(),
        "stage_latency_ms": statistics.summarize_stages(),
    });
    println!("{report}");
    Ok(())
}
