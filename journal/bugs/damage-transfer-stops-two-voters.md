# The leader of two voters hands over to a follower that lacks the damaged segment too, and the store stops

Status: fixed
Scripts: sectors/damage-transfer-stops-two-voters

- **Found by:** a model tester, on real processes. It was a regression of [the transfer for damage](leader-of-two-keeps-damaged-segment.md).
- **Symptom:** One old segment's file was deleted on both voters. Instead of `DATA_CORRUPTED` for its ten rows, every request timed out.
- **Cause:** The follower's failure to open a listed file looked like that of a segment which it has cleaned. So the leader took it for a holder of the rows, and gave up the only serving quorum.
- **Fix:** A follower reports a listed file that does not exist as damaged. Other read errors may pass, so they prove no loss, and [no copy either](unreadable-follower-copy-stops-two-voters.md).
- **Test:** `two_voters_keep_serving_after_both_have_lost_the_file_of_an_old_segment`, which failed without the fix. The script passes.
