//! TCP relays between the members of one group, which hold the bytes of partitioned links.
//!
//! All members know a member by one address, so a relay tells its callers apart by the process that owns
//! the other end of the connection. That needs no privilege.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    thread,
};

use anyhow::Result;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Builder,
    sync::{OnceCell, watch},
    task::spawn_blocking,
};
use tokio_util::sync::{CancellationToken, DropGuard};

const BUFFER_SIZE: usize = 64 << 10;

/// One direction of the connections that one member opens to another.
#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    pub caller_process_id: u32,
    pub relay_address: String,
    pub is_response: bool,
}

#[derive(Default)]
struct NetworkState {
    blocked_flows: Vec<Flow>,
    disconnection: CancellationToken,
}

#[derive(Default)]
pub struct PeerNetwork {
    state: watch::Sender<NetworkState>,
    relay_guards: Vec<DropGuard>,
}

impl PeerNetwork {
    /// Returns the address of a new relay to `member_address`.
    ///
    /// Each relay has its own thread. On a busy machine the clients and proxies saturate the run's runtime, where a
    /// heartbeat would exceed its timeout: a partition of every group that the run has not injected.
    pub fn start_relay(&mut self, member_address: &str) -> Result<String> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let relay_address = listener.local_addr()?;
        let (member_address, state): (Arc<str>, _) = (member_address.into(), self.state.subscribe());
        let accept_connections = async move {
            let listener = TcpListener::from_std(listener)?;
            loop {
                let (socket, caller_address) = listener.accept().await?;
                let connection = Connection {
                    state: state.clone(),
                    caller_address,
                    relay_address,
                    socket_name: OnceCell::new(),
                };
                let disconnection = state.borrow().disconnection.clone();
                tokio::spawn(
                    disconnection
                        .run_until_cancelled_owned(connection.relay_bytes(socket, member_address.clone())),
                );
            }
        };
        let shutdown = CancellationToken::new();
        self.relay_guards.push(shutdown.clone().drop_guard());
        thread::Builder::new().name("peer-relay".into()).spawn(move || -> io::Result<()> {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(shutdown.run_until_cancelled(accept_connections)).unwrap_or(Ok(()))
        })?;
        Ok(relay_address.to_string())
    }

    /// The bytes of a flow that is no longer blocked arrive late, as retransmitted ones do.
    pub fn set_blocked_flows(&self, flows: &[Flow]) {
        self.state.send_modify(|state| state.blocked_flows = flows.to_vec());
    }

    /// Closes every connection, and so loses the bytes that are held.
    pub fn close_connections(&self) {
        self.state.send_modify(|state| std::mem::take(&mut state.disconnection).cancel());
    }
}

struct Connection {
    state: watch::Receiver<NetworkState>,
    caller_address: SocketAddr,
    relay_address: SocketAddr,
    /// Of the caller's socket. Finding it is slow, so only a partition does.
    socket_name: OnceCell<Option<String>>,
}

impl Connection {
    async fn relay_bytes(self, mut caller: TcpStream, member_address: Arc<str>) -> io::Result<()> {
        let mut member = TcpStream::connect(&*member_address).await?;
        [&caller, &member].iter().try_for_each(|socket| socket.set_nodelay(true))?;
        let ((caller_input, caller_output), (member_input, member_output)) = (caller.split(), member.split());
        let requests = self.relay_flow(caller_input, member_output, false);
        tokio::try_join!(requests, self.relay_flow(member_input, caller_output, true)).map(drop)
    }

    async fn relay_flow(
        &self,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
        is_response: bool,
    ) -> io::Result<()> {
        let (mut buffer, mut state) = (vec![0; BUFFER_SIZE], self.state.clone());
        state.mark_changed();
        loop {
            // A partition hides the end of a connection too.
            let result = input.read(&mut buffer).await;
            let mut must_check = state.has_changed().unwrap_or(false);
            while must_check && state.changed().await.is_ok() {
                let flows = state.borrow().blocked_flows.clone();
                must_check = self.is_among(flows, is_response).await?;
            }
            match result? {
                0 => return output.shutdown().await,
                length => output.write_all(&buffer[..length]).await?,
            }
        }
    }

    async fn is_among(&self, mut flows: Vec<Flow>, is_response: bool) -> io::Result<bool> {
        let Self { caller_address, relay_address, .. } = *self;
        flows.retain(|flow| {
            flow.is_response == is_response && flow.relay_address == relay_address.to_string()
        });
        if flows.is_empty() {
            return Ok(false);
        }
        let find_name = async || {
            spawn_blocking(move || find_socket_name(caller_address.port(), relay_address.port())).await?
        };
        let Some(name) = self.socket_name.get_or_try_init(find_name).await? else { return Ok(false) };
        Ok(flows.iter().any(|flow| has_descriptor(flow.caller_process_id, name)))
    }
}

/// The target of the socket's links in `/proc/PID/fd`.
fn find_socket_name(local_port: u16, remote_port: u16) -> io::Result<Option<String>> {
    let [local_suffix, remote_suffix] = [local_port, remote_port].map(|port| format!(":{port:04X}"));
    Ok(fs::read_to_string("/proc/net/tcp")?.lines().find_map(|line| {
        let [_, local, remote, _, _, _, _, _, _, inode, ..] = line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        (local.ends_with(&local_suffix) && remote.ends_with(&remote_suffix))
            .then(|| format!("socket:[{inode}]"))
    }))
}

fn has_descriptor(process_id: u32, name: &str) -> bool {
    let mut entries = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
    entries.any(|entry| fs::read_link(entry.path()).is_ok_and(|target| target.as_os_str() == name))
}

#[cfg(test)]
mod tests {
    use std::{io::Write, time::Duration};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn only_the_blocked_direction_of_the_blocked_caller_is_held() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut network = PeerNetwork::default();
        let relay_address = network.start_relay(&listener.local_addr().unwrap().to_string()).unwrap();
        let mut caller = TcpStream::connect(&relay_address).await.unwrap();
        let mut member = listener.accept().await.unwrap().0;
        network.set_blocked_flows(&[
            Flow { caller_process_id: 0, relay_address: relay_address.clone(), is_response: false },
            Flow { caller_process_id: std::process::id(), relay_address, is_response: true },
        ]);
        caller.write_u8(1).await.unwrap();
        assert_eq!(member.read_u8().await.unwrap(), 1);
        member.write_u8(2).await.unwrap();
        assert!(timeout(Duration::from_millis(300), caller.read_u8()).await.is_err());
        network.set_blocked_flows(&[]);
        assert_eq!(caller.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn bytes_are_relayed_while_the_runtime_of_the_run_is_blocked() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let mut network = PeerNetwork::default();
        let relay_address = network.start_relay(&listener.local_addr().unwrap().to_string()).unwrap();
        thread::spawn(move || listener.accept().unwrap().0.write_all(b"heartbeat").unwrap());
        let caller = std::net::TcpStream::connect(relay_address).unwrap();
        caller.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        assert_eq!(std::io::read_to_string(caller).unwrap(), "heartbeat");
    }
}
