# `admit-member` exits with 0 just after a start, but the admission ends and no leader is elected

Status: fixed
Scripts: none

- **Found by:** one failure of `a_wrongly_forced_admission_does_not_overwrite_the_acknowledged_records` on an overloaded machine. No release had it.
- **Symptom:** The member went back to waiting for the others. Nothing was lost.
- **Cause:** Claims are only in memory. The new process claimed itself before it had heard another member, whose claim for the previous process then outranked that.
- **Fix:** The command first waits up to 3 s for each other member's answer, unless its process has ended. A member that answers even later could still end the admission before an election, which has [its own fix](late-claim-ends-forced-admission.md).
- **Option that lost:** A higher rank for a forced claim, which changes the modelled protocol.
- **Test:** `a_forced_admission_lasts_although_it_precedes_the_first_answer_of_a_member`, which failed without the fix.
