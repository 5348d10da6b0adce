# One slow store

## Problem

With one of eight groups stopped for 120 of every 125 ms and Zipf 0.7 keys, the median of all bookings rose from 14 to 1,114 ms, although 62.5% of them do not use that store. A booking sent its branches in parallel, so it held its keys on healthy stores, and its claims in the key queues, until the slow one answered.

## Options

| Option | Verdict |
|---|---|
| Roll back sooner when a store is silent | Not built. Every booking on a slow store would fail, and would hold its keys until then |
| Limit the bookings that wait for the store | Not built. A few of them hold the hottest keys anyway |
| **Run the slow store's branch first** | Chosen. The coordinator did that already for a restarted node |

Each client keeps a moving average of each store's latency. A branch waits for a sibling whose store takes at least 10 ms and four times as long as its own, so the order adds at most a quarter to that booking's time. This replaces the slow start's own comparison of latencies; a restart now forces the order for 3 s only.

With this change alone, the median was 16.5 ms against 8.1 without the fault, which confirms the cause. Those are single runs on six cores of a busy VM; [congestion.md](congestion.md#result) has more.

## Limits

- Most bookings that use a store this slow still miss a deadline of 2 s, as before.
- A transaction that has locked rows before it reaches the slow store gains nothing. Nor does one with a separate `XAResource` for each store, or a Python application, which orders its own branches.
- The Java path has tests of its order, and no measurement with a slow store.
