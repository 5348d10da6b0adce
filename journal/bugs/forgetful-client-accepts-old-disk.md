# A client that remembers nothing accepts a single voter's old disk

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

An old single-voter disk is accepted by a client that does not remember. A restarted Python client remembers nothing; a JVM's log lacks a one-phase commit from the last 100 ms before a kill; without a pinned store ID, a new name or endpoint accepts an empty store. Old rows are served and overwritten without an error. [journal/bugs/k3-restarted-jvm-uses-old-disk.md](../../journal/bugs/k3-restarted-jvm-uses-old-disk.md) (residual), [docs/python-client.md](../../docs/python-client.md), [docs/java-client.md](../../docs/java-client.md).

Inferred by reading. No test. 
