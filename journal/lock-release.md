# Releasing locks before or after the commit's sync

A node can release a branch's locks when its decision is ordered in the log, or when it is durable.

| | Before the sync | After it |
|---|---|---|
| A hot key is held for | The vote's sync, the decision's, and a round trip | One more sync |
| The next holder's vote | Shares the commit's sync | Needs its own |
| Nothing is revealed early because | Versions in the index and fences in the lock table delay the next holder's reply | The lock is still held |

The second is simpler: it needs no fences. `c61548b` has it behind `XALOG_RELEASE_AFTER_SYNC`, with a task that waits for the sync and then releases.
`d3b3bf2` removes it.

Updates a second of the hottest key, in alternated runs of 3 or 4 s. The machine was an 8-core AMD EPYC VM with a busy host, where an append and sync
mostly took 0.3 to 0.6 ms. Idle-priority loops kept its cores from halting, which otherwise doubled a lone booking's latency.

| Workload | Before the sync | After it |
|---|---|---|
| `one-key.toml`, 16 in flight | 887, 627, 533 | 616, 414, 306 |
| `hot-keys.toml`, 128 in flight | 208, 220, 190, 233, 231 | 175, 164, 149, 183, 184 |

Releasing first won every pair: by 44 to 74% on one key, where three syncs against two predict 50%, and by 19 to 34% on `hot-keys.toml`. The p99 of
bookings on other keys was 21 to 24 ms against 21 to 31. We kept it. One-phase commits should gain more, since several can then share one sync; we did
not measure them.
