//! Finds the branches whose manager may have committed before a fleet backup began, without telling any store yet.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_client::{Client, ClientError, ClientOptions};

/// Exceeds the time between a vote and its decision under a healthy manager.
const DECISION_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

async fn list_in_doubt_xids(client: &Client) -> Result<BTreeSet<String>, ClientError> {
    let votes = client.recover_all().await?.branches;
    Ok(votes.into_iter().filter_map(|vote| Some(vote.xid?.to_string())).collect())
}

/// Waits for the decisions of the branches that are in doubt now. Returns the XIDs of those that time out.
pub async fn wait_for_earlier_votes(
    address: &str,
    options: &ClientOptions,
) -> Result<BTreeSet<String>, ClientError> {
    let client = Client::new(address, options.clone())?;
    let mut xids = list_in_doubt_xids(&client).await?;
    let deadline = Instant::now() + DECISION_TIMEOUT;
    while !xids.is_empty() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        xids = &xids & &list_in_doubt_xids(&client).await?;
    }
    Ok(xids)
}
