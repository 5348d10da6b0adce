# A member that first answers after `admit-member` can end that admission before any election

Status: fixed
Scripts: none

- **Found by:** a model, by reading, while it fixed [the case of a member that answers within 3 s](early-forced-admission-ends.md).
- **Symptom:** The command has exited with 0, but the group elects no leader until it is repeated.
- **Cause:** That member's claim for the previous process outranks the forced one.
- **Fix:** The command is refused while a member is silent and too few voters have answered this process: two of three, or three of five, including itself. No election could use the admission then. Once that many have answered, a late voter completes an election that needs no admission.
- **Option that lost, by argument:** A higher rank for a forced claim would also outrank the claim for a copy that is admitted later, and keep two processes admitted.
- **Cost:** Beside a silent machine, both survivors must run before the first is admitted, as the runbook prescribes.
- **Test:** `a_forced_admission_is_refused_while_a_late_claim_could_end_it` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
