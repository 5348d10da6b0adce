# Under TLS, step 2 of "Undoing bad writes" never ends

Status: fixed
Scripts: operators/undo-copy-fails-under-tls

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** The side copy served with the operator's certificate, which names no host, so every scan failed.
- **Cause:** Servers and commands share the `XALOG_TLS_*` variables.
- **Fix:** The step runs in a subshell without them. A node's certificate lost, because the operator's machine may have none. The script has its own copy of the earlier commands, so it does not show this fix.
- **Cost:** Any user of that machine can reach the copy meanwhile, and the runbook says so.
- **Test:** `bad_writes_are_undone_from_a_side_copy_while_production_keeps_later_writes` in `replication/archive/runbook.rs` runs the step with those variables.
