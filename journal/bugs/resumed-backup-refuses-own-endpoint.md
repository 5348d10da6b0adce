# A resumed backup refuses the endpoint that it has built, if a former member's address serves another store

Status: open
Rank: 4
Scripts: searches/resumed-backup-refuses-own-endpoint

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** legitimate use now fails. No data is lost, and repeating the command succeeds.

**Promise:** docs/backup.md: "If a store changes its leader or restarts, and serves again within 3 s, the command resumes by itself." docs/replication.md accepts an endpoint while fewer than half of its addresses are former members', which "may have passed to another store".

**Trigger:** the backup's endpoint is `A+B+C`. D has replaced C, and another store serves at C. The leader restarts during the copy.

**Got:** status 2, "A and C serve different stores, but + joins the members of one store". The first attempt and a repetition accept the same endpoint.

**Runs:** 3 of 3 at 1391445f, one with `--fleet`. Control (nothing serves at C): 0 of 1. With the command of 992e4b68 (`BACKUP_BIN`): 0 of 1.

**0.3.0:** it never resumed. This is a regression of f2815b7f.

**Cause:** `find_store` in `backup/leader_change.rs` joins the configured and the reported addresses into `A+B+C+D`. Its own check pins the store ID, but `run_attempt` does not. `is_endpoint_store` refuses more addresses than members if one serves another store. By reading, a fleet backup extends every store's endpoint, so a leader change of any store triggers it.

**Suggested fix:** pass each store's known ID to the later attempts.

**Test:** [`reproductions/searches/resumed-backup-refuses-own-endpoint`](../../reproductions/searches/resumed-backup-refuses-own-endpoint/run), which is expected to fail.
