# `register-stores` replaces the voters by one alias or learner

Status: fixed

- **Found by:** a model tester, on real processes.
- **Symptom:** Given a learner's address, or `localhost:PORT` for a voter, it exited with 0 and left only that address in the file. No client could then start while that member was down.
- **Cause:** Addresses that the group does not advertise were taken for a complete list of aliases.
- **Fix:** Fewer such addresses than voters are refused.
- **Test:** `replication/fleet_file.rs`, `membership_commands_keep_the_file_current`.
