# Withdrawing mirror mode

## The problem

A node with one or two mirrors had no quorum. The node decided from its mirrors' disks whether it had been replaced, and an operator promoted a mirror by hand. A model's review attributed 42 bugs to the mode. Each round added a rule of evidence, and three wrong answers were left, each with a proof that no rule can refuse it:

| Schedule | A node with mirrors | A group |
|---|---|---|
| [K8](bugs/k8-mirror-rolled-back-to-replacement.md): a replaced node finds its mirror rolled back to the replacement | Serves old rows, and acknowledges writes | Refuses: a restarted member counts only after the other voters have confirmed the leader |
| [K9](bugs/k9-dropped-mirror-is-promoted.md): a mirror that was dropped while it was stopped is promoted | Serves old rows | Refuses: it gets no votes |
| [A disk from before `add-mirror`](bugs/old-disk-from-before-add-mirror-serves-alone.md) | Serves alone, because `--mirror` was optional | Refuses until every address of `--peer` answers |

## Options

| Option | Result |
|---|---|
| More rules of evidence | The proofs exclude them |
| Keep the mode, and state the three schedules as assumptions | Two protocols remain, of which the weaker is the easier to choose |
| Replace a mirror with a learner | No commit waits for a learner, so losing the node would lose acknowledged commits |
| Replace a node and its mirrors with a group, of two if need be | Chosen. A commit is on two disks, as before |

Two voters still cannot tell a lost partner from a partition. One command, `remove-member --accept-split-brain-risk`, replaces `promote` and `drop-mirror`, and its misuse can still split a store. A disk from a store's time as a single node still serves alone if it starts without `--peer` while no leader reaches it.

## The conversion

Old directories refuse to serve until they restart with `--peer`. Converting without the flag was rejected: a node never stored its own address, and the flag is what stops an old disk from serving alone. For the same reason `XALOG_MIRROR` is an error. The argument parser would have ignored it.

The removed commands are not hidden subcommands, which would need their arguments too. The parser's error for an unknown name is replaced instead, in one table.

`scripts/create-replication-fixtures` writes nine sets of directories with the binary of `0d4ad8fc`, each with branches in doubt; the archive has 238 KB. Groups store their addresses, so the test replaces those bytes and the checksum in its copy. Fixed ports would have kept the tests from running in parallel.

## Porting the tests

About 3,000 lines of tests reached shared code through a mirror. They now run on groups, most of them on two voters. Tests of witnesses, drops and promotions were deleted; bug files that name one refer to `0d4ad8fc`.

| Finding | Cause | Change |
|---|---|---|
| Most tests of a nearly full follower failed | A member keeps 512 KiB of its reserve for votes. With small segments that was the whole reserve, so nothing was left for deletes | The space for votes adds to the reserve, and the tests' volumes grew by as much |
| A follower with a small index volume never caught up | First guess: the standby keeps deleted tables open. It does, and now closes them before a deletion, but the test still failed. The 512 KiB are subtracted on the index volume too | The test's volume grew by as much. The standby's share of the failure was not measured by itself |
| Three expected failures passed | Not established. A damaged leader now restarts as a follower, which explains two. The third, a fill directly after writes, depends on timing | They are ordinary tests |

The group simulation took over the faults that only the mirrored one had: full volumes, damaged and deleted segments and metadata files, I/O faults aimed at one kind of file, a restored backup in place of a disk, and backups under load. Two checks are weaker. `OVERLOADED` and `STORAGE_FULL` are accepted throughout a seed that can cause them, and a backup may fail at any time, because a failover is a legitimate cause of each. [The simulation of groups](group-simulation.md) has the rest.
