# A backup that names one member does not resume when that member stops

Status: fixed
Scripts: requests/one-address-backup-does-not-resume

- **Found by:** a model tester, on real processes, in a check of [the resumption](handover-makes-backup-report-corruption.md).
- **Symptom:** `xalog backup --endpoint LEADER` exits with 6 if that process stops during the copy, although another member serves within 3 s.
- **Cause:** The check for a new leader, and each later attempt, used only the configured addresses.
- **Fix:** Both also use the members that the store last reported, in a fleet backup too. The check accepts only the same store with the same history.
- **Cost:** The manifest of a fleet backup that has resumed lists those members in each store's endpoint.
- **Test:** `end_to_end/backup.rs`, `a_backup_resumes_after_the_only_member_that_it_names_has_stopped`.
