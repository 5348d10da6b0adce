# `verify --archive` lists times of 0.3.0 that `plan-restore` refuses

Status: fixed
Scripts: operators/verify-lists-times-that-plan-refuses

- **Found by:** a model tester, on real processes.
- **Symptom:** Under 0.3.0, one store of a restored fleet ran `accept-data-loss`. `verify --archive` listed the later times, but the new `plan-restore` refused them with status 8.
- **Cause:** Only the plan checked the cuts of a round that its archiver had not checked.
- **Fix:** `verify` runs the plan's check once for each set of bases. It does not list the times that fail it as restorable, but names their range, the two stores and `--waive-store`, and exits with 8. The manual names an accepted loss as a reason for that flag.
- **Options that lost:** Accepting every store that has left a cut: a manifest keeps only the current cut, so it does not tell a later accepted loss from one before a restore that omitted the store. The proof is in the other store's rows, of which a base has only those of its own time.
- **Cost:** Such an archive gives status 8 until the rounds of 0.3.0 are pruned, and a plan for those still needs the flag.
- **Test:** `a_plan_checks_the_cuts_of_a_round_that_its_archiver_has_not_checked`, which now runs `verify` too.
