# The structure of the code

## The engine's import circle

The engine had 45 files in one directory. Counting `use` lines and qualified paths outside tests, 45 of its files imported each other in one circle, so no component could be read or changed alone.

| | Before | After |
|---|---|---|
| Methods of `Node` | 106, in 22 files | 58, in 12 |
| Files in the largest import circle | 45 | 6, within `locks/` and within `recovery/` |

Giving cleaning and checkpoints their own types removed about 30 methods, but the circle *grew* to 55, because every new file joined it. A few upward imports held it together:
the error type imported the branch table, the retention clock and the counters shared a file with an `impl Node`, and `Node` shared one with `Engine`, which imports everything.
Moving those dissolved it. The measure misses calls between the `impl Node` blocks, which are now the XA state machine, admission and the scheduling of cold reads.

A separate type for the state machine was rejected without a trial: it needs nearly every field of `Node`.

## Terms

| Meaning | Term |
|---|---|
| A resolver has counted a vote, so its owner may no longer roll it back | Fence, as in the protocol |
| The decision that released a lock, for which the next holder's reply waits | Release sequence |
| A later session ends an earlier one's streams | Revoke |
| A mirror refuses earlier epochs; their node has been replaced | Promise; superseded |
| A read waits until the epoch is confirmed | Read barrier |

`is_counting` keeps its name, because the metrics and `xalog mirrors` show "counting".

## Unsafe code

Miri was not run: neither the installed nightly toolchain nor conda-forge has it. `scripts/check-memory-safety` runs the 63 tests of the index and platform crates under AddressSanitizer instead,
and found nothing. With evicted blocks freed at once instead of after their epoch, it reports a use after free. It checks neither aliasing rules nor data races.
The block cache now accepts only guards of its own collector. The other unsafe code in a node is system calls, prefetch instructions and jemalloc's controls.

## CI

It took 23 minutes on 32 cores, one step after another: the node was built twice, with different features, and 8 minutes went to test binaries that ran one at a time. Forty test files are now modules of three binaries,
and independent jobs run concurrently. The longest chain is the test build, 2 to 3 minutes, and then the scenarios, 4.4 minutes in that run. They stay limited to three large tests at a time, for their disk space.

The new total was not measured on an idle machine, nor on two cores. In one run at a load average of 60 to 180, the build took 336 s, the scenarios 604 s, and the mirror's models, then one job, 832 s.
That run also showed a livelock in a test: its retries of refused reads never yielded, and occupied both threads that the admitted reads needed.
