# A member that first answers after `admit-member` can end that admission before any election

Status: open
Rank: 4
Scripts: none

- **Found by:** a model, by reading, while it fixed [the case of a member that answers within 3 s](early-forced-admission-ends.md).
- **Symptom:** The command has exited with 0, but the group elects no leader until it is repeated.
- **Cause:** That member's claim for the previous process outranks the forced one.
- **Left to try:** A higher rank for a forced claim, in the model first.
- **Test:** None.
