# A follower's SIGTERM during a short stall of the other follower's disk stops the store until that follower returns

Status: fixed
Scripts: abilities/follower-stop-demotes-stalled-voter

**Found by:** a model tester, on real processes.

**Severity:** outage; nothing is lost. **Regression** of 0939009e; 0.3.0 serves.

**Trigger:** under load, C's disk stalls for 3 s. Follower B gets SIGTERM meanwhile, and stays down, as in a drain or a reboot. C's disk recovers.

**Expected:** A and C commit as soon as the stall ends, as after a SIGKILL of B (`--control`).
**Got:** A demotes C at once, and B exits within 0.2 s. The voters are A and B, so nothing commits until B returns, although A and C are healthy. If B never returns, only `--accept-split-brain-risk` helps.

**Runs:** 3 of 3; control 0 of 2; 0.3.0 0 of 2; 1dd243de 0 of 3.

**Cause:** `should_demote` and `lacks_restart_witnesses` discount a stalled voter at any member's shutdown. It fails as a witness only if it must store a new epoch, which is when the leader stops. B's restart needs no demotion: that is the control of `handover-beside-stalled-voter-stops-store`, which passed before this commit.

- `should_demote`: `return self.is_stop_requested && self.lacks_restart_witnesses()`.
- `should_delay_shutdown`: `self.is_leader() && self.has_stalled_log(member)`. Otherwise a follower would wait 5 s in vain.
- `has_restart_witnesses`: ignore `has_stalled_log` unless this member leads and stops. Otherwise a follower's stop in a group of five still demotes a silent voter needlessly.

The leader's SIGTERM has the same effect (1 of 1; 0.3.0 serves after 0.2 s). That has [its own fix](leader-stop-during-stall-stops-store.md).

**Fix:** a stalled log counts against a voter only while the leader stops, which needs a new epoch.

**Test:** `a_shutdown_does_not_demote_a_voter_with_a_stalled_disk`, which failed without the fix. The tester's script passes.
