# Membership commands act on another store that has one address of the endpoint

Status: fixed
Scripts: core/membership-commands-change-another-store

- **Found by:** a model tester, on real processes.
- **Symptom:** a replaced member's address passes to another store. With the old endpoint, `members` lists that store, `add-member` grows it, and `remove-member` reports a removal that it has not made.
- **Cause:** the commands took the first answer of any leader, anew for each poll.
- **Fix:** a list of members has its store's ID. A command accepts it only if most addresses of the endpoint state that store or are its members, as a client does, and then keeps to that store. Lists of 0.3.0 have no ID, and match by a common member.
- **Options that lost:** the client's own search needs a leader that serves, which `members` and a forced removal do not have.
- **Cost:** an endpoint of which half is outdated needs `--store-id` for these commands too.
- **Test:** `commands_ignore_another_store_at_one_address_of_the_endpoint` in `crates/xalog/tests/replication/membership.rs`.
