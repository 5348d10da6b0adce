//! A link with latency, with little bandwidth, or with disconnections.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::mpsc::sync_channel,
    thread,
    time::{Duration, Instant},
};

const MAX_CHUNKS_IN_TRANSIT: usize = 1024;

/// Returns the endpoint of a proxy that delays what it forwards to `endpoint`.
pub fn start_delaying_proxy(endpoint: String, delay: Duration) -> String {
    start_proxy(endpoint, delay, Duration::ZERO)
}

/// Returns the endpoint of a proxy that forwards at most 1 MB/s in each direction.
pub fn start_throttling_proxy(endpoint: String) -> String {
    start_proxy(endpoint, Duration::ZERO, Duration::from_micros(1))
}

/// Returns the endpoint of a proxy that closes each connection after 2 MiB, unless it starts at `end_time` or later.
pub fn start_disconnecting_proxy(endpoint: String, end_time: Instant) -> String {
    start_limited_proxy(endpoint, Duration::ZERO, Duration::ZERO, end_time)
}

pub fn start_proxy(endpoint: String, delay: Duration, time_per_byte: Duration) -> String {
    start_limited_proxy(endpoint, delay, time_per_byte, Instant::now())
}

fn start_limited_proxy(
    endpoint: String,
    delay: Duration,
    time_per_byte: Duration,
    limit_end_time: Instant,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_endpoint = listener.local_addr().unwrap().to_string();
    let forward_bytes = move |input: &TcpStream, output: &TcpStream, delay: Duration| {
        let byte_limit = if Instant::now() < limit_end_time { 2 << 20 } else { u64::MAX };
        let (mut input, mut output) =
            (input.try_clone().unwrap().take(byte_limit), output.try_clone().unwrap());
        let (sender, receiver) = sync_channel(MAX_CHUNKS_IN_TRANSIT);
        thread::spawn(move || {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(length @ 1..) = input.read(&mut buffer)
                && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
            {}
        });
        thread::spawn(move || {
            output.set_nodelay(true)?;
            for (arrival_time, bytes) in receiver {
                thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
                output.write_all(&bytes)?;
                thread::sleep(time_per_byte * bytes.len() as u32);
            }
            output.shutdown(Shutdown::Both)
        });
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&endpoint) else { continue };
            forward_bytes(&client, &node, delay);
            forward_bytes(&node, &client, Duration::ZERO);
        }
    });
    proxy_endpoint
}
