# Arbitrating between copies of a decision log

## Problem

An unmarked commit is decided in the coordinator's log. A copy of that log, as in a cloned VM, may lack the record and presume the abort. If it rolls back one branch and stops, the original commits the others. Two tests showed that as expected failures: with the owner paused, and with the rolled-back node silent when the newer log returned. See [K13](bugs/k13-copies-of-a-decision-log.md).

Only the participants are shared by both processes, so they must arbitrate. Any rule works in which the participants that accept a commit and those that accept a rollback intersect.

## Options

| | A commit needs | A presumed abort needs | Syncs of a commit | While one participant is down |
|---|---|---|---|---|
| Wait for every answer before a logged commit is resent | | | 3 | Committed keys stay locked. It does not cover a paused owner |
| The first writer arbitrates | That writer | That writer, after every answer | 4 | If it is the first writer, committed keys stay locked on all others |
| **Fences** | Any one writer | Every writer | 3 | Commits reach the others |

The first was built earlier, and failed `storm_with_a_second_crash_loses_nothing`.

The arbiter was the plan. Its Spin model passed, with five mutations that failed; it is `crates/xalog-coordinator/model/arbiter.pml` in commit 4b7f5db2. It was not implemented. By reading, it fails the same storm test, which pauses each node after its first decision and requires a further decision on all the others.

A presumed abort already needs every participant's answer, since any of them may have committed. So the whole cost can go to that rare side, with the fence that marked transactions already have:

1. A recovery that finds no commit sends `UNLESS_VOTED` to every participant. That rolls back a branch that has not voted, and durably fences one that has. It decides by these answers.
2. An unmarked `Commit` has `unless_fenced` until one participant has committed.
3. A process with the commit record that finds every writer fenced rolls back too, and reports a conflict.

The first commit is thus on a branch that is not fenced, and every recovery that asks later sees it. The node's change is one field and one match arm.

## Details

- **Recovery first asks without fences.** A log that lacks the epoch decides nothing. Its fences would defeat the commit of the newer log that an operator then finds.
- **A logged commit of an earlier run still waits** up to `delivery_timeout` for every answer. No safety rests on that any more, except against a half-finished rollback by release 0d4ad8fc, which set no fences.
- **Cost:** a presumed abort takes two more round trips and one more sync, in recovery only. A volume without space for a fence delays it.

## Evidence

`model/unmarked.pml` has the owner and two copies, all live and without session fences: no violation in 51,897 states with three participants. Each of five mutations fails: no fence, a fence that a restart loses, an abort after only some fences, an unconditional first commit, and a rollback for a missing vote that is not made final.

`crates/xalog/tests/coordinator/log_copies.rs` stops a copy's presumed abort after each of its requests, on real nodes, against a paused and against a restarted owner. The storm test is unchanged.

## What remains

The model has no releases, retired stores or restores. A disk that is rolled back together with the log still loses its own branch. A store that an operator retires may have held the only commit.
