# Checkpoints of many in-doubt branches exceeded the memory bound, also after a restart

Status: fixed
Scripts: protocol/checkpoint-of-in-doubt-branches-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 105,000 branches with contexts of 4 KiB fit the default limit, and the node took up to 1,500 MiB where the rule allows 1,152.
- **Cause:** a checkpoint holds every prepared branch's context and keys. Nothing was charged for that copy, and its buffer grew by reallocation.
- **Fix:** the buffer is allocated once, and a branch is charged for its copy. About 58,000 such branches fit now, so the script, which retries until it has 105,000, needs a lower count. The write is [streamed too](memory-has-no-hard-bound.md), but the charge stays: a restart, the scrubber, a snapshot and a follower read the file whole. Without that charge the script would still not get its 105,000, because each is charged 5,141 bytes since [a lock is charged in full](lock-memory-undercharged.md), and 104,400 would fit.
- **Test:** `crates/xalog/tests/scenarios/memory.rs`, `checkpoints_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule`.
