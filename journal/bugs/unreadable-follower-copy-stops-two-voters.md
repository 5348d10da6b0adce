# Two voters stopped if the leader had lost a segment, and the follower's copy had a bad sector

Status: fixed
Scripts: exchanges/unreadable-follower-copy-stops-two-voters

- **Found by:** a model tester, on real processes, as what remained of [the missing file's case](damage-transfer-stops-two-voters.md). It was a regression of [the transfer for damage](leader-of-two-keeps-damaged-segment.md); 0.3.0 keeps serving.
- **Symptom:** The leader handed over, and nothing committed afterwards. Nothing was lost. A file that was missing on both had the same result while the follower ran 0.3.0.
- **Cause:** The follower's read error arrives as `Refused`, like that of a segment which it has cleaned, so the leader took it for a holder of the rows.
- **Fix:** A refusal shows a holder only if the follower's last space report does not list the segment. 0.3.0 sends that list too, so no message changed.
- **Cost:** None. A follower whose read fails only once is asked again at the next repair.
- **Option that lost, not built:** A new reply for a segment that is not listed would not help beside 0.3.0.
- **Test:** `the_leader_of_two_voters_stays_if_the_copy_of_its_damaged_batch_is_unreadable` in `crates/xalog-simulation/src/group/directed_tests/damage.rs`, which failed without the fix. The tester's script passes, also with a follower of 0.3.0 that lacks the file.
