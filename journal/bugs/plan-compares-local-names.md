# A restore refuses one application's bookings if the stores name that application differently

Status: open
Rank: 3
Scripts: claims/plan-compares-local-names

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** `restore --plan` exits with 4 until the operator has supplied a decision for each booking that was between its commits. Under a load of 24 threads, each of 5 plans needed 9 to 14 decisions (`checker/check-plans --two-names --two-certificates`). `xalog transaction` finds no decision either. No data is lost.

**Promise:** docs/archive.md: the restored fleet has "each transaction on all of its stores or on none, under any transaction manager"; its list of the cases that need `--commit` lacks this one, and any case of owners. docs/access-rules.md asks only to "group the subjects alike on every store", and says that a name "may change at any time".

**Trigger:** both stores put `client-0` and `client-1` in one application, under different names. The manager uses one certificate for each store. Nodes and snapshots treat the two as one owner. By reading, a rename between two votes does the same.

**Expected:** `Decision: commit`, and a restore. **Got:** `the branch on ... belongs to the application "invoice-writer", and that on ... to "stock-writer", so they may be different transactions`.

**Runs:** 3 of 3. `--control` (one name) and `--old` (0.3.0) restore the booking.

**0.3.0:** a regression of 37add5ae, which gave plans owners and extended the comparison to JTA XIDs.

**Cause:** `describe_owner_conflict` in crates/xalog-coordinator/src/recovery/assessment.rs compares names from two stores' rules, although journal/branch-owners.md says "Labels are local".

**Suggested fix:** log a checksum of the application's `subjects` as a further label, and accept equal ones; or give `plan-restore` a flag that trusts commits of any owner, which would also serve managers that span applications. Add the case to docs/archive.md.

**Test:** [`reproductions/claims/plan-compares-local-names`](../../reproductions/claims/plan-compares-local-names/run), which is expected to fail.
