# A nearly full mirror keeps a dead coordinator's branches locked on healthy nodes

Status: fixed
Scripts: clients4/nearly-full-mirror-blocks-resolution

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** With 6 MiB free on a store's only mirror, a resolver's fence got `STORAGE_FULL`, and `xalog resolve` exited with 6.
- **Cause:** A regression: fences and conditional rollbacks were admitted like deletes, which the mirrors' space now limits.
- **Fix:** They may use the first spare segment, which deletes may not. At first only the node's own volume limited them, and [they filled the mirror](conditional-rollbacks-fill-the-mirror.md).
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`, `deletes_are_refused_before_their_outcomes_fill_the_only_follower`.
