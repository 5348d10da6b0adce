# After `replace-member` of an idle store, a restarted archiver takes it for a clone

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the refusal of clones](written-clone-is-archived.md), on real processes. That change caused it.
- **Symptom:** The running archiver followed the new leader. Restarted with only the new address before that leader had logged a record, it warned of a clone, and made no time restorable without `--accept-history-change`.
- **Cause:** A round had the configured endpoint and the last record's incarnation, and both belonged to the replaced node.
- **Fix:** A round's endpoint includes the address of the leader that the archiver has read. Plans and `restore` show it too.
- **Option that lost:** The leader's incarnation would change the format of rounds, and would not survive that leader's restart.
- **Test:** `a_restarted_archiver_follows_an_idle_store_to_the_member_that_has_replaced_its_node` in `replication/archive/ownership.rs`.
