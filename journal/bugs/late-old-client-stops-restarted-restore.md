# A client of an abandoned restore that first connects after a restart stops the current one

Status: open
Rank: 3
Scripts: none

- **Found by:** a model, while it fixed [the repeated mark](old-client-stops-restarted-restore.md). Release 0.3.0 refused only that client.
- **Symptom:** One backup is restored twice. The current single node restarts before any client of the first restore has connected to it. Such a client then marks it stale, once. `accept-data-loss` ends that, and loses nothing.
- **Cause:** The node's state and the request are the same as when [a restarted abandoned restore](abandoned-restore-serves.md) meets a client of the current one.
- **Tried:** Without the mark, that restore gives wrong answers and loses writes, which is worse. A write since the restore does not tell them apart. [The timelines' dates](../dated-timelines.md) do while the clocks are right, but a later restore on a slow clock has the same date as an earlier one, so trusting them would let an abandoned node serve.
- **Proof, even with right clocks:** A is restored and serves a client, B is restored, serves and restarts, and A's client reaches B. In one run B has replaced A. In another the operator has only tried B, and has kept A, and B's machine has restarted by itself. B's disk, its clock and the request are equal. It must serve in the first run, and stop in the second. A list of restores in the backup would be equal too.
- **Second reader:** A model has checked the proof, and found no gap. Stopping is the refusal, and loses nothing.
- **Test:** `the_current_restore_serves_although_a_client_of_a_sibling_first_connects_after_a_restart` in `end_to_end/fleet/timelines.rs`, expected to fail.
