# A resumed backup refuses the endpoint that it has built, if a former member's address serves another store

Status: fixed
Scripts: searches/resumed-backup-refuses-own-endpoint

- **Found by:** a model tester, on real processes. It was a regression of an unreleased fix.
- **Symptom:** A former member's address in the endpoint served another store. After a change of leader, the backup exited with 2.
- **Cause:** A later attempt adds the members' addresses, and a client without a store ID refuses more addresses than members if one serves another store.
- **Fix:** Later attempts have each store's ID.
- **Test:** `a_backup_resumes_although_an_address_of_its_endpoint_serves_another_store` in `end_to_end/backup.rs`.
