# The runbook's first option for a stale group never serves

Status: open
Scripts: operator14/stale-group-runbook-never-serves

- **Found by:** a model tester, on real processes.
- **Symptom:** One member's current disk and two emptied members elect no leader. `admit-member` exits with 0 and does not help. Nothing is lost. 0.2.0 behaves alike.
- **Cause, by reading:** The empty members have new replica IDs, so the remaining one has no voter.
- **Fix:** None was tried. The procedure for two lost members in `docs/replication.md` should apply.
- **Test:** None in the suites, for lack of time.
