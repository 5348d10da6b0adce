//! Reads everything that a node holds, so that the history has it.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use xalog_client::{Client, ClientOptions, operation::scan};
use xalog_proto::{GetBranchRequest, ReadRequest, Request, Xid};

use super::direct_load::send_until_answered;
use crate::history::{Exchange, History};

const SCAN_PAGE_ROWS: u32 = 1000;
const QUERY_CONCURRENCY: usize = 256;

/// Asks for the outcome of each branch on `node` whose `Commit` has had no response. Nobody else does if its
/// coordinator has lost its log since, and the history must show whether the branch has committed.
pub async fn query_unanswered_commits(history: &History, node: usize, endpoint: &str) -> Result<()> {
    let client = &Client::new(endpoint, ClientOptions::default())?;
    let is_unanswered_commit = |exchange: &&Exchange| {
        exchange.node as usize == node
            && matches!(exchange.request, Request::Commit(_))
            && exchange.response.is_none()
    };
    let commits = history.exchanges.iter().filter(is_unanswered_commit);
    let queries = stream::iter(commits).map(|commit| {
        send_until_answered(move || {
            client.get_branch(GetBranchRequest { xid: commit.request.get_xid().cloned() })
        })
    });
    // The outcome may be released, and the checker judges every answer.
    queries.buffer_unordered(QUERY_CONCURRENCY).try_for_each(async |_| Ok(())).await
}

/// Lists the in-doubt branches, scans every key and queries the outcomes of `xids`. Returns the number
/// of rows and in-doubt branches.
pub async fn read_node_contents(endpoint: &str, xids: &[Xid]) -> Result<usize> {
    let client = &Client::new(endpoint, ClientOptions::default())?;
    let mut item_count = send_until_answered(|| client.recover_all()).await??.branches.len();

    let mut next_key = Some(Vec::new());
    while let Some(start_key) = next_key.take() {
        let request = ReadRequest {
            operations: vec![scan(start_key.clone(), "", SCAN_PAGE_ROWS)],
            lock_timeout_ms: None,
        };
        for page in send_until_answered(|| client.read(request.clone())).await??.results {
            item_count += page.rows.len();
            ensure!(
                page.resume_key.as_ref().is_none_or(|key| *key > start_key),
                "a scan's resume_key does not advance"
            );
            next_key = page.resume_key;
        }
    }

    let queries = stream::iter(xids).map(|xid| {
        send_until_answered(move || client.get_branch(GetBranchRequest { xid: Some(xid.clone()) }))
    });
    queries.buffer_unordered(QUERY_CONCURRENCY).try_for_each(async |result| Ok(result.map(drop)?)).await?;
    Ok(item_count)
}
