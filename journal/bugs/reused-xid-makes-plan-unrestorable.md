# A store cannot be restored while its base has a branch in doubt under the XID of an expired outcome

Status: fixed
Scripts: evidence/reused-xid-makes-plan-unrestorable

- **Found by:** a model tester, on real processes.
- **Symptom:** no plan from the archive restored such a store.
- **Cause:** an expired outcome stood for the later vote under the same XID.
- **Fix:** none of its own. The script passes since the [rules for two-phase evidence](../two-phase-evidence.md), under which an expired outcome replaces no vote.
- **Test:** the engine's `two_phase_cases.rs` covers that rule. No test repeats this restore.
