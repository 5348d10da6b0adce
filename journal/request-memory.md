# The memory of waiting requests

Model testers got nodes killed within the sizing rule in five ways. Each time, a request kept something during a wait that no limit counted. The rule is now that a request's lengths and counts are checked before it is decoded or waits, and that what it keeps during a wait is charged.

## Scans

A plan has 80 bytes for each row, and as many again for each row in the active memtable. A row of a result has 64. The charge was the response's bytes, about 22 for a small row.

| Option | Result |
|---|---|
| Charge the plan, and keep it during a lock wait | A few dozen scans behind one branch in doubt would fill the branch memory, and refuse all bookings |
| Only drop it before a lock wait | It is also kept during each cold read, and only a request's first one is admitted |
| Return a shorter page when memory is short | A caller that knows that its rows take less than 2 MiB may ignore `resume_key`, and would get a wrong answer |
| **Charge each page, and drop the plan before a lock wait** | Chosen |

The first three were rejected by reasoning, and not built.

An honest charge makes refusals more likely, and [a refused scan could starve](bugs/refused-scan-starves.md). A fair queue for freed memory would wait for hours behind branches in doubt, and would put a mutex on every release. So a scan that finds no memory drops its plan and queues for one permit, with which it runs uncharged. The holder keeps that permit for the following scans of its request. It gives it up before a lock wait or another operation, and must then fit its results into the limit. The queue therefore never waits for a branch. It has a timeout of 5 s, which the caller's deadline shortens, and room for 8,192 scans.

## Each call

| Call | Bound |
|---|---|
| `Execute`, `Read` | Operations are counted before decoding, and a large unary call holds a share of the receive limit for them. A `Read` is charged at once. An `Execute` of 64 KiB or more is charged from its arrival in the engine, and a smaller one from its first operation |
| `AdvanceSnapshot` | Messages are counted before decoding. Running requests share 32 MiB |
| The other calls of `ResourceManager` | 64 KiB, checked before any wait. They have no list that grows when it is decoded |
| `Admin` | 1 MiB, where gRPC's default was 4 |
| `Subscribe`, `ArchiveSource` | gRPC's default of 4 MiB, and no list. A subscription's `key_prefix` has at most 64 KiB |
| `Replication` | Unchanged; see [what remains uncounted](bugs/memory-has-no-hard-bound.md) |

`crates/xalog/tests/scenarios/request_memory.rs` sends the calls of `ResourceManager` from eight streams, behind a branch in doubt, and compares the node's peak resident memory with the sizing rule.
