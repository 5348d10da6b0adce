# Freeing a dead client's keys

## Problem

A killed client's unprepared branches kept their locks for the branch timeout, 60 s, and a client could ask for 49 days.

## Options

A closed stream is easy to see. The choice was how to detect a silent one. Only the last option was built.

| Option | Verdict |
|---|---|
| Shorten the HTTP/2 keepalive to 2.5 s | It closes every paused client's connection, and with it the responses to prepares and commits |
| Heartbeat requests | Every client needs a timer. The node stops reading a stream under flow control, so a live client would look dead |
| TCP keepalive | The kernel answers for a stopped process |
| The node pings after 0.5 s, counts socket reads, and after 2.5 s without one rolls back the bound branches only | Chosen. Every HTTP/2 library answers pings, outside flow control |

Silence is 25 consecutive checks on the thread that reads the socket, not elapsed time, so a paused node does not blame its clients. A stream has one shared flag, which the existing timeout sweep reads every 100 ms; it keeps no list of its branches.

The cost is two pings a second on an idle connection, and a retryable failure for a client that pauses for more than 2 s. Not built: rolling back only when another request needs the key, which would spare a long garbage collection.

A longer `branch_timeout_ms` is reduced to the node's limit, not refused, because a manager's large default timeout would otherwise fail every short transaction.

## Result

From the signal to a JVM that holds a key until another client's read of it, on a 32-core VM with a load average above 100:

| Signal | Three runs, ms |
|---|---|
| `SIGKILL` | 236, 232, 141 |
| `SIGSTOP` | 2,574, 2,550, 2,603 |
