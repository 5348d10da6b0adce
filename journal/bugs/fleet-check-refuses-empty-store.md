# The fleet check writes to an unused store, and then refuses it

Status: fixed
Scripts: restores/fleet-check-refuses-empty-store

- **Found by:** a model tester, on real processes. It was a regression of [an unreleased fix](fleet-check-accepts-added-store.md).
- **Symptom:** After one run that could not confirm the fleet, every run exited with 8, because an unused store "has records".
- **Cause:** The first run had made that store log the restored stores' timelines.
- **Fix:** An empty store without a cut logs no timeline of a cut.
- **Option that lost:** Writing to it once the fleet is confirmed brings the refusal back at a repeated restore.
- **Cost:** Like a store that is added after the restore, it learns those timelines at its first check with records. Until then, `xalog transaction` takes no missing branch on a restored store as evidence for one of its votes.
- **Test:** `an_unused_store_needs_no_waiver_after_earlier_checks_and_restores` in `end_to_end/fleet/timelines.rs`.
