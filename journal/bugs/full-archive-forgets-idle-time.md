# A full archive that fills again waits for bases that have already expired

Status: fixed
Scripts: uploads/full-archive-forgets-idle-time

- **Found by:** a model tester, on real processes.
- **Symptom:** With `--retention 60s`, no round fitted for a second period of 45 s, while a base remained whose successor was 108 s old.
- **Cause:** Pruning dropped its idle time at the first new round, whose `uptime_ms` counted only the time since the last failed attempt.
- **Fix:** If a round has failed on a full volume, the next one's `uptime_ms` counts the time since the archiver first saw the last round.
- **Options that lost:** Counting that time after any failure: a long outage of the bucket would then expire the earlier times at once.
- **Cost:** None.
- **Test:** `all_failed_attempts_on_a_full_volume_count_until_the_next_round` covers the rule, and only the tester's script covers its use by the archiver.
