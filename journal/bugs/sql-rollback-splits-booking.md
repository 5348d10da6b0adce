# An SQL `ROLLBACK` inside a booking lets its xalog half commit alone

Status: fixed
Rank: 1
Scripts: none

- **Found by:** a model tester, by reading. It then repeated on real processes under both managers.
- **Symptom:** The booking committed on xalog, and PostgreSQL lacked the statements before the `ROLLBACK`.
- **Cause:** pgjdbc refuses `Connection.rollback()` in a branch, but not the statement. `PREPARE TRANSACTION` outside a transaction only warns, and the client looked only for an aborted branch. Agroal also disables `autoCommit`, so the next statement began another transaction, which was prepared in the branch's name.
- **Fix:** Beside xalog, a branch whose connection is idle rolls the booking back before any vote. Under Narayana, each branch also starts with `SET LOCAL xalog.branch`, and a booking requires that value before its first prepare. [Other cases remain](sql-commit-commits-database-half.md).
- **Cost:** Under Narayana, one more round trip for each PostgreSQL branch, and a second beside xalog; not measured. `RESET ALL` fails a booking there. So does an SQL `COMMIT` under both managers: without a fault, both halves of such a booking used to commit, one after the other, and now only the statements that PostgreSQL has already committed stay.
- **Test:** `DatabaseStatementTest.statementThatEndsTheBranchRollsBackTheBooking`, whose six cases failed without the fix. They now expect [a mixed outcome](ended-branch-reported-as-rollback.md). `isolationLevelAndSavepointsKeepTheBranch` covers the statements that must still work.
