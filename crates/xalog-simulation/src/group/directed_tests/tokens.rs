//! The rules of follower confirmation, in the races that random schedules rarely reach.

use std::path::Path;

use xalog_platform::simulated_scheduler::{SimulatedScheduler, build_runtime};
use xalog_proto::ConfirmationToken;
use xalog_replication::{group::GroupMember, protocol::Link};

use super::*;
use crate::group::confirming_clients::wait_for_token;

const NEAR_INDEX: usize = 1;
const FAR_INDEX: usize = 2;
const SHORT_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl Fixture {
    fn get_member(&self, index: usize) -> &Arc<GroupMember> {
        &self.processes[index].member
    }

    async fn is_confirmed_by(&self, index: usize, token: &ConfirmationToken) -> bool {
        self.get_member(index).confirm_token(token).await.is_confirmed
    }

    /// For a read that shows no recent record.
    fn issue_read_token(&self) -> Option<ConfirmationToken> {
        self.get_member(LEADER_INDEX).issue_token(self.leader_engine.get_log().get_incarnation(), 0)
    }

    /// Commits the row `name`, and returns the token of the provisional reply.
    async fn commit_provisionally(&self, name: &str) -> Option<ConfirmationToken> {
        let xid = Xid { global_transaction_id: name.into(), ..Xid::default() };
        let request = build_execute(xid, vec![build_put(name.as_bytes(), b"")], Completion::Commit);
        let reply = self.leader_engine.handle_request(request, &"client".into()).await;
        tokio::select! {
            biased;
            token = wait_for_token(self.get_member(LEADER_INDEX), &self.leader_engine, &reply) => token,
            _ = self.leader_engine.wait_until_durable(reply.durable_at) => None,
        }
    }
}

#[test]
fn only_a_follower_with_the_record_confirms_it() {
    run_schedule(async |mut fixture| {
        fixture.start_next_segment().await;
        fixture.isolate_member(LEADER_INDEX);
        let token =
            fixture.commit_provisionally("row").await.expect("the leader has not noticed the partition");
        assert_eq!(token.process_ids.len(), 2);
        assert!(!fixture.is_confirmed_by(LEADER_INDEX, &token).await);
        assert!(!fixture.is_confirmed_by(NEAR_INDEX, &token).await, "violation in seed {}", fixture.seed);
        // The successor uses the token's sequence number for another record.
        fixture.commit_on_leader("first").await;
        fixture.commit_on_leader("second").await;
        assert!(fixture.leader_engine.get_durable_sequence() >= token.sequence);
        for index in [NEAR_INDEX, FAR_INDEX] {
            assert!(!fixture.is_confirmed_by(index, &token).await, "violation in seed {}", fixture.seed);
        }
    });
}

#[test]
fn a_follower_confirms_no_read_after_a_later_promise() {
    run_schedule(async |fixture| {
        fixture.start_next_segment().await;
        let token = fixture.issue_read_token().unwrap();
        assert!(fixture.is_confirmed_by(NEAR_INDEX, &token).await);
        fixture.isolate_member(LEADER_INDEX);
        // The successor's first batch has not reached its voter yet.
        while [NEAR_INDEX, FAR_INDEX]
            .iter()
            .all(|index| fixture.get_report(*index).role != MemberRole::Leader)
        {
            sleep(SHORT_POLL_INTERVAL).await;
        }
        for index in [NEAR_INDEX, FAR_INDEX] {
            assert!(!fixture.is_confirmed_by(index, &token).await, "violation in seed {}", fixture.seed);
        }
    });
}

#[test]
fn a_restarted_follower_confirms_no_earlier_token_and_is_named_only_once_recovered() {
    run_schedule(async |mut fixture| {
        fixture.start_next_segment().await;
        let token = fixture.issue_read_token().unwrap();
        // Its recovery needs this witness.
        fixture.isolate_member(FAR_INDEX);
        fixture.restart_process(NEAR_INDEX);
        for _ in 0..300 {
            sleep(SHORT_POLL_INTERVAL).await;
            assert!(!fixture.get_report(NEAR_INDEX).is_recovered);
            for token in fixture.issue_read_token().iter().chain([&token]) {
                assert!(
                    !fixture.is_confirmed_by(NEAR_INDEX, token).await,
                    "violation in seed {}",
                    fixture.seed
                );
            }
        }
        fixture.partition_members(&[]);
        fixture.wait_until_recovered(NEAR_INDEX).await;
        fixture.commit_on_leader("row").await;
        assert!(!fixture.is_confirmed_by(NEAR_INDEX, &token).await, "violation in seed {}", fixture.seed);
    });
}

#[test]
fn a_leader_issues_no_token_before_its_own_sync() {
    super::follower_quorums::run_without_sync_interval(async |fixture| {
        let _stall = fixture.stall_leader_syncs().await;
        assert_eq!(fixture.commit_provisionally("row").await, None, "violation in seed {}", fixture.seed);
    });
}

#[test]
fn a_leader_issues_no_token_after_it_has_stepped_down() {
    run_schedule(async |fixture| {
        fixture.start_next_segment().await;
        assert!(fixture.issue_read_token().is_some());
        let mut heartbeat = fixture.exchange_heartbeats(NEAR_INDEX, Heartbeat::default()).await;
        heartbeat.stored.promised_epoch += 1 << 32;
        // The engine keeps running until the member's tasks close it.
        fixture.processes[LEADER_INDEX].pause_tasks();
        let link = Link::new(fixture.get_member(LEADER_INDEX).create_peer(), 0);
        link.exchange_heartbeats(heartbeat.into()).await.unwrap();
        assert_ne!(fixture.get_report(LEADER_INDEX).role, MemberRole::Leader);
        assert_eq!(fixture.issue_read_token(), None, "violation in seed {}", fixture.seed);
    });
}

#[test]
fn a_group_of_five_issues_no_token() {
    run_schedule_with(5, async |fixture| {
        fixture.start_next_segment().await;
        assert_eq!(fixture.issue_read_token(), None, "violation in seed {}", fixture.seed);
    });
}

/// A successor of the previous release would start a subscription before a confirmed commit.
#[test]
fn a_leader_issues_tokens_only_once_format_6_is_active() {
    let (world, runtime) = (crate::World::new(0), build_runtime());
    let schedule = async {
        let environment = SimulatedScheduler::new(0).create_environment(&world.disk);
        let log_directory = Path::new(crate::DATA_DIRECTORY).join(xalog_engine::LOG_DIRECTORY_NAME);
        xalog_log::create_log_in_format(&environment, &log_directory, 5).unwrap();
        let fixture = Fixture::start(0, &world, MEMBER_COUNT).await;
        fixture.start_next_segment().await;
        assert_eq!(fixture.issue_read_token(), None, "violation in seed 0");
        fixture.run_command(ControlRequest::FinalizeUpgrade(())).await;
        while fixture.issue_read_token().is_none() {
            sleep(POLL_INTERVAL).await;
        }
    };
    runtime.block_on(async { timeout(crate::group::LIVENESS_TIMEOUT, schedule).await }).unwrap();
}

/// A subscription that starts at the present must not start before a commit of which a client knows.
#[test]
fn the_present_sequence_includes_a_record_that_a_lagging_follower_lacks() {
    run_schedule(async |fixture| {
        fixture.start_next_segment().await;
        fixture.isolate_member(FAR_INDEX);
        // Each segment takes an append of its own, and the first confirms the leader's round.
        let (engine, log) = (&fixture.leader_engine, fixture.leader_engine.get_log());
        let first_segment = log.get_tip().last_batch.segment;
        while log.get_tip().last_batch.segment <= first_segment.get_successor() {
            log.wait_until_durable(engine.request_batch()).await.unwrap();
        }
        fixture.isolate_member(NEAR_INDEX);
        let sequence = engine.request_batch();
        log.request_sync(sequence);
        log.watch_synced_sequence(sequence).await.unwrap();
        let link = Link::new(fixture.processes[LEADER_INDEX].create_peer(), 0);
        let present_record = link.wait_for_confirmation(0).await.unwrap();
        assert!(present_record.sequence >= sequence, "violation in seed {}", fixture.seed);
    });
}
