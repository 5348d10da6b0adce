# A few failed exports refuse every application's snapshots for an hour, and no command releases them

Status: fixed
Scripts: tools/failed-exports-block-snapshots

- **Found by:** a model tester, on real processes.
- **Symptom:** After 16 exports had failed on a full volume, every new snapshot got `OVERLOADED`.
- **Cause:** A failed export keeps its snapshot for an hour, so that it can resume, and the store never evicted one.
- **Fix:** An export sets `is_evictable`. At its limit, a store ends such snapshots that have not been read for 15 s, longest idle first.
- **Options that lost:** Evicting any idle snapshot would let one application's leak end another's paused report. A release after a local error would lose the resumption, and miss a killed export.
- **Cost:** One protocol field. On a store at its limit, an interrupted export may have to start again. The command of 0.3.0 does not set the field.
- **Test:** `only_an_idle_evictable_or_unread_snapshot_yields_to_a_new_one_at_the_limit` in `crates/xalog-engine/tests/engine/snapshots.rs`.
