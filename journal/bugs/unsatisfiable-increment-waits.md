# An increment whose bounds lie between two outcomes waits instead of failing

Status: open
Scripts: core1/unsatisfiable-increment-waits

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A counter is 0 and a branch in doubt adds 10. Adding 1 within [3, 7] gets `LOCK_CONFLICT`, although neither 1 nor 11 satisfies it. No data is wrong, and the answer is right once the holders are decided.
- **Cause:** Every value between the lowest and the highest outcome counts as possible. That is exact with one bound.
- **Fix:** None. With two bounds the exact test is subset sum over up to 100,000 holders. Enumerating the sums of a few holders would only move the limit, and would add a multiset to every increment; not built.
- **Test:** `bounds_between_two_outcomes_fail_the_increment` in `xalog-engine/tests/engine/lock_waits.rs`, expected to fail.
