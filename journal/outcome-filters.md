# Filters of random XIDs' outcomes

## Problem

A new branch must prove that its XID has no outcome. Beside 30 million random XIDs that took 2.8 block reads, against a target of 0.1. Such XIDs visit each partition of the largest run once in 22,000 branches. The blocks of cold rows turn the cache's clock sooner, so the partition was gone each time.

## Options

No structure proves the absence of a random key in memory that is independent of the key count. The bound is therefore `--cache-size`, and `docs/lsm-index.md` has the rule.

The counts are of the index alone, with 30 million outcomes, 19 million rows, the default cache with fixed shares, and two uniform rows for each branch.

```sh
cargo test --release -p xalog-index --test index full_scale_reads -- --ignored --nocapture
```

| Option | Reads for the XID | For the rows |
|---|---|---|
| Before | 0.805 | 1.812 |
| Filters cached without their fences, at half the size | 0.894 | 1.782 |
| **Those, kept for 64 turns after a hit** | 0.057 | 2.096 |
| A second queue with priority | Not built: the filters of merged tables would fill it | |

The smaller size alone gains nothing, which was a wrong guess. The rows pay 0.28 reads for the XID's 0.75. An eviction now skips at most 2,048 blocks, because 64 turns under the cache's lock could stall every miss.

A real node in `xalog bench-storage outcomes --count 30000000 --xid-styles random` read 51,631 blocks for 691,923 branches beside 31 million outcomes, which is 0.075, from `xalog_index_block_reads_total`. That run was not repeated with the old code.

It was not repeated for 0.3.0 either. Until then the index's cache, filters and tables had not changed, and its lookups only in names.
