//! A consumer of the change feed, which keeps a copy of the rows.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use xalog_engine::Engine;
use xalog_log::HistoryPosition;
use xalog_proto::{
    CommittedBranch, Operation, ReleaseSnapshotRequest, Request, Response, RowChange, Scan, operation::Kind,
};

use crate::requests::build_read;

#[derive(Clone, Debug, PartialEq)]
pub struct RowCopy {
    pub position: HistoryPosition,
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
        let position: HistoryPosition = commit.position.parse()?;
        ensure!(
            position.sequence > self.position.sequence,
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
