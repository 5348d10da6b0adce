# Stores restored from different cuts served together, and nothing reported the split

Status: fixed
Scripts: known/fleet-restore-mixes-cuts (K20)

- **Found by:** a model tester.
- **Symptom:** one machine restored from an older copy of the fleet backup, or with other `--commit` flags. Every command exited with 0.
- **Cause:** each machine restores alone, and a store recorded only its own position.
- **Fix:** a restored store records the cut's time, a checksum of all tips and decisions, and the cut's stores, and `GetStatus` reports them. `status --endpoints`, now a step of the procedure, and `resolve --accept-data-loss` fail with 8 if a store of the cut differs or was not restored; the latter now needs every node. `accept-data-loss` takes a store out of the check. A random cut ID lost, because a `fleet.json` of 0.2.0 has none. Nodes do not know each other, so a JTA manager that is started without that step still uses the mixed stores.
- **Test:** `end_to_end/fleet/cut.rs`, `status_and_resolve_fail_unless_all_stores_are_restored_from_one_cut_with_the_same_decisions`.
