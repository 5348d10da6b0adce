# A side copy commits a one-sync booking that production rolls back after the archive's end

Status: fixed
Scripts: none

- **Found by:** a model, as what remains of [the archived rollback](undo-imports-rolled-back-booking.md).
- **Symptom:** A transaction has all of its votes at the plan's time, and the archive has no decision of it yet, or a gap precedes that. The copy commits it. If production rolls it back, "Undoing bad writes" can import its rows.
- **Since [outages are pruned](outage-fills-archive-permanently.md):** An outage that outlasts the retention also removes a rollback that came over 60 s after the last point. A model tester saw the plan of `latest` change to a commit that way, for a rollback 68 s later.
- **Cause:** The plan must commit it, because it also serves to replace the fleet: in one run its owner then reports the commit, in another it withdraws a vote, and the archives are equal. A second reader, a model, saw that this binds only a replacement, which discards the later rollback anyway.
- **Fix:** `restore --plan --rehearsal` exits with 4 and names each such transaction, until a new plan finds its decision, or the operator passes `--commit` or `--rollback`.
- **Option that lost:** A warning, after which the runbook excluded the rows.
- **Cost:** Under one-sync load, the plan of `latest` usually has such a transaction, so a regular rehearsal needs an earlier time, such as "1 minute ago", or the flag that [fleet backups](backup-rehearsal-commits-undecided-booking.md) needed.
- **Changed test:** It restored a replacement, and now restores a copy.
- **Test:** `a_copy_lacks_a_one_sync_transaction_that_is_rolled_back_after_its_plan` in `replication/archive/restore.rs`.
