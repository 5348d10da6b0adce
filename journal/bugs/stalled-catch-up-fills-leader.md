# A follower whose disk stalled during its catch-up filled the leader's volume

Status: fixed
Scripts: groups/stalled-catch-up-fills-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** the session never ended, and its pin kept every cleaned segment until writes got `STORAGE_FULL`.
- **Cause:** nothing watched a mirror before its stream of batches began.
- **Fix:** during a catch-up the node sends `WaitForWrites` every 0.5 s, which the mirror answers once its running requests have ended. The session ends if that takes 6 s. A timeout for each chunk would also have ended every catch-up over a slow link. The pin still lasts for those 6.5 s, which can fill a small volume once: with a check every 2 s, the script had 2 refusals on 300 MiB.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_catch_up_ends_when_the_disk_of_the_follower_stalls`, whose network stands in for the stalled disk.
