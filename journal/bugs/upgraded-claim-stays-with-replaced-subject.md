# Before `finalize-upgrade`, a claim stays with a replaced subject

Status: fixed
Scripts: subjects/upgraded-claim-stays-with-replaced-subject

- **Found by:** a model tester, on real processes.
- **Symptom:** A series had a vote of 0.3.0 in doubt at the upgrade. After its decision, the application replaced its subject as documented, and another application took the series.
- **Cause:** Format 4 [keeps the claim with its subject](upgraded-vote-loses-owner.md) for such a vote, and the set of those series was computed only at the node's start.
- **Fix:** The node tracks each such vote, and the claim passes on once their decisions are in the log. The time before that was [another bug](upgraded-vote-delays-handover.md).
- **Cost:** One lookup for each decision of a vote, in a map that is usually empty.
- **Test:** `claim_passes_to_a_new_subject_in_format_4_after_the_decision_of_a_vote_without_an_owner` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
