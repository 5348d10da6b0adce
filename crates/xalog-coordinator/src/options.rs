use std::{sync::Arc, time::Duration};

use xalog_client::{ConfirmationMode, TlsContext, TlsOptions};

use crate::{CoordinatorId, KeyQueues, OpenError, StoreKey};

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    /// `Multiplex` streams to each node. One stream uses one task here and one thread of the node.
    /// Add one for about every 100,000 transactions a second on one node, or every 4,000 if they read
    /// from its disk.
    pub streams_per_node: usize,
    /// Longest wait for a node's response, in addition to the request's lock timeout.
    pub request_timeout: Duration,
    /// Longest time that a commit or rollback waits for acknowledgements. A two-phase commit waits up to
    /// `request_timeout` for its first one.
    pub delivery_timeout: Duration,
    /// Time between two `Recover` scans of a node. A reconnection starts one at once.
    pub recovery_interval: Duration,
    /// Another coordinator's one-sync transaction is resolved once a branch has been prepared for this long.
    /// With `None`, this coordinator resolves only its own.
    pub takeover_timeout: Option<Duration>,
    /// Time between two `ReleaseOutcomes` calls to a node. With `None`, nodes keep every outcome.
    pub release_interval: Option<Duration>,
    /// The default policy's lock timeout where waiting cannot cause a deadlock across nodes.
    pub lock_timeout: Duration,
    /// The default policy's lock timeout where it can, outside `run_with_retries`.
    pub parallel_lock_timeout: Duration,
    /// A transaction waits in the coordinator while one of its nodes has more queued requests than it serves
    /// in this time. It must exceed the network's round trip by 30 ms, or it limits the throughput.
    pub max_queue_delay: Duration,
    /// Shared with other coordinators of this process, so that their transactions wait for each
    /// other here instead of on the nodes.
    pub key_queues: Option<Arc<KeyQueues>>,
    /// `run_with_retries` starts no attempt later than this after the first.
    pub retry_timeout: Duration,
    /// The decision log is compacted a segment at a time.
    pub log_segment_size: u64,
    /// A commit syncs the decision log on its own thread, which saves two wake-ups; see
    /// `journal/threading.md`. Off by default because it stalls the caller's runtime for the sync. Turn
    /// it on where that runtime runs one transaction at a time, and decides each after its `prepare`.
    pub syncs_inline: bool,
    pub tls: Option<TlsOptions>,
    /// Replaces `tls` with credentials that can change, from [`xalog_client::TlsFiles::start_reloading`].
    pub tls_context: Option<TlsContext>,
    /// The ID that a new log takes, and that an existing log must have. Set it to recover the
    /// branches of a coordinator whose log is lost; that coordinator must not be running.
    pub coordinator_id: Option<CoordinatorId>,
    /// Stores that are gone for good. The log records them: their undelivered decisions are
    /// dropped, nothing waits for their answers, and they are refused if they return.
    pub retired_stores: Vec<StoreKey>,
    /// Stores that serve again after `xalog accept-data-loss`. The log forgets how far their history
    /// had come, so an old disk goes unnoticed: set this for one `open` only.
    pub accepted_loss_stores: Vec<StoreKey>,
    /// Accepts an endpoint that serves another store than the one logged for it. Off by default,
    /// because that is also what a wrong or reinitialized disk looks like.
    pub repin_endpoints: bool,
    pub follower_confirmation: ConfirmationMode,
    /// As in [`xalog_client::ClientOptions`].
    pub application_name: Option<String>,
}

impl Default for CoordinatorOptions {
    fn default() -> Self {
        Self {
            streams_per_node: 1,
            follower_confirmation: ConfirmationMode::default(),
            request_timeout: Duration::from_secs(10),
            delivery_timeout: Duration::from_secs(2),
            recovery_interval: Duration::from_secs(5),
            takeover_timeout: Some(Duration::from_millis(1500)),
            release_interval: Some(Duration::from_millis(200)),
            lock_timeout: Duration::from_secs(1),
            parallel_lock_timeout: Duration::from_millis(100),
            max_queue_delay: Duration::from_millis(100),
            retry_timeout: Duration::from_secs(10),
            log_segment_size: 16 << 20,
            syncs_inline: false,
            tls: None,
            tls_context: None,
            key_queues: None,
            coordinator_id: None,
            retired_stores: Vec::new(),
            accepted_loss_stores: Vec::new(),
            repin_endpoints: false,
            application_name: None,
        }
    }
}

impl CoordinatorOptions {
    pub(crate) fn validate(&self) -> Result<(), OpenError> {
        let zero_checks = [
            ("streams_per_node", self.streams_per_node == 0),
            ("request_timeout", self.request_timeout.is_zero()),
            ("delivery_timeout", self.delivery_timeout.is_zero()),
            ("max_queue_delay", self.max_queue_delay.is_zero()),
            ("recovery_interval", self.recovery_interval.is_zero()),
            ("takeover_timeout", self.takeover_timeout == Some(Duration::ZERO)),
            ("release_interval", self.release_interval == Some(Duration::ZERO)),
        ];
        match zero_checks.into_iter().find(|&(_, is_zero)| is_zero) {
            Some((name, _)) => Err(OpenError::InvalidArgument(format!("{name} is 0; it must be positive"))),
            None => Ok(()),
        }
    }
}
