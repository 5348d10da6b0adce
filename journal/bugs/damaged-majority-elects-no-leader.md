# A group elects no leader if a value that a start reads is damaged on two of three voters

Status: open
Rank: 3
Scripts: syncs/damaged-majority-elects-no-leader

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** outage of the whole store (rare). Nothing is lost.

**Promise:** promise (a) (a damaged batch is repaired from another copy) and promise (b). 4b190504 intends that a group survives the damage that a single node survives. It exceeds promise (c)'s one damaged disk at a time, as the fixed case does. With the same damage on one or on all three copies, the group serves after 1 s.

**Trigger:** one byte of a heuristic decision's reason is damaged in a sealed segment of two voters. The third is intact and running. All three restart. `--value counter` uses a held counter and deletes `index/`.

**Expected:** the intact member leads, or supplies the batch.

**Got:** one damaged member wins every election, 2 to 9 times a second (407 times in 45 s), and no member serves. The intact member is never elected.

**Runs:** 6 of 9 starts with the reason, and 2 of 3 with the counter (one of them beside a 0.3.0 member). It depends on who starts the first election, so the script makes up to 6 attempts. With 1 or 3 damaged copies: 0 of 4 each.

**0.3.0:** has it too, in 5 of 9 starts. It is a gap in the fixes of `damaged-heuristic-value-stops-group` and `damaged-held-counter-stops-group`, whose tests use only `damaged_count` 1 and 3.

**Cause:** `is_value_lost` (crates/xalog-replication/src/group/tail_repair.rs) learns that the third member has the batch, discards the bytes, and lets the start fail. The same member starts the next election 1 ms later, and catches up from the other damaged voter: "a batch stays damaged, because the sender's is damaged too". It then counts as repaired, wins, and fails again. It chooses the same source each time.

**Suggested fix:** write the batch that `has_intact_batch` has already received, and repeat the start. Add `damaged_count` 2 to both tests, with each member as the first candidate.

**Test:** [`reproductions/syncs/damaged-majority-elects-no-leader`](../../reproductions/syncs/damaged-majority-elects-no-leader/run), which is expected to fail.

The promises:

- (a) A damaged batch is repaired from another copy and never replaces an intact one, and a follower keeps counting meanwhile unless the damage hides its log's end.
- (b) A value damaged on every copy stops neither the group, a new member nor `clean --segment`, and a group elects a leader although each copy has different damage after its checkpoint, except in the known cases.
- (c) The five promises hold across a failover: commits, prepared branches and locks survive, and active branches are rolled back, assuming one lost, rolled-back or damaged disk at a time.
