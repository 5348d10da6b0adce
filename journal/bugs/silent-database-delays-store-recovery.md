# Under Narayana, a silent PostgreSQL server delays the stores' logged commits by 40 s each

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM restarted with logged commits while PostgreSQL was paused. The healthy stores' branches committed at 44, 84 and 124 s.
- **Cause:** Narayana's only recovery thread scans again for each record whose database branch has no resource, and each login waited 20 s.
- **Fix:** After a login's timeout, `RecoveryResource` fails at once, except for one login of 2 s every 20 s. A successful login, even a late one, or an [early failure](unreachable-database-delays-store-recovery.md) restores the normal timeout. All 10 branches of the script then committed after 26 s.
- **Cost:** A scan within 20 s of a failed probe skips the database, even if a new primary has started meanwhile.
- **Test:** `RecoveryResourceTest`.
