# Reassigning a coordinator's former subject gives its series to another application

Status: fixed
Scripts: access/series-follows-its-former-subject

- **Found by:** a model tester, on real processes.
- **Symptom:** A coordinator's log moved from `host-1` to `host-2`. When the rules later gave `host-1` to inventory, `host-2` could neither start branches nor commit its own vote.
- **Cause:** A claim kept its first subject, and decided for all votes of the series.
- **Fix:** Every vote logs its own owner, and each branch of another subject of the application replaces the claim. On a store that `host-2` has not used yet, the [application's name](../branch-owners.md) in the claim still admits it.
- **Cost:** One log record for each change of a series' subject.
- **Test:** `series_stays_with_its_application_when_a_former_subject_moves_to_another` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
