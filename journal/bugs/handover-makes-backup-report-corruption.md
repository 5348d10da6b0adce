# A change of leader makes `xalog backup` report a damaged store

Status: fixed
Scripts: known/known-h9-handover-makes-backup-report-corruption

- **Found by:** a model tester, on real processes.
- **Symptom:** A backup of a healthy group exits with 8 and `it has promised epoch ...` if the leadership moves meanwhile.
- **Cause:** The former leader answers as a follower, and takes the backup's lease for an old epoch. The command mapped that error to the status of a replaced store. Other moments of a handover gave 4 or 6.
- **Fix:** That error has status 5. The command also notes each store's incarnation first. If an attempt fails and a store then serves another incarnation with the same history, it resumes on the leader, and a fleet backup takes another cut. The fifth such failure has status 5. `scripts/check-upgrade` no longer repeats its fleet backup.
- **Option that lost, by argument:** A new error "no longer leads". Members of 0.3.0 would not send it, and a member that steps down also fails calls through its closed log, its dropped leases and its closed directory.
- **Cost:** One more request to each store. A backup of a store that does not answer fails up to 3 s later.
- **Test:** `end_to_end/backup.rs`, `a_backup_resumes_on_the_next_leader` and `a_fleet_backup_takes_another_cut_after_a_leader_change`.
