# A backup does not resume after a single node's restart

Status: fixed
Scripts: operators/backup-does-not-resume-after-restart

- **Found by:** a model tester, on real processes.
- **Symptom:** A single node served again after 0.6 s, but the backup had exited with 6.
- **Cause:** `find_store` failed at the first refused connection if the endpoint had one address.
- **Fix:** It waits up to 3 s for a store that has answered before.
- **Cost:** A backup whose node stays down fails 3 s later.
- **Test:** `a_backup_resumes_after_the_restart_of_a_single_node` in `end_to_end/backup.rs`.
