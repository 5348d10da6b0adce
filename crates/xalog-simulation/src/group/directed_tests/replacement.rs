//! Failures between the leader's change of the membership and the join of the new member.

use std::path::Path;

use futures::FutureExt;

use super::*;
use crate::{
    DATA_DIRECTORY,
    requests::{build_get, build_read},
};

fn is_new_membership(request: &Request) -> bool {
    matches!(request, Request::Promise { membership, .. } if membership.contains_address(&format_address(NEW_INDEX)))
}

async fn assert_row_exists(engine: &Engine, name: &str) {
    let request = build_read(vec![build_get(name.as_bytes(), false)]);
    let response = engine.handle_durably(request, &"client".into()).await;
    let Ok(Response::Read(response)) = response else { panic!("expected rows: {response:?}") };
    assert!(response.results[0].value.is_some(), "the acknowledged row {name:?} is lost");
}

impl Fixture {
    /// Returns once the member at `index` has won an election, and has had the time to renew its membership's version.
    async fn wait_for_election(&self, index: usize) {
        while self.processes[index].member.get_report().role != MemberRole::Leader {
            sleep(POLL_INTERVAL).await;
        }
        sleep(Duration::from_secs(2)).await;
    }

    async fn depose_leader(&self, index: usize) {
        self.isolate_member(index);
        self.processes[index].member.wait_until_not_leader().await;
    }
}

/// A voter stores the version from before `VERSION_RENEWAL`. So an election does not end the previous membership, and
/// is no `JOIN_WITNESS`.
#[test]
fn election_does_not_let_the_new_member_join() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        // Epoch 1: only the leader stores the new membership.
        fixture.network.0.lock().is_call_lost = |_, request| is_new_membership(request);
        fixture.start_replacement().await;
        fixture.wait_for_new_membership(LEADER_INDEX).await;

        // Epochs 2 and 3: the retained follower elects a leader of each membership, and stores neither renewed version.
        fixture.network.0.lock().is_call_lost = |address, request| match request {
            Request::Promise { .. } => address != format_address(NEW_INDEX),
            Request::Vote { .. } => address != format_address(RETAINED_INDEX),
            _ => false,
        };
        fixture.depose_leader(LEADER_INDEX).await;
        fixture.wait_for_election(REMOVED_INDEX).await;
        fixture.depose_leader(REMOVED_INDEX).await;
        fixture.wait_for_election(LEADER_INDEX).await;
        assert!(fixture.has_new_membership(RETAINED_INDEX) && !fixture.has_new_membership(REMOVED_INDEX));
        let image = fixture.processes[RETAINED_INDEX].host.disk.fork(fixture.seed);
        image.crash_process();

        // Epoch 4: the removed member's version outranks the retained follower's.
        fixture.isolate_member(LEADER_INDEX);
        assert!(
            fixture.later_leaderships.next().now_or_never().is_none(),
            "a leader of epoch 2 or 3 has served"
        );
        fixture.network.0.lock().is_call_lost = |_, _| false;
        let successor = fixture.later_leaderships.select_next_some().await;
        assert_eq!(successor.host.name, format_address(REMOVED_INDEX));
        commit_value(&successor.engine, "row", 1).await;

        // Epoch 5: a new member that had joined would be the third voter, and none of the three has the row.
        fixture.isolate_member(REMOVED_INDEX);
        fixture.start_process(RETAINED_INDEX, &image);
        let election = timeout(Duration::from_secs(10), fixture.later_leaderships.select_next_some()).await;
        if let Ok(leader) = election {
            assert_row_exists(&leader.engine, "row").await;
        }
        assert!(!fixture.has_new_membership(NEW_INDEX), "the new member joins without a witness");
    });
}

/// "An interrupted replacement" in `docs/runbook.md`.
#[test]
fn retained_follower_starts_a_new_group_with_every_commit_after_the_leader_is_lost() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(RETAINED_INDEX);
        commit_value(&fixture.leader_engine, "row before the change", 1).await;
        fixture.network.0.lock().cut_links.clear();
        fixture.network.0.lock().is_call_lost =
            |address, request| address == format_address(NEW_INDEX) && is_new_membership(request);
        fixture.start_replacement().await;
        fixture.wait_for_new_membership(RETAINED_INDEX).await;
        commit_value(&fixture.leader_engine, "row after the change", 1).await;
        fixture.isolate_member(LEADER_INDEX);
        sleep(Duration::from_secs(5)).await;
        let error = fixture.connect_member(NEW_INDEX, 0).call(Request::ForceAdmission).await.unwrap_err();
        assert!(error.to_string().contains("An interrupted replacement"), "{error}");

        let disk = fixture.processes[RETAINED_INDEX].host.disk.fork(fixture.seed);
        disk.crash_process();
        let operator = Host::start("operator", &disk, fixture.seed, Delays::NONE);
        xalog_replication::accept_data_loss(&operator.environment, Path::new(DATA_DIRECTORY)).unwrap();
        fixture.isolate_member(NEW_INDEX);
        for index in [LEADER_INDEX, REMOVED_INDEX] {
            fixture.start_process(index, &SimulatedDisk::new(fixture.seed));
        }
        fixture.start_process(RETAINED_INDEX, &disk);
        let leader = fixture.later_leaderships.select_next_some().await;
        for index in 0..MEMBER_COUNT {
            fixture.wait_for_admission(index).await;
        }
        assert_row_exists(&leader.engine, "row before the change").await;
        assert_row_exists(&leader.engine, "row after the change").await;
    });
}

/// `xalog replace-member` waits for as long as no member has an error.
#[test]
fn new_member_has_an_error_while_the_retained_follower_is_too_slow() {
    run_schedule(async |fixture| {
        sleep(Duration::from_secs(5)).await;
        let get_error = || {
            let members = fixture.processes[LEADER_INDEX].member.list_members();
            members.into_iter().find(|member| member.address == format_address(NEW_INDEX)).unwrap().last_error
        };
        fixture.processes[RETAINED_INDEX].pause_tasks();
        fixture.start_replacement().await;
        sleep(Duration::from_secs(3)).await;
        assert!(get_error().is_some_and(|error| error.contains("retained follower")), "{:?}", get_error());
        fixture.processes[RETAINED_INDEX].resume_tasks();
        fixture.wait_for_admission(NEW_INDEX).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(get_error(), None);
    });
}
