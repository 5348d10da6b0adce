# Before `finalize-upgrade`, a series stays with its subject while a vote of 0.3.0 is in doubt

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case after the decision](upgraded-claim-stays-with-replaced-subject.md), in a test of the engine.
- **Symptom:** An application's new subject starts all of its branches in a series while a vote of 0.3.0 in that series is in doubt. If the old subject is then revoked, the series has no owner until the new one's next branch after that vote's decision. 0.3.0 has this without such a vote.
- **Cause:** Format 4 keeps one row for a series. It must precede the vote, which has no other owner, so the new subject gets none.
- **Tried:** Replacing the row lets [another application decide the vote](upgraded-vote-loses-owner.md) after a restart, which can split a booking.
- **Rejected:** Two rows, as in format 5: a leader of 0.3.0 deletes only one of them, so the other would claim the series again after a restart. The old position in the new row's value: a leader of 0.3.0 would ignore it, and take the vote for ownerless.
- **Fix:** The first row stays, and a successor row names the new subject. Its series ends with the first row's sequence number, so 0.3.0 takes it for the claim of a series that no XID has. It counts only while that very row exists, so 0.3.0 voids it by replacing or deleting the first row. The next branch after the votes' decisions, or after `finalize-upgrade`, replaces it by an ordinary row.
- **What failed:** At first the old subject lost its own vote once it was revoked, as it already did in format 5. A run on real processes that alternated with 0.3.0 showed that. The first claimant now keeps the votes without an owner.
- **Cost:** One more row for such a series. While 0.3.0 leads, the series has its old subject, as always in that release.
- **Tests:** `claim_passes_to_a_new_subject_in_format_4_beside_a_vote_without_an_owner` and `vote_without_an_owner_stays_with_its_application_in_format_4_after_handovers_and_restarts` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
