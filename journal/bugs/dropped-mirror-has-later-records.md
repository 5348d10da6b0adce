# A store served without rows that a dropped mirror still had

Status: fixed
Scripts: none

- **Found by:** a model, as a case that the argument for [K10](k10-two-copies-lose-a-record.md) does not cover.
- **Symptom:** One of two mirrors is dropped, the other is rolled back to before the drop, and the node's disk is lost. After `xalog promote`, or on an empty directory, the store served without acknowledged rows that the dropped mirror had. 0.2.0 does so on real processes, in both ways.
- **Cause:** The start asked the dropped mirror, because the old membership listed it. It took the later membership from the reply, and ignored the later log.
- **Fix:** A mirror leaves the membership only after another has all that it confirmed, so a later log there proves a rollback. The start waits, and `xalog mirrors` shows that mirror as `awaited`. Adopting its log automatically lost: it ends at the drop, so the store would omit any later commits in silence. The operator can start the latest node's directory, keep the records up to the drop with `accept-data-loss` on that mirror, or give them up with `drop-mirror --accept-split-brain-risk`. The wait and the last two options were run on real processes. A start without a rollback costs nothing.
- **Test:** `a_start_on_a_rolled_back_mirror_waits_if_a_dropped_mirror_has_later_records` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, and `WITHOUT_REMOVED_MIRROR_CHECK` in `membership.pml`. Within two commands, Spin also finds no such wait without a rollback, unless another node may have gone on.
