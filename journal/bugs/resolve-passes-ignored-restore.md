# `resolve --accept-data-loss` exits with 0 although no restore has taken effect

Status: fixed
Scripts: markers/resolve-passes-ignored-restore

- **Found by:** a model that reviewed [the same fix for `status`](fleet-check-passes-ignored-restore.md), on real processes.
- **Symptom:** One member of each group was restored, and the others served the old timeline. `status` exited with 8, but `resolve`, which includes the fleet check, with 0.
- **Cause:** It asked only each leader.
- **Fix:** It also runs the check of `status` on the members of each endpoint, before it changes the decision log. `backup` does not, because one stray member must not stop the backups of a serving fleet.
- **Cost:** A member that does not answer delays the command by its request's timeout.
- **Test:** `status_fails_while_a_group_serves_without_the_restore_of_one_member` in `end_to_end/fleet/timelines.rs` runs both commands.
