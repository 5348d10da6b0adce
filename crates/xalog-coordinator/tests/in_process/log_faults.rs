//! The decision log on a simulated disk, which loses what is not synced.

use std::time::Duration;

use futures::future::join_all;
use xalog_coordinator::*;
use xalog_platform::{
    Environment,
    simulated_disk::{Fault, SimulatedDisk},
};
use xalog_proto::BranchState::*;

use crate::cluster::*;

async fn open_on_disk(
    cluster: &Cluster,
    disk: &SimulatedDisk,
    syncs_inline: bool,
) -> Result<Coordinator, OpenError> {
    let environment = Environment { file_system: disk.get_file_system(), ..Environment::from_os() };
    let options = CoordinatorOptions {
        log_segment_size: 16 << 10,
        retry_timeout: Duration::ZERO,
        syncs_inline,
        ..build_options()
    };
    let coordinator =
        Coordinator::open_in(environment, "/coordinator".as_ref(), &cluster.get_endpoints(), options).await?;
    let report = coordinator.recover(TIMEOUT).await;
    assert!(report.is_complete() && report.conflicts.is_empty(), "{report:?}");
    Ok(coordinator)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_commit_is_sent_when_its_record_fails_to_sync() {
    check_failed_sync(false).await;
    check_failed_sync(true).await;
}

async fn check_failed_sync(syncs_inline: bool) {
    let (cluster, disk) = (Cluster::start(2).await, SimulatedDisk::new(1));
    let first = open_on_disk(&cluster, &disk, syncs_inline).await.unwrap();
    let (failing, later) = (prepare_puts(&first, 0..2, "a").await, prepare_puts(&first, 0..2, "b").await);
    let xid = failing.get_xid();
    disk.crash_process();
    assert!(failing.commit().await.unwrap_err().is_outcome_unknown());
    first.recover(SHORT_WAIT).await;
    assert_eq!(cluster.list_states(&xid).await, [Prepared; 2]);
    assert!(matches!(later.commit().await, Err(TransactionError::Closed)));
    assert_eq!(cluster.list_presence("b").await, [false; 2]);
    first.close().await;

    open_on_disk(&cluster, &disk, syncs_inline).await.unwrap();
    assert_eq!(cluster.list_states(&xid).await, [RolledBack; 2]);
}

/// No decision is delivered before the crash, so no sibling can make up for a lost record.
#[tokio::test(flavor = "multi_thread")]
async fn logged_decisions_survive_a_power_loss_at_any_write_or_compaction_step() {
    let cluster = Cluster::start(2).await;
    for (seed, syncs_inline) in (0..24).flat_map(|seed| [(seed, false), (seed, true)]) {
        let disk = SimulatedDisk::new(seed);
        let first = open_on_disk(&cluster, &disk, syncs_inline).await.unwrap();
        let path_substring = if seed % 2 == 0 { "" } else { "manifest" };
        disk.schedule_fault(Fault { path_substring, ..Fault::crash_after(seed * (3 - seed % 2 * 2)) });
        let mut decided = Vec::new();
        while disk.get_crash_count() == 0 {
            let keys = (0..4).map(|index| format!("{seed}-{syncs_inline}-{}", decided.len() + index));
            let results =
                join_all(keys.map(async |key| prepare_puts(&first, 0..2, &key).await.log_commit().await))
                    .await;
            let has_failed = results.iter().any(Result::is_err);
            decided.extend(results.into_iter().flatten());
            if has_failed {
                break;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        first.close().await;
        disk.lose_power();

        let second = open_on_disk(&cluster, &disk, syncs_inline).await.unwrap();
        assert_eq!((second.get_id(), cluster.count_in_doubt().await), (first.get_id(), 0), "seed {seed}");
        for transaction in decided {
            assert_eq!(cluster.list_states(&transaction.get_xid()).await, [Committed; 2], "seed {seed}");
        }
        second.close().await;
    }
}

/// The next run would take such a release for the proof that its log is a copy.
#[tokio::test(flavor = "multi_thread")]
async fn no_outcome_is_released_while_the_log_cannot_record_it() {
    let (cluster, disk) = (Cluster::start(2).await, SimulatedDisk::new(1));
    let environment = Environment { file_system: disk.get_file_system(), ..Environment::from_os() };
    let endpoints = cluster.get_endpoints();
    let opening =
        Coordinator::open_in(environment, "/coordinator".as_ref(), &endpoints, build_release_options());
    let coordinator = opening.await.unwrap();
    let (earlier, later) =
        (prepare_puts(&coordinator, 0..2, "a").await, prepare_puts(&coordinator, 0..2, "b").await);
    let (earlier_xid, later_xid) = (earlier.get_xid(), later.get_xid());
    earlier.rollback().await.unwrap();
    cluster.nodes[0].wait_for_release(&earlier_xid).await;

    disk.crash_process();
    later.rollback().await.unwrap();
    // Many rounds of releases.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.list_states(&later_xid).await, [RolledBack; 2]);
}
