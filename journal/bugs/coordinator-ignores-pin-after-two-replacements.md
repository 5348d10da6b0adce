# After two replacements, a restarted coordinator cannot reach a healthy group

Status: fixed
Scripts: clients2/coordinator-ignores-pin-after-two-replacements

- **Found by:** a model tester, on real processes. It is a regression of the fix of [foreign-leader-hint](foreign-leader-hint.md).
- **Symptom:** Two of a group's three members are replaced, and the application keeps its endpoint. After the coordinator's next restart, every transaction on that store failed and its branches stayed in doubt. `xalog resolve` exited with 6.
- **Cause:** The coordinator identified an endpoint's store with a client without a store ID, although its log had the ID. Such a client requires that most of the configured addresses are members. Java's search ignored the ID in the manager's log in the same way.
- **Fix:** Both search for the remembered store first, and the cut check of `xalog resolve --accept-data-loss` uses it too. If that is refused, or with `repin_endpoints`, they search without an ID, to name or pin the store that serves instead. Cost: with `repin_endpoints`, a moved store may be found one search timeout later.
- **Limit:** A client without a store ID, `xalog resolve --watch` and the fleet commands need the updated endpoint, which 0.2.0 did not. The same holds after `xalog accept-data-loss` on a group's last member, and for two addresses that the members do not advertise while one is down. The error names the remedy. Accepting a minority lost: one answer beside two refused connections is also what another store at a reused address looks like during an outage.
- **Test:** `pinned_store_is_found_at_a_minority_of_its_endpoints_addresses` in `xalog-coordinator/tests/in_process/pins.rs`, `resolve_accepts_the_data_loss_of_the_last_member_of_a_group` in `xalog/tests/coordinator/operator.rs`, and `rememberedStoreIsFoundAtAMinorityOfTheAddresses` in Java's `LeaderSearchTest`.
