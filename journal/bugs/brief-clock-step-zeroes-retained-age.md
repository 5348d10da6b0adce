# A wall clock that is briefly ahead sets `retained_age_ms` to 0 for long

Status: fixed
Scripts: evidence/brief-clock-step-zeroes-retained-age

- **Found by:** a model tester, on real processes.
- **Symptom:** after a step of a day for 3 s, a commit that was a second old stayed unknown.
- **Cause:** the horizon was saved from the wall clock, and never decreases.
- **Fix:** [it follows the uptime](raised-retention-overstates-retained-age.md).
- **Test:** `a_brief_forward_step_does_not_shorten_the_retained_age` in `crates/xalog-engine/tests/engine/retention.rs`.
