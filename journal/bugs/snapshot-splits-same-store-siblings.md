# A snapshot shows half of a transaction if a store has discarded one branch's commit and has another branch

Status: fixed
Scripts: evidence/snapshot-splits-same-store-siblings

- **Found by:** a model tester, on real processes.
- **Symptom:** two branches of one transaction were on one store, and the commit of one had expired or been released. A snapshot showed its writes, and only flagged those of the branch in doubt.
- **Cause:** snapshots suspected a discarded commit only on a store without any record. [The same bug](expired-sibling-on-same-store.md) had been fixed in `assessment.rs` alone.
- **Fix:** without a list of participants, any store may have discarded a commit, whatever else it has. Both implementations now run [one file of cases](../two-phase-evidence.md).
- **Cost:** under `--outcome-retention`, the keys of a foreign branch that is older than half of the period, or than its node's start, get `LOCK_CONFLICT` instead of a flag.
- **Changed tests:** `a_branch_is_refused_if_a_sibling_may_have_released_or_expired_its_commit` expected "flagged" for such a branch in a snapshot of one store, which cannot be told from this bug. It expects "refused". The simulation's model had the same rule. It now requires the refusal of exactly the keys of votes from before a restart, under a retention period.
- **Test:** `crates/xalog-engine/tests/engine/two_phase_cases.rs` runs `proto/two-phase-cases.txt` on two engines.
