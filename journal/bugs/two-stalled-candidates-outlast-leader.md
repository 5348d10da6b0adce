# The idle leader's restart stops a group of five if its first two candidates have stalled disks

Status: fixed
Scripts: witnesses/two-stalled-candidates-outlast-leader

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** The leader exited 5 s after SIGTERM, during the second campaign. Its next process was not admitted, so the three healthy members elected nobody until the disks returned.
- **Cause:** The shutdown [waited for one stalled candidate](shutdown-beside-unnoticed-stall-stops-store.md) only.
- **Fix:** It repeats that wait while a candidate answers, once for each voter that the group can spare.
- **Cost:** Such a shutdown takes about 7 s with five voters, and commits pause for that long.
- **Test:** `idle_leader_of_five_restarts_after_a_shutdown_although_the_disks_of_two_candidates_stall` in `crates/xalog-simulation/src/group/directed_tests/availability.rs`, which failed without the fix. A first version stalled two voters before the shutdown, and passed without it: the simulated stall also blocks reads, and such a voter does not campaign.
