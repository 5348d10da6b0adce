# An archive whose volume fills while no time is restorable is never pruned again

Status: fixed
Scripts: runbooks/outage-fills-archive-permanently

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** One store was down until the archive's volume was full. After its return the archive had 14 to 17 bases where 2 were needed, and no later time became restorable, whatever the `--retention`.
- **Cause:** Pruning deleted only what precedes the last expired restore point. That advances only with a complete round, which needs space.
- **Fix:** Pruning also deletes the expired bases and chunks between that point and each store's base in the last expired round. No earlier point names them, and every later one has that base or a newer one. Two kinds of chunk stay, because a plan reads them: those of the first 60 s after the point, for rollbacks of one-sync transactions, and those with an operator's commit. `verify` derives the same set from the rounds, so it reports every other missing object.
- **Options that lost,** by argument: Starting no base during an outage, or deleting only bases, leaves the chunks to fill the volume. A marker for the deleted range needs space on a full volume.
- **Cost:** `verify` of release 0.3.0 reports those objects as missing. The plan of an expired point, which can still be `latest`, [finds no decision](copy-commits-undecided-booking.md) that is over 60 s later, so `restore --rehearsal` asks for that decision. The outage's round objects stay until a later point has expired.
- **Test:** `pruning_deletes_the_expired_objects_of_an_outage_that_no_point_needs`.
- **Later fixes:** [A new timeline on a full volume](full-archive-is-not-pruned-after-accepted-loss.md), and [`verify` after a gap](verify-reports-pruned-outage.md).
