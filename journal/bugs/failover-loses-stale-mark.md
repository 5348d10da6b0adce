# A failover lost the mark of a stale store

Status: fixed
Scripts: core9/second-client-sees-stale-mark-early

- **Found by:** a model tester, who saw it once in a group and once with a mirror.
- **Symptom:** a client's history point shows that a replicated store is old, and the client gets `STALE_STORE`. The leader dies at once, and its successor serves the old rows to other clients.
- **Cause:** the mark was only a property of the manifest, which reaches the other copies with the next snapshot.
- **First fix, which lost:** the request that set the mark waited, for at most 5 s, until every connected copy had installed it. A second client was still refused at once, which a model tester showed in 3 of 3 trials. A copy that was down had a log as long as the others, and could win the election without the mark. The same gap let a single node answer a second client before its manifest was written.
- **Fix:** a replicated store also writes the mark as a row, and every refusal waits until the log is durable, as for any reply that reveals state. Elections, catch-up and replacement already preserve a confirmed record, so the protocol needs no new rule. The row's key has its incarnation, and an accepted loss voids the rows of earlier ones. A single node writes no row, so a catch-up from a mirror can still replace its mark; every refusal waits for its manifest.
- **Cost:** a new kind of key in format 3. A stale copy of a replicated store has a record of its own, so it must be emptied before it follows a newer disk, as the runbook says.
- **Option that lost:** votes that carry the property. Readmission, replacement and the drop of a mirror would each have needed a rule too.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/stale_mark.rs`, and the tests with `stale` in their names in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs`.
