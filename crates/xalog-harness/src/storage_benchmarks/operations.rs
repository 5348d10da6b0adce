//! Every kind of request besides the main job, each on a new node.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use xalog_client::{Branch, ClientOptions, operation};
use xalog_launcher::session::{XidSequence, get_blocking_xid};
use xalog_proto::{
    BranchState, CommitRequest, Completion, ExecuteRequest, ReadRequest, Xid,
    resource_manager_client::ResourceManagerClient,
};

use super::{
    direct_load::{Call, LOCK_TIMEOUT, run_direct_load, run_one_phase, run_two_phases},
    figures::{Figures, compute_rate, convert_to_mib, convert_to_milliseconds},
    fixture::{Fixture, ScenarioContext, build_mix, build_workload, describe_disk, get_row_bytes},
};
use crate::{
    bench::stalled::run_concurrently,
    workload::{BranchMix, RowKind, Workload, mix_bits},
};

const UNARY_CONNECTION_COUNT: usize = 8;
const RANGE_LOCK_COUNT_PER_BRANCH: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum OperationCase {
    /// The reference: two updates and an insert, prepared and committed on Multiplex streams
    TwoPhase,
    /// The same with unary calls
    Unary,
    /// The same work in one phase
    OnePhase,
    /// Read of one row
    Read,
    /// Read of one row with unary calls
    UnaryRead,
    /// Read of 100 consecutive rows
    Scan,
    /// Branches of two reads and a scan of 20 rows that vote read-only
    ReadOnly,
    /// The reference with 32-byte values
    SmallValues,
    /// Branches that update one 1 MiB value
    LargeValues,
    /// Branches that insert 10,000 rows
    LargeInserts,
    /// Branches that update 10,000 rows
    LargeUpdates,
    /// The reference while prepared branches hold ten range locks each
    RangeLocks,
    /// Loading the rows with one-phase commits of 512 KiB
    BulkLoad,
    /// Recover, before and after a crash
    Recover,
    /// Rebuilding the index from the log
    Rebuild,
}

pub struct OperationOptions {
    pub data_bytes: u64,
    pub duration: Duration,
    pub concurrency: usize,
    /// For `Recover`. `RangeLocks` holds this many range locks.
    pub prepared_count: u64,
}

impl OperationCase {
    /// The workload, and the concurrency where the case needs a lower one.
    fn build_workload(self, options: &OperationOptions) -> (Workload, usize) {
        let reference = build_workload(options.data_bytes, 400);
        let with_mix = |branch| Workload { branch, ..reference.clone() };
        let build_reads =
            |reads, scans, scan_rows| with_mix(BranchMix { reads, scans, scan_rows, ..build_mix(0, 0, 0) });
        let (workload, max_concurrency) = match self {
            Self::Read | Self::UnaryRead => (build_reads(1, 0, 0), usize::MAX),
            Self::Scan => (build_reads(0, 1, 100), usize::MAX),
            Self::ReadOnly => (build_reads(2, 1, 20), usize::MAX),
            Self::SmallValues => {
                (Workload { keys_per_node: reference.keys_per_node, ..build_workload(0, 32) }, usize::MAX)
            }
            Self::LargeValues => {
                (Workload { branch: build_mix(1, 0, 0), ..build_workload(options.data_bytes, 1 << 20) }, 16)
            }
            Self::LargeInserts => (with_mix(build_mix(0, 10_000, 0)), 8),
            // Any two such branches share a key, so they run one at a time.
            Self::LargeUpdates => {
                (with_mix(build_mix(10_000.min(reference.keys_per_node as usize), 0, 0)), 1)
            }
            _ => (reference, usize::MAX),
        };
        (workload, options.concurrency.min(max_concurrency))
    }
}

pub async fn measure_operation(
    context: &ScenarioContext,
    case: OperationCase,
    options: &OperationOptions,
) -> Result<()> {
    use OperationCase::*;
    let (workload, concurrency) = case.build_workload(options);
    let fixture = &mut Fixture::start(context, workload, false).await?;
    let (duration, xids) = (options.duration, XidSequence::default());
    let figures = match case {
        TwoPhase | SmallValues | LargeValues | LargeInserts | LargeUpdates | RangeLocks => {
            if case == RangeLocks {
                prepare_range_locks(fixture, options.prepared_count).await?;
            }
            run_direct_load(fixture, concurrency, duration, move |call| {
                run_two_phases(call, xids.allocate_xid())
            })
            .await?
        }
        OnePhase => {
            run_direct_load(fixture, concurrency, duration, move |call| {
                run_one_phase(call, xids.allocate_xid())
            })
            .await?
        }
        ReadOnly => {
            run_direct_load(fixture, concurrency, duration, move |call| {
                run_read_only_branch(call, xids.allocate_xid())
            })
            .await?
        }
        Read | Scan => {
            let run_call = async |call: Call| {
                let response = call.client.read(build_read_request(&call)).await?;
                call.plan.verify_one_shot_results(&call.workload, &response.results)
            };
            run_direct_load(fixture, concurrency, duration, run_call).await?
        }
        Unary | UnaryRead => run_unary_load(fixture, concurrency, duration, case == UnaryRead).await?,
        BulkLoad => describe_row_rate(fixture, fixture.load_time)?,
        Recover => measure_recover(fixture, options.prepared_count).await?,
        Rebuild => {
            let rebuild_time = fixture.rebuild_index().await?;
            describe_row_rate(fixture, rebuild_time)?
        }
    };
    let name = clap::ValueEnum::to_possible_value(&case).context("every case has a name")?;
    context.report_figures(
        Figures::new(name.get_name())
            .add_figures(figures)
            .add_value("audited_row_count", fixture.audit_node().await?.row_count),
    )
}

fn build_read_request(call: &Call) -> ReadRequest {
    ReadRequest { operations: call.plan.build_one_shot_operations(&call.workload), lock_timeout_ms: None }
}

async fn run_read_only_branch(call: Call, xid: Xid) -> Result<()> {
    let mut branch = Branch::new(&call.client, xid);
    let results = branch.execute(call.plan.build_one_shot_operations(&call.workload)).await?;
    let vote = branch.prepare(Vec::new()).await?;
    ensure!(vote == BranchState::ReadOnly, "a branch without writes voted {vote:?}");
    call.plan.verify_one_shot_results(&call.workload, &results)
}

async fn run_unary_load(
    fixture: &mut Fixture,
    concurrency: usize,
    duration: Duration,
    is_read: bool,
) -> Result<Figures> {
    let transport = ClientOptions::default().build_transport(&fixture.get_node().get_endpoint())?;
    let mut stubs = Vec::new();
    for _ in 0..UNARY_CONNECTION_COUNT {
        stubs.push(ResourceManagerClient::new(transport.connect().await?));
    }
    let xids = XidSequence::default();
    let run_call = move |call: Call| {
        let (mut stub, xid) = (stubs[call.task_index % stubs.len()].clone(), Some(xids.allocate_xid()));
        async move {
            let results = if is_read {
                stub.read(build_read_request(&call)).await?.into_inner().results
            } else {
                let request = ExecuteRequest {
                    xid: xid.clone(),
                    operations: call.plan.build_one_shot_operations(&call.workload),
                    completion: Completion::Prepare.into(),
                    lock_timeout_ms: Some(LOCK_TIMEOUT.as_millis() as u32),
                    ..Default::default()
                };
                let results = stub.execute(request).await?.into_inner().results;
                stub.commit(CommitRequest { xid, ..Default::default() }).await?;
                results
            };
            call.plan.verify_one_shot_results(&call.workload, &results)
        }
    };
    run_direct_load(fixture, concurrency, duration, run_call).await
}

/// The ranges lie in the gaps between the workload's rows, so its writes must search among them.
async fn prepare_range_locks(fixture: &Fixture, lock_count: u64) -> Result<()> {
    let (dataset, xids) = (&fixture.dataset, &XidSequence::default());
    let build_gap_key = |lock_index: u64, suffix: u8| {
        let row = mix_bits(lock_index) % fixture.workload.keys_per_node;
        [dataset.codec.build_key(RowKind::Preloaded, row), vec![suffix]].concat()
    };
    let prepare_branch = |first_index: u64| async move {
        let indexes = first_index..lock_count.min(first_index + RANGE_LOCK_COUNT_PER_BRANCH);
        let scans =
            indexes.map(|index| operation::scan(build_gap_key(index, b'a'), build_gap_key(index, b'z'), 0));
        Branch::new(&dataset.session.client, xids.allocate_xid())
            .execute_and_prepare(scans.collect(), Vec::new())
            .await?;
        let result = dataset.session.probe_write(build_gap_key(first_index, b'm')).await;
        ensure!(get_blocking_xid(&result).is_some(), "a write into a locked range got {result:?}");
        Ok(())
    };
    run_concurrently((0..lock_count).step_by(RANGE_LOCK_COUNT_PER_BRANCH as usize), prepare_branch).await
}

async fn measure_recover(fixture: &mut Fixture, prepared_count: u64) -> Result<Figures> {
    fixture.stalled_branches.prepare_branches(prepared_count).await?;
    let start_time = Instant::now();
    fixture.stalled_branches.check_listed().await?;
    let (recover_time, resident_bytes) = (start_time.elapsed(), fixture.measure_process()?.resident_bytes);
    fixture.crash_node()?;
    let start_time = Instant::now();
    fixture.start_node().await?;
    fixture.stalled_branches.check_listed().await?;
    Ok(Figures::default()
        .add_value("prepared_count", prepared_count)
        .add_value("recover_ms", convert_to_milliseconds(recover_time))
        .add_value("restart_and_recover_ms", convert_to_milliseconds(start_time.elapsed()))
        .add_value("resident_mib", convert_to_mib(resident_bytes)))
}

fn describe_row_rate(fixture: &mut Fixture, duration: Duration) -> Result<Figures> {
    let row_count = fixture.workload.keys_per_node;
    Ok(Figures::default()
        .add_value("duration_ms", convert_to_milliseconds(duration))
        .add_value("rows_per_second", compute_rate(row_count, duration).round())
        .add_value(
            "mib_per_second",
            convert_to_mib(compute_rate(row_count * get_row_bytes(&fixture.workload), duration) as u64),
        )
        .add_value("peak_resident_mib", convert_to_mib(fixture.measure_process()?.peak_resident_bytes))
        .add_figures(describe_disk(fixture.measure_disk())))
}
