# The lock timeout and the admission limit

`mixed.toml` thrashed under load. A parallel attempt waited 5 ms for a lock, so once holds were longer than that, every wait failed. The retry takes
the nodes one after another, holds its locks several times as long, and causes more failures.

Figures are from an 8-core AMD EPYC VM with a busy host and four nodes, as in [lock-release.md](lock-release.md). Identical runs differ by 20% or more.
`5e6b279` has the switches `XALOG_TIMEOUT_HOLD_COUNT` and `XALOG_MAX_CONFLICT_PERCENT`, and `d3b3bf2` removes them. To compare the final rule, we
restored them on `fc402ea`.

## The timeout

It should be a few hold times. Measured holds include lock waits, so a timeout that followed them would feed itself. The time from a commit's append
to its last acknowledgement has the same two syncs and round trip, and never includes a wait. The timeout is three times its moving average, from 5 to
100 ms.

| `mixed.toml`, 2,048 in flight | Bookings/s | Retries in 4 s |
|---|---|---|
| Fixed 5 ms, no limit | 2,120, 2,097, 2,503 | 5,881 to 6,376 |
| Adaptive, no limit | 2,724, 2,463, 2,250 | 4,072 to 4,166 |
| Fixed, with the limit | 2,064, 2,199, 2,113 | 5,405 to 5,758 |
| **Adaptive, with the limit** | 3,678, 2,286, 2,166 | 4,042 to 4,178 |

It saves a third of the retries. The difference in throughput is within the noise.

## The limit

A limit that follows latency would throttle a saturated node or a slow disk, where group commit needs many transactions in flight. So the signal is
lock conflicts on nodes, and without them there is no limit. Every 50 ms it falls by a fifth or a half, or rises by an eighth. A permit lapses after
200 ms, so that transactions that wait for a stalled node do not keep the others out.

| Version | Result |
|---|---|
| Every conflict counts, and a hot key's waiters take permits | Three processes on `hot-keys.toml`: p99 on other keys 93 ms instead of 33 (one run). |
| Transactions that wait for a key take no permit (`5e6b279`) | Three processes on `mixed.toml`: p99 of 987 to 1,114 ms instead of 1,835 to 2,032, and a quarter of the retries, at the same rate. But conflicts with a stalled branch go on at any load, and drove the limit to its floor. |
| **Only conflicts that the next attempt resolves count** (`fc402ea`) | See below. |
| Waiters keep their permit unless the queue is long (`2420ba2`, removed in `cb5bfba`) | No gain on `mixed.toml` at 2,048 in flight. Three processes on `hot-keys.toml`: p99 on other keys 27 to 73 ms instead of 12 to 13. |

| The final rule | | Bookings/s | p99, ms | Retries in 4 s |
|---|---|---|---|---|
| `long-scans.toml`, 256 in flight | Limit | 688, 734, 657 | 1,081 to 1,147 | 316 to 366 |
| | None | 628, 592, 724 | 1,270 to 1,450 | 1,180 to 1,371 |
| `mixed.toml`, three processes with 256 each | Limit | 2,283, 2,151, 2,395 | 1,343 to 1,548 | 1,198 to 1,710 |
| | None | 2,703, 2,577, 2,345 | 1,548 to 2,056 | 1,825 to 1,913 |

**The gain is modest:** fewer retries and a lower p99, no more throughput, and on `mixed.toml` perhaps a tenth less. We had expected the limit to be the
cure for thrashing, but most of that came from [the key queues](coordinator-hot-keys.md#readers). The final rule gives up most of the second version's
gain to keep other keys available beside a stalled branch. In a deep overload its signal is weak, probably because the retries themselves wait for up to
a second. Telling a stalled holder from a slow one, by its age in the node's refusal, would allow both. It was not built. [overload.md](overload.md) has the
window that now bounds a backlog.

## The step of an increase

Under overload, `long-scans.toml` fell to between a fifth and two thirds of its peak. A trace of eight coordinators showed one limit at about 100 and the others at 8. Our guess had been the lock timeout of a
saturated thread, and one limit for the process as the cure. The simpler cause is that both the increase and the decrease were proportional, which preserves any ratio between two limits.

Bookings a second on a shared 32-core AMD EPYC VM, in alternating runs of 5 s with thin link-time optimization. The two series had different host load. `age` counts the periods since the last decrease.

| Step | `long-scans`, 2,000 in flight | `mixed`, 2,048 | `short-scans`, 4,096 |
|---|---|---|---|
| An eighth | 3,856, 4,607, 3,981 | 23,348, 26,713, 24,676 | 16,107, 20,983, 17,034 |
| 1 while `age` is below 20 | 5,557, 5,463, 5,653 | 23,523, 23,168, 20,195 | 16,106, 16,662, 14,980 |
| An eighth, second series | 4,631, 5,040, 5,317 | 27,232, 26,891, 27,608 | 18,026, 16,867, 19,164 |
| The square root of an eighth while `age` is below 20 | 6,135, 6,805, 5,448 | 28,721, 24,087, 27,981 | 18,402, 17,736, 19,015 |
| **An eighth, but at most 1 + `age`² / 16** | 6,419, 6,419, 6,724 | 20,851, 27,336, 28,436 | 19,287, 18,488, 19,714 |

The constant step cost the other two a tenth, and `mixed` at 6,000 a second had a p99 of 18, 31 and 246 ms against 11, 14 and 49. The chosen step is small for 0.2 s only. Its one slow run of `mixed` is not explained.
