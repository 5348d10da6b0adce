//! A link on which a handshake succeeds and every file set fails, so that a mirror's error appears only at intervals.

use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
    task::spawn_blocking,
    time::timeout,
};

use super::{LONG_TIMEOUT, run_xalog};

/// A value of twice this length is in no file set that arrives.
pub const MAX_FORWARDED_BYTES: usize = 16 << 10;

/// Returns the address of a proxy that closes each connection once it has sent [`MAX_FORWARDED_BYTES`] to `destination`.
pub async fn start_failing_link(destination: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forward_connection = async |mut source: TcpStream, destination: String| {
        let mut destination = TcpStream::connect(destination).await?;
        let ((calls, mut reply_sink), (mut replies, mut call_sink)) = (source.split(), destination.split());
        let mut calls = calls.take(MAX_FORWARDED_BYTES as u64);
        tokio::select! {
            result = copy(&mut calls, &mut call_sink) => result,
            result = copy(&mut replies, &mut reply_sink) => result,
        }
    };
    tokio::spawn(async move {
        while let Ok((source, _)) = listener.accept().await {
            tokio::spawn(forward_connection(source, destination.clone()));
        }
    });
    address
}

/// Runs `xalog ARGUMENTS`, which waits for a copy behind a failing link.
pub async fn assert_command_reports_failing_copy(arguments: &[&str]) {
    let arguments: Vec<String> =
        arguments.iter().chain(&["--timeout=5s"]).map(|text| (*text).into()).collect();
    let command = spawn_blocking(move || run_xalog(&Vec::from_iter(arguments.iter().map(String::as_str))));
    let result = timeout(LONG_TIMEOUT, command).await.expect("the command has not returned");
    result.unwrap().assert_failure(5, "cannot end yet");
}
