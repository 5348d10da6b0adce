# The sizing rule is not a hard bound on memory

Status: open
Scripts: K45

- **Found by:** a model, on real processes under a memory cap.
- **Symptom:** the kernel killed two leaders that had the default cache under a limit of 256 MiB, which is less than a quarter of what the rule asks for. No kill within the rule was seen.
- **Cause:** threads, the allocator's partly used pages and the HTTP/2 buffers of each stalled stream are not counted, and a node does not read its cgroup's limit. The warm-up ignores that limit too, but fills only the page cache, which the kernel reclaims.
- **Fix:** none for these. Six counted sources that exceeded the rule were fixed, each under its own name. One run with `--cache-size 2GiB` and 2 GB of rows peaked at 873 MiB, but filled only 730 MiB of the cache, so the rule with huge pages and a full cache is still untested. The kill at a throttle's end was not rerun.
- **Test:** none shows it. `crates/xalog/tests/scenarios/memory.rs` checks the rule with small caches.
