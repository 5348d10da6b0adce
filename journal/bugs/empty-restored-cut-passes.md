# `status --restored-cut ""` passes for a fleet that was never restored

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the flag](fleet-check-passes-before-restored-member-starts.md), on real processes.
- **Symptom:** With `CUT` unset, the runbook's check exited with 0 if any store had ever accepted a loss.
- **Cause:** The timeline of `accept-data-loss` has an empty cut name, and never records a vote.
- **Fix:** The flag needs the form `TIME/CHECKSUM`, or the command exits with 2.
- **Test:** `status_refuses_a_malformed_cut_instead_of_matching_an_accepted_loss` in `end_to_end/fleet/timelines.rs`.
