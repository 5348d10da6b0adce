# A new leader refuses values just after a follower with space has completed its write quorum

Status: fixed
Scripts: none

- **Found by:** the group simulation, in about one of 1,500 seeds.
- **Symptom:** of five voters, one is full, one paused, and the leader isolated. The paused one resumes, the successor begins to serve, and it answers `STORAGE_FULL` although a write quorum has space. The refusal is retryable.
- **Cause:** the limit from before the quorum, which includes the full follower. It lasts until the monitor's next run, at most 100 ms, and a request without that much remaining time does not wait for it. In both failing seeds, a request with 10 ms came about 45 ms after the start. [An outdated flag of the allocator](storage-full-after-election-with-one-full-follower.md) had the same symptom.
- **A second cause:** only a follower's join marked the limit as outdated. After the removal of a full voter, even a request without a deadline did not wait for the next limit.
- **Fix:** every change of the membership marks the limit as outdated. A new leader serves only once no outdated limit refuses values, or after 300 ms. Without a full follower, it does not wait. A leader that already serves can still refuse a request whose deadline precedes the monitor's next run.
- **Test:** the two `leader_admits_values` tests in `crates/xalog-simulation/src/group/directed_tests/full_volumes.rs`. On 825d9098, `--group` fails in seeds 825 and 4585, and `--feed` in seed 177.
