//! One life of the node. Every request that it serves is checked against the model.

use std::{cell::RefCell, fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::{Engine, Reply};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{
    BranchState, Completion, ErrorCode, GetStoreInfoRequest, RecoverResponse, Request, Response,
};

use crate::{
    coverage::Coverage,
    model::{CallId, CounterId, Model, Phase, abbreviate},
    requests::*,
    workload::Workload,
};

/// Simulated time after which an operation is considered deadlocked.
pub(crate) const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(120);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Ends the work in a process that has crashed or failed. It is not a violation by itself.
#[derive(Debug)]
pub struct ProcessStopped;

impl fmt::Display for ProcessStopped {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the process stopped")
    }
}

impl std::error::Error for ProcessStopped {}

pub struct Process<'a> {
    pub engine: Engine,
    pub scheduler: Arc<SimulatedScheduler>,
    pub disk: SimulatedDisk,
    pub model: RefCell<&'a mut Model>,
    pub(crate) coverage: RefCell<&'a mut Coverage>,
    /// The disk's crash count when the process started.
    pub(crate) crash_count: u64,
    pub(crate) start_time: Instant,
    pub(crate) is_traced: bool,
    pub(crate) has_outcome_retention: bool,
}

/// Tells the model about a request whose future is dropped.
struct CallGuard<'a, 'b>(&'a Process<'b>, Option<CallId>);

impl Drop for CallGuard<'_, '_> {
    fn drop(&mut self) {
        if let Some(call_id) = self.1 {
            self.0.print_trace(|| format!("call {call_id} dropped"));
            self.0.coverage.borrow_mut().add_count("reply", "dropped", 1);
            self.0.model.borrow_mut().abandon_call(call_id);
        }
    }
}

impl Process<'_> {
    pub(crate) fn print_trace(&self, get_message: impl FnOnce() -> String) {
        if self.is_traced {
            let (time_ms, durable_sequence) =
                (self.start_time.elapsed().as_millis(), self.engine.get_durable_sequence());
            eprintln!("{time_ms:>6} ms, durable {durable_sequence}: {}", get_message());
        }
    }

    /// Fails if `future` deadlocks, or with [`ProcessStopped`] if the process dies first.
    pub async fn wait_for<T>(&self, name: &str, future: impl Future<Output = T>) -> Result<T> {
        let result = timeout(DEADLOCK_TIMEOUT, future).await;
        ensure!(self.disk.get_crash_count() == self.crash_count, ProcessStopped);
        result.with_context(|| format!("{name} took more than {DEADLOCK_TIMEOUT:?}"))
    }

    pub(crate) async fn handle_request(&self, request: Request) -> Result<Reply> {
        let client = Arc::from("simulation");
        let mut reply = self.wait_for("a request", self.engine.handle_request(request, &client)).await?;
        // The model forgets an expired outcome, so it checks an unproven rollback like any other.
        match &mut reply.response {
            Response::GetBranch(branch) if branch.has_unproven_rollback && self.has_outcome_retention => {
                ensure!(branch.state() == BranchState::Unspecified, "an unproven rollback has no state");
                branch.set_state(BranchState::RolledBack);
            }
            // The refusal of a duplicate start keeps its state, which the model checks.
            Response::Error(error) if error.code() == ErrorCode::DuplicateXid => {}
            Response::Error(error) if error.has_unproven_rollback && self.has_outcome_retention => {
                ensure!(error.code() == ErrorCode::UnknownXid, "an unproven rollback is no decision");
                error.set_code(ErrorCode::AlreadyDecided);
                error.set_state(BranchState::RolledBack);
            }
            _ => {}
        }
        Ok(reply)
    }

    /// Joins all pages into one reply.
    async fn list_all_pages(&self, mut request: xalog_proto::RecoverRequest) -> Result<Reply> {
        let mut listing = RecoverResponse::default();
        loop {
            let reply = self.handle_request(Request::Recover(request.clone())).await?;
            let Response::Recover(page) = reply.response else { return Ok(reply) };
            let count = page.branches.len() + page.heuristic_branches.len();
            ensure!(
                request.page_size == 0 || count <= request.page_size as usize,
                "a page has {count} branches"
            );
            listing.branches.extend(page.branches);
            listing.heuristic_branches.extend(page.heuristic_branches);
            if page.next_page_token.is_empty() {
                return Ok(Reply { response: Response::Recover(listing), ..reply });
            }
            request.page_token = page.next_page_token;
            self.wait_until_durable(reply.durable_at).await?;
            tokio::task::yield_now().await;
        }
    }

    /// Returns the checked reply without waiting until it may be sent.
    pub async fn submit_request(&self, request: Request) -> Result<Reply> {
        let call_id = self.model.borrow_mut().start_call(&request);
        self.print_trace(|| format!("call {call_id}: {}", abbreviate(&request)));
        let mut guard = CallGuard(self, Some(call_id));
        let reply = match request {
            Request::Recover(request) => self.list_all_pages(request).await?,
            request => self.handle_request(request).await?,
        };
        guard.1 = None;
        self.print_trace(|| {
            format!("call {call_id} durable at {}: {}", reply.durable_at, abbreviate(&reply.response))
        });
        let name =
            if let Response::Error(error) = &reply.response { error.code().as_str_name() } else { "success" };
        self.coverage.borrow_mut().add_count("reply", name, 1);
        self.model.borrow_mut().finish_call(call_id, &reply.response, reply.durable_at)?;
        Ok(reply)
    }

    pub async fn wait_until_durable(&self, sequence: u64) -> Result<()> {
        let result = self.wait_for("a sync", self.engine.wait_until_durable(sequence)).await?;
        result.map_err(|_| ProcessStopped.into())
    }

    pub async fn wait_until_sendable(&self, reply: Reply) -> Result<Reply> {
        let result =
            self.wait_for("a sync or an epoch round", self.engine.wait_until_sendable(reply)).await?;
        self.check_sendable(result.map_err(|_| ProcessStopped)?)
    }

    /// Fails if a client must not receive `reply` yet.
    pub(crate) fn check_sendable(&self, reply: Reply) -> Result<Reply> {
        let Reply { durable_at, epoch_round, .. } = reply;
        let durable_sequence = self.engine.get_log().get_durable_sequence();
        ensure!(
            durable_at <= durable_sequence,
            "a reply that needs record {durable_at} is sent while the durable sequence is {durable_sequence}"
        );
        ensure!(
            self.engine.is_epoch_confirmed(epoch_round),
            "a reply is sent before its epoch round {epoch_round} is confirmed"
        );
        Ok(reply)
    }

    /// Returns the checked response once a client could have received it.
    pub async fn send_request(&self, request: Request) -> Result<Response> {
        let reply = self.submit_request(request).await?;
        Ok(self.wait_until_sendable(reply).await?.response)
    }

    /// Presents the last acknowledged history point, which must never make the store stale.
    pub async fn check_history_point(&self) -> Result<()> {
        let known_point = self.model.borrow().get_history_point();
        let request = Request::GetStoreInfo(GetStoreInfoRequest { known_point, ..Default::default() });
        if let Response::GetStoreInfo(response) = self.send_request(request).await? {
            self.model.borrow_mut().set_history_point(response.point);
        }
        Ok(())
    }

    /// Must be the first use of the process: it tells the model what survived the crash.
    pub(crate) async fn check_recovery(&self) -> Result<()> {
        let (mut replies, mut durable_at) = (Vec::new(), 0);
        let branch_indexes = self.model.borrow().list_branches(|_| true);
        for index in branch_indexes {
            let request = build_get_branch(self.model.borrow().get_xid(index));
            let mut reply = self.handle_request(request.clone()).await?;
            while matches!(&reply.response, Response::Error(error) if error.code() == ErrorCode::Overloaded) {
                ensure!(
                    self.model.borrow().may_have_damaged_tables,
                    "no fault justifies {:?}",
                    reply.response
                );
                ensure!(self.start_time.elapsed() < DEADLOCK_TIMEOUT, "no repair ends {:?}", reply.response);
                sleep(REPAIR_POLL_INTERVAL).await;
                reply = self.handle_request(request.clone()).await?;
            }
            if matches!(&reply.response, Response::Error(error) if error.code() == ErrorCode::Unavailable) {
                bail!(ProcessStopped);
            }
            durable_at = durable_at.max(reply.durable_at);
            replies.push((index, reply.response));
        }
        self.wait_until_durable(durable_at).await?;
        self.model.borrow_mut().check_recovery(&replies)
    }

    /// Reads every row that is not locked and lists the in-doubt branches. Changes nothing.
    pub async fn check_rows(&self, workload: &Workload) -> Result<()> {
        for key in workload.keys.iter() {
            self.submit_request(build_read(vec![build_get(key, false)])).await?;
        }
        self.send_request(build_recover(0)).await?;
        self.check_index_tables()
    }

    /// Fails if the engine has found a damaged table although no fault has caused one.
    pub(crate) fn check_index_tables(&self) -> Result<()> {
        let status = self.engine.get_status();
        // Every read fails after a crash, and marks its table.
        let is_alive = self.disk.get_crash_count() == self.crash_count;
        let has_damage = status.index_repair_count > 0 || (is_alive && status.index.damaged_table_count > 0);
        ensure!(
            !has_damage || self.model.borrow().may_have_damaged_tables,
            "no fault justifies a damaged index table"
        );
        Ok(())
    }

    /// Rolls back the active branches and commits the others. No lock or memory may then be held.
    pub async fn drain_branches(&self, workload: &Workload) -> Result<()> {
        for (phase, is_commit) in [(Phase::Active, false), (Phase::Prepared, true)] {
            let branch_indexes = self.model.borrow().list_branches(|candidate| candidate == phase);
            for index in branch_indexes {
                let request = build_decision(self.model.borrow().get_xid(index), is_commit, None);
                self.submit_request(request).await?;
            }
        }
        self.check_rows(workload).await?;
        // A node that has stopped refuses the decisions.
        if self.model.borrow().list_branches(Phase::holds_locks).is_empty() {
            let status = self.engine.get_status();
            let usage = (status.active_count, status.in_doubt_count, status.branch_memory_bytes);
            ensure!(
                usage == (0, 0, 0),
                "active branches, in-doubt branches and bytes are {usage:?} on an idle node"
            );
        }
        Ok(())
    }

    /// Sends increments to held counters and fields. A lost or surplus reservation or bound changes an answer.
    async fn probe_reservations(&self, workload: &Workload) -> Result<()> {
        let counters = self.model.borrow().list_counter_outcomes();
        let probes = counters.into_iter().flat_map(|(CounterId { key, offset }, lowest, highest)| {
            [
                (0, Some(lowest), Some(highest)),
                (0, Some(lowest.saturating_add(1)), None),
                (0, None, Some(highest.saturating_sub(1))),
                (-10, None, None),
                (15, None, None),
            ]
            .map(|(delta, minimum, maximum)| match offset {
                Some(offset) => build_update(&key, vec![build_field_add(offset, delta, minimum, maximum)]),
                None => build_increment(&key, delta, minimum, maximum),
            })
        });
        for (branch_index, probe) in workload.list_reservation_probe_indexes().zip(probes) {
            let xid = self.model.borrow().get_xid(branch_index);
            self.submit_request(build_execute(xid, vec![probe], Completion::Commit)).await?;
        }
        Ok(())
    }

    /// Checks the whole state: rows, key and range locks, reservations, and the writes of in-doubt
    /// branches. It decides those branches and uses up the probe XIDs.
    pub async fn check_state(
        &self,
        workload: &Workload,
        mut choose_commit: impl FnMut() -> bool,
    ) -> Result<()> {
        self.check_history_point().await?;
        self.check_rows(workload).await?;
        self.probe_reservations(workload).await?;
        for (key_index, key) in workload.keys.iter().enumerate() {
            let xid = self.model.borrow().get_xid(workload.get_probe_index(key_index));
            self.submit_request(build_execute(xid, vec![build_get(key, true)], Completion::Commit)).await?;
        }
        let undecided_indexes = self.model.borrow().list_branches(Phase::holds_locks);
        let decisions: Vec<_> = undecided_indexes
            .into_iter()
            .map(|index| build_decision(self.model.borrow().get_xid(index), choose_commit(), None))
            .collect();
        try_join_all(decisions.into_iter().map(|request| self.send_request(request))).await?;
        let mut next_key = Some(Vec::new());
        while let Some(start_key) = next_key.take() {
            if let Response::Read(mut response) =
                self.send_request(build_read(vec![build_scan(&start_key, &[], 0)])).await?
            {
                next_key = response.results.remove(0).resume_key;
            }
        }
        Ok(())
    }
}
