# An inner booking's update counts as saving the outer booking's change to an earlier entity

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking incremented a column of a detached or suspended entity, and called a `REQUIRES_NEW` booking that incremented it in its own copy: 2 on xalog and 1 in PostgreSQL. A regression since 0.3.0.
- **Cause:** The inner commit replaced the shared baseline, although the change belonged to an open transaction.
- **Fix:** The inner commit records the property in each outer transaction during which it changed. Such a transaction rolls back if it has written to a store.
- **Cost:** An outer booking is also refused if the inner transaction has only copied its new value.
- **Test:** `InnerUpdateTest.innerUpdateDoesNotSaveTheChangeOfAnOuterBooking` failed without the fix.
