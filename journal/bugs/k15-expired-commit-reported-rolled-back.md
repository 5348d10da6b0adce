# An expired commit is reported as rolled back

Status: fixed
Scripts: known/known-k15-expired-commit-reported-rolled-back (K15)

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** After `--outcome-retention`, a rollback of a committed branch succeeded, and from then on `Commit`, `GetBranch` and `resolve_outcome` reported a rollback.
- **Cause:** The record that keeps an unknown XID from starting counted as its outcome.
- **Fix:** On a store whose outcomes may expire, that record is reported as an unknown XID with `has_unproven_rollback`. The rollback's response has `retained_age_ms`, and a client reports a rollback of its one-phase commit only if the commit is younger. An age needs no agreement between clocks, unlike the horizon's time. The simulation maps the flag back to a rollback, so it checks that record as strictly as before.
- **Test:** `an_expired_commit_is_not_reported_as_rolled_back` in `end_to_end/store_identity.rs`, and `test_expired_commit_is_unknown` in the Python client, and `ConnectionFaultTest.expiredCommitIsNotReportedAsRolledBack` in Java, whose JVM remembers when each unresolved commit started.
