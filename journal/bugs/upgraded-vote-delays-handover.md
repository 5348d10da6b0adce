# Before `finalize-upgrade`, a series stays with its subject while a vote of 0.3.0 is in doubt

Status: open
Rank: 2
Scripts: none

- **Found by:** the model that fixed [the case after the decision](upgraded-claim-stays-with-replaced-subject.md), in a test of the engine.
- **Symptom:** An application's new subject starts all of its branches in a series while a vote of 0.3.0 in that series is in doubt. If the old subject is then revoked, the series has no owner until the new one's next branch after that vote's decision. 0.3.0 has this without such a vote.
- **Cause:** Format 4 keeps one row for a series. It must precede the vote, which has no other owner, so the new subject gets none.
- **Tried:** Replacing the row lets [another application decide the vote](upgraded-vote-loses-owner.md) after a restart, which can split a booking.
- **Left to try:** Two rows, as in format 5. A leader of 0.3.0 deletes only one of them, so the other would claim the series again after a restart.
- **Workaround:** Revoke no subject before `finalize-upgrade`.
- **Test:** `claim_passes_to_a_new_subject_in_format_4_beside_a_vote_without_an_owner` in `crates/xalog-engine/tests/engine/xid_claims.rs` is expected to fail.
