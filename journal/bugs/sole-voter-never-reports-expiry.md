# After a group has shrunk to one voter, an expired position is retryable for ever

Status: fixed
Scripts: feeds/sole-voter-never-reports-expiry

- **Found by:** a model tester, on real processes. It was a regression of [feed-expired-while-member-is-down](feed-expired-while-member-is-down.md), and was never released.
- **Symptom:** A consumer that still had the three addresses got `UNAVAILABLE` instead of `HISTORY_EXPIRED`.
- **Cause:** `Error.members` took its voters from `member_addresses`, which is empty for a sole voter. The clients treated that as no list, and required the removed members' refusals.
- **Fix:** `Error.members` lists a sole voter too.
- **Options that lost:** Accepting an empty list makes a learner's refusal final without the sole voter's.
- **Cost:** None.
- **Test:** `position_expires_on_a_sole_voter_despite_former_members_addresses` in `crates/xalog/tests/replication/change_feed.rs`.
