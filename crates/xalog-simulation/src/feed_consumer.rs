//! A consumer of the change feed, which keeps a copy of the rows.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use xalog_engine::{Engine, FeedPosition};
use xalog_history::{BatchStream, ChangeDecoder, HistorySource, StreamError};
use xalog_log::ConfirmedLog;
use xalog_proto::{
    CommittedBranch, Operation, ReleaseSnapshotRequest, Request, Response, RowChange, Scan, operation::Kind,
};

use crate::requests::build_read;

struct SingleNode(Engine);

impl HistorySource for SingleNode {
    fn get_confirmed_log(&self) -> Option<ConfirmedLog> {
        self.0.get_log().get_confirmed_log()
    }

    fn get_leading_engine(&self) -> Option<Engine> {
        Some(self.0.clone())
    }

    fn wait_for_confirmation(&self, _sequence: u64) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

/// The feed of a store without a group.
pub async fn open_feed(
    engine: &Engine,
    position: FeedPosition,
    key_prefix: &str,
) -> Result<BatchStream<ChangeDecoder>, StreamError> {
    let source = Arc::new(SingleNode(engine.clone()));
    ChangeDecoder::open_stream(engine.get_environment().clone(), source, Some(position), key_prefix.into())
        .await
}

#[derive(Clone, Debug, PartialEq)]
pub struct RowCopy {
    pub position: FeedPosition,
    pub rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl RowCopy {
    /// `None` if a request fails.
    pub async fn load_snapshot(engine: &Engine) -> Option<Self> {
        let run_request = async |request| engine.handle_durably(request, &Arc::default()).await.ok();
        let Response::CreateSnapshot(snapshot) =
            run_request(Request::CreateSnapshot(Default::default())).await?
        else {
            return None;
        };
        let (snapshot_id, mut rows) = (snapshot.snapshot_id, BTreeMap::new());
        let mut resume_key = Some(Vec::new());
        while let Some(start_key) = resume_key.clone() {
            let scan =
                Operation { kind: Some(Kind::Scan(Scan { start_key, snapshot_id, ..Scan::default() })) };
            let Response::Read(mut response) = run_request(build_read(vec![scan])).await? else { break };
            let page = response.results.remove(0);
            rows.extend(page.rows.into_iter().map(|row| (row.key.into(), row.value.into())));
            resume_key = page.resume_key;
        }
        run_request(Request::ReleaseSnapshot(ReleaseSnapshotRequest { snapshot_id })).await?;
        let position = snapshot.position.parse().expect("a complete snapshot has a position");
        resume_key.is_none().then_some(Self { position, rows })
    }

    pub fn apply_commit(&mut self, commit: CommittedBranch) -> Result<()> {
        let position: FeedPosition = commit.position.parse()?;
        ensure!(
            position.history.sequence > self.position.history.sequence,
            "commit {position} follows position {}",
            self.position
        );
        self.position = position;
        for RowChange { key, value, .. } in commit.changes {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        Ok(())
    }

    pub fn check_rows(&self, snapshot: &Self) -> Result<()> {
        let mut keys = self.rows.keys().chain(snapshot.rows.keys());
        let key = keys.find(|key| self.rows.get(*key) != snapshot.rows.get(*key));
        ensure!(
            key.is_none(),
            "the consumer's row {key:?} differs from that of the snapshot at {}",
            snapshot.position
        );
        Ok(())
    }
}
