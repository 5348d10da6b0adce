//! The messages and syncs that a booking needs, and nothing else: no TLS, gRPC, locks, index or
//! cleaner. Its latency and CPU time are the limit that the machines and their network set.
//! `benchmarks/fleet` runs it on the placement of the real members and JVMs.

mod client;
mod member;
mod network;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Runs one member of a group until it is killed
    Serve(member::Options),
    /// Runs one client's bookings, and prints their latencies as JSON
    Load(client::Options),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve(options) => member::run_member(&options),
        Command::Load(options) => client::run_client(&options),
    }
}
