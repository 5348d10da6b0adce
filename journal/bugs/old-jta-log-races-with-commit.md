# Recovery from an old copy of a JTA decision log splits a booking whose commit is in flight

Status: fixed
Scripts: none

- **Found by:** a model, with Spin. `jta_commits.pml` had excluded the schedule.
- **Symptom:** A JVM logs a commit, sends it to node A, and dies. Recovery from a copy without the record sees A prepared, and rolls back B. The commit then arrives at A. A paused JVM, or an original log that returns, does the same.
- **Cause:** `OrphanResolver` only read the siblings' states, which a later request could change. It also took an active sibling for undecided, and missed the siblings that did not fit in the vote's context.
- **Fix:** As in [the Rust coordinator](../unmarked-arbitration.md). Recovery fences or rolls back every sibling before it rolls back a branch, and a manager's commit has `unless_fenced`. A refused commit follows the siblings, like an orphan. If they do not answer, it fails with `XAER_PROTO`, because Narayana reports `XAER_RMFAIL` as success. A vote that omits siblings says so, and then needs a sibling's decision or an operator; shared prefixes of the branch qualifiers are no longer repeated, so about 60 fit instead of 38.
- **A second model's review** found that a fleet reported only its last store's failure, so a later store's timeout hid that `XAER_PROTO`. The refusal now comes first; `SiblingResolverTest.fleetReportsAFenceBeforeALaterStoresTimeout` failed before.
- **Cost:** None for a booking. Each orphan takes one sync for each sibling.
- **Rejected:** Only the first commit conditional, as in Rust. A fleet sends all at once, and a manager's replay does not know which is the first.
- **Not covered:** A database has no fence, and nodes of `0d4ad8fc` ignore `unless_fenced`.
- **The same kind elsewhere:** The Rust coordinator and `xalog resolve` already fence. `xalog commit` and `xalog rollback` are an operator's heuristic decisions, and the Python client has no log.
- **Test:** `SiblingResolverTest` and `OrphanResolverTest.orphanStaysInDoubtIfItsContextOmitsASibling`. The model fails with `WITHOUT_FENCE`, which is the old protocol, and with `WITHOUT_CONDITIONAL_COMMIT`.
