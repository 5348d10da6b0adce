# `xalog changes --prefix` prints no position while its prefix is quiet, so a consumer without lag cannot resume

Status: fixed
Scripts: reports/changes-prefix-position-expires

- **Found by:** a model tester, on real processes.
- **Symptom:** A consumer that had read everything got `HISTORY_EXPIRED` for the last position that the command had printed.
- **Cause:** The command discarded the position of a response without commits.
- **Fix:** With `--json` and `--prefix`, and without `--limit`, it prints `{"position":"...","changes":[]}` every 5 s while the position advances without a matching commit.
- **Options that lost:** A note on standard error is not ordered with the commits on standard output, so a consumer that stored it could skip one.
- **Cost:** Such an object has no `xid` or `commit_time_unix_ms`; the changelog lists that. The text format, which has a line for each change, is unchanged.
- **Test:** `changes_prints_the_position_of_a_quiet_prefix` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`.
