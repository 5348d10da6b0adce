//! Fixed schedules, for cases that the random ones rarely reach, and for what they do not check.

mod availability;
mod changes;
mod damage;
mod degradation;
mod fixture;
mod follower_quorums;
mod full_volumes;
mod held_replies;
mod large_stores;
mod old_disks;
mod outdated_names;
mod tokens;
mod votes;

use std::{cell::Cell, collections::BTreeSet, sync::Arc, time::Duration};

use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::Engine;
use xalog_platform::simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::{
    control::{Heartbeat, MemberRole},
    protocol::{ControlRequest, Peer, Replacement, Request},
};

use self::fixture::{Fixture, assert_row_exists, commit_value, run_schedule, run_schedule_with};
use super::{
    POLL_INTERVAL,
    cluster::format_address,
    machine::{Leadership, MemberProcess},
    network::Host,
};
use crate::{
    requests::{build_delete, build_execute, build_get, build_put, build_read},
    world::has_file,
};

/// These describe the group of [`run_schedule`].
const MEMBER_COUNT: usize = 3;
const LEADER_INDEX: usize = 0;
const RETAINED_INDEX: usize = 1;
const REMOVED_INDEX: usize = 2;
const NEW_INDEX: usize = 3;

#[test]
fn member_with_a_full_volume_votes() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(10)).await;
        fixture.processes[RETAINED_INDEX].host.disk.take_free_space();
        fixture.isolate_member(LEADER_INDEX);
        let is_leader =
            |index: &usize| fixture.processes[*index].member.get_report().role == MemberRole::Leader;
        while ![RETAINED_INDEX, REMOVED_INDEX].iter().any(is_leader) {
            sleep(POLL_INTERVAL).await;
        }
    });
}

#[test]
fn former_leader_follows_with_the_space_of_its_reserve() {
    run_schedule(async |mut fixture| {
        // It enlarges the reserve by twice its length.
        commit_value(&fixture.leader_engine, "large", 1 << 20).await;
        sleep(Duration::from_secs(5)).await;
        let address = format_address(RETAINED_INDEX);
        fixture.processes[LEADER_INDEX].send_command(ControlRequest::TransferLeadership(address));
        let engine = fixture.later_leaderships.select_next_some().await.engine;
        sleep(Duration::from_secs(10)).await;
        fixture.processes[LEADER_INDEX].host.disk.take_free_space();
        commit_value(&engine, "later", 300 << 10).await;
        let tip = engine.get_log().get_tip();
        while fixture.get_report(LEADER_INDEX).last_sequence < tip.sequence {
            sleep(POLL_INTERVAL).await;
        }
    });
}

impl Fixture {
    /// Returns the snapshot of the retained follower, which alone has confirmed the commit. The other is isolated.
    async fn commit_after_memory_snapshot(&mut self) -> (MemberProcess, (Host, Arc<dyn Peer>)) {
        sleep(Duration::from_secs(5)).await;
        // The paused process and its disk are the snapshot. A copy runs on in their place.
        let address = format_address(RETAINED_INDEX);
        self.processes[RETAINED_INDEX].pause_tasks();
        let listener = self.network.0.lock().listeners[&address].clone();
        let disk = listener.0.disk.fork(self.seed);
        disk.crash_process();
        let snapshot = self.start_with_first_process_id(RETAINED_INDEX, &disk);
        // Ends the leader's stream to the paused process.
        self.isolate_member(RETAINED_INDEX);
        sleep(Duration::from_secs(1)).await;
        self.network.0.lock().cut_links.clear();
        self.wait_until_recovered(RETAINED_INDEX).await;
        self.isolate_member(REMOVED_INDEX);
        commit_value(&self.leader_engine, "row", 1).await;
        (snapshot, listener)
    }

    fn restore_memory_snapshot(&mut self, snapshot: MemberProcess, listener: (Host, Arc<dyn Peer>)) {
        self.processes[RETAINED_INDEX] = snapshot;
        self.network.0.lock().listeners.insert(format_address(RETAINED_INDEX), listener);
        self.processes[RETAINED_INDEX].resume_tasks();
    }
}

/// Returns the successor's engine, and a history point of the leader that it has replaced.
async fn elect_after_memory_snapshot(fixture: &mut Fixture) -> (Engine, xalog_proto::HistoryPoint) {
    let (snapshot, listener) = fixture.commit_after_memory_snapshot().await;
    let point = old_disks::get_history_point(&fixture.leader_engine);

    fixture.isolate_member(LEADER_INDEX);
    fixture.processes[LEADER_INDEX].host.disk.crash_process();
    fixture.restore_memory_snapshot(snapshot, listener);
    (fixture.later_leaderships.select_next_some().await.engine, point)
}

/// Outside the assumptions of `docs/guarantees.md`.
#[test]
fn history_point_reveals_the_vote_of_a_member_that_is_restored_from_a_memory_snapshot() {
    run_schedule(async |mut fixture| {
        let (engine, point) = elect_after_memory_snapshot(&mut fixture).await;
        old_disks::assert_point_reveals_loss(&engine, point).await;
    });
}

/// An open bug: see `journal/bugs/memory-snapshot-votes-with-old-log.md`.
#[test]
#[should_panic(expected = "the acknowledged row \"row\" is lost")]
fn member_that_is_restored_from_a_memory_snapshot_elects_no_leader_without_its_commits() {
    run_schedule(async |mut fixture| {
        assert_row_exists(&elect_after_memory_snapshot(&mut fixture).await.0, "row").await;
    });
}

/// The restored member has less than it has confirmed, and only the leader knows that.
#[test]
fn leader_revokes_the_recovered_state_of_a_member_that_is_restored_from_a_memory_snapshot() {
    run_schedule(async |mut fixture| {
        let (snapshot, listener) = fixture.commit_after_memory_snapshot().await;
        fixture.restore_memory_snapshot(snapshot, listener);
        let deadline = Instant::now() + Duration::from_secs(10);
        while fixture.get_report(RETAINED_INDEX).is_recovered {
            assert!(Instant::now() < deadline, "the restored member stays recovered");
            sleep(Duration::from_millis(1)).await;
        }
    });
}

#[test]
fn group_recovers_from_an_empty_member_and_a_later_restart() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.start_process(REMOVED_INDEX, &SimulatedDisk::new(fixture.seed));
        while fixture.processes[LEADER_INDEX].member.get_report().voter_count > 2 {
            sleep(Duration::from_millis(1)).await;
        }
        // Its refill never ends.
        fixture.processes[REMOVED_INDEX].pause_tasks();
        sleep(Duration::from_secs(1)).await;
        fixture.restart_process(RETAINED_INDEX);
        timeout(Duration::from_secs(30), fixture.wait_until_recovered(RETAINED_INDEX)).await.unwrap();
    });
}

/// `journal/bugs/empty-member-blocks-election.md` proves that the leader must wait.
#[test]
fn empty_member_and_a_simultaneous_restart_wait_for_the_operator() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.start_process(REMOVED_INDEX, &SimulatedDisk::new(fixture.seed));
        fixture.restart_process(RETAINED_INDEX);
        timeout(Duration::from_secs(30), fixture.wait_until_recovered(RETAINED_INDEX)).await.unwrap_err();
        fixture.processes[RETAINED_INDEX].send_command(ControlRequest::ForceAdmission(()));
        timeout(Duration::from_secs(30), fixture.wait_until_recovered(REMOVED_INDEX)).await.unwrap();
    });
}

#[test]
fn leader_that_steps_down_waits_for_a_file_descriptor() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(5)).await;
        let process = &fixture.processes[LEADER_INDEX];
        let fault =
            Fault { effect: FaultEffect::Exhaustion, ..Fault::fail_next(IoKind::Open, "log/replica") };
        (0..4).for_each(|_| process.host.disk.schedule_fault(fault.clone()));
        fixture.isolate_member(LEADER_INDEX);
        process.member.wait_until_following().await;
        sleep(Duration::from_secs(5)).await;
        let exit_reason = process.exit_reason.lock().clone();
        assert!(exit_reason.is_none(), "the former leader has exited: {exit_reason:?}");
    });
}

#[test]
fn leader_that_steps_down_stays_recovered_whichever_open_lacks_a_file_descriptor() {
    for skip_count in 0.. {
        let was_injected = Cell::new(false);
        run_schedule(async |fixture| {
            sleep(Duration::from_secs(5)).await;
            let process = &fixture.processes[LEADER_INDEX];
            fixture.isolate_member(LEADER_INDEX);
            process.member.wait_until_following().await;
            let fault = Fault::fail_next(IoKind::Open, "");
            process.host.disk.schedule_fault(Fault { effect: FaultEffect::Exhaustion, skip_count, ..fault });
            sleep(Duration::from_secs(1)).await;
            was_injected.set(was_injected.get() | !process.host.disk.take_injected_faults().is_empty());
            let exit_reason = process.exit_reason.lock().clone();
            assert!(exit_reason.is_none(), "open {skip_count} has ended the former leader: {exit_reason:?}");
            let status = fixture.get_report(LEADER_INDEX);
            assert!(status.is_recovered, "open {skip_count} has revoked the recovered state: {status:?}");
        });
        if !was_injected.get() {
            return assert!(skip_count > 10, "the member has opened only {skip_count} files");
        }
    }
}

#[test]
fn no_member_exits_whichever_open_after_an_election_lacks_a_file_descriptor() {
    for skip_count in 0.. {
        let was_injected = Cell::new(false);
        run_schedule(async |mut fixture| {
            sleep(Duration::from_secs(5)).await;
            let fault =
                Fault { effect: FaultEffect::Exhaustion, skip_count, ..Fault::fail_next(IoKind::Open, "") };
            for index in [RETAINED_INDEX, REMOVED_INDEX] {
                fixture.processes[index].host.disk.schedule_fault(fault.clone());
            }
            fixture.isolate_member(LEADER_INDEX);
            let election =
                timeout(Duration::from_secs(30), fixture.later_leaderships.select_next_some()).await;
            for process in [RETAINED_INDEX, REMOVED_INDEX].map(|index| &fixture.processes[index]) {
                was_injected.set(was_injected.get() | !process.host.disk.take_injected_faults().is_empty());
                let exit_reason = process.exit_reason.lock().clone();
                assert!(exit_reason.is_none(), "open {skip_count} has ended a member: {exit_reason:?}");
            }
            assert!(election.is_ok(), "no member leads after the failure of open {skip_count}");
        });
        if !was_injected.get() {
            return assert!(skip_count > 3, "the members have opened only {skip_count} files");
        }
    }
}

#[test]
fn leader_whose_checkpoints_stall_is_replaced() {
    run_schedule(async |mut fixture| {
        let _hold = fixture.processes[LEADER_INDEX].host.scheduler.hold_point("checkpoint.after_flush");
        let engine = &fixture.leader_engine;
        for index in 0.. {
            let xid = Xid { global_transaction_id: format!("{index}").into(), ..Xid::default() };
            let request = build_execute(xid, vec![build_put(b"row", &[1; 8000])], Completion::Commit);
            if !matches!(engine.handle_durably(request, &"client".into()).await, Ok(Response::Execute(_))) {
                break;
            }
        }
        let election = timeout(Duration::from_secs(30), fixture.later_leaderships.select_next_some()).await;
        assert!(election.is_ok(), "a leader without checkpoints stays");
    });
}

#[test]
fn leader_whose_stalled_checkpoint_fills_its_volume_is_replaced() {
    run_schedule(async |mut fixture| {
        let host = &fixture.processes[LEADER_INDEX].host;
        let hold = host.scheduler.hold_point("checkpoint.after_flush");
        commit_value(&fixture.leader_engine, "row", 1).await;
        let _ = timeout(Duration::from_secs(1), fixture.leader_engine.write_checkpoint()).await;
        assert!(hold.is_reached());
        host.disk.take_free_space();
        let election = timeout(Duration::from_secs(30), fixture.later_leaderships.select_next_some()).await;
        assert!(election.is_ok(), "a full leader without checkpoints stays");
    });
}

#[test]
fn leader_whose_segment_allocation_stalls_is_replaced_within_two_seconds() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        let hold = fixture.processes[LEADER_INDEX].host.scheduler.hold_point("log.before_allocating_head");
        let mut stall_time = Instant::now();
        for index in 0.. {
            let name = format!("{index}");
            if timeout(Duration::from_millis(500), commit_value(&fixture.leader_engine, &name, 8000))
                .await
                .is_err()
            {
                break;
            }
            stall_time = Instant::now();
        }
        assert!(hold.is_reached());
        fixture.later_leaderships.select_next_some().await;
        let outage = stall_time.elapsed();
        assert!(outage <= Duration::from_secs(2), "the failover is late: {outage:?} of simulated time");
    });
}

/// Which follower wins depends on the seed.
#[test]
fn group_serves_deletes_after_a_follower_has_spent_its_reserve_and_the_leader_crashes() {
    run_schedule(async |mut fixture| {
        // It enlarges the reserve by twice its length.
        commit_value(&fixture.leader_engine, "row", 1 << 20).await;
        sleep(Duration::from_secs(5)).await;
        let disk = fixture.processes[RETAINED_INDEX].host.disk.clone();
        disk.take_free_space();
        for index in 0..100 {
            if disk.read_file("/data/reserve").len() <= 1 << 20 {
                break;
            }
            commit_value(&fixture.leader_engine, &format!("{index}"), 50_000).await;
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(500)).await;
        fixture.isolate_member(LEADER_INDEX);
        let mut leader = fixture.later_leaderships.select_next_some().await;
        fixture.restart_process(LEADER_INDEX);
        fixture.network.0.lock().cut_links.clear();
        while let Ok(successor) =
            timeout(Duration::from_secs(12), fixture.later_leaderships.select_next_some()).await
        {
            leader = successor;
        }
        let xid = Xid { global_transaction_id: "delete".into(), ..Xid::default() };
        let request = build_execute(xid, vec![build_delete(b"row")], Completion::Commit);
        let response = leader.engine.handle_durably(request, &"client".into()).await;
        assert!(matches!(response, Ok(Response::Execute(_))), "a full leader refuses a delete: {response:?}");
    });
}
