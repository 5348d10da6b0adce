//! Fixed schedules for the rules of `failover.pml` that random schedules do not exercise.

mod damage;
mod full_volumes;
mod old_disks;
mod replacement;

use std::{cell::Cell, sync::Arc, time::Duration};

use futures::{StreamExt, channel::mpsc};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::{Engine, EngineOptions};
use xalog_platform::{
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::{Delays, build_runtime},
};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::{
    MirrorError,
    group::{MEMBER_COUNT, MemberRole},
    protocol::{Link, Peer, ReplicaStatus, Request},
};

use super::{
    LIVENESS_TIMEOUT, POLL_INTERVAL,
    faults::format_address,
    machine::{Leadership, MemberProcess},
};
use crate::{
    World,
    group::network::{Host, Network},
    requests::{build_delete, build_execute, build_put},
};

const SEED_COUNT: u64 = 8;
const LEADER_INDEX: usize = 0;
const RETAINED_INDEX: usize = 1;
const REMOVED_INDEX: usize = 2;
const NEW_INDEX: usize = 3;

/// Three admitted members, and an empty directory at [`NEW_INDEX`].
struct Fixture {
    seed: u64,
    network: Network,
    processes: Vec<MemberProcess>,
    leader_engine: Engine,
    later_leaderships: mpsc::UnboundedReceiver<Leadership>,
    leadership_sender: mpsc::UnboundedSender<Leadership>,
    options: EngineOptions,
    delays: Delays,
}

impl Fixture {
    async fn start(seed: u64, world: &mut World) -> Self {
        let (network, (sender, mut leaderships)) = (Network::new(seed), mpsc::unbounded());
        let start_member = |index| {
            let disk = if index == LEADER_INDEX { world.disk.clone() } else { SimulatedDisk::new(seed) };
            let host = Host::start(&format_address(index), &disk, world.random.random(), world.delays);
            let peers = (0..MEMBER_COUNT).filter(|other| *other != index).take(MEMBER_COUNT - 1);
            let peers = peers.map(format_address).collect();
            MemberProcess::start(host, &network, peers, world.options.clone(), sender.clone())
        };
        let processes = (0..=NEW_INDEX).map(start_member).collect();
        let leader_engine = leaderships.select_next_some().await.engine;
        let fixture = Self {
            seed,
            network,
            processes,
            leader_engine,
            later_leaderships: leaderships,
            leadership_sender: sender,
            options: world.options.clone(),
            delays: world.delays,
        };
        for index in 0..MEMBER_COUNT {
            fixture.wait_for_admission(index).await;
        }
        fixture
    }

    async fn wait_for_admission(&self, index: usize) {
        while !self.processes[index].member.get_report().is_admitted {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn connect_member(&self, index: usize, epoch: u64) -> Link {
        Link::new(self.processes[index].member.create_peer(), epoch)
    }

    async fn get_status(&self, index: usize) -> ReplicaStatus {
        self.connect_member(index, 0).call_for_status(Request::GetStatus).await.unwrap()
    }

    fn isolate_member(&self, index: usize) {
        let links = (0..=NEW_INDEX).flat_map(|other| [[index, other], [other, index]]);
        self.network.0.lock().cut_links = links.map(|link| link.map(format_address).into()).collect();
    }

    async fn start_replacement(&self) {
        let [old_address, new_address] = [REMOVED_INDEX, NEW_INDEX].map(format_address);
        let request = Request::ReplaceMember { old_address, new_address };
        self.connect_member(LEADER_INDEX, 0).call(request).await.unwrap();
    }
}

fn run_schedule(schedule: impl AsyncFn(Fixture)) {
    for seed in 0..SEED_COUNT {
        let mut world = World::new(seed);
        world.create_store().unwrap();
        let run_seed = async { schedule(Fixture::start(seed, &mut world).await).await };
        let result = build_runtime().block_on(async { timeout(LIVENESS_TIMEOUT, run_seed).await });
        assert!(result.is_ok(), "seed {seed} has not finished within {LIVENESS_TIMEOUT:?} of simulated time");
    }
}

/// `VERSION_CHECK`. The candidate got its pre-vote before the replacement, and its `Vote` arrives after it.
#[test]
fn removed_member_gets_no_vote_for_its_old_membership() {
    run_schedule(async |fixture| {
        let candidate = fixture.get_status(REMOVED_INDEX).await;
        fixture.isolate_member(REMOVED_INDEX);
        fixture.start_replacement().await;
        fixture.wait_for_admission(NEW_INDEX).await;

        let voter = fixture.get_status(RETAINED_INDEX).await;
        let epoch = xalog_log::Incarnation::generate_id(voter.promised_epoch, 0);
        let (link, store_id) = (fixture.connect_member(RETAINED_INDEX, epoch), voter.store_id.unwrap());
        let reply = link.call_for_status(Request::Vote { store_id, membership: candidate.membership }).await;
        assert!(
            matches!(reply, Err(MirrorError::Refused(_))),
            "violation in seed {}: the leader and the new member are a quorum, and so is this vote: {reply:?}",
            fixture.seed
        );
        let reply = link.call_for_status(Request::Vote { store_id, membership: voter.membership }).await;
        assert_eq!(reply.unwrap().promised_epoch, epoch, "the current membership gets the vote");
    });
}

/// `RETAINED_LOG`. Otherwise the leader would be the only member with an acknowledged record.
#[test]
fn replacement_waits_until_the_retained_follower_has_every_acknowledged_record() {
    run_schedule(async |fixture| {
        let (engine, leader) = (&fixture.leader_engine, &fixture.processes[LEADER_INDEX].member);
        let is_replaced = || !leader.list_member_addresses().contains(&format_address(REMOVED_INDEX));
        fixture.isolate_member(RETAINED_INDEX);
        let sequence = engine.request_batch();
        engine.get_log().wait_until_durable(sequence).await.unwrap();
        let has_record =
            async |index| fixture.get_status(index).await.tip.is_some_and(|tip| tip.sequence >= sequence);

        fixture.start_replacement().await;
        sleep(Duration::from_secs(10)).await;
        assert!(has_record(NEW_INDEX).await && !has_record(RETAINED_INDEX).await);
        assert!(
            !is_replaced(),
            "violation in seed {}: the only follower that confirmed record {sequence} was removed",
            fixture.seed
        );

        fixture.network.0.lock().cut_links.clear();
        fixture.wait_for_admission(NEW_INDEX).await;
        assert!(has_record(RETAINED_INDEX).await);
    });
}

/// Its last confirmation covers the whole log, but it could not store the new membership.
#[test]
fn replacement_keeps_the_old_follower_while_the_retained_one_is_silent() {
    run_schedule(async |fixture| {
        let (engine, leader) = (&fixture.leader_engine, &fixture.processes[LEADER_INDEX].member);
        sleep(Duration::from_secs(5)).await;
        fixture.processes[RETAINED_INDEX].pause_tasks();
        fixture.start_replacement().await;
        sleep(Duration::from_secs(3)).await;
        assert!(leader.list_member_addresses().contains(&format_address(REMOVED_INDEX)));
        for _ in 0..100 {
            let commit = engine.get_log().wait_until_durable(engine.request_batch());
            let result = timeout(Duration::from_millis(400), commit).await;
            assert!(matches!(result, Ok(Ok(()))), "seed {}: the replacement blocks a commit", fixture.seed);
            sleep(Duration::from_millis(20)).await;
        }
    });
}

async fn commit_value(engine: &Engine, name: &str, length: usize) {
    let xid = Xid { global_transaction_id: name.into(), ..Xid::default() };
    let request = build_execute(xid, vec![build_put(name.as_bytes(), &vec![1; length])], Completion::Commit);
    let response = engine.handle_durably(request, &"client".into()).await;
    assert!(matches!(response, Ok(Response::Execute(_))), "{response:?}");
}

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
        let address = Some(format_address(RETAINED_INDEX));
        fixture.processes[LEADER_INDEX].send_command(Request::TransferLeadership { address });
        let engine = fixture.later_leaderships.select_next_some().await.engine;
        sleep(Duration::from_secs(10)).await;
        fixture.processes[LEADER_INDEX].host.disk.take_free_space();
        commit_value(&engine, "later", 300 << 10).await;
        let tip = engine.get_log().get_tip();
        while fixture.get_status(LEADER_INDEX).await.tip < Some(tip) {
            sleep(POLL_INTERVAL).await;
        }
    });
}

impl Fixture {
    /// Replaces the process at `index`, and returns the previous one.
    fn start_process(&mut self, index: usize, disk: &SimulatedDisk) -> MemberProcess {
        let host = Host::start(&format_address(index), disk, self.seed + 100 + index as u64, self.delays);
        let peers = (0..MEMBER_COUNT).filter(|other| *other != index).map(format_address).collect();
        let process = MemberProcess::start(
            host,
            &self.network,
            peers,
            self.options.clone(),
            self.leadership_sender.clone(),
        );
        std::mem::replace(&mut self.processes[index], process)
    }

    fn has_new_membership(&self, index: usize) -> bool {
        let bytes = self.processes[index].host.disk.read_file("/data/log/replica");
        String::from_utf8_lossy(&bytes).contains(&format_address(NEW_INDEX))
    }

    async fn wait_for_new_membership(&self, index: usize) {
        while !self.has_new_membership(index) {
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn restart_process(&mut self, index: usize) {
        let disk = self.processes[index].host.disk.fork(self.seed);
        disk.crash_process();
        self.start_process(index, &disk);
    }

    /// Returns the snapshot of the retained follower, which alone has confirmed the commit. The other is isolated.
    async fn commit_after_memory_snapshot(&mut self) -> (MemberProcess, (Host, Arc<dyn Peer>)) {
        sleep(Duration::from_secs(5)).await;
        // The paused process and its disk are the snapshot. A copy runs on in their place.
        let address = format_address(RETAINED_INDEX);
        self.processes[RETAINED_INDEX].pause_tasks();
        let listener = self.network.0.lock().listeners[&address].clone();
        let disk = listener.0.disk.fork(self.seed);
        disk.crash_process();
        let snapshot = self.start_process(RETAINED_INDEX, &disk);
        // Ends the leader's stream to the paused process.
        self.isolate_member(RETAINED_INDEX);
        sleep(Duration::from_secs(1)).await;
        self.network.0.lock().cut_links.clear();
        self.wait_for_admission(RETAINED_INDEX).await;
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

/// An open bug: `journal/bugs/k11-memory-snapshot-keeps-admission.md`.
#[test]
#[should_panic(expected = "an acknowledged record is lost")]
fn member_that_is_restored_from_a_memory_snapshot_does_not_vote() {
    run_schedule(async |mut fixture| {
        let (snapshot, listener) = fixture.commit_after_memory_snapshot().await;
        let (epoch, sequence) =
            (fixture.leader_engine.get_log().get_incarnation(), fixture.leader_engine.get_durable_sequence());

        fixture.isolate_member(LEADER_INDEX);
        fixture.processes[LEADER_INDEX].host.disk.crash_process();
        fixture.restore_memory_snapshot(snapshot, listener);
        if let Ok(successor) =
            timeout(Duration::from_secs(20), fixture.later_leaderships.select_next_some()).await
        {
            let log = successor.engine.get_log();
            let has_record = log.get_manifest().contains_point(epoch, sequence, log.get_tip().sequence);
            assert!(has_record, "an acknowledged record is lost");
        }
    });
}

/// The restored member has less than it has confirmed, and only the leader knows that.
#[test]
fn leader_revokes_the_admission_of_a_member_that_is_restored_from_a_memory_snapshot() {
    run_schedule(async |mut fixture| {
        let (snapshot, listener) = fixture.commit_after_memory_snapshot().await;
        // Without a witness, the member is not admitted again.
        fixture.restore_memory_snapshot(snapshot, listener);
        sleep(Duration::from_secs(10)).await;
        assert!(!fixture.get_status(RETAINED_INDEX).await.is_admitted, "the restored member stays admitted");
    });
}

/// An open bug: `journal/bugs/empty-member-blocks-election.md`.
#[test]
#[should_panic(expected = "the restarted member is not admitted")]
fn group_recovers_from_an_empty_member_and_a_restart() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.start_process(REMOVED_INDEX, &SimulatedDisk::new(fixture.seed));
        fixture.restart_process(RETAINED_INDEX);
        let admission = timeout(Duration::from_secs(30), fixture.wait_for_admission(RETAINED_INDEX)).await;
        assert!(admission.is_ok(), "the restarted member is not admitted");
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
        process.member.wait_until_not_leader().await;
        sleep(Duration::from_secs(5)).await;
        let exit_reason = process.exit_reason.lock().clone();
        assert!(exit_reason.is_none(), "the former leader has exited: {exit_reason:?}");
    });
}

#[test]
fn leader_that_steps_down_stays_admitted_whichever_open_lacks_a_file_descriptor() {
    for skip_count in 0.. {
        let was_injected = Cell::new(false);
        run_schedule(async |fixture| {
            sleep(Duration::from_secs(5)).await;
            let process = &fixture.processes[LEADER_INDEX];
            fixture.isolate_member(LEADER_INDEX);
            process.member.wait_until_not_leader().await;
            let fault = Fault::fail_next(IoKind::Open, "");
            process.host.disk.schedule_fault(Fault { effect: FaultEffect::Exhaustion, skip_count, ..fault });
            sleep(Duration::from_secs(1)).await;
            was_injected.set(was_injected.get() | !process.host.disk.take_injected_faults().is_empty());
            let exit_reason = process.exit_reason.lock().clone();
            assert!(exit_reason.is_none(), "open {skip_count} has ended the former leader: {exit_reason:?}");
            let status = fixture.get_status(LEADER_INDEX).await;
            assert!(status.is_admitted, "open {skip_count} has revoked the admission: {status:?}");
        });
        if !was_injected.get() {
            return assert!(skip_count > 10, "the member has opened only {skip_count} files");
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

/// Restarts the retained follower once the leader has stored the new membership. Returns whether that was before the
/// membership arrived there, which depends on the seed.
async fn restart_during_replacement(fixture: &mut Fixture) -> bool {
    fixture.network.0.lock().max_delays_ms.insert(format_address(RETAINED_INDEX), 20);
    fixture.start_replacement().await;
    fixture.wait_for_new_membership(LEADER_INDEX).await;
    let is_early = !fixture.has_new_membership(RETAINED_INDEX);
    fixture.restart_process(RETAINED_INDEX);
    is_early
}

#[test]
fn group_recovers_from_a_restart_during_a_replacement() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        restart_during_replacement(&mut fixture).await;
        let admission = timeout(Duration::from_secs(25), fixture.wait_for_admission(RETAINED_INDEX)).await;
        assert!(admission.is_ok(), "the replacement and the restart need the operator");
        fixture.wait_for_admission(NEW_INDEX).await;
        commit_value(&fixture.leader_engine, "row", 1).await;
    });
}

/// Both followers may have forgotten their votes for a successor.
#[test]
fn removed_member_that_has_restarted_is_no_witness() {
    let has_early_restart = Cell::new(false);
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(REMOVED_INDEX);
        if !restart_during_replacement(&mut fixture).await {
            return;
        }
        has_early_restart.set(true);
        fixture.restart_process(REMOVED_INDEX);
        fixture.network.0.lock().cut_links.clear();
        sleep(Duration::from_secs(25)).await;
        assert!(!fixture.get_status(REMOVED_INDEX).await.has_joined(), "the removed member was not told");
        assert!(!fixture.get_status(NEW_INDEX).await.has_joined(), "the new member joins without a witness");
    });
    assert!(has_early_restart.get());
}

/// An open bug: `journal/bugs/power-loss-during-replacement-blocks-election.md`.
#[test]
#[should_panic(expected = "four intact members elect no leader")]
fn group_recovers_from_a_crash_of_every_member_during_a_replacement() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(REMOVED_INDEX);
        restart_during_replacement(&mut fixture).await;
        [LEADER_INDEX, REMOVED_INDEX].into_iter().for_each(|index| fixture.restart_process(index));
        fixture.network.0.lock().cut_links.clear();
        let election = timeout(Duration::from_secs(25), fixture.later_leaderships.select_next_some()).await;
        assert!(election.is_ok(), "four intact members elect no leader");
    });
}

/// An open bug: `journal/bugs/leader-crash-during-replacement-blocks-election.md`.
#[test]
#[should_panic(expected = "one crash stops the group")]
fn group_recovers_from_a_crash_of_its_leader_during_a_replacement() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.network.0.lock().max_delays_ms.insert(format_address(RETAINED_INDEX), 20);
        fixture.start_replacement().await;
        fixture.wait_for_new_membership(LEADER_INDEX).await;
        fixture.isolate_member(NEW_INDEX);
        fixture.wait_for_new_membership(RETAINED_INDEX).await;
        fixture.restart_process(LEADER_INDEX);
        fixture.network.0.lock().cut_links.clear();
        let election = timeout(Duration::from_secs(25), fixture.later_leaderships.select_next_some()).await;
        assert!(election.is_ok(), "one crash stops the group");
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

/// An open bug: `journal/bugs/k93-stalled-allocation-delays-failover.md`.
#[test]
#[should_panic(expected = "the failover is late")]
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
