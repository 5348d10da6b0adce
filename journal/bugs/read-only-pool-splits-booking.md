# A read-only PostgreSQL connection loses its half of a booking

Status: fixed
Scripts: spring/read-only-pool-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** An acknowledged `INSERT` was rolled back by recovery, and each booking that only read left a prepared transaction.
- **Cause:** pgjdbc runs `PREPARE TRANSACTION` and then votes `XA_RDONLY` if the connection is read-only, so the manager never decides the branch.
- **Fix:** Beside xalog, both managers refuse such a connection before any vote, and the starter refuses its pool at startup.
- **Option that lost:** Taking that vote for `XA_OK` needs a wrapper around every resource of both managers.
- **Cost:** A pool that only reads needs a role without write privileges instead.
- **Test:** `ResourceSafetyTest.readOnlyConnectionIsRefused` and `DatabaseSafetyTest.readOnlyPoolStopsTheStartup`.
