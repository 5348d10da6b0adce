# Stores that group the same certificates with different entries and names block a restore, after more than 16 entries of earlier applications

Status: open, in part
Rank: 4
Scripts: subjects/different-entries-separate-one-application

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** One store lists an application's certificates by their `OU`, and another by their common names, under another name of the application. If a manager uses one certificate for each store, `xalog transaction` and restores leave its half-committed booking to an operator. A fleet backup now [decides it](backup-across-applications-needs-decisions.md) if the manager finishes meanwhile.
- **Cause:** An owner [logs checksums of its application's entries](../application-identity.md), and the tools have no rules with which to match certificates.
- **Tried:** Comparing names, which [splits bookings](equal-names-without-a-common-subject.md) and is worse than this refusal.
- **Done:** Under one name, two owners are one application if each subject matches an entry of the other's. A node reports the checksums of the subsets of an owner's attributes for that. With one file on both stores, that joins no two applications, because the later one's subject matches no entry of the earlier.
- **Why that needs equal names:** Take a store that lists both certificates under `b` by their `OU`. Take another that lists one of them under an earlier application, to which it has moved. Both log the same labels for the other certificate, and only the first may be joined with a store that lists both by name.
- **Fix for different names:** An owner also logs the checksums of the earlier applications' entries. Two owners are joined if each matches an entry of the other's application and none of those, so both stores' rules had both certificates in one application.
- **Cost:** Under access rules, a vote has 9 more bytes, and 8 for each earlier entry.
- **Still open:** An application after more than 16 entries logs none, because a vote's size must not grow with the file, and no part of the list can show that a certificate matches none of it. A subject with seven or more attributes is not joined either, because its reported subsets may be incomplete.
- **Workaround:** Give an application the same name or the same entries on every store.
- **Test:** In `crates/xalog-access/src/owner.rs`, `different_entries_under_different_names_are_one_application`, whose variant `_after_many_earlier_entries` is expected to fail. `different_entries_for_the_same_certificates_are_one_application` checks the rest.
