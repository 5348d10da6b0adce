//! An asynchronous client for one xalog store, over one `Multiplex` stream.
//!
//! ```no_run
//! use xalog_client::{Branch, Client, ClientOptions, operation};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new("127.0.0.1:7420", ClientOptions::default())?;
//! let mut branch = Branch::new(&client, "1:booking-7:inventory".parse()?);
//! branch.execute_and_prepare(vec![operation::put("slot/12", "booked")], Vec::new()).await?;
//! branch.commit().await?;
//! # Ok(())
//! # }
//! ```

mod admin;
mod archive_source;
mod branch;
mod change_feed;
mod client;
mod client_name;
mod commit_record;
mod commit_time;
mod concurrency_limit;
mod connection;
mod error;
mod failure_detector;
mod feed_failures;
mod follower_confirmation;
mod host_cache;
mod members;
pub mod operation;
mod options;
mod range_delete;
mod request_table;
mod response_codec;
mod response_set;
mod retry;
mod send_pacer;
mod send_queue;
mod snapshot;
mod subscription;
mod transport;
mod tuning;

pub use admin::AdminClient;
pub use archive_source::ArchiveSource;
pub use branch::Branch;
pub use change_feed::ChangeFeed;
pub use client::{Client, MAX_REQUEST_TIMEOUT, ResponseFuture, StreamProgress};
pub use commit_record::CommitRecord;
pub use commit_time::CommitTime;
pub use concurrency_limit::{AdmissionTimeout, ConcurrencyLimit, Permit};
pub use error::{ClientError, FailedCondition, describe_status};
pub use follower_confirmation::ConfirmationMode;
pub use host_cache::HostCache;
pub use members::{find_leader_address, split_endpoint};
pub use options::{ClientOptions, HandshakeHook};
pub use range_delete::RangeDelete;
pub use response_set::ResponseSet;
pub use retry::{Attempt, run_with_retries};
pub use snapshot::{Snapshot, create_snapshot_ids};
pub use transport::Transport;
pub use xalog_fleet::{Fleet, FleetEndpoint, FleetFile, FleetFileError, FleetStore};
pub use xalog_proto as proto;
pub use xalog_tls::{CertificateUsage, Role, TlsContext, TlsFiles, TlsOptions};
