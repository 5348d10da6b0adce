# An abandoned restore that has never stopped serves new clients

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed the restarted case.
- **Symptom:** Two restores of one store serve at different addresses. A client of the later one reaches the earlier one, which has run since its first start. That refuses only this client.
- **Cause:** Its state and the request are the same as when the current restore meets a client of the abandoned one, which is the normal course of a repeated restore.
- **Fix:** [A timeline's ID has its time](../dated-timelines.md), and a store marks itself stale for a sibling that is dated after [its own restore](late-started-abandoned-restore-serves.md). [A wrong clock](wrong-clock-hides-later-restore.md) can hide that order.
- **Test:** `an_abandoned_restore_that_has_never_stopped_stops_serving_once_it_has_seen_the_current_one` in `end_to_end/fleet/timelines.rs`.
