# A decision that is repeated after its outcome has expired gets `UNKNOWN_XID`

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Promise 4 ends at a release or an expiry. JTA two-phase users must set `--outcome-retention`, or keep 16 GB a day. A later repeated commit gets `UNKNOWN_XID`, and time during which clients are cut off counts. An upgraded store reports some rollbacks as unknown. [docs/deployment.md](../../docs/deployment.md), [journal/bugs/outcomes-expire-while-nothing-is-served.md](../../journal/bugs/outcomes-expire-while-nothing-is-served.md), [journal/bugs/upgrade-hides-rollbacks.md](../../journal/bugs/upgrade-hides-rollbacks.md).

- **Proof:** The answer differs for each XID: committed, rolled back or never started. A manager's XIDs are arbitrary, and it never says which it has finished. So a store that gives the same answer for ever needs space for each, and `--outcome-retention` exists to bound that space. Without the option it does keep them.
- **Test:** `a_commit_that_is_repeated_after_the_retention_gets_the_same_answer` in `crates/xalog-engine/tests/engine/retention.rs` is expected to fail.
