# A new leader refuses values just after a follower with space has completed its write quorum

Status: open
Scripts: none

- **Found by:** the group simulation, in about one of 1,500 seeds.
- **Symptom:** of five voters, one is full, one paused, and the leader isolated. The paused one resumes, the successor begins to serve, and it answers `STORAGE_FULL` although a write quorum has space. The refusal is retryable.
- **Cause:** probably the limit from before the quorum, which includes the full follower. It lasts until the monitor's next run, at most 100 ms, and a request without that much remaining time does not wait for it. In both failing seeds, a request with 10 ms came about 45 ms after the start. [An outdated flag of the allocator](storage-full-after-election-with-one-full-follower.md) had the same symptom.
- **Fix:** none yet. A leader could serve only once `has_outdated_mirror_limit` is false.
- **Test:** `xalog-simulation --group --trace 831` failed shortly before efb8d91d. Later commits may change the schedule.
