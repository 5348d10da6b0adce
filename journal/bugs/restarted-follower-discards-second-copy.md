# A restarted follower of two voters deletes its copy on a full volume

Status: fixed
Scripts: followup/restarted-follower-discards-second-copy

- **Found by:** a model tester, on real processes.
- **Symptom:** the follower restarts on a full volume, and deletes its complete copy to make room for a file transfer. The leader's disk is then lost, and no row remains.
- **Cause:** `permits_discard` took every follower that did not count for one that the store does not need. A restarted voter does not count until it has the pending batches.
- **Fix:** only a member without a vote, or an unadmitted one without a usable log, discards freely. Any other needs a write quorum without it, or proof that it lacks acknowledged records.
- **Options that lost:** requiring the quorum always would keep the second of two voters from ever replacing an old or damaged copy on a small volume.
- **Cost:** the store of two voters waits until space is freed, as it does without the restart.
- **Tests:** `the_only_follower_keeps_its_copy_when_it_restarts_on_a_full_volume` in `crates/xalog-simulation/tests/simulation/followers/space.rs`. The group simulation had excluded every loss of a disk beside a filled volume, and now injects both in either order.
