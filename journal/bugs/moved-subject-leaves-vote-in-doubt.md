# A dead coordinator's only vote stays in doubt after its subject moves to another application

Status: fixed
Scripts: claims/moved-subject-leaves-vote-in-doubt

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** A coordinator died after its first vote under a new subject, which then moved to another application. The second store refused every resolver, so the vote kept its locks.
- **Cause:** A node [compares `expected_vote` with the claim of an unknown XID](resolver-rolls-back-claimed-xids.md), and could not tell a moved subject from [a name that two stores use for different applications](equal-names-on-two-stores-split-booking.md).
- **Fix:** An application is [identified by its subjects](../application-identity.md) at the time of the vote.
- **Tried, and undone:** Accepting an equal name and `write` list, which caused [a worse bug](equal-labels-roll-back-claimed-xids.md).
- **Test:** `only_vote_is_rolled_back_after_its_subject_has_moved_to_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
