# What proves the decision of a two-phase branch

## Problem

Four implementations weigh the siblings of a branch in doubt: `assessment.rs`, snapshots, the archive's planner and the Java `SiblingResolver`. Two earlier fixes each reached one of them. Model testers then split transactions in all four, with an expired outcome, a reused XID, a start barrier or a late duplicate. The one-sync table, which two languages run from one file, showed no difference.

## Rules

1. An outcome counts only while it is unexpired, and only if its branch had started. So no result depends on the time of a flush.
2. If a vote may be as old as a store's `retained_age_ms`, only a commit on that store is evidence. A late duplicate may have started an XID again there, and then looks like a first use that is active, prepared or rolled back.
3. The oldest vote counts, and an unknown age is old, unless a snapshot's store [bounds it by its uptime](bugs/restart-blocks-last-committed-export.md). The youngest sufficed while every vote preceded the commit, but a duplicate vote follows it.
4. A vote that follows an outcome of its own XID makes every outcome of the transaction doubtful. So is a commit that [precedes a vote](bugs/unexpired-outcome-decides-reused-xid.md).
5. A vote's age is also measured by [the wall clock of the store that lacks the outcome](bugs/stopped-clocks-hide-expired-commit.md).

## Options

| Option | Result |
|---|---|
| One implementation | The inputs differ: snapshots exchange one value for each store, the planner has history that the nodes have discarded, and the resolver is in Java |
| Cases as responses, like the one-sync table | They would have passed: most bugs were in what a node reports |
| **Cases as events**, in `proto/two-phase-cases.txt` | The engine's test plays them on real engines. 22 runs failed at first |
| An expired outcome adds doubt | The ages give the same doubt, also after a flush. Only a backup sets `is_expired`, because without [its node's expiry timestamp](bugs/backup-omits-unexpired-commit.md) the horizon can hide an outcome that is younger than the retained age |

## Cost

Under `--outcome-retention`, a rollback no longer proves anything beside a vote that is older than half of the period or than its node's start. Such a restore needs `--rollback`. Without that option, only stores that 0.1.0 has served are affected.
