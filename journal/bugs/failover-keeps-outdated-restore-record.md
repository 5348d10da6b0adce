# A failover just after the check of a repeated restore stops fleet backups

Status: open
Scripts: fleet12/failover-keeps-outdated-restore-record

- **Found by:** a model tester, on real processes, in [the fix for a fast clock](fast-clock-at-restore-blocks-backups.md).
- **Symptom:** One store's fleet restore and `status --endpoints` are repeated. Within about a second, another store, which is a group, votes and loses its leader. `backup --endpoints` then exits with 8, although all clocks are correct. Nothing is lost.
- **Cause:** `record_earlier_restores` returns before a follower has the property. The successor knows only the first restore, so `may_have_voted_before` ignores the clocks, and the vote prevents another record.
- **Fix:** None, and none was built. Falling back on the clocks would let a slow one hide a second restore again. Left to try: answer `RecordRestores` only once a majority has saved the manifest, and let a new leader merge the property from its voters.
- **Test:** `crates/xalog/tests/end_to_end/fleet/cut.rs`, `a_majority_of_a_group_has_a_restore_once_it_is_recorded`, expected to fail. It shows the cause, without the failover.
