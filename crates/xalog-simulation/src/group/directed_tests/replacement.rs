//! Restarts between the leader's change of the membership and the join of the new member.

use futures::FutureExt;

use super::*;

const FOLLOWER_INDEXES: [usize; 2] = [RETAINED_INDEX, REMOVED_INDEX];
const RECOVERY_DURATION: Duration = Duration::from_secs(12);

impl Fixture {
    /// Returns once the leader and the followers at `informed_indexes` have the new membership. No leader's promise
    /// request takes it to the others until [`Self::end_stall`].
    async fn interrupt_replacement(&self, informed_indexes: &[usize]) {
        sleep(Duration::from_secs(5)).await;
        commit_value(&self.leader_engine, "row", 1).await;
        let addresses: Vec<String> = informed_indexes.iter().copied().map(format_address).collect();
        self.network.0.lock().stalled_calls = Some(Box::new(move |address, call| {
            matches!(&call.request, Request::Promise { membership, .. }
                if membership.contains_address(&format_address(NEW_INDEX)))
                && !addresses.iter().any(|informed| informed == address)
        }));
        self.start_replacement().await;
        self.wait_for_new_membership(LEADER_INDEX).await;
        sleep(Duration::from_secs(1)).await;
        for index in RETAINED_INDEX..=NEW_INDEX {
            assert_eq!(self.has_new_membership(index), informed_indexes.contains(&index));
        }
    }

    fn end_stall(&self) {
        self.network.0.lock().stalled_calls = None;
    }

    /// Waits for [`RECOVERY_DURATION`]. Then three members must be admitted, and their leader must have every record.
    async fn assert_recovery(&mut self, description: &str) {
        let log = self.leader_engine.get_log();
        let (epoch, sequence) = (log.get_incarnation(), log.get_durable_sequence());
        sleep(RECOVERY_DURATION).await;
        while let Some(Some(leadership)) = self.later_leaderships.next().now_or_never() {
            self.leader_engine = leadership.engine;
        }
        let reports: Vec<_> = self.processes.iter().map(|process| process.member.get_report()).collect();
        let admitted_count = reports.iter().filter(|report| report.is_admitted).count();
        assert!(admitted_count >= MEMBER_COUNT, "seed {}, {description}: {reports:?}", self.seed);
        commit_value(&self.leader_engine, "later row", 1).await;
        let log = self.leader_engine.get_log();
        assert!(log.get_manifest().contains_point(epoch, sequence, log.get_tip().sequence));
    }

    async fn assert_no_join(&self) {
        sleep(RECOVERY_DURATION).await;
        assert!(
            !self.has_new_membership(NEW_INDEX),
            "seed {}: the new member joins without a witness",
            self.seed
        );
    }
}

fn run_interrupted_schedule(informed_indexes: &[usize], schedule: impl AsyncFn(Fixture)) {
    run_schedule(async |fixture| {
        fixture.interrupt_replacement(informed_indexes).await;
        schedule(fixture).await;
    });
}

fn check_recovery_from_restarts(restarted_indexes: &[usize]) {
    for informed_indexes in [&[][..], &[RETAINED_INDEX], &[REMOVED_INDEX], &FOLLOWER_INDEXES] {
        run_interrupted_schedule(informed_indexes, async |mut fixture| {
            restarted_indexes.iter().for_each(|index| fixture.restart_process(*index));
            fixture.end_stall();
            fixture
                .assert_recovery(&format!("informed {informed_indexes:?}, restarted {restarted_indexes:?}"))
                .await;
        });
    }
}

#[test]
fn group_recovers_from_a_crash_of_its_leader_during_a_replacement() {
    check_recovery_from_restarts(&[LEADER_INDEX]);
}

#[test]
fn group_recovers_from_a_crash_of_every_member_during_a_replacement() {
    check_recovery_from_restarts(&[LEADER_INDEX, RETAINED_INDEX, REMOVED_INDEX, NEW_INDEX]);
}

#[test]
fn group_recovers_from_a_crash_of_any_two_members_during_a_replacement() {
    for second_index in 0..=NEW_INDEX {
        (0..second_index).for_each(|first_index| check_recovery_from_restarts(&[first_index, second_index]));
    }
}

/// `VOTING_WITNESS`
#[test]
fn group_recovers_from_a_crash_of_its_leader_without_the_removed_member() {
    run_interrupted_schedule(&[RETAINED_INDEX], async |mut fixture| {
        fixture.restart_process(LEADER_INDEX);
        fixture.isolate_member(REMOVED_INDEX);
        fixture.end_stall();
        fixture.assert_recovery("the removed member is gone").await;
        fixture.wait_for_admission(NEW_INDEX).await;
    });
}

#[test]
fn new_member_joins_an_elected_membership_without_the_removed_member() {
    for restarted_indexes in [&[LEADER_INDEX][..], &[LEADER_INDEX, RETAINED_INDEX]] {
        run_interrupted_schedule(&[RETAINED_INDEX], async |mut fixture| {
            let cut_links =
                [LEADER_INDEX, RETAINED_INDEX].map(|index| [index, NEW_INDEX].map(format_address).into());
            fixture.isolate_member(REMOVED_INDEX);
            fixture.network.0.lock().cut_links.extend(cut_links);
            fixture.end_stall();
            let address = Some(format_address(RETAINED_INDEX));
            fixture.processes[LEADER_INDEX].send_command(Request::TransferLeadership { address });
            fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
            assert!(!fixture.has_new_membership(NEW_INDEX));

            restarted_indexes.iter().for_each(|index| fixture.restart_process(*index));
            sleep(Duration::from_secs(1)).await;
            fixture.isolate_member(REMOVED_INDEX);
            fixture.assert_recovery(&format!("restarted {restarted_indexes:?}")).await;
            fixture.wait_for_admission(NEW_INDEX).await;
        });
    }
}

/// `PREVIOUS_MEMBERS`. One follower has forgotten the successor, which only the other one could show.
#[test]
fn new_member_does_not_join_a_replaced_leader_and_a_follower_on_an_old_disk() {
    for (restored_index, isolated_index) in [(RETAINED_INDEX, REMOVED_INDEX), (REMOVED_INDEX, RETAINED_INDEX)]
    {
        for is_leader_paused in [false, true] {
            run_interrupted_schedule(&[], async |mut fixture| {
                let image = fixture.processes[restored_index].host.disk.fork(fixture.seed);
                image.crash_process();
                fixture.isolate_member(LEADER_INDEX);
                // A leader that is not paused steps down, and stays admitted.
                if is_leader_paused {
                    fixture.processes[LEADER_INDEX].pause_tasks();
                }
                fixture.leader_engine = fixture.later_leaderships.select_next_some().await.engine;
                commit_value(&fixture.leader_engine, "row of the successor", 1).await;

                fixture.isolate_member(isolated_index);
                fixture.start_process(restored_index, &image);
                fixture.end_stall();
                fixture.processes[LEADER_INDEX].resume_tasks();
                fixture.assert_no_join().await;
                fixture.network.0.lock().cut_links.clear();
                fixture.assert_recovery(&format!("restored {restored_index}")).await;
            });
        }
    }
}

/// `UNBROKEN_PROMISE`. The removed member may have won that election, and have committed with the old leader, whose
/// disk was then rolled back.
#[test]
fn admitted_follower_that_has_voted_for_a_successor_is_no_witness() {
    run_interrupted_schedule(&[], async |mut fixture| {
        fixture.isolate_member(REMOVED_INDEX);
        sleep(Duration::from_secs(1)).await;
        let voter = fixture.get_status(RETAINED_INDEX).await;
        let epoch = xalog_log::Incarnation::generate_id(voter.promised_epoch, 0);
        let request = Request::Vote {
            store_id: voter.store_id.unwrap(),
            membership: voter.membership,
            may_join: false,
        };
        assert!(
            fixture.connect_member(RETAINED_INDEX, epoch).call_for_status(request).await.unwrap().is_admitted
        );
        fixture.restart_process(LEADER_INDEX);
        fixture.end_stall();
        fixture.assert_no_join().await;
        assert_eq!(
            fixture.get_status(RETAINED_INDEX).await.promised_epoch,
            epoch,
            "an election without a quorum has begun"
        );
        fixture.network.0.lock().cut_links.clear();
        fixture.assert_recovery("the removed member has returned").await;
    });
}

/// Both followers may be on old disks in turn, so one that has restarted shows nothing by itself.
#[test]
fn removed_member_that_has_restarted_is_no_witness() {
    run_interrupted_schedule(&[], async |mut fixture| {
        fixture.restart_process(REMOVED_INDEX);
        fixture.isolate_member(RETAINED_INDEX);
        fixture.end_stall();
        fixture.assert_no_join().await;
        assert!(!fixture.get_status(REMOVED_INDEX).await.has_joined(), "the removed member was not told");
    });
}

/// `RETAINED_VERSION`. Otherwise the vote of a removed member that never joined would pass for that of the follower
/// which the first replacement has removed.
#[test]
fn second_replacement_waits_until_the_retained_follower_has_stored_the_first() {
    run_interrupted_schedule(&[], async |mut fixture| {
        let address = format_address(NEW_INDEX + 1);
        let host =
            Host::start(&address, &SimulatedDisk::new(fixture.seed), fixture.seed + 200, fixture.delays);
        let (peers, options) = (vec![format_address(LEADER_INDEX)], fixture.options.clone());
        let sender = fixture.leadership_sender.clone();
        fixture.processes.push(MemberProcess::start(host, &fixture.network, peers, options, sender));
        let retained_address = format_address(RETAINED_INDEX);
        fixture.network.0.lock().stalled_calls = Some(Box::new(move |address, call| {
            matches!(call.request, Request::Promise { .. }) && address == retained_address
        }));
        fixture.isolate_member(REMOVED_INDEX);
        sleep(Duration::from_secs(1)).await;
        let request =
            Request::ReplaceMember { old_address: format_address(NEW_INDEX), new_address: address.clone() };
        fixture.connect_member(LEADER_INDEX, 0).call(request).await.unwrap();
        sleep(RECOVERY_DURATION).await;
        assert!(fixture.get_status(NEW_INDEX + 1).await.tip.is_some());
        assert!(!fixture.processes[LEADER_INDEX].member.list_member_addresses().contains(&address));
        fixture.end_stall();
        fixture.wait_for_admission(NEW_INDEX + 1).await;
    });
}
