# One certificate's refusals keep other subjects out of the node's log

Status: fixed
Scripts: access/denials-suppress-the-audit-log

- **Found by:** a model tester, on real processes.
- **Symptom:** After 100 calls of unknown methods, the log had neither another subject's first denial nor an operator's first read of the store's log, and did not say that it had dropped lines.
- **Cause:** Denials, rejected connections and sampled operator calls shared one table of 100 entries, whose key included the path that the caller chooses.
- **Fix:** Each subject has 100 lines in 10 s for its denials, and another 100 for its sampled operator calls. Each of up to 100 rejected hosts has 10, and further hosts share 100. The node logs once in each interval which source has reached its limit.
- **Options that lost:** One key for all unknown paths leaves the same effect to the hundred hosts of a revoked application.
- **Cost:** The bound on the rate of lines now grows with the number of subjects, which the authority controls.
- **Test:** `refusals_of_one_subject_keep_no_line_of_another_out_of_the_log` in `crates/xalog/tests/end_to_end/tls/roles.rs`, and the unit test of `warnings.rs`.
