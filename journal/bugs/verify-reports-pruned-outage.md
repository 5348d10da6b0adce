# `verify` reports pruned objects as damage if a store has a gap before an outage ends

Status: open
Rank: 4
Scripts: outages/verify-reports-pruned-outage

- **Found by:** a model tester, on real processes. It is a regression of [the outage's pruning](outage-fills-archive-permanently.md), whose bug was worse.
- **Symptom:** `verify --archive` exits with 8 and "base.snapshot is missing" instead of 10. No restorable time is lost.
- **Cause:** `remove_superseded_damage` uses the bases of the outage's last round, in which a store with a gap has none. Pruning had used an earlier round.
- **Left to try:** End both ranges at that store's `chain_round_number`. No fix has been tried.
- **Test:** [`reproductions/outages/verify-reports-pruned-outage`](../../reproductions/outages/verify-reports-pruned-outage/run), which is expected to fail.
