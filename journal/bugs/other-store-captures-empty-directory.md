# A group filled any empty directory at a dead member's address

Status: fixed
Scripts: histories/other-store-captures-empty-directory

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** Two hosts of dead members of store A were reused for a new store B. A's leader filled their directories, and clients of B's endpoint read and overwrote A's rows.
- **Cause:** The leader listed whichever directory answered, and an empty directory accepted any membership with its ID. It never used its `--peer`.
- **Fix:** `FIRST_MEMBERSHIP`: a directory without a store accepts only a membership that lists a directory of the same store at an address of its `--peer`. It learns of those from their replies, which covers aliases, and from the responsive voters in a caller's heartbeat, which covers a learner that cannot connect. The leader applies the same test before it lists the directory, and `xalog members` and `add-member` name the reason. `--store-id` replaces the test. Comparing addresses alone lost: the two reused hosts list each other. The model `first_membership.pml` showed that IDs alone lose too, because a leader of 0.3.0 lists a directory that later joins the other store.
- **Cost:** An empty directory whose `--peer` has no running member of its group now waits for a corrected `--peer` or for `--store-id`. An empty directory that runs 0.3.0 is filled as before.
- **Test:** `crates/xalog-replication/src/control/tests/first_membership.rs`.
