# A burst of decisions on many paused streams can close their connection

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A burst of decisions can close a connection. About 75 paused streams, each with a full window of decisions, exceed h2's budget and get `GOAWAY`. A slow sender also keeps its share of the 144 MiB receive pool, so others' large requests get `OVERLOADED`. Residuals. [journal/bugs/decision-burst-closes-connection.md](../../journal/bugs/decision-burst-closes-connection.md), [journal/bugs/streams-of-one-connection-deadlock.md](../../journal/bugs/streams-of-one-connection-deadlock.md).

Inferred by reading. No test.
