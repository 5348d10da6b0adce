# On a group, a feed from an expired position that lists a stalled branch waits for ever, without an error

Status: fixed
Scripts: history/expired-position-loops-forever

- **Found by:** a model tester, on real processes.
- **Symptom:** Reads returned empty lists without end, and reconnected about 27 times a second.
- **Cause:** While it looks for the branch's prepare record, a member sends empty responses before its refusal. Any response reset the client's refusals, so it never had those of all members.
- **Fix:** The three clients keep the refusals, and the time of the first failure, until the position advances or a read fails. Without a refusal an empty response still resets that time, because an idle store sends nothing else.
- **Options that lost:** A check on the member before its first response leaves the loop with members of 0.3.0, and does not cover damage that it finds later.
- **Cost:** None.
- **Test:** `expired_position_that_lists_a_branch_in_doubt_is_refused` in `crates/xalog/tests/replication/change_feed.rs`, its twin in `ChangeFeedTest`, and `test_empty_response_does_not_hide_that_every_member_refuses`.
