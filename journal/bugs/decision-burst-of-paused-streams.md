# A burst of decisions on many paused streams can close their connection

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A burst of decisions can close a connection. About 75 paused streams, each with a full window of decisions, exceed h2's budget and get `GOAWAY`. A slow sender also keeps its share of the 144 MiB receive pool, so others' large requests get `OVERLOADED`. Residuals. [journal/bugs/decision-burst-closes-connection.md](../../journal/bugs/decision-burst-closes-connection.md), [journal/bugs/streams-of-one-connection-deadlock.md](../../journal/bugs/streams-of-one-connection-deadlock.md).

**Reproduced** on a real node with three paused streams whose decisions arrive in frames of one byte. `full_windows_of_small_frames_on_several_paused_streams_leave_their_connection_open` in `crates/xalog/tests/scenarios/overload/connections.rs` is expected to fail. So is its neighbour `a_large_request_is_accepted_beside_slow_senders_that_have_sent_only_a_few_bytes`, for which no fix was tried.

**No setting fixes it.** h2 charges up to 255 bytes for each unread frame against half of the connection's window, which is already HTTP/2's maximum. So all streams of a connection may hold about 4 million unread frames, and the product of their number and their window must stay below that for any framing. With the 2 MiB that large requests need, that is two streams. Reading paused streams into a buffer would remove the frames, but hyper returns their window when they are read, which ends the backpressure. A fix needs a server that drives h2 itself, and was not built.
