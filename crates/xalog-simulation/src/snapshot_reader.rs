//! A client that reads one store's snapshots while the other clients write, clean and fill the disk.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::sleep;
use xalog_proto::{
    CreateSnapshotRequest, ErrorCode, Get, LogOrderRequest, Operation, OperationResult,
    ReleaseSnapshotRequest, Request, Response, Scan, operation::Kind,
};

use crate::{
    World,
    model::{Model, SnapshotModel},
    process::Process,
    requests::build_read,
    workload::choose_one,
};

impl World {
    /// The error is a violation.
    pub fn run_snapshot_schedules(&mut self, seed: u64) -> Result<()> {
        self.reads_snapshots = true;
        self.prepare_for_snapshots();
        if seed.is_multiple_of(2) { self.run_schedules(seed) } else { self.run_coordinated_schedules() }
    }

    pub(crate) fn prepare_for_snapshots(&mut self) {
        // The workload decides each branch by itself, so no two may belong to one transaction: a snapshot shows a
        // branch whose sibling has committed.
        let mut xids = self.workload.list_xids();
        xids.iter_mut().filter(|xid| !xid.branch_qualifier.is_empty()).for_each(|xid| xid.format_id ^= 0x10);
        self.model = Model::new(xids);
    }
}

fn generate_read(random: &mut SmallRng, keys: &[Vec<u8>], snapshot_id: u64) -> Operation {
    let key = keys.choose(random).cloned().unwrap_or_default();
    let (limit, reverse) = (choose_one(random, &[0, 0, 1, 3]), random.random());
    let scan = Scan { limit, reverse, snapshot_id, ..Scan::default() };
    let kind = match random.random_range(0..4) {
        0 => Kind::Get(Get { key, snapshot_id, ..Get::default() }),
        1 => Kind::Scan(Scan { start_key: key, ..scan }),
        2 => Kind::Scan(Scan { end_key: key, ..scan }),
        _ => Kind::Scan(scan),
    };
    Operation { kind: Some(kind) }
}

fn check_read_refusal(
    process: &Process<'_>,
    snapshot: &SnapshotModel,
    operation: &Operation,
    response: Response,
) -> Result<()> {
    if let Response::Error(error) = &response
        && error.code() == ErrorCode::LockConflict
        && error
            .blocking_xid
            .as_ref()
            .is_some_and(|xid| process.model.borrow().explains_conflict(snapshot, operation, xid))
    {
        process.coverage.borrow_mut().add_count("snapshot", "refuses a vote from before an expiry", 1);
        return Ok(());
    }
    check_refusal(process, response)
}

fn check_refusal(process: &Process<'_>, response: Response) -> Result<()> {
    let model = process.model.borrow();
    let may_expire = model.may_have_damaged_tables || model.tolerated_codes.contains(&ErrorCode::StorageFull);
    match &response {
        Response::Error(error) if model.tolerated_codes.contains(&error.code()) => {}
        Response::Error(error) if error.code() == ErrorCode::SnapshotExpired && may_expire => {
            process.coverage.borrow_mut().add_count("snapshot", "expired", 1);
        }
        _ => bail!("no fault or limit justifies a snapshot's {response:?}"),
    }
    Ok(())
}

/// Follows the cursors in random order, repeats some, and returns the result of an unlimited scan in key order.
async fn scan_in_log_order(
    process: &Process<'_>,
    random: &mut SmallRng,
    snapshot: &SnapshotModel,
    scan: &Scan,
) -> Result<Option<OperationResult>> {
    let (mut cursors, mut result) = (vec![Vec::new()], OperationResult::default());
    while !cursors.is_empty() {
        let index = random.random_range(0..cursors.len());
        let log_order = Some(Box::new(LogOrderRequest { cursor: cursors[index].clone() }));
        let scan = Scan { limit: choose_one(random, &[0, 1, 3]), log_order, ..scan.clone() };
        let operation = Operation { kind: Some(Kind::Scan(scan)) };
        let page = match process.handle_request(build_read(vec![operation.clone()])).await?.response {
            Response::Read(mut response) => response.results.remove(0),
            response => return check_read_refusal(process, snapshot, &operation, response).map(|()| None),
        };
        let progress = page.log_order.context("a scan in log order has no log_order result")?;
        if progress.requires_key_order {
            ensure!(result.rows.is_empty(), "requires_key_order follows rows");
            return Ok(None);
        } else if !random.random_ratio(1, 8) {
            cursors.splice(index..=index, progress.next_cursors);
            result.rows.extend(page.rows);
            result.has_undecided_write |= page.has_undecided_write;
        }
        sleep(Duration::from_millis(random.random_range(0..3))).await;
    }
    result.rows.sort_by(|left, right| left.key.cmp(&right.key));
    process.coverage.borrow_mut().add_count("snapshot", "scan in log order", 1);
    Ok(Some(result))
}

pub async fn read_snapshots(process: &Process<'_>, keys: &[Vec<u8>], seed: u64) -> Result<Infallible> {
    let random = &mut SmallRng::seed_from_u64(seed);
    loop {
        let max_delay_ms = choose_one(random, &[3, 30, 300]);
        sleep(Duration::from_millis(random.random_range(1..=max_delay_ms))).await;
        let mut snapshot = process.model.borrow().start_snapshot();
        let reply = process.handle_request(Request::CreateSnapshot(CreateSnapshotRequest::default())).await?;
        process.print_trace(|| format!("{reply:?}"));
        process.model.borrow().finish_snapshot(&mut snapshot, reply.durable_at);
        let reply = process.wait_until_sendable(reply).await?;
        let Response::CreateSnapshot(response) = reply.response else {
            check_refusal(process, reply.response)?;
            continue;
        };
        let snapshot_id = response.snapshot_id;
        for _ in 0..random.random_range(1..30) {
            let operation = generate_read(random, keys, snapshot_id);
            if let Some(Kind::Scan(scan @ Scan { limit: 0, reverse: false, .. })) = &operation.kind
                && let Some(result) = scan_in_log_order(process, random, &snapshot, scan).await?
            {
                process.model.borrow_mut().check_snapshot_read(&mut snapshot, &operation, &result)?;
            }
            match process.handle_request(build_read(vec![operation.clone()])).await?.response {
                Response::Read(response) => {
                    process.model.borrow_mut().check_snapshot_read(
                        &mut snapshot,
                        &operation,
                        &response.results[0],
                    )?;
                    let keeps_segments = process.engine.get_log().get_retained_bytes() > 0;
                    let name = if keeps_segments { "read after cleaning" } else { "read" };
                    process.coverage.borrow_mut().add_count("snapshot", name, 1);
                }
                response => check_read_refusal(process, &snapshot, &operation, response)?,
            }
            sleep(Duration::from_millis(random.random_range(0..=max_delay_ms))).await;
        }
        process.handle_request(Request::ReleaseSnapshot(ReleaseSnapshotRequest { snapshot_id })).await?;
    }
}
