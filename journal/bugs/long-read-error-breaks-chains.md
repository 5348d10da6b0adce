# Read errors for 70 s give every store a gap, although no object is damaged

Status: fixed
Scripts: uploads/long-read-error-breaks-chains

- **Found by:** a model tester, on real processes. It was a regression of ed6d384f.
- **Symptom:** Reads of a directory archive's rounds failed with `EIO` for 70 s while listings worked. No time was restorable until every store had a new base.
- **Cause:** After 60 s, `load_last_round` searched backwards. The first read after the fault succeeded, and it then declared the last round damaged, which was readable again by then.
- **Fix:** It reads the last round once more after the search.
- **Test:** `the_last_round_is_intact_after_an_outage_of_all_reads_that_outlasts_the_timeout`.
