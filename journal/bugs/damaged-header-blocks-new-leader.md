# One damaged header on a follower stopped the whole group once that follower was elected

Status: fixed
Scripts: core1/damaged-header-blocks-new-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** The new leader stayed in `recovering`, and no member served until it was killed.
- **Cause:** A circular wait. Matching a follower needed the damaged batch, and a repair asked only the followers that
  were matched.
- **Fix:** A repair also asks the others. It accepts their batch only if the leader's incarnations show that it belongs
  to this history, and for a marker at the end of an incarnation, only if the next header agrees. That also helps when a
  mirror has just reconnected. Cost: a read of a damaged value may wait 6 s for a mirror that is silent. A leader
  whose damaged batch no follower has still waits until it is restarted.
- **Test:** `xalog/tests/scenarios/damaged_member.rs`.
