# A voter that is emptied during another's removal never rejoins

Status: fixed
Scripts: none

- **Found by:** the group simulation, in seeds 3178 and 4414 of 825d9098.
- **Symptom:** of three voters, one is leaving when another loses its disk. The group commits, but the first stays `Leaving`, and the second stays empty.
- **Cause:** a new directory is listed only once the old one has been demoted. The leader planned that demotion and the removal as one change, which left one voter for a write quorum of two, and so never began.
- **Fix:** if the planned change cannot begin, the leader plans one that keeps the leaving voters. The removal follows once the emptied member votes again.
- **Test:** `a_voter_that_is_emptied_during_the_removal_of_another_rejoins` in `crates/xalog-replication/src/control/tests.rs`.
