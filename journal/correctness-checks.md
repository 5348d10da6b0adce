# The slow checks of the fixes since 0.3.0

A model ran these on a 32-core machine that other work kept at a load average of 30 to 370. It had directed the fixes, and written a few of them. [The recorded check](promise-check.md) and [the walkthrough](manual-walkthrough.md) have their own entries.

| Check | Code | Result |
|---|---|---|
| `scripts/check-planted-bugs` | 280a5f94 | 194 of 194 caught |
| The 27 patches of files that changed later | 0c6c0d3e | 27 of 27 caught |
| `scripts/check-upgrade` from 0.2.0 and format 3, and its first two checks from 0.1.0 | cc1b067d | Pass |
| The same from 0.3.0 | cc1b067d | Passes in its second run. In the first, at the highest load, a leader with a slow CPU was handing over when the script called `status` |
| The 188 scripts that broke 0.3.0 | 74112de6; two of the adapted ones on cc1b067d | 172 pass at once, 13 after a change or another run, and 3 show their bug |
| The 117 scripts that broke 0.2.0 | cc1b067d | None shows its bug. Four were changed, and two more passed when they ran alone |

The three are [an invented history point](bugs/application-marks-store-stale.md), [another application's unused XID](bugs/unused-xids-belong-to-their-first-user.md) and [a failure beside a slow follower](bugs/failure-beside-slow-follower-refuses-writes.md). The scripts are not part of this repository.

## Changed scripts

Each had ended without a verdict. No second reader has checked the changes.

| Scripts | Change |
|---|---|
| Seven with an `XAResource` of their own | It is listed in `xalog.trustedResources` |
| `denials-suppress-the-audit-log` | It tells the node that it supports format 5 |
| `resumed-follower-counts-as-caught-up`, `resumed-leader-stops-sole-voter` | A paused voter is no longer demoted. The first does not wait for that, and the second restarts a survivor first |
| `last-leaders-disk-lacks-commits` | It sends 3 puts instead of 15. The stalled leader acknowledges none, and had handed over before the last |
| `plan-restore-times-out-own-reads` | Five times the rows, so that a round has 30 chunks |
| `committed-one-phase-reported-rolled-back` | It holds responses from the commit on, because the branch now starts first |
| `snapshot-shortens-follower-log`, `replacement-halves-service`, `fleet-restore-mixes-cuts` | [As before 0.3.0](release-checks.md#reproduction-scripts) |

`vote-with-point-before-loss-is-never-resolved` timed out in its setup once, and passed unchanged.

## Production shape

At 74112de6, `benchmarks/jta/production-shape` ran two groups with 1,200 MiB for each server, which is what the sizing rule asks for. The disk allowed only twice as much data as memory, instead of 30 times. Both saturated runs of 60 s ended, and the audit passed. They made 183 and 413 bookings/s on the overloaded machine, so they show neither a speed nor the memory at full load.

```sh
STORE_COUNT=2 SERVER_MEMORY_MIB=1200 DATA_TO_MEMORY_RATIO=2 BACKENDS=xalog_single_resource RATES="0 0" \
    benchmarks/jta/production-shape DIRECTORY
```
