# Stores that group the same certificates with different entries block a restore

Status: open
Rank: 4
Scripts: subjects/different-entries-separate-one-application

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** One store lists an application's certificates by their `OU`, and another by their common names. If a manager uses one certificate for each store, `xalog transaction` and restores leave its half-committed booking to an operator. A fleet backup now [decides it](backup-across-applications-needs-decisions.md) if the manager finishes meanwhile.
- **Cause:** An owner [logs checksums of its application's entries](../application-identity.md), and the tools have no rules with which to match certificates.
- **Tried:** Comparing names, which [splits bookings](equal-names-without-a-common-subject.md) and is worse than this refusal.
- **Left to try:** Comparing the checksums with those of each subset of the other owner's attributes. A wide entry would also match the subjects of earlier applications, and `GetTransaction` has a subject only as text.
- **Workaround:** Give an application the same entries on every store.
- **Test:** `different_entries_for_the_same_certificates_are_one_application` in `crates/xalog-access/src/owner.rs` is expected to fail.
