# On a full volume, heuristic decisions use up the reserve, and then no decision is answered, even after a restart

Status: fixed
Rank: 3
Scripts: record/heuristic-decisions-exhaust-reserve

**Found by:** a model tester, on real processes.

**Severity:** hang (rare).

**Promise:** promise (a) and promise (b). `docs/architecture.md`: "A branch votes only if the space for its decision is there"; `docs/guarantees.md`: a full volume still serves decisions of prepared branches.

**Trigger:** a volume that is filled once, 20,000 small branches in doubt, and an operator who commits them with a `heuristic_reason` of 1,000 bytes (the limit is 1 KiB). The script uses `--segment-size 1MiB`; larger segments enlarge the reserve, and need more branches.

**Expected:** each decision is answered, or at least the manager's ordinary ones.
**Got:** after about 14,000 the log stops: `responses have waited for 5s for the log's sync`. The manager's plain `Commit` of another branch gets no answer, before and after a restart, and deletes get `STORAGE_FULL`. `Forget`, which would free the space, needs the log too.

**Runs:** 3 of 3; control (no reason) 0 of 3.

**Cause:** `decide_prepared` (`crates/xalog-engine/src/xa/decisions.rs:78-106`) stores the reason as a live row without any check of space. `estimate_vote_bytes` (`space/needs.rs:15`) reserves about 170 bytes for such a vote, and nothing for a reason.

**Fix:** while work that frees nothing is refused, the decision stores "see the node's log" instead of a longer reason. The node logs every reason in full. Refusing the decision lost: an operator needs it most when locks keep rows from being deleted. Reserving 1 KiB for each vote would enlarge the reserve several times for every small branch.

**Test:** `heuristic_decisions_with_long_reasons_fit_in_the_reserve`, which failed without the fix. The tester's script then decided all 20,000 branches.

The promises:

- (a) A branch votes only if space for its decision exists, and a prepared branch's decision never gets `STORAGE_FULL` or `OVERLOADED`.
- (b) A volume without free space or inodes refuses new values with `STORAGE_FULL`, and still serves restarts, reads, decisions of prepared branches and branches that start with a delete, unless it never had room for the reserve, another process keeps filling it, or it is btrfs or ZFS.
