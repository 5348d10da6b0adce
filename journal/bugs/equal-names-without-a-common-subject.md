# Equal names or write lists join two applications where no rule has both subjects

Status: open
Rank: 2
Scripts: none

- **Found by:** the model that fixed [the case with such rules](equal-names-on-two-stores-split-booking.md), by reading.
- **Symptom:** Two stores use one name, or one `write` list, for different applications. One application votes under the other's XID. That vote counts for `xalog transaction` and restores, and for a resolver if the second store's rules lack the first subject. The booking can then commit on one store.
- **Cause:** Labels are local to a store's rules, but they are all that joins two subjects after a revocation, or without the rules.
- **Considered:** Requiring an equal name and an equal `write` list. Honest stores have their own prefixes, so that stops recovery after every revocation.
- **Left to try:** An ID for each application in the rules, equal on all stores.
- **Test:** `remote_name_does_not_count_for_a_subject_that_the_local_rules_lack` in `crates/xalog-access/src/owner.rs` is expected to fail.
