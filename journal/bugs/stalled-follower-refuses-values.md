# One stalled follower makes a group refuse values

Status: open
Scripts: final10/stalled-follower-refuses-values

- **Found by:** a model tester, on real processes.
- **Symptom:** On equal volumes, under overwrites, the former leader's `log/` or `index/` volume stalls after a transfer of the leadership. Dead data fills the new leader, and every value gets `STORAGE_FULL` until the stall ends, while `xalog mirrors` shows both followers as `counting`. It showed in 11 of 12 runs. Nothing is lost.
- **Cause:** Probably, from reading: `watch_cleaning_budget` ignores a follower without a budget, but `is_following_cleaner` still waits for it.
- **Fix:** None was tried, for lack of time.
- **Test:** none yet.
