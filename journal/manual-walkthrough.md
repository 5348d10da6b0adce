# Following the manual

Groups, roles, the Spring starter and fleet backups each had tests, but had never run together. The guide's code blocks were extracted and run unchanged. Three such JVMs then booked on two groups over TLS, with the manual's certificates, on one machine.

| Under that load | Result |
|---|---|
| A killed leader, a replaced member, a transfer to it, four fleet backups, and killed JVMs | No booking failed; 2,126 reported, sold and billed |
| A restore of a cut with two commits and one rollback in doubt, into new groups | 1,697 sold and billed |
| With the production build and one JVM: a rolling restart, an emptied disk, `admit-member`, and the loss of two members | 2,774 sold and billed |

It found no wrong answer, and these faults:

| Fault | Cause | Fix |
|---|---|---|
| A JVM that ran for under 2 s left logged commits locked, however often it restarted | Spring closed the clients between the passes of Narayana's first scan. The tests kept the restarted JVM alive | Closing waits for that scan. Waiting at startup would delay every start by 2 s |
| `status` reported a group as not serving | Its leader had replaced one of the listed members | It follows the followers' hint |
| `status` exited with 0 for a stopped group | The leader stays in office while a `joining` follower answers its heartbeats | It needs an admitted follower |
| A transfer just after a replacement elected the old leader, once in 11 runs | That one counted only the candidates whose pre-votes had arrived | Members wait for the chosen successor, and the command tries twice |
| `verify` said that a fleet backup "holds no store" | It knew only single stores | It checks each store of the cut |

## Release 0.3.0

The tester was a model that had written none of xalog. It installed `3fe8748d` from a fresh clone, with an empty Maven repository and a new Python environment, and then moved the clone away. The examples ran on one machine in private network namespaces, with local addresses and paths for the manual's.

| Followed | Result |
|---|---|
| The README without `scripts/test`; the guide | As printed |
| The guide's application, diskless, on two groups with TLS and the manual's certificates. One leader was killed after the fifth booking | 3,000 booked and billed, then `sold out`; the JVM wrote no file |
| A group, a transfer, a rolling restart, `finalize-upgrade` with one binary, and the four commands that change members | As described |
| Backups of a fleet and a store, a rehearsal, both restores, the fleet check, and `salvage` of an intact store | As described |
| An archive in a directory, and a restore to a second before an overwrite | The earlier value |
| The opening examples for reads, the change feed, counters, access rules, `top`, metrics, import and export | As described |
| The Python page; the Rust client's and the coordinator's examples in a new crate; the Java snapshot and test examples in a new project | As described |
| Each subcommand and flag in the manual, against `--help` | Two hidden aliases: `xalog mirrors`, now named only for old binaries, and the one below |

Not followed: systemd and the production build, Kubernetes, S3, an upgrade from an earlier release, a database beside xalog, and the runbook's repairs. No request was slow, so the slow-request log and the keys of `top` were not seen.

It found no wrong answer, and these faults:

| Fault | Fix |
|---|---|
| The TLS example ran `xalog branches` before the node listened, and failed | It repeats the command |
| The runbook used `dump --backup-directory`, an alias that `--help` omits | It uses `--data-directory` |
| The log format's `dump` example failed beside a running node | The page says to stop it |
| The upgrade page opened with the rolling procedure, which no upgrade to 0.3.0 can use, and named releases by format alone | It says so first, and maps formats to releases |
| `status` exits with 0 while a follower is down; an export writes some counters as text; `top` has the column `LIMITS`. The manual omitted all three | It has them |
| Four pages kept measured figures | They are removed, or link to the journal |
| The `status` run that passes the fleet check still prints `awaits the check of its fleet restore` | [Fixed later](bugs/tools-leave-files-or-misreport.md) |

## The upgrade to format 5

A model tester built `5b948abc` in a fresh clone, with a new Python environment and a Maven repository that already had the dependencies. The examples ran on one machine in private network namespaces, with local addresses and paths for the manual's, and signals for `systemctl`.

| Followed | Result |
|---|---|
| The README without `scripts/test`; the guide | As printed |
| The Python page; the Rust client's and the coordinator's examples in a new crate; the Java examples for transactions, batches, snapshots and tests; Spring with Agroal and PostgreSQL | As described |
| Two groups and a learner of the real 0.3.0 under load, with an archiver, backups and a branch in doubt: upgraded, downgraded, upgraded and finalized | 905 bookings reported, sold and billed; the old binary and archiver were then refused |
| A JVM of 0.3.0 with PostgreSQL, killed in a commit, and then the new node and client | The booking committed on both |
| A node with one mirror, of each of formats 1 to 3 | A group of format 5 with its row |
| The changelog's steps for restores of old backups and plans, a moved archive, CSV, `changes --json`, `TRUSTED CERTIFICATE` and `socketTimeout` | As described |
| The runbook: a stuck branch, a damaged value, salvage, a stale or lost disk, undoing bad writes, and a restore to a time; both restores from backups, and `resolve` after one | As described |
| Links, anchors, and the flags and metrics that the manual names | All exist |

Not followed: systemd and the production build, Kubernetes, S3, Atomikos, JPA, a full disk, two histories of one store, and the changelog's other steps.

It found no wrong answer, and these faults:

| Fault | Fix |
|---|---|
| After a JVM's crash before its decision, short runs roll back only the xalog branch. PostgreSQL's stays prepared until a JVM has run for about 140 s, as with 0.3.0 | None in the manual: it is a bug of the client |
| The upgrade page did not say that both binaries print the version 0.3.0 | It says so |
| `OperationResult` is not in the client's package, and two metrics exist only during a rebuild. The manual omitted both | It has them |
