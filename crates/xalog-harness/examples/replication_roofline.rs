//! The syncs and messages of a leader, without a database, gRPC or a second thread. What a
//! follower adds here is the bound that the network and the disks set. See
//! `journal/measurements-0.1.0.md`.
//!
//! A request is a 32-bit length, which counts itself, and padding. A reply is one byte.

use std::{
    collections::VecDeque,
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
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const BLOCK_SIZE: usize = 4096;
const FILE_SIZE: usize = 16 << 20;
const BUFFER_SIZE: usize = 1 << 20;
/// The records of a prepare and of a commit in `workloads/single-node.toml`.
const RECORD_LENGTHS: [usize; 2] = [1400, 80];

#[derive(Parser)]
enum Command {
    /// Runs a node or a follower, which writes all requests that have arrived as one batch
    Serve {
        #[arg(long)]
        listen: String,
        /// An existing directory on the disk to measure [default: write nothing]
        #[arg(long)]
        directory: Option<PathBuf>,
        /// Another `serve`, which gets each batch before it is written here
        #[arg(long)]
        follower: Option<String>,
    },
    /// Runs bookings of two requests each, and prints their rate and median latency
    Load {
        #[arg(long)]
        endpoint: String,
        /// Bookings a second
        #[arg(long, conflicts_with = "concurrency")]
        rate: Option<f64>,
        #[arg(long, default_value_t = 1)]
        concurrency: usize,
        #[arg(long, default_value_t = 5.0)]
        seconds: f64,
    },
}

fn connect_socket(address: &str) -> Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

fn create_request(length: usize) -> Vec<u8> {
    let mut bytes = vec![1; length];
    bytes[..4].copy_from_slice(&(length as u32).to_le_bytes());
    bytes
}

fn read_bytes<'a>(mut socket: &TcpStream, buffer: &'a mut [u8]) -> Result<&'a [u8]> {
    let length = socket.read(buffer)?;
    ensure!(length > 0, "the connection is closed");
    Ok(&buffer[..length])
}

/// Removes the complete requests from `input`. Returns their number and their total length.
fn take_requests(input: &mut Vec<u8>) -> (usize, usize) {
    let (mut request_count, mut offset) = (0, 0);
    while let Some(header) = input[offset..].first_chunk()
        && offset + u32::from_le_bytes(*header) as usize <= input.len()
    {
        (request_count, offset) = (request_count + 1, offset + u32::from_le_bytes(*header) as usize);
    }
    input.drain(..offset);
    (request_count, offset)
}

fn serve_client(mut client: &TcpStream, file: Option<&File>, follower: Option<&TcpStream>) -> Result<()> {
    client.set_nodelay(true)?;
    let (mut buffer, mut input, mut offset) = (vec![0; BUFFER_SIZE], Vec::new(), 0);
    let mut unconfirmed_request_counts = VecDeque::new();
    loop {
        if let Some(follower) = follower {
            let mut sockets = [PollFd::new(client, PollFlags::IN), PollFd::new(follower, PollFlags::IN)];
            poll(&mut sockets, None)?;
            if !sockets[1].revents().is_empty() {
                let batch_count = read_bytes(follower, &mut buffer)?.len();
                client.write_all(&vec![0; unconfirmed_request_counts.drain(..batch_count).sum()])?;
                continue;
            }
        }
        input.extend_from_slice(read_bytes(client, &mut buffer)?);
        let (request_count, length) = take_requests(&mut input);
        if request_count == 0 {
            continue;
        }
        let batch = create_request(length.next_multiple_of(BLOCK_SIZE));
        if let Some(mut follower) = follower {
            follower.write_all(&batch)?;
        }
        if let Some(file) = file {
            offset = if offset + batch.len() > FILE_SIZE { 0 } else { offset };
            file.write_all_at(&batch, offset as u64)?;
            file.sync_data()?;
            offset += batch.len();
        }
        match follower {
            Some(_) => unconfirmed_request_counts.push_back(request_count),
            None => client.write_all(&vec![0; request_count])?,
        }
    }
}

/// Its blocks are allocated, as those of a head segment are.
fn create_log_file(directory: PathBuf) -> Result<File> {
    let mut file = tempfile::tempfile_in(directory)?;
    (0..FILE_SIZE / BLOCK_SIZE).try_for_each(|_| file.write_all(&[0; BLOCK_SIZE]))?;
    file.sync_all()?;
    Ok(file)
}

fn run_server(address: &str, directory: Option<PathBuf>, follower_address: Option<&str>) -> Result<()> {
    let file = directory.map(create_log_file).transpose()?;
    thread::scope(|scope| {
        for client in TcpListener::bind(address)?.incoming() {
            let (client, file) = (client?, file.as_ref());
            let follower = follower_address.map(connect_socket).transpose()?;
            scope.spawn(move || {
                let Err(error) = serve_client(&client, file, follower.as_ref()) else { return };
                eprintln!("{error}");
            });
        }
        Ok(())
    })
}

fn run_load(endpoint: &str, rate: Option<f64>, concurrency: usize, duration: Duration) -> Result<()> {
    let (mut socket, requests) = (connect_socket(endpoint)?, RECORD_LENGTHS.map(create_request));
    let (mut buffer, mut output, mut latencies) = (vec![0; BUFFER_SIZE], Vec::new(), Vec::new());
    // For each request in flight: the start of its booking, and whether it is the commit.
    let mut pending_requests = VecDeque::new();
    let mut next_start_time = Instant::now();
    let end_time = next_start_time + duration;
    while Instant::now() < end_time {
        while rate.map_or(pending_requests.len() < concurrency, |_| next_start_time <= Instant::now()) {
            next_start_time += rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(1.0 / rate));
            pending_requests.push_back((Instant::now(), false));
            output.extend(&requests[0]);
        }
        socket.write_all(&output)?;
        output.clear();
        let wake_time = rate.map_or(end_time, |_| next_start_time);
        let timeout = Timespec::try_from(wake_time.saturating_duration_since(Instant::now()))?;
        if poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&timeout))? == 0 {
            continue;
        }
        for _ in read_bytes(&socket, &mut buffer)? {
            match pending_requests.pop_front().expect("a reply follows its request") {
                (start_time, true) => latencies.push(start_time.elapsed()),
                (start_time, false) => {
                    pending_requests.push_back((start_time, true));
                    output.extend(&requests[1]);
                }
            }
        }
    }
    ensure!(!latencies.is_empty(), "no booking finished within {duration:?}");
    latencies.sort();
    let bookings_per_second = latencies.len() as f64 / duration.as_secs_f64();
    let p50_ms = latencies[latencies.len() / 2].as_secs_f64() * 1e3;
    println!("{}", serde_json::json!({ "bookings_per_second": bookings_per_second, "p50_ms": p50_ms }));
    Ok(())
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve { listen, directory, follower } => run_server(&listen, directory, follower.as_deref()),
        Command::Load { endpoint, rate, concurrency, seconds } => {
            run_load(&endpoint, rate, concurrency, Duration::from_secs_f64(seconds))
        }
    }
}
