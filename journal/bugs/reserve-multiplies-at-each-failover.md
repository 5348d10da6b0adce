# Each change of the leader multiplies the reserve of a group of two, until it fills every volume

Status: fixed
Scripts: sectors/reserve-multiplies-at-each-failover

- **Found by:** a model tester, on real processes. It was a regression of [the reserve for the cleaner's output](filled-mirror-cannot-take-cleaner-output.md).
- **Symptom:** With leader changes less than a minute apart, each member had a reserve of 11 GB beside a log of 31 MB after 150 s, and puts got `STORAGE_FULL`.
- **Cause:** A follower that every commit needs reserves up to twice the leader's reserve more. As the next leader it took its file's length for a recent need, and asked its follower for three times that.
- **Fix:** A starting engine keeps at most the space for votes beyond the need that it computes. It still gives nothing up while its volume would stay full. The script's reserves stayed at 16 and 80 MiB through ten changes.
- **First attempt:** Inheriting nothing also changed a new store's first minute. That shifted the timing of two simulated tests, and showed that [another bug](deletes-refused-after-follower-filled.md) was not yet fixed for every timing.
- **Test:** `a_leader_does_not_pass_the_reserve_on_that_it_had_as_a_follower`, which failed without the fix.
