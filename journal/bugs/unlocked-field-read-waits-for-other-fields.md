# A read of fields without a lock waited for a branch in doubt that held other fields

Status: fixed
Scripts: none

- **Found by:** a model tester's exact model of the locks, in which `LOCK_CONFLICT` named a holder of other bytes. Never released.
- **Symptom:** One branch in doubt had added to a row's weight. While bookings added to its slots, each `read_committed` read of the slots waited for its whole timeout and failed, and a `last_committed` one was flagged. Other refusals could name a holder of other bytes too, and each on that row advised a retry after 500 ms.
- **Cause:** Once any holder conflicted with such a read, it waited for all earlier holders of the row. The search for a blocker knew a request's fields only among the first 64 waiters, and otherwise took any holder.
- **Fix:** The read waits for the newest earlier holder of its bytes, and then looks again. The request passes its fields to the search, which names a holder that conflicts with it or with a waiter ahead of it. The advice follows that holder's age.
- **Changed test:** The history checker had been relaxed to accept any holder's name. That also accepted this bug, so the strict rule is back.
- **Test:** `a_read_without_a_lock_waits_for_each_earlier_add_to_its_fields_and_for_no_other`, `a_lock_conflict_names_a_holder_of_the_requested_bytes`, `the_retry_advice_ignores_a_branch_in_doubt_that_holds_other_fields` and `a_request_behind_a_waiter_names_the_holder_that_blocks_that_waiter`.
