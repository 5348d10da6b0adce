# An independent check of the known losses and the new reads

A model that wrote none of the code followed the manual on real processes, with the command line and the Python client. It used development builds on a machine with a load average above 100. The scripts were not kept.

| Subject | What ran | Result |
|---|---|---|
| [Timelines](timelines.md) | Two groups and a single node, backed up under bookings: partial, repeated and second-generation restores, a failover around the check, waivers, a rehearsal, and returning disks and clients | As documented |
| Timelines of format 3 | Two groups that `0d4ad8fc` had restored, upgraded before the check, after a vote, and half restored | [A split fleet passed its check](bugs/upgrade-forgets-first-vote.md). On the same directories, it passed 3 of 3 times before the fix, and 0 of 3 after |
| [Conversion](mirror-withdrawal.md) | Seven stores of `0d4ad8fc`, stopped or killed under load with three branches in doubt; some had a lagging or old copy | Six kept every acknowledged row and branch through a failover. The one whose node had lost its disk waited, as documented |
| [Salvage](salvage.md) | 3,153 copies of single nodes, members and backups with one to three random faults, against a model | Three had old rows in `current.jsonl`; see below |
| URLs | Four forms in every path argument of every command | All refused, and nothing created |
| `members` | 300 calls with a follower cut off by proxies | Never its view. A cut-off leader printed its own with status 0 in 2 of 150 calls, and in 0 of 150 after a fix |
| Two histories | Six ways to make a group of two diverge | Neither copy was overwritten |
| Reads under two-phase bookings | 2,365 snapshots, 686 exports and 9,288 `last_committed` reads, across 127 kills and pauses of three groups, with cleaning, releases, slow decisions and killed exports | None was split, lacked an acknowledged booking without its flag, or showed an undecided one |
| Exports under one-sync bookings | 132 exports across 26 faults of leaders and the coordinator, then a fleet restore | All balanced |
| Export of a half-restored fleet | | It exited with 0, with 172, 284 and 172 rows. A store now refuses a fleet snapshot until its check |
| `xalog demo`, the guide's booking | | Both ran |
| 26 open bug files | Read | Each describes a refusal, an outage or a cost; none a loss, a split or a wrong answer |

**Salvage's three failures** had one cause. A single node was killed under load, and its whole last segment was zeroed. The manifest's position is up to 500 ms old, so the files equal those of an earlier crash, and `verify` and `serve` also reported nothing. The manual had assumed 200 ms, one batch and a warning, and now states this case.

**A wrong run.** The first run under one-sync bookings passed 518 exports of empty stores, because its workload file had been refused. The row count showed that, and the table has only the second run.

[Changed tests](changed-tests.md#changes-after-0d4ad8fc) has the review of the tests.
