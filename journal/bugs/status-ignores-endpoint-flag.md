# `XALOG_ENDPOINTS` overrides `xalog status --endpoint`

Status: fixed
Scripts: tools/status-ignores-endpoint-flag

- **Found by:** a model tester, on real processes.
- **Symptom:** With the variable set, the command exits with 0 although the named node is down.
- **Cause:** It used the list whenever that was not empty, whatever its source.
- **Fix:** `--endpoint` on the command line overrides the variable. The manual names the three commands that read it.
- **Test:** `end_to_end/command_line.rs`, `status_prefers_an_endpoint_flag_to_the_variable_of_a_fleet`.
