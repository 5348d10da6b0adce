# After a restart, the commit of a field update destroyed a row that was only unreadable

Status: fixed
Scripts: none

- **Found by:** its author, for a failing disk, and a model tester, for a member that is down. Never released.
- **Symptom:** The commit succeeded, and the row answered `DATA_CORRUPTED` for good, also after the disk or the member with an intact copy had returned.
- **Cause:** A vote logs no copy of its row, so after a restart or a failover the commit reads it. It took any three `DATA_CORRUPTED` results as a loss. An I/O error has that code too, and so has a wrong checksum while only some members answer.
- **Fix:** The commit writes a damaged row only for a wrong checksum, and only if no member has another copy: a repair has heard that from all of them, or the value's batch is intact. Otherwise it gets `UNAVAILABLE`, and the branch stays prepared. Counters already had that rule.
- **Cost:** A bad sector of a single node keeps the branch in doubt until the operator [has copied the directory](../../docs/runbook.md#a-bad-sector).
- **Option that lost:** Letting an operator's commit accept the loss. `xalog commit` is also the usual remedy for a stuck branch, so it would state nothing about the row.
- **Test:** `a_branch_stays_in_doubt_while_every_read_of_its_row_fails` in the engine, and `the_commit_of_a_damaged_row_waits_until_every_member_has_answered` in the group simulation.
