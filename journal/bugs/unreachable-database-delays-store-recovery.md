# Under Narayana, an unreachable PostgreSQL host delays the stores' logged commits by 20 s each

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM restarted with 10 logged commits while the database's port dropped each SYN. After 90 s, 6 branches on healthy stores still held their locks.
- **Cause:** pgjdbc's `connectTimeout` ended each login after 10 s, and `RecoveryResource` counted only its own timeout of 20 s as [silence](silent-database-delays-store-recovery.md).
- **Fix:** Any login that fails after more than 2 s counts. Only a success or an earlier failure restores the normal timeout. All 10 branches of the script then committed after 13 s.
- **Cost:** After one slow failure of a login, recovery skips that database for up to 20 s.
- **Test:** `RecoveryResourceTest.scansOfAnUnreachableHostDoNotEachWaitForTheDriversConnectTimeout`.
