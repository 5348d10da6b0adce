# Flow control in the server

## Problem

A client may pipeline without limit, stop reading, or have thousands of requests waiting for one lock. The node's memory must stay bounded, other clients must not notice, and the decision that frees the lock must get through. On the fast path none of this may cost a thread hand-off: the transport spike measured 38 µs of server CPU for a streamed request at depth 1, against 0.5 µs at depth 256.

## The stream drives itself

The response stream of `Multiplex` reads requests and polls the engine inline. Finished replies wait in one queue, ordered by the log position that they need, with one waiter for its head. When the client stops reading, the transport stops polling the stream, so nothing more is read. In one profile at saturation, symbols of the server, tonic, hyper, h2, prost, bytes and Tokio had about 10% of the request threads' samples, and the kernel 28%.

## Options rejected by counterexample, not built

| Option | Counterexample |
|---|---|
| Keep waiting requests inside the stream too | A stalled stream is not polled. Its waiter is granted a lock and keeps it from everyone. So waiters are tasks. |
| Stop reading when too many requests wait | The commit that frees them is the next request. So lock waiters have their own budget, beyond which a request runs with a lock timeout of 0. |
| A small window of requests that may return values | The server cannot tell a lock wait from a cold read, so waiters for one key would delay reads of others. |
| One pool for all streams | Stalled clients exhaust it. So a stream that holds nothing may always take one more reservation. |
| Stop reading as soon as the engine throttles | Decisions queue behind one new branch. Throttled branches instead count towards a 4 MiB budget that pauses the stream. |

## Responses whose size is unknown at admission

2,000 reads of a 1 MiB value can all wait for one lock and all finish at once. A `Read` that finishes without room is discarded and run again when its client has caught up, which does the work twice but refuses nothing. An `Execute` cannot run again, so past twice the node's budget its response becomes `UNAVAILABLE`, whose meaning, "may have taken effect", every client already handles.

The first version did this for `Multiplex` only. That missed unary calls, whose whole response HTTP/2 buffers as soon as the handler returns. Their reservation now travels inside the response's bytes, and is released when the transport frees them.

Peak resident memory of the node in `crates/xalog/tests/end_to_end/flow_control.rs`:

| Load, with a client that reads nothing | Without the bound | With it |
|---|---|---|
| 2,000 streamed reads of 1 MiB behind one lock | 2,331 MiB | Under the test's limit of 512 MiB |
| 1,000 unary reads of 1 MiB | 1,181 MiB | Under the test's limit of 512 MiB |

## Requests that are being received

The first version bounded only what came after decoding. Under a 1 GiB memory cap, the kernel killed the node in three tests of `crates/xalog/tests/scenarios/overload.rs`. tonic allocates the announced length of every message at once, and a stream keeps its largest receive and send buffers for life. The second was a wrong guess: an idle connection was assumed to cost kilobytes.

| Load | tonic's framing | Own framing, peak resident memory |
|---|---|---|
| 2,000 concurrent unary writes of 2 MiB on 4 connections | Killed | 361 MiB |
| 40 streams, each sending one request of 64 MiB | Killed | 286 MiB |
| 150 idle streams that had each carried 8 MiB both ways | Killed | 90 MiB |

tonic gives no access to those buffers, so `Multiplex` is an HTTP route that frames its own messages. A large request takes its whole length from one semaphore before it is read, because partial shares could deadlock. Without a free share it is refused. At first only a unary call was, and a stream waited, with [every decision behind it](bugs/streams-of-one-connection-deadlock.md). A sender that stalls loses its share after 10 s.

## Flow control

| Memory | For each stream | For the node | Beyond that |
|---|---|---|---|
| Requests of 64 KiB or more that are being received | One request | 144 MiB | The request is discarded and gets `OVERLOADED` |
| Responses not yet written to the socket | 16 MiB, and 16,384 responses | 128 MiB | The stream is not read. At 256 MiB, [stalled connections are closed](bugs/paused-client-memory.md). |
| `Execute` and `Read` requests that wait | 128 MiB, about 32,000 requests | 256 MiB | Further requests run with `lock_timeout_ms` 0. The stream is still read, so decisions get through. |
| Other requests that wait, as for an outcome on disk | 4 MiB, about 1,000 requests | 64 MiB | The stream is not read |

A node that cannot keep up with new branches does not stop reading their stream. It queues a few and refuses the rest with `OVERLOADED`.
So bound a pipelined load, to about 32 MiB in flight, and retry what is refused.

A stream's limit shrinks in proportion to the part of the node's total that other streams hold, but never below 1 MiB of responses and 64 KiB of waiting requests.
So clients that stop reading cannot stop others. If many waiting requests finish with large values while their client reads nothing, each `Read` is run again later, and past 256 MiB on the node an `Execute` is answered with `UNAVAILABLE`.

Unary calls have the same bounds on responses, for each connection, and on waiting requests, for all of them together.

Beyond these totals, a stream that is stalled holds its HTTP/2 window of 2 MiB, and up to 1 MiB of small responses. An idle one holds no message buffer. Connections may take half of the process's limit on open files; the node closes further ones at once. Open segments and open index tables take at most an eighth each.
