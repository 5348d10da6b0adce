//! The syncs and messages of `xalog bench`, without a database: no values, no index, no gRPC, no
//! checkpoints. Its latency is the bound that the disk, the scheduler and the hot keys set.
//!
//! A node is a thread that reads 8-byte requests from loopback sockets, writes one batch, syncs and
//! answers. The votes decide, so there is no decision log. See `journal/measurements-0.1.0.md`.

use std::{
    collections::HashSet,
    fs::File,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use rustix::{
    buffer::spare_capacity,
    event::{Timespec, epoll},
    fd::OwnedFd,
};
use xalog_harness::{
    bench::{booking_runner::Mode, statistics::LoadStatistics},
    workload::{BookingGenerator, Step, Workload},
};

const BLOCK_SIZE: usize = 4096;
const FILE_SIZE: usize = 4 << 20;
/// The booking's index and the length of its log record, as two 32-bit integers.
const MESSAGE_SIZE: usize = 8;
/// The record length of each round trip: a read, a prepare with the writes, and a commit. A
/// one-shot booking starts with its prepare.
const RECORD_LENGTHS: [u32; 3] = [0, 1400, 80];
const PREPARE_ROUND: usize = 1;
const COMMIT_ROUND: usize = 2;
/// With the 256-byte inodes of ext4.
const INODES_PER_BLOCK: usize = 16;
const WARM_UP: Duration = Duration::from_millis(500);
const MIN_TICK: Duration = Duration::from_micros(100);

static BATCH: [u8; 1 << 20] = [1; 1 << 20];

#[derive(Parser)]
struct Arguments {
    /// Gives the nodes and the updated keys of each booking
    #[arg(long)]
    workload: PathBuf,
    /// An existing directory on the disk to measure
    #[arg(long)]
    directory: PathBuf,
    /// Bookings a second [default: one client]
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 4, requires = "rate")]
    coordinators: usize,
    #[arg(long, value_enum, default_value_t = Mode::OneShot)]
    mode: Mode,
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
    /// The least time from the start of a node's sync to the start of its next
    #[arg(long, default_value_t = 0)]
    sync_interval_us: u64,
    /// Each node also zero-fills this many MB a second, as one whose data grows does
    #[arg(long)]
    fill_rate: Option<f64>,
    /// Gives each log its own block of the inode table, as separate data directories do
    #[arg(long)]
    separate_inodes: bool,
    /// A node computes for this long on each prepare and each commit
    #[arg(long, default_value_t = 0)]
    node_cpu_us: u64,
    /// A coordinator computes for this long on each response
    #[arg(long, default_value_t = 0)]
    coordinator_cpu_us: u64,
}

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

fn spin_for(duration: Duration) {
    let start_time = Instant::now();
    while start_time.elapsed() < duration {}
}

/// A ring of written blocks, so that a sync allocates nothing.
struct LogFile {
    file: File,
    offset: usize,
    /// Empty files that take the inodes after that of `file`.
    _padding_files: Vec<File>,
}

impl LogFile {
    fn create(arguments: &Arguments) -> Result<Self> {
        let create_file = || tempfile::tempfile_in(&arguments.directory);
        let mut file = create_file()?;
        let padding_count = if arguments.separate_inodes { INODES_PER_BLOCK - 1 } else { 0 };
        let padding_files = (0..padding_count).map(|_| create_file()).collect::<Result<_, _>>()?;
        // Small writes make small folios, which are cheaper to sync.
        let chunk = &BATCH[..4 * BLOCK_SIZE];
        (0..FILE_SIZE / chunk.len()).try_for_each(|_| file.write_all(chunk))?;
        file.sync_all()?;
        Ok(Self { file, offset: 0, _padding_files: padding_files })
    }

    fn write_and_sync(&mut self, record_length: usize) -> Result<()> {
        let length = record_length.next_multiple_of(BLOCK_SIZE).min(BATCH.len());
        let offset = if self.offset + length > FILE_SIZE { 0 } else { self.offset };
        self.offset = offset + length;
        self.file.write_all_at(&BATCH[..length], offset as u64)?;
        self.file.sync_data()?;
        Ok(())
    }
}

/// Runs until a coordinator closes its socket.
fn run_log(
    mut log: LogFile,
    mut connections: Connections,
    sync_interval: Duration,
    request_cpu_time: Duration,
) -> Result<()> {
    loop {
        let requests = connections.receive_messages(None)?;
        let start_time = Instant::now();
        for needs_sync in [false, true] {
            let requests = requests.iter().filter(|request| (request.2 > 0) == needs_sync);
            let length = requests.clone().map(|request| request.2 as usize).sum();
            if length > 0 {
                spin_for(request_cpu_time * requests.clone().count() as u32);
                log.write_and_sync(length)?;
            }
            requests.for_each(|&(socket_index, index, _)| connections.queue_message(socket_index, index, 0));
            connections.flush_messages()?;
        }
        thread::sleep(sync_interval.saturating_sub(start_time.elapsed()));
    }
}

/// Runs until the process exits.
fn fill_file(mut file: File, megabytes_per_second: f64) -> Result<()> {
    const PIECE_SIZE: usize = 256 << 10;
    let interval = Duration::try_from_secs_f64(PIECE_SIZE as f64 / 1e6 / megabytes_per_second)?;
    let mut due_time = Instant::now() + interval.mul_f64(rand::random());
    loop {
        thread::sleep(due_time.duration_since(Instant::now()));
        file.write_all(&BATCH[..PIECE_SIZE])?;
        file.sync_data()?;
        due_time += interval;
    }
}

/// A node index and a row.
type Key = (usize, u64);

struct Booking {
    node_indexes: Vec<usize>,
    keys: Vec<Key>,
    /// An index into [`RECORD_LENGTHS`].
    round: usize,
    pending_count: usize,
    /// The intended start, the actual start, and the end of each finished stage.
    times: Vec<Duration>,
}

impl Booking {
    fn generate(generator: &mut BookingGenerator, mode: Mode, times: Vec<Duration>) -> Self {
        let (mut node_indexes, mut keys) = (Vec::new(), Vec::new());
        for branch in generator.generate_booking().branches {
            node_indexes.push(branch.node_index);
            let updates = branch.steps.iter().filter(|step| matches!(step, Step::Update(_)));
            keys.extend(updates.map(|step| (branch.node_index, step.get_id())));
        }
        let round = if mode == Mode::OneShot { PREPARE_ROUND } else { 0 };
        Self { node_indexes, keys, round, pending_count: 0, times }
    }

    fn send_requests(&mut self, index: usize, connections: &mut Connections) {
        for &socket_index in &self.node_indexes {
            connections.queue_message(socket_index, index as u32, RECORD_LENGTHS[self.round]);
        }
        self.pending_count = self.node_indexes.len();
    }
}

/// A booking takes all of its keys at once, and frees them when it sends its commits.
fn run_coordinator(
    arguments: &Arguments,
    mut generator: BookingGenerator,
    locked_keys: &Mutex<HashSet<Key>>,
    connections: &mut Connections,
) -> Result<LoadStatistics> {
    let (start_time, end) = (Instant::now(), WARM_UP + Duration::try_from_secs_f64(arguments.seconds)?);
    let interval = arguments
        .rate
        .map(|rate| Duration::try_from_secs_f64(arguments.coordinators as f64 / rate))
        .transpose()?;
    let (mut bookings, mut waiting_indexes) = (Vec::new(), Vec::new());
    let (mut statistics, mut running_count, mut next_arrival) =
        (LoadStatistics::default(), 0, Some(Duration::ZERO));
    while next_arrival.is_some() || running_count > 0 {
        let now = start_time.elapsed();
        while let Some(arrival) = next_arrival.filter(|arrival| *arrival <= now) {
            waiting_indexes.push(bookings.len());
            bookings.push(Booking::generate(&mut generator, arguments.mode, vec![arrival, now]));
            running_count += 1;
            next_arrival = interval.map(|interval| arrival + interval).filter(|arrival| *arrival < end);
        }
        waiting_indexes.retain(|&index| {
            let (booking, mut locked_keys) = (&mut bookings[index], locked_keys.lock());
            let is_blocked = booking.keys.iter().any(|key| locked_keys.contains(key));
            if !is_blocked {
                locked_keys.extend(&booking.keys);
                booking.send_requests(index, connections);
            }
            is_blocked
        });
        connections.flush_messages()?;
        let timeout = next_arrival.map(|arrival| (arrival - now).max(MIN_TICK));
        let timeout = if waiting_indexes.is_empty() { timeout } else { Some(MIN_TICK) };
        for (_, index, _) in connections.receive_messages(timeout)? {
            let booking = &mut bookings[index as usize];
            spin_for(Duration::from_micros(arguments.coordinator_cpu_us));
            booking.pending_count -= 1;
            if booking.pending_count > 0 {
                continue;
            }
            booking.times.extend((booking.round >= PREPARE_ROUND).then(|| start_time.elapsed()));
            booking.round += 1;
            if booking.round == COMMIT_ROUND {
                let mut locked_keys = locked_keys.lock();
                booking.keys.iter().for_each(|key| _ = locked_keys.remove(key));
            }
            let Ok(times @ [intended_start, .., now]) = <[Duration; 4]>::try_from(&booking.times[..]) else {
                booking.send_requests(index as usize, connections);
                continue;
            };
            running_count -= 1;
            if intended_start >= WARM_UP {
                statistics.record_stages(times);
                statistics.get_interval(0).latency.record_latency(now - intended_start);
            }
            if interval.is_none() && now < end {
                next_arrival = Some(now);
            }
        }
    }
    Ok(statistics)
}

/// Starts the nodes, and returns each coordinator's connections to them.
fn start_logs(arguments: &Arguments, node_count: usize) -> Result<Vec<Connections>> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let coordinator_count = if arguments.rate.is_some() { arguments.coordinators } else { 1 };
    let mut coordinator_sockets: Vec<_> = (0..coordinator_count).map(|_| Vec::new()).collect();
    let microseconds = [arguments.sync_interval_us, arguments.node_cpu_us];
    for _ in 0..node_count {
        let mut sockets = Vec::new();
        for client_sockets in &mut coordinator_sockets {
            client_sockets.push(TcpStream::connect(listener.local_addr()?)?);
            sockets.push(listener.accept()?.0);
        }
        let [sync_interval, request_cpu_time] = microseconds.map(Duration::from_micros);
        let (log, connections) = (LogFile::create(arguments)?, Connections::new(sockets)?);
        thread::spawn(move || run_log(log, connections, sync_interval, request_cpu_time));
    }
    coordinator_sockets.into_iter().map(Connections::new).collect()
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let workload = Workload::read_file(&arguments.workload)?;
    let (mut connections, locked_keys) = (start_logs(arguments, workload.node_count)?, &Mutex::default());
    if let Some(fill_rate) = arguments.fill_rate {
        for _ in 0..workload.node_count {
            let file = tempfile::tempfile_in(&arguments.directory)?;
            thread::spawn(move || fill_file(file, fill_rate).expect("cannot zero-fill at --fill-rate"));
        }
    }
    let mut statistics = LoadStatistics::default();
    thread::scope(|scope| {
        let spawn_coordinator = |(connections, stream_number)| {
            let generator = BookingGenerator::new(&workload, stream_number);
            scope.spawn(move || run_coordinator(arguments, generator, locked_keys, connections))
        };
        for coordinator in connections.iter_mut().zip(0..).map(spawn_coordinator).collect::<Vec<_>>() {
            statistics += coordinator.join().expect("run_coordinator panicked")?;
        }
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
