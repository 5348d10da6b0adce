# One unreadable object of a directory archive aborts `verify`, and fails plans for times that do not need it

Status: fixed
Scripts: archive/unreadable-round-blocks-other-times

- **Found by:** a model tester, on real processes.
- **Symptom:** With `EIO` for one round's file, `verify` exited with 1 and listed no time, and plans for unrelated times failed.
- **Cause:** Only a missing object counted as damage, and any other error ended the command.
- **Fix:** A file of a directory archive is damaged if three reads within 1.1 s fail with `EIO`, `EBADMSG` or `EUCLEAN`. The archiver [waits longer](brief-404-breaks-archive-chain.md) for its last round.
- **Options that lost:** Taking every error for damage: a denied permission says nothing about the object.
- **Cost:** 1.1 s for each read of such a file. A device that fails for longer and recovers gives status 8 instead of 1.
- **Test:** `an_unreadable_round_affects_only_the_times_that_need_it`.
