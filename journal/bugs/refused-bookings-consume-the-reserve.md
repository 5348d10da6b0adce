# Refused bookings of a coordinator without `release_interval` use up a full node's reserve

Status: open, in part
Scripts: clients4/refused-bookings-consume-the-reserve

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After about 2.8 million refused bookings every delete gets `STORAGE_FULL`, also after `clean` and a restart. Nothing is lost. 0.2.0 has it too.
- **Cause:** The coordinator sends a conditional rollback for each. A full node [admits those](full-node-blocks-resolution.md), or branches would stay locked on healthy nodes, and nothing releases their outcomes.
- **Fix:** Once other work that frees nothing is refused, `UNLESS_FENCED` rollbacks of unknown XIDs may take only a tenth of a segment. An owner needs the rollback of one participant, so it does without the full node's. A resolver sends `UNLESS_VOTED`, which may now use the first spare segment. Answering without a record lost: a delayed copy of the refused request could still vote.
- **Still open,** by reading: if every participant refuses both the booking and its rollback, the owner reports an unknown outcome and resolves it with `UNLESS_VOTED`. Without releases, those outcomes end deletes as before. Left to try: the coordinator logs its decisions for stores that are full, so that a refusal needs no rollback.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `conditional_rollbacks_of_unknown_xids_leave_the_reserve_for_deletes`, and the expected failure `rollbacks_of_a_resolver_leave_the_reserve_for_deletes`.
