# `verify` misses the deletion of an archive's newest round

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After the newest round's object was deleted, `verify --archive` exited with 0, and its times ended one round earlier.
- **Cause:** No object named the newest round.
- **Fix:** After each round, the archiver overwrites `last-round/newest.marker` with its number. `verify` reads that before it lists the rounds, and reports each one up to it that is missing. [A deletion that includes the marker](verify-passes-deleted-round-and-marker.md) needed a second fix.
- **Options that lost:** One marker for each round: a deletion of the newest objects would take those too, and pruning would have twice the work.
- **Cost:** One PUT for each round, and the archive's only object that changes. If that PUT fails, the archiver warns and continues. Release 0.3.0 ignores the object.
- **Test:** `verify_names_the_deleted_newest_round` and `verification_reports_the_deleted_newest_rounds`.
