# A sole voter with a damaged batch header exits at each start although its learner has the batch

Status: open
Rank: 3
Scripts: syncs/sole-voter-is-not-repaired-from-learner

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** outage until an operator acts (rare, one damaged bit on one disk). Nothing is lost.

**Promise:** promise (a), and docs/runbook.md: "A replicated store also repairs its log from another copy". The same voter does repair a damaged value from its learner while it serves.

**Trigger:** one voter and one running, current learner. One bit of a batch header after the voter's checkpoint is flipped, and the voter restarts. Since 7844c2cb, damage to the last batch after a kill has the same result.

**Expected:** the voter fetches the batch from the learner, and serves.

**Got:** it logs "the copy is damaged, and does not count until the leader has repaired it", elects itself a few milliseconds later, and exits with 8. Each restart repeats that. With the learner down, or with no other member left, it logs "waiting for the other members" instead of exiting.

**Runs:** 3 of 3. With a second voter instead of the learner (`--control`): 0 of 1.

**0.3.0:** has it too, 2 of 2.

**Cause (by reading):** a sole voter starts its election without the election timeout (crates/xalog-replication/src/control/election.rs:70), and wins without a tip. The repair without a leader (`group/tail_repair.rs`) runs only every `TAIL_REPAIR_INTERVAL`, so it never asks the learner. The start then fails, and there is no other voter to lead.

**Suggested fix:** while a sole voter has no tip and has a responsive member, run the tail repair before its election.

**Test:** [`reproductions/syncs/sole-voter-is-not-repaired-from-learner`](../../reproductions/syncs/sole-voter-is-not-repaired-from-learner/run), which is expected to fail.

The promises:

- (a) A damaged batch is repaired from another copy and never replaces an intact one, and a follower keeps counting meanwhile unless the damage hides its log's end.
