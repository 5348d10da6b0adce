# After two replacements, a restarted coordinator cannot reach a healthy group

Status: fixed
Scripts: clients2/coordinator-ignores-pin-after-two-replacements

- **Found by:** a model tester, on real processes. It is a regression of the fix of [foreign-leader-hint](foreign-leader-hint.md).
- **Symptom:** Two of a group's three members are replaced, and the application keeps its endpoint. After the coordinator's next restart, every transaction on that store failed and its branches stayed in doubt. `xalog resolve` exited with 6.
- **Cause:** The coordinator identified an endpoint's store with a client without a store ID, although its log had the ID. Such a client requires that most of the configured addresses are members. Java's search ignored the ID in the manager's log in the same way.
- **Fix:** Both search for the remembered store first. If that is refused, or with `repin_endpoints`, they search without an ID, to name or pin the store that serves instead. Cost: with `repin_endpoints`, a moved store may be found one search timeout later.
- **Limit:** `xalog resolve --watch`, the cut check of `xalog resolve --accept-data-loss`, and the commands with `--endpoints` use no store IDs, and need the updated endpoint. Accepting a minority lost: one answer beside two refused connections is also what another store at a reused address looks like during an outage.
- **Test:** `pinned_store_is_found_at_a_minority_of_its_endpoints_addresses` in `xalog-coordinator/tests/in_process/pins.rs`, and `rememberedStoreIsFoundAtAMinorityOfTheAddresses` in Java's `LeaderSearchTest`.
