# After a power loss, damage to the decision log's last batch splits a booking

Status: fixed
Scripts: known/known-b2-damaged-last-batch-splits-booking

- **Found by:** a model reviewer; a model tester reproduced it.
- **Symptom:** The log's volume lost power between two commits, and a bit of the decision flipped. Recovery rolled PostgreSQL's half back.
- **Cause:** The synced length became durable only with the next batch, so the damaged batch looked torn.
- **Fix:** A write returns only once the length that covers it is synced too, so registration refuses the damaged file. If that step fails, so does the write. The format is unchanged.
- **Cost:** a second sync for each batch with a decision or a removal; not measured. One-sync commits write no log.
- **Lost options:** Presuming nothing beside an invalid tail misses a zeroed batch, and needs an operator after an ordinary torn write. Writing each batch twice changes the format, and both copies can be lost together.
- **A bug in the first fix:** it restored the length after any failure of that step. On a volume that refuses overwrites too, commits then waited instead of rolling back, which hung `LostDecisionTest`. It now restores only a length that has changed; see `volumeThatRefusesTheLengthFailsTheWriteWithoutBlockingIt`.
- **Test:** `DecisionLogTest.damageToTheLastRecordIsRefusedAfterAPowerLoss` and `failedSyncOfTheLengthLeavesNeitherTheRecordNorDamage`.
