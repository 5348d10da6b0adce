# The starter accepts a pool that enlists a connection without XA

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading; the test reproduces the acceptance.
- **Symptom:** A DBCP pool without an `XADataSource` passed the startup check. Its vote is not durable, so a crash after the decision would lose the database's half of a booking.
- **Cause:** The [check](k17-unenlisted-data-source.md) required only that some resource enlists.
- **Fix:** It refuses the classes through which Agroal and DBCP enlist a local transaction, by name. Another pool's would still pass. Preparing the empty probe and looking for it in `recover` lost, because a real database may vote read-only.
- **Test:** `XalogAutoConfigurationTest.poolThatEnlistsALocalTransactionStopsTheStartup`, with DBCP. Agroal's class names were read from its jar.
