# With MariaDB behind Agroal, a booking that times out can leave a row

Status: fixed
Scripts: known/known-h2-mariadb-statement-commits-after-timeout

- **Found by:** a model tester, on real processes.
- **Symptom:** 19 of 13,288 bookings that timed out left a committed row, and 20 of 8,790 with MySQL's driver.
- **Cause:** Before the reaper's rollback the client closed only PostgreSQL's connections, so a statement that had passed Agroal's check ran in auto-commit mode.
- **Fix:** Another database is [refused beside xalog](../java-accepted-resources.md) unless the application lists it. For a listed one, the reaper now aborts the pooled connection too. With the drivers listed, the script left no row in 4,747 timeouts with MariaDB's and 4,742 with MySQL's.
- **Test:** `ResourceSafetyTest.unknownResourceIsRefused` and `timeoutClosesThePooledConnectionOfAnotherDatabase`, in which a subclass of pgjdbc's resource stands for the other driver.
