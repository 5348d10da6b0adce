//! Replies of one client that wait for different batches.

use xalog_engine::HeldReplies;
use xalog_platform::simulated_scheduler::Delays;

use super::*;

/// Both waits together are shorter than the time after which the log's timer writes an idle batch.
const SYNC_TIMEOUT: Duration = Duration::from_millis(20);

/// Otherwise each phase of a transaction waits for most of another round trip.
#[test]
fn a_batch_is_written_while_an_earlier_reply_of_its_client_waits_for_followers() {
    let change_options = |options: &mut xalog_engine::EngineOptions| {
        (options.syncs_inline, options.sync_interval) = (true, Duration::ZERO);
    };
    fixture::run_schedule_with_options(MEMBER_COUNT, change_options, async |fixture| {
        fixture.start_next_segment().await;
        fixture.processes[LEADER_INDEX].host.scheduler.set_delays(Delays::NONE);
        fixture.isolate_member(LEADER_INDEX);
        let (engine, client) = (&fixture.leader_engine, "client".into());
        let mut replies = HeldReplies::new(engine);
        for name in ["first", "second"] {
            let xid = Xid { global_transaction_id: name.into(), ..Xid::default() };
            let request = build_execute(xid, vec![build_put(name.as_bytes(), b"")], Completion::Prepare);
            let reply = engine.handle_request(request, &client).await;
            let durable_at = reply.durable_at;
            replies.add_reply(reply, ());
            timeout(SYNC_TIMEOUT, replies.wait_for_sendable_reply()).await.unwrap_err();
            let synced_sequence = engine.get_log().get_tip().sequence;
            assert!(synced_sequence >= durable_at, "seed {}: the {name} vote is not synced", fixture.seed);
        }
    });
}
