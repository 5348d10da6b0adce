# A side copy commits a one-sync booking that production rolls back after the archive's end

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the archived rollback](undo-imports-rolled-back-booking.md).
- **Symptom:** A transaction has all of its votes at the plan's time, and the archive has no decision of it yet, or a gap precedes that. The copy commits it. If production rolls it back, "Undoing bad writes" can import its rows.
- **Since [outages are pruned](outage-fills-archive-permanently.md):** An outage that outlasts the retention also removes a rollback that came over 60 s after the last point. A model tester saw the plan of `latest` change to a commit that way, for a rollback 68 s later.
- **Tried:** `restore --rehearsal` names each such transaction, and the runbook excludes its rows.
- **Proof:** In one run its owner then reports the commit, and in another it withdraws a vote. The archives are equal. The plan must commit it, because it also serves to replace the fleet after the first run.
- **Test:** `a_copy_lacks_a_one_sync_transaction_that_is_rolled_back_after_its_plan` in `replication/archive/restore.rs`, expected to fail.
