# One client of a rejected restore stops the chosen one, if the rejected one was restored later

Status: open
Rank: 3
Scripts: dates/rejected-restore-stops-current-group

- **Found by:** a model tester, on real processes. Release 0.3.0 refused only that client. It is a regression of [the dated timelines](../dated-timelines.md), and for a single node's first run, of [this fix](late-started-abandoned-restore-serves.md).
- **Symptom:** Two candidates are restored without `--rehearsal`. The second is tried and stopped, and the first then serves. A client of the second marks it stale. So does a client of an earlier restore that a wrong clock dates later. `accept-data-loss` ends that and loses nothing, but refills a group's followers.
- **Proof:** A is restored, B is restored and serves a client, A starts, and that client reaches A. In one run the operator has rejected B. In another B has replaced A, whose machine has returned by itself. A's disk, its clock and the request are equal. It must serve in the first run, and stop in the second.
- **Tried:** A single node compared the sibling with its start, and so [gave wrong answers in the second run](late-started-abandoned-restore-serves.md), which is worse. Only the operator can tell the runs apart: restoring the chosen candidate again dates it last. So does `accept-data-loss`, which [keeps the fleet check](accepted-loss-skips-fleet-check.md).
- **Second reader:** A model has checked the proof, and found no gap. Stopping is the refusal, and loses nothing.
- **Test:** `a_chosen_restore_serves_although_a_rejected_one_was_restored_later` in `end_to_end/fleet/timelines.rs`, expected to fail. Commit 4f113357 has the script `reproductions/dates/rejected-restore-stops-current-group`, which shows it for a group.
