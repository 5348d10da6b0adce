# An abandoned restore that has never stopped serves new clients

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed the restarted case.
- **Symptom:** Two restores of one store serve at different addresses. A client of the later one reaches the earlier one, which has run since its first start. That refuses only this client.
- **Cause:** Its state and the request are the same as when the current restore meets a client of the abandoned one, which is the normal course of a repeated restore.
- **Tried:** [The rule for a restarted node](abandoned-restore-serves.md) cannot cover it without stopping every repeated restore. The restore would have to name the timelines that it replaces, which a plan could know and a backup cannot.
- **Test:** `an_abandoned_restore_that_has_never_stopped_stops_serving_once_it_has_seen_the_current_one` in `end_to_end/fleet/timelines.rs`, expected to fail.
