# Equal names or write lists join two applications where no rule has both subjects

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case with such rules](equal-names-on-two-stores-split-booking.md), by reading.
- **Symptom:** Two stores used one name, or one `write` list, for different applications. One's vote under the other's XID counted for `xalog transaction`, restores and resolvers, so the booking could commit on one store.
- **Cause:** Those labels are local to a store's rules.
- **Fix:** Between stores, an application is [identified by its subjects](../application-identity.md). That file has the cost.
- **Test:** `remote_name_does_not_count_for_a_subject_that_the_local_rules_lack` in `crates/xalog-access/src/owner.rs`, and both tests in `crates/xalog/tests/end_to_end/tls/access_rules/owners/identity.rs`.
