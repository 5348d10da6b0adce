# `verify` reports pruned objects as damage if a store has a gap before an outage ends

Status: fixed
Scripts: outages/verify-reports-pruned-outage

- **Found by:** a model tester, on real processes. It is a regression of [the outage's pruning](outage-fills-archive-permanently.md), whose bug was worse.
- **Symptom:** `verify --archive` exits with 8 and "base.snapshot is missing" instead of 10. No restorable time is lost.
- **Cause:** `remove_superseded_damage` uses the bases of the outage's last round, in which a store with a gap has none. Pruning had used an earlier round.
- **Fix:** It also uses each round of the outage after which a store has lost its base. That covers a retired store, which had the same bug. Pruning is unchanged.
- **Test:** `verification_accepts_a_pruned_outage_that_ends_with_a_gap_or_a_retirement`, which also requires that a missing base outside the pruned range is reported.
