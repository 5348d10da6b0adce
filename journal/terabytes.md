# Terabytes as a test

## Problem

The brief's stores hold 2 TB, and no test had more than 14 GB. Costs that grow with the store were found by reading code, or not at all.

## Options

| Option | Verdict |
|---|---|
| Load through a node whose writes of zeros become holes | Tried in a trial: 340 MB/s, so two hours for 2 TB |
| Many tiny segments ([many-segments.md](many-segments.md)) | Has the count but not the sizes, and the cleaner merges them |
| Write only segments, and let a rebuild make the index | Not built: a rebuild of 2 TB of holes took 209 s in that trial |
| **Write segments, index entries and the checkpoint offline** | 2 TB in 4 to 23 s and 3 GB, depending on the machine's load |

`xalog_engine::offline::generator` uses the log's own encoders, behind the Cargo feature `generator`. A large value is zeros: its checksum is combined from a precomputed one, and its bytes are a hole. 28% of the values are dead, so the cleaner starts within about a minute. They are overwritten rows, or deleted ones with tombstones, and each segment can hold outcomes with Narayana's XIDs. A test runs `verify`, the cleaner and a rebuild on each shape.

```sh
xalog-harness bench-storage large-store --rows 10000000 --node-memory-limit 241MiB      # 30 times its memory, beyond 100 MiB
xalog-harness bench-storage large-store --rows 300000000 --key-size 9 --value-size 1
xalog-harness bench-storage large-store --group --sparse-size 2TB --segment-outcomes 8 --retain-outcomes
```

Device counts need a `--directory` on a volume of its own. Sparse stores need one that reports about 1 TB free, such as a tmpfs with `size=2000G`; otherwise the cleaner works as on a full volume.

## Wrong guesses

- The first index had one entry for each row and few runs. It showed 4.5 reads for a branch where a store that had been overwritten showed 6.6. With 1.75 entries for each row it shows 5.1, so it is still the easier store.
- Copies of a generated single node refuse to form a group. The group is formed first, and each member generates the same bytes from the same checkpoint.
- Generation is bound by one thread of merges. 10 million rows take 33 to 83 s on a machine at a load average of 100 to 300. A run with 250 million rows was stopped after 6 minutes, at under half. **300 million rows have not been run.**

100 million rows with 9-byte keys took 355 s, and have an index of 3.0 GiB. With the default flags the node had 671 MiB resident, missed 2.5 index blocks for a branch while its filters were still being loaded, and restarted in 53 to 134 ms. Its cleaner wrote 29 MB in the measured minute and finished neither a sweep nor a pass.

## The test in CI

`large_stores.rs` in the simulation runs a group with 300 and with 900 segments, both with tombstones and retained outcomes. It counts the operations and bytes on all three disks during commits, a checkpoint, a failover, a start and a follower's return. The operations may not grow, and the bytes only by a few entries of the checkpoint for each segment. Its first run failed for the last three events, which each read one header of every segment. Saved headers have ended that.

## The cleaner's marks

A sweep reads the whole index, and marked as many values as a sixteenth of the cache held. By extrapolation, the default cache at 2 TB marked 2,200 to 4,500 rows a second, and the brief's load needs 9,100.

| Option | Verdict |
|---|---|
| A larger default cache | Enough at 30 times the memory, but the dependence stays, and nodes that share a machine overcommit it |
| Compact marks | Not built: offsets and versions as differences save about half, and a hundredfold is needed |
| **Spill the marks to a file** | A sweep marks one value for every 32 entries, whatever the memory |

At the 10 million entries a second of an earlier sweep, that is 310,000 marks a second at any size. Three times the brief's load needs 27,300, so sweeps take 9% of the cleaner's time. This is an extrapolation: no store has both terabytes and billions of rows. A sweep runs at a low priority, and one of 18 million entries took 9 and 31 s on an overloaded machine, so `XalogCleanerSweepsOften` watches that share.

One run had 15 million rows of 424 bytes on tmpfs, a cache of 16 MiB, and 6,750 branches/s for 120 s, which is three times the brief's load. Three sweeps took 28 s, and the cleaner emptied 35 segments and copied 2 million rows. The marks in memory alone would have needed 15 sweeps, by calculation. These sweeps read only 2.9 million entries a second on the busy machine; at that rate they would take 30% of the cleaner's time at 2 TB. The rate was kept, but with a median latency of 2 s: that cache is far too small for the filters.

In a test with 120,000 rows and memory for 1,024 marks, cleaning everything takes 27 sweeps; those marks alone would need about 100.

Why not one in 16, or all? Overwrites of marked values are remembered in memory until their segment is copied. That grows with the square of the share, and is about 8 MB at 2 TB for one in 32, by calculation. Above 16 MiB the marks are discarded, and a new sweep follows.

The file is never synced, and its checksums are in memory. After a failed write the sweep marks fewer segments, and after a failed read the victim's keys are looked up. So it is no part of the format.

Tombstones keep growing during the sweeps that free them. The wait before such a sweep now ends at 1.5 times their limit instead of twice, which lowered their mean share in a test from 5.1% to 3.9%.

## Memory defaults

| Option | Verdict |
|---|---|
| A cache of a quarter or half of the memory | The caches of rows and values grow with use, so forty nodes on a machine would exhaust it |
| Follow the free memory at run time | Not built: those two caches cannot shrink |
| **The old cache, plus what the filters need, up to half** | A node takes memory in proportion to its index, also when an import fills an empty store |

Below 2 GiB the cache and the branch memory shrink too.

A branch of 99,000 values of 650 bytes is within the protocol's limits. In a cgroup of 512 MiB, 4f113357 commits it, but the new default of 128 MiB refuses it at every attempt. A model tester found that, and left the default: four clients with branches of 64 MiB already took the node to 406 MiB, and a refusal is better than a kill. The message now names the flag.

## A second check

A model tester ran a node with a cache of 256 KiB and 600,000 rows under overwrites. While `index/marks` existed, it cut the power 16 times, filled the volume up to 9 times, and truncated or deleted the file 23 times. No row was lost, also after a rebuild.

It planted two bugs. The simulation found lost marks at seed 60. An ignored checksum error survived, because the test damaged the file only after its last use. The test now damages it between the sweep and the pass.

Four power losses of a group with 3,000 segments, each with the leader's last six commits zeroed, lost nothing. The format was 5, and `verify` of both releases reported the damage. Twice the group restarted on 4f113357.
