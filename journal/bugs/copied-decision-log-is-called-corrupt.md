# A copy of a running coordinator's decision log is refused as corrupt, without a remedy

Status: fixed
Scripts: none

- **Found by:** a model, as a lead. A second model showed it with `xalog resolve`, on a copy with a later `synced` file. Release 0.3.0 does not read that file.
- **Symptom:** `synced batch is damaged or missing`, for a `tar` copy that had read [`synced`](../synced-position.md) after its segment.
- **Cause:** Such a copy is no state that the directory ever had. It has the same bytes as a log whose last batches were zeroed, so no check can accept one and refuse the other.
- **Fix:** The refusal stays, and names the remedy for a copy: delete `decisions/synced`. Recovery is safe for any old copy, because it asks the participants. The manual has the order in which a copy needs no remedy.
- **Option that lost:** Ignoring `synced` in decision logs, which would hide the damage that it exists to detect.
- **Test:** `resolve_names_the_remedy_for_a_copy_whose_synced_position_is_newer_than_its_segments` in `coordinator/operator.rs`.
