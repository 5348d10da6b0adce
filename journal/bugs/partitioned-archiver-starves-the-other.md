# An archiver that cannot reach one store keeps a second, healthy archiver from making any time restorable

Status: fixed
Scripts: archive/partitioned-archiver-starves-the-other

- **Found by:** a model tester, on real processes.
- **Symptom:** No time was restorable for 60 s after a burst of 100 MB, while the healthy archiver uploaded 900 MB.
- **Cause:** The partitioned archiver wrote an incomplete round every 2 s. The other copied for up to 5 s, and so lost every conditional put.
- **Fix:** An archiver that loses a race with a backlog, of which the winner has copied nothing, leaves that backlog out of its next round, which is then quick enough to win. An archiver that loses while a store is silent writes no round for 10 s, doubling up to 80 s, or until every store answers. A loser deletes its chunks. An archiver that runs alone never loses, so it is unaffected.
- **Options that lost:** Carrying the chunks into the next round: a checksum covers the object's name, which has the round's number, so each would be uploaded again. A backoff whenever a store is silent: a single archiver would then lag behind the other stores.
- **Cost:** One GET for each lost race. For a winner that stops, see [the end of the backoff](backoff-outlasts-other-archiver.md).
- **Test:** `an_archiver_copies_a_backlog_beside_one_that_cannot_reach_the_store`.
