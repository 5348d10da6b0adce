# Some tools leave temporary files, or report an outdated state

Status: fixed
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A killed archiver leaves a temporary file for good | `object_store` omits it from listings | Pruning deletes it with its directory's expired objects, and a marker's after an hour | `pruning_deletes_the_temporary_files_of_a_killed_archiver` |
| A refused export leaves an empty `.partial` | That file is its lock, so it precedes the snapshot | It is deleted unless it has rows, or the progress was saved | `a_transfer_that_began_on_a_restored_copy_does_not_mark_the_original_stale` |
| The `status` that passes the fleet check says that it is awaited | It printed first | It checks, queries the unconfirmed stores again, and then prints | `a_restored_store_refuses_votes_and_commits_until_a_check_of_every_store_has_passed` |
| `finalize-upgrade` exits with 0 if no member has the new binary | It compared the members only with each other | It exits with 4 if their newest format is below its own | `finalize_upgrade_fails_if_no_member_has_the_release_of_the_command` |

**Changed test:** the export's test deleted the empty file, and now asserts its absence.
