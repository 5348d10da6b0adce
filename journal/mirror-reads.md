# Reads on a mirrored node

## Problem

A replaced node must not answer a read, so each reply waited until a mirror had confirmed a batch that was sent after its request arrived. With no record pending, the node appended an empty one. That record passed no space check, so reads, probes and `/health` could use up the spare segments that a full volume keeps for decisions. The coordinator's liveness probe, meant to wait for no sync, waited for one on each disk.

Reading the code found it. Then 100 runs of `xalog get` against an idle node with one mirror gave:

| | Log bytes written |
|---|---|
| 890b57d | 831,488 |
| Now | 0 |

Latency was not measured: the machine's load average was above 70.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A lease | Makes a promise depend on clocks. |
| A gRPC call to the mirror | Never queues behind the mirror's sync. But the channel reconnects by itself, so a rolled-back mirror could answer without the session's handshake. |
| Wait inside `Engine::handle`, before the request runs | Correct, as Raft's read index is. It reorders pipelined requests, and makes every read a task. |
| The same, after it runs | The replies of scans would wait outside the budget for unsent responses. |
| **An append without batches, and a second condition in the reply** | The mirror checks its epoch and its tip as for any append, on a connection that ends with its process. |

Every append starts a round, so under write load the batches serve the reads too. A read can still queue behind a sync of the mirror that other requests caused. At most one empty append is in flight, so a read waits for up to two round trips.

## The probe

`GetStoreInfo` without a session reveals only a durable point, which every successor contains, so it needs no round. Answering it always would hide a node that has lost its only mirror from the coordinator's silence detection, and sibling branches would keep their locks until the request timeout. So it waits only while the node knows that no mirror counts. A paused mirror is known after about 6.5 s; until then the node looks like one with a stalled disk.

## A side effect on the simulation

The simulation's probes of a replaced node had appended records, which gave that node a diverged tail. The probe now appends them explicitly, and checks that none becomes durable.
