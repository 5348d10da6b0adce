# `xalog changes --prefix` prints no position while its prefix is quiet, so a consumer without lag cannot resume

Status: open
Rank: 4
Scripts: reports/changes-prefix-position-expires

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The consumer must reload from a snapshot; the error is explicit.

**Promise:** promise (a), docs/change-feed.md: "store the `position` of the last commit ... and pass it as `--from`". The page tells a consumer of a quiet prefix to store the feed's own position, which the command never prints.

**Trigger:** plain use. The page's first command follows a quiet prefix, while other keys write more than `--history-size`. The consumer then restarts at once. At the page's 10 MB/s, the default of 1 GiB lasts under two minutes.

**Expected:** it resumes, since it had read everything.

**Got:** `HISTORY_EXPIRED` for the last position that it printed on either output.

**Runs:** 3 of 3 fail. With one matching commit just before the restart, 2 of 2 pass.

**Cause:** `crates/xalog/src/commands/changes.rs:106` discards the position of a response without commits.

**Suggested fix:** with `--json`, print an object with only a position every few seconds while it advances without a matching commit. Also print the position at an exit.

**Test:** [`reproductions/reports/changes-prefix-position-expires`](../../reproductions/reports/changes-prefix-position-expires/run), which is expected to fail.

The promises:

- (a) A subscription without a position starts at the present, answers at once and at least every second, and advances its position without matching commits; the clients' batch calls return at least twice a second.
