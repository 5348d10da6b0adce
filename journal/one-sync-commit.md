# One sync to commit

## Problem

A booking waited for three serial syncs: vote, decision, commit. A trial that only skipped the second had cut the median wait for the commit point from 7.2 to 4.7 ms.
Two faults came with the decision log: a commit reported as `Delivery::Pending` was rolled back if the log was lost, and a dead coordinator's keys stayed locked until it returned.

Defining the commit as "every vote is durable" fixes all three. It leaves one race: the owner rolls a prepared branch back because it lacks a vote, while a resolver finds every vote and commits.

## The fence

| Option | Result |
|---|---|
| Make the stream's session epoch durable; a resolver takes the next one, and a returning owner reconnects under a later one | Rejected on paper. The client queues requests across a reconnection, so a rollback that the owner chose before the fence can leave on the new stream. The owner must also tell a resolver from its own successor, and one wrong suspicion ends all of its transactions |
| A fence on a range of XIDs | Safe, but every prepare needs a lookup, and nobody may ever delete a dead owner's range |
| A fence on one prepared branch, set by the request that asks for its vote | **Chosen** |

The fence is a row, which the branch's decision deletes, so checkpoints, cleaning, rebuilds and mirrors needed no change. A wrong suspicion costs at most one retry. So there is no failure detector and no new epoch: a resolver acts on
any marked branch that has been prepared for 1.5 s. Every answer is final, so several resolvers may decide at once.

The node filters the resolvers' `Recover` by format, context and age. It still visits each prepared branch of that format, twice a second for each coordinator. That cost was not measured.

## Other decisions

- **Format ID.** An interactive transaction has its XID before it is known to be marked, so every transaction has the new ID. The epoch's top bit says which ID a logged transaction has, and the decision log's format is unchanged.
- **Lock conflicts are not synced,** so after a crash a duplicate of the request could still vote. The owner sends all rollbacks at once, which frees the locks without a sync. Only the retry waits for the first acknowledgement, and that time counts towards its delay.
- **Old and restored stores.** The context has a history point of each participant, so a resolver without memory still notices a store that may have lost a vote.
- **`commit` still waits for the acknowledgements.** A short program would otherwise exit with its commits unsent. `execute_and_decide` returns at the commit point.

## Wrong guesses

| Guess | Found by | Fix |
|---|---|---|
| A released outcome proves a rollback | Simulation, seed 23: the successor of a paused owner committed and released, and the owner then reported a rollback. The Spin model had the same blind spot in its assertion | It proves that only for a branch that is still in doubt |
| A refusal with the state `ROLLED_BACK` excludes a vote | Simulation, seed 1243: a duplicate had voted, and an operator had rolled it back and forgotten that | Only the request's own failure counts |
| A resolver may roll back any branch that has not voted | Review: a branch that always takes 2 s could never commit | A running request is left alone |
| `--outcome-retention` is only a documented limit | Review: a resolver would take an expired commit for a missing vote, even with the owner's log intact | These outcomes never expire |
| Upgrade order is only a documented step | Review: an old node ignores the condition, and rolls back | The coordinator refuses it |
| A committed `Add` always has a response | `xalog chaos --seed 5 --coordinators 3`: the checker reported the correct sum 274 + 22 as unwritten | The checker computes the sum |

## Results

Spin finds no violation in 68,970 states with two participants and 1,709,949 with three, and one for each of ten removed rules. The simulation passes 150,240 schedules (2,504 seeds).
With real processes, every key could be read 1.8 and 1.9 s after the coordinator was killed (debug build, 32 cores at a load average near 100).
