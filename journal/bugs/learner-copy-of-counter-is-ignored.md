# A sole voter loses a damaged held counter for good although its learner has it intact

Status: open
Rank: 3
Scripts: syncs/learner-copy-of-counter-is-ignored

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** loss of one committed value, reported as `DATA_CORRUPTED` (rare: damage and a rebuild of the index on one disk).

**Promise:** promise (a) (a damaged batch is repaired from another copy), promise (b), and promise (c)'s one damaged disk. docs/runbook.md, since c2b4f522: "a rebuild of the index that finds a held counter damaged waits for every member".

**Trigger:** one voter and one running, current learner. A branch in doubt holds a counter, whose value is damaged only on the voter. The voter restarts without `index/`, and the branch is committed 5 s later.

**Expected:** the voter fetches the batch from the learner, and the counter has its sum.

**Got:** the voter starts at once without the value. The commit writes a damaged value as the counter's new version, so reads get `DATA_CORRUPTED`.

**Runs:** 3 of 3, one of them with two learners. With a second voter instead of the learner (`--control`), or with `--keep-index`, the reads succeed.

**0.3.0:** has it too. It is a gap in 4b190504.

**Cause:** `take_leadership` (crates/xalog-replication/src/group/lifecycle.rs) sets `has_followers: plan.needs_followers()`, which is false for a sole voter with learners. `accept_damaged_value` then accepts the damage, and `is_value_lost` asks nobody.

**Suggested fix:** refuse the value whenever the plan has any follower. A sole voter cannot hand over, so it must write the batch that `has_intact_batch` receives. That also fixes [damaged-majority-elects-no-leader](../damaged-majority-elects-no-leader/README.md).

**Test:** [`reproductions/syncs/learner-copy-of-counter-is-ignored`](../../reproductions/syncs/learner-copy-of-counter-is-ignored/run), which is expected to fail.

The promises:

- (a) A damaged batch is repaired from another copy and never replaces an intact one, and a follower keeps counting meanwhile unless the damage hides its log's end.
- (b) A counter equals the sum of its committed increments and each commit keeps its bounds; an absent key is 0, and a length other than 8 bytes gets `INVALID_ARGUMENT`.
- (c) The five promises hold across a failover: commits, prepared branches and locks survive, and active branches are rolled back, assuming one lost, rolled-back or damaged disk at a time.
