//! A link with latency.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    thread,
    time::Duration,
};

/// Returns the endpoint of a proxy that delays what it forwards to `endpoint`.
pub fn start_delaying_proxy(endpoint: String, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_endpoint = listener.local_addr().unwrap().to_string();
    let forward_bytes = |input: &TcpStream, output: &TcpStream, delay: Duration| {
        let (mut input, mut output) = (input.try_clone().unwrap(), output.try_clone().unwrap());
        thread::spawn(move || {
            let (mut buffer, _) = (vec![0; 64 << 10], output.set_nodelay(true));
            while let Ok(length @ 1..) = input.read(&mut buffer) {
                thread::sleep(delay);
                output.write_all(&buffer[..length])?;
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
