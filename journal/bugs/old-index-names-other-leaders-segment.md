# A member's old index points into another leader's segment, and the group loses rows

Status: fixed
Scripts: core11/old-index-names-other-leaders-segment

- **Found by:** a model tester, on real processes.
- **Symptom:** A leader crashes before its followers have its cleaner's output, and its successor writes a different segment of the same name. The first member's `index/` is later rolled back to that crash, and it is elected. 72 of 150 rows got `DATA_CORRUPTED` on every member, and `clean --segment` then dropped them for good. 0.2.0 does the same.
- **Cause:** A start matched the checkpoint's sealed segments with the manifest's by number alone.
- **Fix:** The checkpoint records which incarnation wrote its newest sealed segment, and a start compares that with the segment's header; a difference rebuilds the index. One segment is enough, because a copy takes over all of a leader's sealed segments together. A checkpoint of an earlier format is refused only for a segment of a later incarnation. That rule alone lost, because the other output can also be an earlier leader's. A start also rebuilds if the log has a head segment with records that the checkpoint has forgotten, which a pass without output leaves. The first version of that check took any unknown head segment, and the simulation showed needless rebuilds for the empty ones that the writer skips. Cost: one block is read at each checkpoint and start.
- **Test:** `crates/xalog-engine/tests/engine/foreign_checkpoint.rs`.
