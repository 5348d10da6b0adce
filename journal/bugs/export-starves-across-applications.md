# An operator's fleet export never completes while two-phase bookings span two applications

Status: fixed
Scripts: claims/export-starves-across-applications

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** One manager used billing's certificate on one store and inventory's on the other. Under load, every export exited with `LOCK_CONFLICT`.
- **Cause:** Nearly every cut has a booking between its two commits. Another application's commit [does not prove](foreign-sibling-splits-snapshot.md) that all votes are in the cuts, so the snapshot refused the branch.
- **Fix:** The snapshot checks that directly. A store waits for the decisions of such branches. In the next round, every store reports which of those transactions have voted there since its cut. All votes precede a commit, so a decided branch without such a vote follows its decision. The clients already repeat rounds until the messages are empty. With a store of 0.3.0, the refusal stays. This argument has no Spin model.
- **Options that lost,** by argument: Trusting an equal client name, which a forger chooses. A field in the rules that joins two applications, without which the export would still fail.
- **Built first, and dropped:** Waiting right after the cut, which needs no further round. A client that sends a round's requests one after another then let the other stores' holds time out.
- **Cost:** Under rules, a cut with a half-committed transaction takes one more round. Beside another application's commit it takes two, and waits up to 0.5 s without holding commits. A manager that is slower than that still causes a refusal and another attempt.
- **Test:** `snapshot_shows_a_transaction_of_two_applications_unless_it_has_a_vote_after_the_cuts` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/snapshots.rs`. `altered_snapshot_message_shows_no_undecided_write` alters the same byte, which is no longer a message's last.
