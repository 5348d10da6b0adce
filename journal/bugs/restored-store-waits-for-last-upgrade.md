# An upgraded store that needs the fleet check waits for the last store's upgrade, and no error says so

Status: fixed
Scripts: upgrade/restored-store-waits-for-last-upgrade

- **Found by:** a model tester, on real processes.
- **Symptom:** Format 3 had restored a fleet, and nobody had run its optional check. The first upgraded store refused writes. The new check asked for a store that was listed, and later only reported a node that did not serve.
- **Cause:** A node of format 3 cannot log timelines, so it cannot take part in the check. The error did not connect that with the refusal.
- **Fix:** The error names the missing step, as the upgrade promises for a wrong order. That store's writes still wait for it. The manual has the step that avoids the wait, which is the earlier release's check. Confirming a store without its partners lost, because that lets a split fleet vote.
- **Test:** `a_check_confirms_no_store_while_a_listed_one_does_not_answer` in `end_to_end/fleet/timelines.rs`.
