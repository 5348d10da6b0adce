# A dead coordinator's only vote stays in doubt after its subject moves to another application

Status: open
Rank: 4
Scripts: claims/moved-subject-leaves-vote-in-doubt

- **Found by:** a model tester, on real processes.
- **Symptom:** A coordinator died after its first vote under a new subject, which then moved to another application. The second store refused every resolver, so the vote kept its locks.
- **Cause:** A node [compares `expected_vote` with the claim of an unknown XID](resolver-rolls-back-claimed-xids.md), and [ignores the vote's labels if its rules have the subject](equal-names-on-two-stores-split-booking.md).
- **Tried, and undone:** For an unknown XID, the vote also matched if its name and its `write` checksum both equal the claimant's. The store has no vote, so the match can lead only to a rollback. [Other cases are open](moved-subject-mismatches-its-sibling.md).
- **Options that lost:** Accepting equal labels for a vote or a commit too, which splits a booking if two stores use them for different applications. The name alone, with which a forger could roll back unused XIDs wherever names collide.
- **Why it is undone:** It caused [a worse bug](equal-labels-roll-back-claimed-xids.md). If two stores give different applications the same name and the same `write` list, one can have a resolver roll back the other's unused XIDs.
- **Test:** `only_vote_is_rolled_back_after_its_subject_has_moved_to_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`, expected to fail.
