# After a restart, a repeated `Prepare` with `new_xid` reports `RENAMED` for a committed branch

Status: open
Rank: 4
Scripts: nodes/repeated-prepare-hides-commit

**Found by:** a model tester, on real processes.

**Severity:** an undocumented answer. No shipped client is known to act on it.

**Promise:** promise (a) and promise (b). docs/protocol.md says that `Prepare` of a renamed branch "with `new_xid`, answers for that XID", which for a committed one is `ALREADY_DECIDED` with `COMMITTED`.

**Trigger:** a vote with `new_xid`, a restart, the commit of `new_xid`, and a late repetition of the `Prepare`.

**Got:** `ALREADY_DECIDED` with the state `RENAMED`, of which the manual says that it proves no vote. The record checker met it twice in one run of 120 s.

**Runs:** 3 of 3. Control (no restart) 0 of 1. 0.3.0 (`--old`) 0 of 1, so it is new.

**Cause:** deliberate, in `repeat_own_vote` (`crates/xalog-engine/src/xa/rename.rs`): after a restart, the commit may be that of another branch.

**Proof, for the records of today:** in one run the vote survives the restart and commits. In the other a crash loses it, and another branch takes `new_xid`, votes and commits. A commit replaces its vote in the index, so both end with `RENAMED` from the first incarnation and `COMMITTED` from the second. Answering `COMMITTED`, as 0.3.0 does, reports lost writes as committed in the second run. A fix needs the vote's incarnation in every outcome, which was not built. The manual now describes the answer.

**Checked:** A second reader (a model) looked for other evidence. The vote's record is gone once the cleaner has passed it. Sequence numbers do not separate the runs either: other branches append between the `RENAMED` record and the vote, so in the second run another record can have the vote's number. Appending the two without a gap would let the end of the incarnation decide it, but only for renames that are known to be logged so, which needs a new record too.

**Test:** `repeated_prepare_reports_the_commit_of_the_new_xid` in `crates/xalog-engine/tests/engine/rename.rs` is an expected failure.

The promises:

- (a) A repeated `Prepare` repeats a prepared or read-only vote, while `Prepare` of a decided branch, the contrary decision, and any decision of a read-only or renamed branch get `ALREADY_DECIDED` with `Error.state`.
- (b) A vote with `new_xid` moves the locks and writes to that XID and marks the old one `RENAMED`; a known `new_xid` gets `DUPLICATE_XID`, rolls the branch back and is itself unchanged.
