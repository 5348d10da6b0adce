# The sizing rule is not a hard bound on memory

Status: open
Scripts: K45, core2/checkpoint-copies-overlap

- **Found by:** a model, on real processes under a memory cap.
- **Symptom:** the kernel killed two leaders that had the default cache under a limit of 256 MiB, which is less than a quarter of what the rule asks for. No kill within the rule was seen. With the branch memory full of in-doubt branches that have contexts of 4 KiB, one backup took a node to 1,000 MiB, and one beside a checkpoint to 1,465, where the rule allows 928.
- **Cause:** threads, the allocator's partly used pages and the HTTP/2 buffers of each stalled stream are not counted, and a node does not read its cgroup's limit. The warm-up ignores that limit too, but fills only the page cache, which the kernel reclaims. A backup sends the whole checkpoint in one message, and holds several copies of it; sending it in chunks needs a change of the protocol, which was not built.
- **Fix:** none for these. Six counted sources that exceeded the rule were fixed, each under its own name. One run with `--cache-size 2GiB` and 2 GB of rows peaked at 873 MiB, but filled only 730 MiB of the cache, so the rule with huge pages and a full cache is still untested. The kill at a throttle's end was not rerun.
- **Test:** `crates/xalog/tests/scenarios/memory.rs`, `backups_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule`, expected to fail.
