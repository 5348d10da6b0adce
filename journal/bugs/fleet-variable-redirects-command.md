# `XALOG_FLEET` sends a command to another store than `XALOG_ENDPOINT` names

Status: fixed

- **Found by:** a model tester, on real processes.
- **Symptom:** With a fleet of one store in the shell's `XALOG_FLEET`, `XALOG_ENDPOINT=other xalog get` printed the fleet's row. A write would have gone there too, and `finalize-upgrade` to a fleet of any size. `XALOG_STORE_ID` checked nothing.
- **Cause:** `XALOG_FLEET` overrode the other variables, but neither is known to be the more recent.
- **Fix:** Unless a flag chooses, the command refuses both variables together, and a store ID that the file lacks. `XALOG_ENDPOINTS` is still overridden: its three commands write no row, and an archive or a decision log checks its own stores.
- **Test:** `replication/fleet_file.rs`, `variable_of_another_store_is_not_ignored`.
