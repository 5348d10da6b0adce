//! Loss, damage and failed syncs of the files that show that a store is replicated.

use std::{path::Path, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_platform::{
    simulated_disk::{Fault, IoKind, SimulatedDisk},
    simulated_scheduler::build_runtime,
};
use xalog_replication::accept_data_loss;
use xalog_simulation::{DATA_DIRECTORY, group::delete_state_files};

use super::fixture::{LEADER_ADDRESS, START_TIMEOUT, start_idle_store};

#[test]
fn a_missing_or_damaged_state_file_is_restored_from_its_copy() {
    for is_missing in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            // The second loss shows that the first start has restored the redundancy.
            for path in ["/data/log/replica", "/data/log/replica.copy", "/data/log/replica"] {
                setup.crash_leader();
                setup.stop_follower(0);
                let disks = [setup.leader_disk.clone(), setup.follower_disks[0].clone()];
                for disk in &disks {
                    if is_missing { disk.delete_file(path) } else { disk.flip_bit(path, 20, 0) }
                }
                setup.start_follower(0);
                setup.start_leader_process(0);
                setup.wait_for_leadership().await.unwrap();
                assert!(disks.iter().all(|disk| disk.list_files(DATA_DIRECTORY).contains(&path.into())));
                assert_eq!(setup.list_followers().len(), 1, "the leader serves alone");
                setup.write_rows([1], Some(1)).await;
                setup.audit_follower().await;
            }
        });
    }
}

#[test]
fn a_copy_that_has_lost_both_state_files_serves_alone_only_after_an_accepted_loss() {
    for (is_added_later, is_follower) in [(false, false), (false, true), (true, false), (true, true)] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(usize::from(!is_added_later)).await;
            if is_added_later {
                setup.start_spare(SimulatedDisk::new(3)).await;
                setup.add_follower(0).await;
            }
            setup.write_rows([1], Some(1)).await;
            sleep(START_TIMEOUT).await;
            setup.crash_leader();
            setup.stop_follower(0);
            if is_follower {
                setup.leader_disk = setup.follower_disks[0].clone();
            }
            delete_state_files(&setup.leader_disk);
            setup.start_leader_process(0);
            let error = setup.wait_for_leadership().await.expect_err("the copy serves alone");
            assert!(error.contains("has lost log/replica"), "{error}");

            setup.crash_leader();
            accept_data_loss(&setup.create_environment(&setup.leader_disk), Path::new(DATA_DIRECTORY))
                .unwrap();
            setup.start_leader_process(0);
            setup.wait_for_leadership().await.unwrap();
        });
    }
}

#[test]
fn a_failed_sync_of_the_replicated_mark_or_of_a_state_file_stops_the_leader() {
    // Both state files are written twice before the new member counts.
    let state_syncs = (0..4).map(|skip_count| ("log/replica", skip_count));
    for (path, skip_count) in state_syncs.chain([("manifest", 0)]) {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(0).await;
            setup.start_spare(SimulatedDisk::new(3)).await;
            setup.leader_disk.schedule_fault(Fault { skip_count, ..Fault::fail_next(IoKind::Sync, path) });
            setup.add_follower(0).await;
            let failure = timeout(START_TIMEOUT, setup.get_engine().wait_for_failure()).await;
            assert_eq!(setup.leader_disk.take_injected_faults().len(), 1);
            assert!(failure.is_ok(), "the leader serves after the failure of sync {skip_count} of {path}");
            sleep(Duration::from_secs(1)).await;
            assert!(setup.get_exit_reason(LEADER_ADDRESS).is_some());
            setup.start_leader().await;
            setup.wait_for_follower().await;
            setup.audit_follower().await;
        });
    }
}
