# A start that waited for a full or stalled mirror did not name it

Status: fixed
Scripts: mirrors/start-hides-failing-mirror

- **Found by:** a model tester, on real processes.
- **Symptom:** `xalog mirrors` printed `no mirrors`, and `drop-mirror` was refused.
- **Cause:** only a failed status request made a mirror `awaited`, and no call of a startup had a timeout.
- **Fix:** a failed promise does so too, and each call ends after 6 s, [or longer if it repeats](slow-mirror-blocks-start.md). A promise that arrives later is harmless since [K5](k5-delayed-fence.md).
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_start_names_the_mirror_that_gives_no_promise`.
