# Fast writes fill a smaller mirror past the limit for deletes

Status: fixed
Scripts: clients4/rows-fill-the-mirror-past-the-delete-limit

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** In 6 of 63 attempts, eight writers left only 4 to 15 MiB on the only mirror's volume of 128 MiB. Every delete then got `STORAGE_FULL`, also after `clean` and a restart. Nothing is lost. 0.2.0 fills the mirror and stops altogether.
- **Cause:** Deletes are refused [before they fill the mirror](deletes-fill-the-mirror.md). By reading, values overshoot their limit because `renew_cleaning_budget` counts head segments that the mirror has not allocated.
- **Fix:** The mirror [reports its free space and its files together](../mirror-space.md#a-smaller-or-a-filled-volume). Its space also limits the size of new segments, which had followed the write rate, and unwritten records count against it. A refusal for the mirrors' space now names them; it had quoted the node's free bytes when only the values of one monitor interval exceeded the limit.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `scattered_deletes_free_a_follower_that_fast_writes_have_filled`, `a_refusal_for_the_space_of_the_followers_names_them`. The earlier expected failure showed [another bug](absent-deletes-consume-the-reserve.md).
