# An increment whose bounds lie between two outcomes waits instead of failing

Status: no broken promise
Scripts: core1/unsatisfiable-increment-waits

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A counter is 0 and a branch in doubt adds 10. Adding 1 within [3, 7] gets `LOCK_CONFLICT`, although neither 1 nor 11 satisfies it. No data is wrong, and the answer is right once the holders are decided.
- **Cause:** Every value between the lowest and the highest outcome counted as possible. That is exact with one bound.
- **Fix:** If both bounds exclude the extreme outcomes, the node enumerates the others, for at most 1,024 steps. That is exact for up to 10 other holders. With more, the increment may still wait: the exact test is the subset sum problem over up to 100,000 holders, so no fix is left to try. Cost: one more multiset for each counter, which is now charged 1,024 bytes instead of 768. `one-counter.toml` ran at 38,800, 41,900 and 53,800 bookings/s against 49,100, 38,200 and 38,400, in alternating runs of 10 s with 1,024 in flight.
- **Why no general fix is left to try:** Holders with deltas d1 to dn, and an increment of 0 within [t, t], ask whether a subset of the deltas sums to t. With 64-bit deltas, the known exact methods need time exponential in n or proportional to t, under the counter's mutex. A larger limit or merged intervals would decide more cases, but not all. Failing the condition when the search ends early would be wrong whenever an outcome does satisfy it, whereas `LOCK_CONFLICT` only asks for a retry.
- **Test:** `bounds_between_two_outcomes_fail_the_increment` in `xalog-engine/tests/engine/lock_waits.rs`, and the enumeration in `locks/escrow.rs`, which now requires the exact answer. `bounds_between_a_million_outcomes_get_a_retryable_refusal` has the rest, which promise 3 permits.
- **Changed test:** the simulation's reference model had the same approximation, and reported the right answer as a violation. It now enumerates the outcomes, so it also rejects the old behaviour.
