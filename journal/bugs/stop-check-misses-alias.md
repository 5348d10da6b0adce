# `status --safe-to-stop --hosts` passes for a machine that has another name

Status: fixed

- **Found by:** a model tester, on real processes.
- **Symptom:** One store listed the machine as `localhost`, and a single node as `127.0.0.1`. `--hosts localhost` exited with 0, although that node would stop too. With both names, one member was refused as two.
- **Cause:** It compared the names as text.
- **Fix:** It also compares the IP addresses that they resolve to. A name that does not resolve on the command's machine still matches only itself.
- **Test:** `replication/fleet_file.rs`, `stop_check_finds_a_machine_under_each_of_its_names`.
