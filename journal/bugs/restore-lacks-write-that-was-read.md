# A restored fleet lacks a write that a restored transaction has read through a second Java resource

Status: fixed
Scripts: followup/restore-lacks-write-that-was-read

- **Found by:** a model tester, on real processes.
- **Symptom:** the restored invoice had the new tariff, and the restored tariff was the old one.
- **Cause:** after a read-only vote, Narayana committed the fleet in one phase, under its ordered ID. The planner links votes and commits by XID, so it missed the vote.
- **Fix:** [a reader votes `XA_OK` if any xalog branch of its transaction writes](snapshot-is-not-serializable.md). The manager then prepares the fleet too, under its own XID. The cost is in that entry.
- **Test:** `ReaderLocksTest.readerIsPreparedBesideAnotherResourceThatWrites`.
