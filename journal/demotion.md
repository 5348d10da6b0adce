# What demotion gains and costs

## The problem

A restarted member distrusts its disk, so in format 3 a restart beside a dead member stopped a group of three. [The leader now demotes](control-plane.md) a voter that has been silent for 3 s. Every quorum is then both survivors, so either may restart. But until the third is promoted again, neither may fail.

## Method

Three members served 500 bookings/s on one shared 32-core machine, at a load average of 38 to 143. The new build had no LTO, and the sync latency was not measured, so the figures only rank. Each trial had a new group, and the two versions alternated, three times each. A cell has the time from the last fault until `xalog put` succeeded, or "stops" if it did not within 6 s.

## The gain

C is killed. Follower B is killed and started again some time later.

| B restarts after | Format 3 | With demotion |
|---|---|---|
| 2.5 s, 3.0 s | Stops | Stops |
| 3.25 s | Stops | 0.14 to 0.18 s |
| 3.5 s | Stops | 0.14 to 0.38 s |

In a separate run, C had been dead for at least 15 s. A SIGTERM of B then paused commits for 0.1 s, and a SIGKILL of both survivors for 0.6 s.

## The cost

C is paused for 4 s. Leader A is killed for good, around the time at which C resumes.

| A dies | Format 3 | With demotion |
|---|---|---|
| Just before C resumes | 0.52 to 0.57 s | Stops |
| 0.01, 0.05 or 0.1 s after | 0.26 to 0.63 s | Stops |
| 0.2 s after | 0.37 to 0.64 s | Stops once; 0.40 and 0.42 s |
| 0.4 or 1 s after | 0.46 to 0.59 s | 0.41 to 0.70 s |

If C was killed and restarts, demotion costs nothing measurable, because C needs its admission in both versions.

| A dies after C's start | Format 3 | With demotion |
|---|---|---|
| 0.1 or 0.2 s | Stops | Stops |
| 0.4 s | Stops twice; 0.95 s | Stops twice; 0.39 s |
| 1 s | 0.37 to 0.46 s | 0.29 to 0.49 s |

## Five voters

A later run used idle groups of e8805506, on six cores of the same machine at a load average of about 40. One of three, or two of five, were killed or paused. Each cell has three trials, and "stops" means no put within 4 s.

| Then | Three voters | Five voters |
|---|---|---|
| A follower restarts after 2.5 s | Stops | Stops |
| It restarts after 3.5 s | 0.03 to 0.08 s | 0.06 to 0.08 s |
| The leader dies just before the paused ones resume | Stops | Stops |
| It dies 0.05 s after | Stops once; 0.42 s | 0.40 to 0.43 s |
| It dies 0.4 s after | 0.39 to 0.44 s | Stops once; 0.39 and 0.40 s |

## Conclusion

The window without failover begins 3 s into a pause or partition, and ends 0.1 to 0.4 s after it. It is thus as long as the outage, and not only as long as the promotion. Format 3 could not serve during the outage either once A had died, but it recovered when C returned. Now the store waits for A, or for a forced removal.

The gain covers any restart during any outage of more than 3.25 s. The cost needs an outage without a restart of C, and the lasting loss of another member within it. Restarts are far more common than lost machines, so demotion stayed.

## Only with evidence

That cost broke the promise that three voters survive one failure, and [was a bug](bugs/pause-then-loss-stops-group.md). A silent voter cannot have both properties. A leads, and has demoted the silent C.

- **One.** C's machine is dead. B crashes and restarts. A and B are to serve.
- **Two.** C was paused. A is cut off, and B and C commit. C is cut off, and B restarts on an image from the time of the demotion.

A's memory and B's disk are the same in both, and Two has only one old disk. So whatever serves in One loses commits in Two. That holds if B's machine restarts; [a crash of only its process](bugs/crash-beside-silent-voter-stops-group.md) has its own proof. Spin agrees: a variant of `group.pml` in which an admitted survivor and the demoted voter may elect passes without a loss, in 3,424 states, and acknowledges two histories with one old disk.

The leader now demotes only a voter that could not stand in anyway, because it has lost its admission: its host has refused a connection and its process no longer calls, or its last heartbeat was not admitted, or another directory or an unusable binary has answered. A closed connection is no evidence, because a proxy closes one for either cause.

## A demotion before a shutdown

That alone would stop the store whenever a survivor is restarted beside a dead machine. So a member announces its SIGTERM in its heartbeats. While the other answering voters are too few to be its witnesses, the leader demotes a voter that has been silent for 3 s, without evidence. The member stays admitted until then, or until that voter answers, for at most 5 s. A voter of 0.3.0 announces nothing, and counts as stopping.

Any demotion is safe, so this needs no rule in the model. It is stored, and so outlasts elections, other changes and further restarts.

The member does not wait for a voter whose process has ended within the last 3 s. Otherwise stopping a whole group would take longer, and demote one of its members.

| Beside a silent machine | 0.3.0 | Now |
|---|---|---|
| It returns, and another member is lost | Stops | Serves |
| The same, after a survivor's SIGTERM | Stops | [Stops](bugs/shutdown-demotes-silent-voter.md) |
| The survivors restart with SIGTERM | Serves | Serves |
| A survivor crashes, before any SIGTERM | Serves | [Waits](bugs/crash-beside-silent-voter-stops-group.md) for that machine or `admit-member` |
| A survivor is lost too, before any SIGTERM | A forced removal loses nothing | `accept-data-loss` |

## Stop notices, which lost

The first design also served in the second row. A follower gave up its admission at SIGTERM and told its leader, which then admitted its next process once without a witness. Spin found no violation in up to 38 million states, because the model lacked `admit-member`. With that command, the notice [loses commits](bugs/stop-notice-outlives-admit-member.md). It also lived only in the leader's memory, so a handover, a new version or a second restart voided it.
