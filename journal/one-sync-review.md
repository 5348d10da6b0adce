# Independent review of one sync to commit, and of three fault tests

## Recorded answers

Four nodes and three coordinators ran as processes for 70 or 150 s a run, with `takeover_timeout` of 2 to 300 ms and `release_interval` of 10 ms.
Bookings were one-shot, interactive, ordered, with a read-only branch, retried or dropped. About twice a second a coordinator was killed
(keeping its log, losing it, or gone for good), a node was killed, or either was paused for up to 2.5 s. Each answer was then compared with every node's rows.

Five runs had 1,520 faults, 715,997 reported commits and 69,806 reported rollbacks. No booking was split or lost, and no answer was wrong.

Three earlier runs committed nothing, with a node binary that was older than the coordinator. Five more stopped before their comparison, because a process
had exited without a message. In the three whose status was recorded, that was SIGHUP, which nothing in this repository sends. The other two seeds were repeated, and are among the five above.

## Found by reading

- A resolver that listed a branch, and was slow until the owner had committed and released it, printed `rollback`. No data changed, but an operator would
  believe it. It now reports only a decision that a participant confirms.
- A voter's history point precedes its vote, so a disk image from between the two is not recognized as old. Nothing that survives could tell; the manual now says so.
- Wrong guess: a prepare of the previous epoch could finish after the new epoch's scan, and have its sibling released. The session fence stops polling it first.

## Mirrored seed 1651

It looked as if admission refused work after a stall had ended. The stall had not ended: the mirror confirmed records up to 54 of 62 and crashed again,
and the rest had been unconfirmed for 2 s. The check followed one sequence number at a time, so it restarted its clock. It now follows the oldest
unconfirmed record, with the same limits. On the revision that failed, that change alone makes the seed pass.

## Strictness

- The simulation let the node ask for an operator when its only mirror was merely damaged. It no longer does; 1,137 seeds pass.
- Two coordinators' conflicts had no bound on retries. Seven runs needed 233 to 312 for 200 bookings, so the old bound of 200 cannot hold; it is now 800.
