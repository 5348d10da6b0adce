# While a store is down, the second archiver copies nothing for up to 80 s after the first one dies

Status: fixed
Scripts: uploads/backoff-outlasts-other-archiver

- **Found by:** a model tester, on real processes. [The backoff after a lost race](partitioned-archiver-starves-the-other.md) caused it.
- **Symptom:** The healthy store was not copied for 24 s, against 2 s in 0.3.0.
- **Cause:** The backoff ended only by time, or when every store answered.
- **Fix:** It also ends once the last round is unchanged for 10 s, unless that round has passed the fleet check. Only a writer that reaches every store makes times restorable, so only that one needs the longer backoff.
- **Options that lost:** Ending it after 10 s whatever the last round says: a healthy archiver whose round takes longer would lose every race again.
- **Cost:** The takeover takes about 10 s. [A heartbeat](cut-off-archiver-takes-over-late.md) has since replaced the exception.
- **Test:** `a_writer_has_stopped_once_neither_a_round_nor_a_heartbeat_follows` covers the rule, and only the tester's script covers its use by the archiver.
