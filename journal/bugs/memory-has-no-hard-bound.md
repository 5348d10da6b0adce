# The sizing rule is not a hard bound on memory

Status: open, in part
Rank: 3
Scripts: K45, core2/checkpoint-copies-overlap

- **Found by:** a model, on real processes under a memory cap.
- **Symptom:** the kernel killed two leaders that had the default cache under a limit of 256 MiB, which is less than a quarter of what the rule asks for. With the branch memory full of in-doubt branches that have contexts of 4 KiB, one backup took a node to 1,000 MiB, and one beside a checkpoint to 1,465, where the rule allows 928.
- **Cause:** threads, the allocator's partly used pages and the HTTP/2 buffers of each stalled stream are not counted, and a node does not read its cgroup's limit. The warm-up ignores that limit too, but fills only the page cache, which the kernel reclaims. Each backup read the whole checkpoint, and sending it in one message made three more copies.
- **Fix for backups:** a checkpoint is written through a buffer of 1 MiB. Backups and mirrors share one buffer for each checkpoint that they send, and one above 4 MiB travels in chunks. The same branches now take 322 MiB after a checkpoint, 595 after a backup, and 781 with backups during checkpoints.
- **Fix for followers:** a follower with those branches took 1,475 MiB where the rule allows 912, because its standby kept the bytes and the branches of two checkpoints while it installed one. A standby now replays no checkpoint above 32 MiB, or 1/32 of `--branch-memory` if that is more. Cost: a promotion with such a checkpoint takes as long as a restart. Keeping only a hash of the bytes lost: it would save about 460 MiB, which is not enough.
- **Still open:** the uncounted memory above. By reading, three transfers that each hold a different checkpoint of hundreds of megabytes exceed the rule too. Also by reading, no limit counts the decoded operations of a unary call below 64 KiB during its wait of up to 5 s for a recovery, the requests that `Admin`, `Subscribe`, `ArchiveSource` and `Replication` are receiving on many connections, or the record that a page of a log-order scan decodes. [Other waiting requests are charged](../request-memory.md).
- **Fix for large branches beside large reads:** With `--cache-size 16MiB`, the rule allows 1,186 MiB, including its addition for large requests. A model tester's 28 workers with branches of up to 56 MB got a node of 0.3.0 killed at that limit. Part of the excess was freed pages, which the allocator keeps for a second, so that they grow with the rate of requests. A thread now reads the resident size every 20 ms, and purges them while it exceeds the cache, the branch memory and 256 MiB. With 20 keys for each worker, runs of 25 s on a loaded machine peaked at 1,215, 1,321 and 1,279 MiB without that, and at 1,151, 1,119 and 1,141 with it. Cost: 50 wake-ups a second, and more page faults above the threshold; throughput was not measured. Keeping no freed pages at all peaked at 471 MiB in one run, in which the branch memory refused nothing, so it is not comparable. That was not kept, because every load would pay for the page faults.
- **That is no bound.** With the branch memory full, 400 to 660 MiB beyond it stayed resident despite the purges, where the rule allows 674. By reading, that is responses that are being sent, requests that are being received, and their second copies while they are decoded, whose limits add up to more. Untried: charging responses to the branch memory, which would let a client that stops reading refuse other clients' branches. No test shows that excess.
- **Earlier fixes:** Six counted sources that exceeded the rule were fixed, each under its own name. One run with `--cache-size 2GiB` and 2 GB of rows peaked at 873 MiB, but filled only 730 MiB of the cache, so the rule with huge pages and a full cache is still untested. The kill at a throttle's end was not rerun.
- **Test:** `assert_free_pages_are_purged_above_threshold` in `crates/xalog/src/allocator.rs`. `large_branches_beside_large_reads_stay_within_the_sizing_rule` in `scenarios/request_memory.rs` passes without the purge too: with 28 MiB of reads in each branch it failed without it, but left too small a margin for a test. `crates/xalog/tests/scenarios/memory.rs`, `backups_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule`, `a_follower_receives_a_checkpoint_of_several_chunks` and `a_follower_with_as_many_in_doubt_branches_as_fit_stays_within_the_sizing_rule`. The expected failure `transfers_that_start_at_different_checkpoints_hold_one_in_memory`, in `crates/xalog-engine/tests/engine/checkpoint_copy.rs`, counts the buffers and measures no process.
