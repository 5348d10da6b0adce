//! Several benchmark processes that act as one run. They exchange messages through rows on one node.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xalog_client::operation;
use xalog_launcher::session::NodeSession;

/// Covers the slowest member's loading or audit.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(900);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The histograms of a long run exceed the largest value that a node accepts.
const CHUNK_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupOptions {
    /// Never used before on these nodes.
    pub name: String,
    pub size: usize,
}

pub struct Group {
    session: NodeSession,
    key_prefix: String,
    pub member_index: usize,
    pub size: usize,
}

impl Group {
    /// Without `options` this process is the only member, and nothing is sent.
    pub async fn join_group(session: NodeSession, options: Option<&GroupOptions>) -> Result<Self> {
        let Some(GroupOptions { name, size }) = options else {
            return Ok(Self { session, key_prefix: String::new(), member_index: 0, size: 1 });
        };
        let key_prefix = format!("xb/group/{name}");
        let mut results =
            session.commit_operations(|| vec![operation::add(key_prefix.as_str(), 1, None)]).await?;
        let counter = results
            .pop()
            .and_then(|result| result.value?.try_into().ok())
            .context("Add returned no counter")?;
        let member_count = u64::from_be_bytes(counter) as usize;
        ensure!(
            member_count <= *size,
            "group {name:?} already has its {size} members; give each run a new name"
        );
        Ok(Self { session, key_prefix, member_index: member_count - 1, size: *size })
    }

    /// Each node is loaded and audited by one member.
    pub fn owns_node(&self, node_index: usize) -> bool {
        node_index % self.size == self.member_index
    }

    /// Publishes `message` and waits for that of every member. Returns them in member order.
    pub async fn exchange_messages<T: Serialize + DeserializeOwned>(
        &self,
        phase: &str,
        message: T,
    ) -> Result<Vec<T>> {
        if self.size == 1 {
            return Ok(vec![message]);
        }
        let build_key = |member_index| format!("{}/{phase}/{member_index}", self.key_prefix);
        self.write_message(&build_key(self.member_index), &serde_json::to_vec(&message)?).await?;
        eprintln!("Waiting for the other members of the group to finish their {phase}");
        let start_time = Instant::now();
        let mut messages = Vec::new();
        while messages.len() < self.size {
            if let Some(value) = self.read_message(&build_key(messages.len())).await? {
                messages.push(serde_json::from_slice(&value)?);
                continue;
            }
            let member_index = messages.len();
            ensure!(
                start_time.elapsed() < EXCHANGE_TIMEOUT,
                "group member {member_index} did not finish its {phase} within {EXCHANGE_TIMEOUT:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(messages)
    }

    pub async fn delete_rows(&self) -> Result<()> {
        let key_prefix = &self.key_prefix;
        self.session.delete_range(format!("{key_prefix}/").into(), format!("{key_prefix}0").into()).await?;
        self.session.commit_operations(|| vec![operation::delete(key_prefix.as_str())]).await?;
        self.session.release_outcomes().await
    }

    /// The row `key` is written last, and holds the number of chunks.
    async fn write_message(&self, key: &str, message: &[u8]) -> Result<()> {
        let chunks = message.chunks(CHUNK_BYTES);
        for (index, chunk) in chunks.clone().enumerate() {
            self.session.put_value(format!("{key}/{index}").as_bytes(), chunk).await?;
        }
        self.session.put_value(key.as_bytes(), &serde_json::to_vec(&chunks.len())?).await
    }

    async fn read_message(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let Some(chunk_count) = self.session.get_value(key.as_bytes()).await? else { return Ok(None) };
        let mut message = Vec::new();
        for index in 0..serde_json::from_slice::<usize>(&chunk_count)? {
            let chunk = self.session.get_value(format!("{key}/{index}").as_bytes()).await?;
            message.extend(chunk.with_context(|| format!("chunk {index} of row {key:?} is missing"))?);
        }
        Ok(Some(message))
    }
}
