//! Real engines behind a network that delays, reorders, loses and duplicates messages.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xalog_client::ClientError;
use xalog_coordinator::{
    StoreKey,
    one_sync::{ResponseResult, Transport, Voter},
};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_platform::{
    scheduler::Scheduler,
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler},
};
use xalog_proto::{Request, Response};

use crate::{DATA_DIRECTORY, coverage::Coverage};

pub const NODE_COUNT: usize = 3;
const MAX_USUAL_DELAY: Duration = Duration::from_millis(3);
const MAX_DELAY: Duration = Duration::from_millis(200);
const START_TIME_UNIX_MS: i64 = 1_800_000_000_000;
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

struct Node {
    store: StoreKey,
    disk: SimulatedDisk,
    /// `None` while the node is down.
    engine: Mutex<Option<Engine>>,
}

pub struct Cluster {
    nodes: Vec<Node>,
    options: EngineOptions,
    delays: Delays,
    pub random: Mutex<SmallRng>,
    /// Of each fault, for each message.
    pub fault_probability: Mutex<f64>,
    pub coverage: Mutex<Coverage>,
    start_time: Instant,
    is_traced: bool,
}

impl Cluster {
    pub fn start(seed: u64, options: EngineOptions, delays: Delays, is_traced: bool) -> Result<Arc<Self>> {
        let (mut random, mut nodes) = (SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..NODE_COUNT {
            let disk = SimulatedDisk::new(random.random());
            let environment = SimulatedScheduler::new(random.random()).create_environment(&disk);
            let store = StoreKey::from_store_id(&create_store(&environment, Path::new(DATA_DIRECTORY))?.0);
            nodes.push(Node { store, disk, engine: Mutex::default() });
        }
        let cluster = Self {
            nodes,
            options,
            delays,
            fault_probability: Mutex::new(random.random_range(0.0..0.1)),
            random: Mutex::new(random),
            coverage: Mutex::default(),
            start_time: Instant::now(),
            is_traced,
        };
        cluster.nodes.iter().try_for_each(|node| cluster.start_node(node))?;
        Ok(Arc::new(cluster))
    }

    fn start_node(&self, node: &Node) -> Result<()> {
        let scheduler = SimulatedScheduler::new(self.random.lock().random());
        scheduler.set_delays(self.delays);
        scheduler.adjust_unix_time(self.read_skewed_clock() - scheduler.get_unix_time_ms());
        let (environment, progress) = (scheduler.create_environment(&node.disk), RecoveryProgress::default());
        *node.engine.lock() =
            Some(Engine::open(environment, Path::new(DATA_DIRECTORY), self.options.clone(), &progress)?);
        Ok(())
    }

    pub async fn restart_node(&self, node_index: usize, downtime: Duration) -> Result<()> {
        let node = &self.nodes[node_index];
        self.print_trace(|| format!("{} loses power", node.store));
        node.disk.lose_power();
        let engine = node.engine.lock().take().context("the node is down")?;
        engine.close().await;
        sleep(downtime).await;
        self.start_node(node)
    }

    /// Returns `None` while the node is down.
    pub fn create_voter(&self, node_index: usize) -> Option<Voter> {
        let Node { store, engine, .. } = &self.nodes[node_index];
        let engine = engine.lock().clone()?;
        Some(Voter {
            store: *store,
            incarnation: engine.get_log().get_incarnation(),
            synced_position: engine.get_log().get_durable_sequence(),
        })
    }

    pub fn list_stores(&self) -> Vec<StoreKey> {
        self.nodes.iter().map(|node| node.store).collect()
    }

    /// In Unix milliseconds. Each call reads another machine's clock.
    pub fn read_skewed_clock(&self) -> i64 {
        let skew = if self.choose_fault() { self.choose_duration(MAX_CLOCK_SKEW) } else { Duration::ZERO };
        let sign = [-1, 1][self.choose_index(2)];
        START_TIME_UNIX_MS + self.start_time.elapsed().as_millis() as i64 + sign * skew.as_millis() as i64
    }

    pub fn choose_duration(&self, maximum: Duration) -> Duration {
        self.random.lock().random_range(Duration::ZERO..=maximum)
    }

    pub fn choose_index(&self, count: usize) -> usize {
        self.random.lock().random_range(0..count)
    }

    fn choose_fault(&self) -> bool {
        self.random.lock().random_bool(*self.fault_probability.lock())
    }

    pub fn count_event(&self, name: &str) {
        self.print_trace(|| name.into());
        self.coverage.lock().add_count("coordination", name, 1);
    }

    fn print_trace(&self, get_message: impl FnOnce() -> String) {
        if self.is_traced {
            eprintln!("{:>6} ms: {}", self.start_time.elapsed().as_millis(), get_message());
        }
    }

    /// Returns `None` if the node is down, or goes down before `action` ends.
    pub async fn run_on_node<F: Future>(
        &self,
        store: StoreKey,
        action: impl FnOnce(Engine) -> F,
    ) -> Option<F::Output> {
        let node = self.nodes.iter().find(|node| node.store == store)?;
        let (engine, crash_count) = (node.engine.lock().clone()?, node.disk.get_crash_count());
        let result = timeout(REQUEST_TIMEOUT, action(engine)).await;
        result.ok().filter(|_| node.disk.get_crash_count() == crash_count)
    }

    /// Bypasses the network. Returns `None` if the node is down, or goes down before it answers.
    pub async fn call_node(&self, store: StoreKey, request: Request) -> Option<Response> {
        let sent_request = request.clone();
        let send_request =
            |engine: Engine| async move { engine.handle_durably(sent_request, &"simulation".into()).await };
        let response = self.run_on_node(store, send_request).await.and_then(Result::ok);
        self.print_trace(|| format!("{store}: {request:?}: {response:?}"));
        response
    }
}

/// The connections of one process.
#[derive(Clone)]
pub struct Link {
    pub cluster: Arc<Cluster>,
    /// The process neither sends nor receives before this time.
    resume_time: Arc<Mutex<Instant>>,
}

impl Link {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), resume_time: Arc::new(Mutex::new(Instant::now())) }
    }

    pub fn pause_process(&self, duration: Duration) {
        *self.resume_time.lock() = Instant::now() + duration;
    }

    /// Returns `None` if the message is lost.
    async fn transmit_message(&self) -> Option<()> {
        let is_lost = self.cluster.choose_fault();
        let max_delay = if is_lost || self.cluster.choose_fault() { MAX_DELAY } else { MAX_USUAL_DELAY };
        sleep(self.cluster.choose_duration(max_delay)).await;
        let resume_time = *self.resume_time.lock();
        sleep_until(resume_time).await;
        (!is_lost).then_some(())
    }

    async fn exchange_messages(self, store: StoreKey, request: Request) -> Option<Response> {
        self.transmit_message().await?;
        let response = self.cluster.call_node(store, request).await;
        self.transmit_message().await.and(response)
    }

    pub fn call_store(&self, store: StoreKey, request: Request) -> BoxFuture<'static, ResponseResult> {
        if self.cluster.choose_fault() {
            let duplicate = self.clone().exchange_messages(store, request.clone());
            tokio::spawn(sleep(self.cluster.choose_duration(MAX_DELAY)).then(|()| duplicate));
        }
        let exchange = tokio::spawn(self.clone().exchange_messages(store, request));
        Box::pin(async move {
            match exchange.await.ok().flatten() {
                Some(Response::Error(error)) => Err(ClientError::Node(error.into())),
                Some(response) => Ok(response),
                None => Err(ClientError::Unanswered {
                    endpoint: store.to_string().into(),
                    reason: "a message was lost".into(),
                }),
            }
        })
    }
}

impl Transport for Link {
    fn list_stores(&self) -> Vec<StoreKey> {
        self.cluster.list_stores()
    }

    fn send_request(&self, store: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>> {
        Some(self.call_store(store, request))
    }
}
