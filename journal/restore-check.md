# An independent check of restores to a time

The tester was a model that wrote none of the code. It followed [the manual](../docs/archive.md) and the runbook, with release builds without LTO on one overloaded machine, and archives in a directory. No restored fleet had a wrong row. Runs 1 and 2, the damage checks and the access rules used a binary built a few minutes before fc929815, whose commit was not recorded; run 3 used fc929815. The scripts were temporary, and are not in the repository.

## Method

Three groups of three voters ran for 90 s in each run, with rounds of 300 ms. The applications were two Narayana JVMs with one resource, two with one for each store, and a Python manager that delayed some decisions by up to 15 s. Each appended to its own file what it began, read, rolled back and had acknowledged. A booking wrote a marker, incremented a counter and deleted its predecessor's row on one to three stores, and could read under a lock on the others.

Every 3 s, the script killed a leader (10 in each run), a JVM or an archiver, or transferred a leadership. For much of the time two archivers ran.

Each restore went to a random time. The tester served it, passed the fleet check, exported every store, and checked that:

- Each booking is on all of its stores or none, and none was rolled back or begun after the plan's time.
- Counters and deletes agree with the markers, and each value that a restored booking read is from a restored booking.
- Every booking that was acknowledged before the plan's time is present, or else how long before it was acknowledged.

The checker reported a split for stores that were restored to different times.

## Results

| Run | Bookings begun | Also | Side copies | Replacements | Violations |
|---|---|---|---|---|---|
| 1 | 2,601 | About 100 read-only branches that the manager never decided | 18 | 50 | 0 |
| 2 | 32,337 | | 40 | 1 of the original groups, and then 13 on both sides of its gap | 0 |
| 3 | 30,083 | `--retention 30s`, `xalog bench` with 30 stalled branches, one transaction that stayed in doubt, and one that stayed committed on one store only | 23 | 24 | 0 |

- The manual promises what was acknowledged before the round began, and the plan prints only a later time. The oldest missing booking was acknowledged 428 ms before that time in one restore, and at most 2 ms in the others. This was not checked after the replacement, which had discarded bookings.
- Side copies were made and served while the applications ran, and the audit of `xalog bench` passed.
- After the replacement, all four JVMs got `STALE_STORE`, and committed again with the `-Dxalog.acceptDataLoss` values of their errors. No discarded booking returned. The archiver reported the gap, three times within it were refused, and the discarded times stayed restorable.

| Fault or input | Result |
|---|---|
| A flipped bit in, or the loss of, a base's part, its description or a round | `verify` and `restore` exit with 8 and name it. After its repair, repeating the restore gives the same rows |
| A missing chunk | Both exit with 8 for 5 of 8. Neither needed the other 3, whose rounds two archivers had uploaded |
| `restore` killed three times and then repeated, 8 times | The same rows as an uninterrupted one |
| An edited plan, and 26 generated variants of one | Refused with the cause, unless the JSON content is equal |
| 30 spellings of `--until` | None is misread. The output of `date`, `GMT`, `CET`, `PM`, slashes, Unix times and `now` are refused with 2 |

## Findings

- [Concurrent jobs removed each other's staging directories](bugs/concurrent-plans-remove-staging-directory.md). Fixed.
- [A pruned plan and a wrong directory were reported as damage](bugs/pruned-plan-called-damage.md). Fixed.

These were left, because each result is right:

- `verify` cannot notice that the newest round is deleted. `plan-restore` passed over a damaged one without a word, and now names it.
- `plan-restore` gives a gap's end as the next restorable round, and `verify` as the first round after it, 1.8 s earlier here.
- An export that the access rules refused left an empty `.partial` file; that [is fixed](bugs/tools-leave-files-or-misreport.md).

## Access rules, export and diagnostics

On one node with TLS and 501,010 rows (115 MiB), import, export, the feed, `top` and the archiver each refused an application's certificate outside its prefixes or role, and named the cause. Exports equalled the imported rows. One that was killed resumed without a duplicate row, and refused another `--prefix`. Under run 1's contention, `xalog top` and the slow-request log named the keys and their holders. Each time is one run through the CLI, on the overloaded machine:

| Command | 10 rows | 500,000 rows |
|---|---|---|
| `import` | 0.1 s | 1.7 s |
| `export --prefix` | 0.3 s | 1.0 s, and 2.6 s with `--connections 1` |
| `restore --plan` | | 0.8 s |

## Not checked

S3, skewed clocks, power losses, and a store that is added or retired. The Rust coordinator ran as load, but its restored rows were not audited, and the runbook's `xalog resolve --accept-data-loss` was not run. `resolve --watch` started under access rules, but had no branch to decide.
