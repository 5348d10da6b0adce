# Two voters stop if the leader has lost a segment, and the follower's copy has a bad sector

Status: open
Rank: 3
Scripts: exchanges/unreadable-follower-copy-stops-two-voters

- **Found by:** a model tester, on real processes, as what remains of [the missing file's case](damage-transfer-stops-two-voters.md). It is a regression of [the transfer for damage](leader-of-two-keeps-damaged-segment.md); 0.3.0 keeps serving.
- **Symptom:** The leader hands over, and nothing commits afterwards. Nothing is lost. A file that is missing on both has the same result while the follower runs 0.3.0.
- **Cause:** The follower's read error arrives as `Refused`, like that of a segment which it has cleaned, so the leader takes it for a holder of the rows.
- **Left to try:** Count a refusal only if the follower says that it does not list the segment. No fix has been tried.
- **Test:** [`reproductions/exchanges/unreadable-follower-copy-stops-two-voters`](../../reproductions/exchanges/unreadable-follower-copy-stops-two-voters/run), which is expected to fail.
