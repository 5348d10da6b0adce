# After its first damaged segment, a mirror's scrub skipped the others

Status: fixed
Scripts: mirrors/scrub-skips-segments-after-damage

- **Found by:** a model tester, on real processes.
- **Symptom:** the mirror counted again with three of four damaged segments unrepaired, for six hours.
- **Cause:** a check that could not run, because the copy awaited its repair, counted as passed.
- **Fix:** the pass goes on in the damaged copy, and the repair replaces every segment that it has found by then. It waits for an empty copy to be filled. My first fix only paused the pass, so after a long absence of the node the mirror counted for a few seconds with its damage.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `one_pass_of_the_scrub_finds_every_damaged_segment`.
