//! Forwards IPv4 packets between network namespaces, each after the same delay.
//!
//! It delays packets and not TCP streams, so that every program keeps its addresses, and
//! handshakes cost their round trips. Unlike netem, it needs no optional kernel module.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, ErrorKind},
    net::Ipv4Addr,
    num::NonZeroU64,
    os::fd::AsFd,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    thread::{LinkNameSpaceType, move_into_link_name_space, set_current_timer_slack},
};
use tun_rs::{DeviceBuilder, SyncDevice};

const MAX_PACKET_SIZE: usize = 1 << 16;
const DESTINATION_OFFSET: usize = 16;
/// Bounds the time for which one busy device delays the packets that are due.
const MAX_READS_PER_POLL: usize = 32;

/// Prints `ready`. For each line of standard input, it then prints how late the packets since the
/// previous line were. It exits at the end of standard input.
#[derive(Parser)]
struct Arguments {
    /// The delay of each packet, which is half of the round trip
    #[arg(long)]
    delay_us: u64,
    /// Each thread serves one queue of every device
    #[arg(long)]
    threads: usize,
    /// The multi-queue TUN device that each namespace has
    #[arg(long)]
    device: String,
    /// A namespace's address and its file, such as 192.0.2.1=/proc/123/ns/net
    #[arg(required = true, value_parser = parse_namespace)]
    namespaces: Vec<(Ipv4Addr, PathBuf)>,
}

fn parse_namespace(text: &str) -> Result<(Ipv4Addr, PathBuf)> {
    let (address, path) = text.split_once('=').context("expected ADDRESS=PATH")?;
    Ok((address.parse()?, path.into()))
}

/// Opens one more queue of each namespace's device. Leaves this thread in the last namespace.
fn open_queues(arguments: &Arguments) -> Result<Vec<(Ipv4Addr, SyncDevice)>> {
    let mut queues = Vec::new();
    for (address, path) in &arguments.namespaces {
        let namespace = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        let queue = DeviceBuilder::new().name(&arguments.device).multi_queue(true).build_sync()?;
        queue.set_nonblocking(true)?;
        queues.push((*address, queue));
    }
    Ok(queues)
}

/// The kernel keeps a TCP connection on one queue, so its packets stay in order.
fn relay_packets(
    queues: &[(Ipv4Addr, SyncDevice)],
    delay: Duration,
    lateness_us: &Mutex<Histogram<u64>>,
) -> Result<()> {
    set_current_timer_slack(Some(NonZeroU64::MIN))?;
    let mut descriptors: Vec<_> = queues.iter().map(|(_, queue)| PollFd::new(queue, PollFlags::IN)).collect();
    let mut packets: VecDeque<(Instant, &SyncDevice, Vec<u8>)> = VecDeque::new();
    let mut buffer = vec![0; MAX_PACKET_SIZE];
    loop {
        while let Some((due_time, queue, packet)) = packets.pop_front_if(|packet| packet.0 <= Instant::now())
        {
            lateness_us.lock().record(due_time.elapsed().as_micros() as u64)?;
            queue.send(&packet)?;
        }
        let timeout = packets.front().map(|packet| packet.0.saturating_duration_since(Instant::now()));
        poll(&mut descriptors, timeout.map(Timespec::try_from).transpose()?.as_ref())?;
        let due_time = Instant::now() + delay;
        for ((_, source), _) in queues.iter().zip(&descriptors).filter(|pair| !pair.1.revents().is_empty()) {
            for _ in 0..MAX_READS_PER_POLL {
                let packet = match source.recv(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    length => &buffer[..length?],
                };
                let destination = packet.get(DESTINATION_OFFSET..DESTINATION_OFFSET + 4);
                if let Some((_, queue)) = queues.iter().find(|queue| destination == Some(&queue.0.octets())) {
                    packets.push_back((due_time, queue, packet.to_vec()));
                }
            }
        }
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let delay = Duration::from_micros(arguments.delay_us);
    let mut histograms = Vec::new();
    for _ in 0..arguments.threads {
        let (queues, lateness_us) = (open_queues(&arguments)?, Arc::new(Mutex::new(Histogram::new(2)?)));
        histograms.push(lateness_us.clone());
        thread::spawn(move || {
            if let Err(error) = relay_packets(&queues, delay, &lateness_us) {
                eprintln!("the relay has failed: {error:#}");
                std::process::exit(1);
            }
        });
    }
    println!("ready");
    for _ in io::stdin().lines() {
        let mut total = Histogram::<u64>::new(2)?;
        for histogram in &histograms {
            let mut histogram = histogram.lock();
            total.add(&*histogram)?;
            histogram.reset();
        }
        let report = serde_json::json!({
            "packet_count": total.len(),
            "p50_late_us": total.value_at_quantile(0.5),
            "p99_late_us": total.value_at_quantile(0.99),
        });
        println!("{report}");
    }
    Ok(())
}
