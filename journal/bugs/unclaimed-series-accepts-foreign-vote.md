# Another application's vote under a booking's XID splits that booking

Status: fixed
Scripts: access/known-b1-forged-vote-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, billing votes on store A for a one-sync booking that also names store B, which its series has never used. Inventory takes the XID and the context from `Recover` on A, and prepares or commits its own keys under that XID on B. A resolver with `decide_all` finds two votes and commits: the booking is on A alone.
- **Cause:** A resolver counted a vote by its XID alone.
- **Fix:** Every vote has an [owner](../branch-owners.md), which `Recover` lists. The Rust and Java resolvers and a coordinator's recovery pass it back as `expected_vote`, and a node refuses to fence, report or decide a branch of another application. Billing's own rollback still works. `xalog transaction` and restores of backups find no decision for branches of two applications. Nor does [a plan from the archive](plan-counts-foreign-vote.md).
- **Options that lost:** Counting the foreign vote as missing, which would roll the booking back without an operator. One process may vote with the certificates of two applications, and no store can tell that from a forgery, so it would lose acknowledged commits.
- **Cost:** If billing's process is dead, its vote [waits for an operator](unused-xids-belong-to-their-first-user.md). So does a dead process's booking whose certificates belong to two applications. Each vote under rules grows by its owner, typically 50 bytes.
- **Test:** `another_applications_vote_on_a_store_without_a_claim_decides_no_booking` and `coordinators_recovery_counts_no_commit_of_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`. The first was expected to fail, and waited for a resolver's rollback. It now waits for the resolver's refusal, rolls back as the owner, and makes the same assertion, also for a forged commit.
