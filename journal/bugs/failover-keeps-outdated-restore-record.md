# A failover just after the check of a repeated restore stops fleet backups

Status: fixed
Scripts: fleet12/failover-keeps-outdated-restore-record

- **Found by:** a model tester, on real processes, in [the fix for a fast clock](fast-clock-at-restore-blocks-backups.md).
- **Symptom:** One store's fleet restore and `status --endpoints` are repeated. Within about a second, another store, which is a group, votes and loses its leader. `backup --endpoints` then exits with 8, although all clocks are correct. Nothing is lost.
- **Cause:** `record_earlier_restores` returns before a follower has the property. The successor knows only the first restore, so `may_have_voted_before` ignores the clocks, and the vote prevents another record.
- **Fix:** The record is [a row](../timelines.md), so every successor has it, and the check no longer waits for a member that is down.
- **First attempt:** `RecordRestores` waited up to 10 s until every follower had installed a snapshot with the property. A member that was down could still be elected without it.
- **Options that lost:** Falling back on the clocks would let a slow one hide a second restore again.
- **Test:** `crates/xalog/tests/end_to_end/fleet/timelines.rs`, `a_member_that_was_down_during_a_repeated_check_leads_with_its_result_and_the_first_vote`.
