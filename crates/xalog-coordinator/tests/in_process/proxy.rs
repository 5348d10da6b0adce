//! A TCP proxy that gives a node a stable endpoint and can delay the bytes of open connections.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
    task::JoinSet,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Open,
    RequestsHeld,
    ResponsesHeld,
    Closed,
}

#[derive(Default)]
struct State {
    target: Option<SocketAddr>,
    flows: Vec<watch::Sender<Flow>>,
}

pub struct Proxy {
    pub endpoint: String,
    state: Arc<Mutex<State>>,
    _tasks: JoinSet<()>,
}

async fn forward_bytes(
    mut input: OwnedReadHalf,
    mut output: OwnedWriteHalf,
    mut flow: watch::Receiver<Flow>,
    held_flow: Flow,
) -> Option<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = input.read(&mut buffer).await.ok().filter(|&length| length > 0)?;
        flow.wait_for(|&flow| flow != held_flow && flow != Flow::Closed).await.ok()?;
        output.write_all(&buffer[..length]).await.ok()?;
    }
}

async fn forward_connection(
    client: TcpStream,
    target: SocketAddr,
    mut flow: watch::Receiver<Flow>,
) -> Option<()> {
    let node = TcpStream::connect(target).await.ok()?;
    client.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
    let ((client_input, client_output), (node_input, node_output)) = (client.into_split(), node.into_split());
    let requests = forward_bytes(client_input, node_output, flow.clone(), Flow::RequestsHeld);
    let responses = forward_bytes(node_input, client_output, flow.clone(), Flow::ResponsesHeld);
    tokio::select! {
        result = requests => result,
        result = responses => result,
        _ = flow.wait_for(|&flow| flow == Flow::Closed) => None,
    }
}

impl Proxy {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = listener.local_addr().unwrap().to_string();
        let state = Arc::new(Mutex::new(State::default()));
        let mut tasks = JoinSet::new();
        let task_state = state.clone();
        tasks.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let mut state = task_state.lock();
                if let Some(target) = state.target {
                    let (sender, receiver) = watch::channel(Flow::Open);
                    state.flows.push(sender);
                    tokio::spawn(forward_connection(client, target, receiver));
                }
            }
        });
        Self { endpoint, state, _tasks: tasks }
    }

    pub fn get_target(&self) -> Option<SocketAddr> {
        self.state.lock().target
    }

    /// Closes the open connections. With `None`, new ones are closed at once.
    pub fn set_target(&self, target: Option<SocketAddr>) {
        let mut state = self.state.lock();
        state.target = target;
        state.flows.drain(..).for_each(|flow| _ = flow.send_replace(Flow::Closed));
    }

    /// Applies to the connections that are open now.
    pub fn set_flow(&self, flow: Flow) {
        self.state.lock().flows.iter().for_each(|sender| _ = sender.send_replace(flow));
    }
}
