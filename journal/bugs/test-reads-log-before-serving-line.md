# A test of backups sometimes reads a node's log before its `serving` line

Status: fixed
Scripts: none

- **Found by:** one run of the CI on a busy machine.
- **Symptom:** `a_later_backup_copies_the_difference_and_follows_the_cleaner` had read its rows, but the log ended before the line with `was_rebuilt`.
- **Cause:** A node can answer before it has logged that line.
- **Fix:** That test and one of followers wait for the line, and then require the same value as before.
- **Test:** Those two. The race was not forced.
