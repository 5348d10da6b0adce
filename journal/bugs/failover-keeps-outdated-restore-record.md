# A failover just after the check of a repeated restore stops fleet backups

Status: open, in part
Scripts: fleet12/failover-keeps-outdated-restore-record

- **Found by:** a model tester, on real processes, in [the fix for a fast clock](fast-clock-at-restore-blocks-backups.md).
- **Symptom:** One store's fleet restore and `status --endpoints` are repeated. Within about a second, another store, which is a group, votes and loses its leader. `backup --endpoints` then exits with 8, although all clocks are correct. Nothing is lost.
- **Cause:** `record_earlier_restores` returns before a follower has the property. The successor knows only the first restore, so `may_have_voted_before` ignores the clocks, and the vote prevents another record.
- **Fix:** `RecordRestores` waits until every follower or mirror has installed a snapshot with the record. After 10 s it fails, and the check warns. On real processes, the backup after the failover failed in 3 of 3 runs before, and in none of 3 after. Cost: a check that records a restore on a replicated store takes about 1 s, or 10 s while a copy is down.
- **Still open:** A member that is down gets the record with its next snapshot, and only the first check warns of that, because the leader has the record afterwards. If that member is elected first, the symptom returns.
- **Options that lost:** Falling back on the clocks would let a slow one hide a second restore again. Repeating the call in every check would delay each `status` and `backup` by 10 s while a member is down. Left to try: let a new leader merge the property from its voters, which adds a write to the election.
- **Test:** `crates/xalog/tests/end_to_end/fleet/cut.rs`, `a_majority_of_a_group_has_a_restore_once_it_is_recorded`. `a_restore_that_a_stopped_member_lacks_is_not_reported_as_recorded` is expected to fail.
