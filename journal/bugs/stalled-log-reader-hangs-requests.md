# A log collector that stopped reading hung every request

Status: fixed
Scripts: protocol/stalled-log-reader-hangs-requests

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** once the pipe of standard error was full, each request thread blocked at its next log line.
- **Cause:** lines were written on the calling thread.
- **Fix:** one thread writes them. The caller waits up to 200 ms for its line, and not at all during a stall. Beyond 1 MiB, lines are dropped and counted, operator calls' lines too. The final error and a panic take the same path, so the process still exits. `tracing-appender` lost: it never waits, so a kill or an abort would lose the last lines of every node.
- **Test:** `crates/xalog/tests/scenarios/overload/monitoring.rs`, `a_node_serves_while_its_log_is_not_read_and_reports_the_dropped_lines`.
