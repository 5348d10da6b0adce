# Two histories of one store

## The problem

Reproduced with 890b57d on real processes. Write `k=1`, promote the only mirror, give the new node a mirror, and write `k=2` there.

1. Start an empty mirror at the old address. The old node answers `k=1`, and `status` of both exits with 0.
2. Drop that mirror, write, restart twice, and start the old node with the new mirror. It serves `k=1`, and the new node exits.

Both have one cause: the protocol's conclusions ("a diverged tail was never acknowledged", "a mirror that forgot its promise may be filled") were applied without checking their premises.

## Which records may be discarded

| Option | Result |
|---|---|
| None, without an operator | Not built. A replaced node often has an unconfirmed tail, so a deposed leader could never rejoin by itself. |
| A new timeline ID at each command that overrides the protocol | Not built. It detects only declared forks: not a copied pair, a rolled-back pair, or a fork that 890b57d made. It also needs new stored state. |
| **Refuse, unless the copies at hand prove the records unacknowledged** | Chosen. It needs only the incarnation lists and batch headers that exist. |

A mirror's records are never discarded. Until [that lost a commit](bugs/k7-short-tail-is-discarded.md), the node's were, if their epoch is in the latest log, no header shows them confirmed, the membership is unchanged, and every member has answered intact. The cost is a refusal where a tail was harmless: in 15,064 simulated schedules, 10 of 793 old node disks had to be emptied, and none of 239 old mirrors.

The operator names the history to discard by moving its directory aside. A `--discard` flag would save the copy, but must install a lower-ranked log over a higher one, and destroys the records that the operator needs for the repair.

## When a node may use a mirror that forgot its promise

To the old node, "promoted and recreated" and "lost its disk" are the same replies, so with one mirror no protocol can decide. It needs a witness, or `--accept-split-brain-risk`. Replacing the last mirror is a drop and an add; a third command would only avoid the unmirrored interval.

The first design could be bypassed: add a mirror to the replaced node, then drop the promoted one, which is no longer the last. So a mirror is admitted only after every member has stored its ID. The old code applied that to a new address but not to a new ID at an old one.

## Wrong guesses

| Guess | Counterexample | Rule |
|---|---|---|
| A tail is unacknowledged if the node's own members all lack it | Spin: the node acknowledges alone and lists a new mirror; the other history takes that mirror before it has caught up | The membership must be unchanged |
| A start is safe if every member has kept its promises | Spin: the old node starts with its successor's new mirror, which is listed but still empty | A disk with an older membership is visibly old |
| Dropping one of two mirrors from a stopped node is safe | Simulation, seed 1504: that node had been replaced, and the other mirror lagged | A start that finds its disk old ignores the drop |

Spin also found a loss that its failure model excludes: after a replacement, one mirror lacks even the new epoch's first batch, the other is emptied, and the old node starts again. The simulation found it too, so a node now [stores its epoch before it fences](promise-check.md#two-losses-after-a-replacement).

`membership.pml` has no violation in 8.4 million states with three commands, or in 42.2 million with four (hash compaction). The drop of a mirror during a start is only in the simulation.

## For failover

With three fixed members the membership never changes, so a deposed leader's tail passes the proof once both others have answered, which readmission needs anyway. A follower that an election did not hear needs the same proof, with the leader listed as a member: extend `History::find_mirror_conflict`. Discarding while one member is down needs a further proof, such as a record of each epoch's electors.

## Points from before an accepted loss

The node tells lost history points from later ones by their incarnation: after `accept-data-loss`, its counter continues from the seconds since 2026. A lost point refuses only its client, and a later one marks an old disk stale as usual.
