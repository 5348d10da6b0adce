# Checkpoints of many in-doubt branches exceeded the memory bound, also after a restart

Status: fixed
Scripts: protocol/checkpoint-of-in-doubt-branches-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 105,000 branches with contexts of 4 KiB fit the default limit, and the node took up to 1,500 MiB where the rule allows 1,152.
- **Cause:** a checkpoint holds every prepared branch's context and keys. Nothing was charged for that copy, and its buffer grew by reallocation.
- **Fix:** the buffer is allocated once, and a branch is charged for its copy. About 58,000 such branches fit now, so the script, which retries until it has 105,000, needs a lower count. Streaming the write alone lost: a restart, the scrubber and a mirror's snapshot read the file whole too. Those copies can overlap with a checkpoint's, and only one is charged.
- **Test:** `crates/xalog/tests/scenarios/memory.rs`, `checkpoints_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule`.
