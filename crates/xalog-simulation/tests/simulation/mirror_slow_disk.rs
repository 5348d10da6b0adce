//! One of two mirrors confirms batches, but its snapshots are late.

use std::time::Duration;

use tokio::time::sleep;
use xalog_platform::simulated_scheduler::build_runtime;
use xalog_proto::{Completion, Response, Xid};
use xalog_simulation::requests::{build_execute, build_put};

use crate::mirror_setup::{CAPACITY, Setup, count_rows};

#[test]
fn the_cleaner_leaves_a_slow_mirror_behind_when_the_volume_of_the_node_is_full() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, 2 * CAPACITY).await;
        setup.node_disk.set_capacity(2 * CAPACITY);
        let row_count = count_rows(25);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(5)).await;
        // Otherwise it would soon refuse batches, and the cleaner does not wait for a mirror that has failed.
        setup.mirror_disks[0].set_capacity(16 * CAPACITY);
        setup.network.state.lock().stalled_write_index = Some(0);
        let mut is_reported = false;
        // The cleaner's output exceeds the budget, and the batches exceed the node's volume.
        for number in 0..count_rows(800) {
            let key = (number * number % row_count).to_be_bytes();
            let commit_row = async {
                for attempt in 0.. {
                    let xid =
                        Xid { global_transaction_id: format!("{number}-{attempt}").into(), ..Xid::default() };
                    let request = build_execute(xid, vec![build_put(&key, &[1; 7000])], Completion::Commit);
                    let response = setup.get_engine().handle_durably(request, &"client".into()).await;
                    if matches!(response, Ok(Response::Execute(_))) {
                        return;
                    }
                    sleep(Duration::from_secs(1)).await;
                }
            };
            setup.wait_for("a commit", commit_row).await;
            let error = setup.get_node().list_mirrors().remove(0).last_error;
            is_reported |= error.is_some_and(|error| error.contains("too slowly"));
        }
        assert!(is_reported);
        setup.audit_rows(setup.get_engine()).await;
    });
}
