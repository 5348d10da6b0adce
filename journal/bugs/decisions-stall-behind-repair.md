# Repeated decisions that waited for an index repair blocked their whole stream

Status: fixed
Scripts: storage8/decisions-stall-behind-repair

- **Found by:** a model tester, on real processes, in [the fix that lets them wait](k39-repeated-decision-is-refused-during-repair.md). No release had it.
- **Symptom:** After 2,000 repeated commits, `Recover` and the commit of a prepared branch on the same stream waited for the repair too, for up to 30 s.
- **Cause:** The server stops reading a stream on which about 1,000 such requests wait, and the limit on waiters applied only after 30 s.
- **Fix:** The limit, now 512, applies after 0.6 s, so a stream stops for less than a second, and a quick repair still refuses nothing. A larger budget for these waiters lost: the server assigns it before the lookup, which is what finds the damage.
- **Test:** `crates/xalog-engine/tests/engine/decisions_during_repair.rs`, `a_long_repair_keeps_too_few_decisions_waiting_to_block_their_stream`.
