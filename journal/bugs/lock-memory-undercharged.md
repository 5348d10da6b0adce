# Key locks took twice the memory that they were charged

Status: fixed
Scripts: protocol/lock-memory-undercharged

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** active branches of short deletes filled a `--branch-memory` of 1 GiB with 2,200 MiB.
- **Cause:** a lock was charged 280 bytes and took about 610.
- **Fix:** it is charged 512 bytes and three times its key, which the sizing rule's factor of 1.25 covers. The default limit now holds about 950,000 locks on short keys, instead of 1.9 million.
- **Test:** `crates/xalog/tests/scenarios/memory.rs`, `filling_the_branch_memory_with_locks_stays_within_the_sizing_rule`.
