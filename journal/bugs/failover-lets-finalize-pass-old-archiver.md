# A waiting `finalize-upgrade` succeeds beside a running archiver of 0.3.0 after a change of leader

Status: open
Rank: 4
Scripts: ages/failover-lets-finalize-pass-old-archiver

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** the way back ends, and no later time is restorable until the archiver is upgraded.

**Promise:** the intent of 06532d81. docs/upgrade.md names only a stopped archiver as the exception, though its condition "has called the leader in the last 10 s" holds literally. The journal names a new leader as a cost.

**Trigger:** `finalize-upgrade` is refused and retries. Within its timeout, the leader restarts, or `transfer-leadership` runs (`--transfer`). With `--round-interval 30s` (`--slow-rounds`), it needs no fault: the command's retries outlast the 10 s.

**Got:** it exits with 0, and the archiver is refused from then on. The command retries faster than the archiver calls, so it won every race.

**Runs:** 2 of 2, 2 of 2 with `--transfer`, 1 of 1 with `--slow-rounds`; 0 of 1 with `--control`, which exits with 6, not with the 4 of a refusal.

**0.3.0:** has no such command. The fix is incomplete, and not a regression.

**Cause:** `outdated_archiver_time` is in one member's memory, and the refusal is `Unreachable`, which the command retries until it finds a gap.

**Suggested fix:** make the refusal final, with status 4. Let a new leader wait for a few rounds before it finalizes.

**Test:** [`reproductions/ages/failover-lets-finalize-pass-old-archiver`](../../reproductions/ages/failover-lets-finalize-pass-old-archiver/run), which is expected to fail.
