# A restarted abandoned restore serves old rows

Status: fixed
Scripts: known/known-b82-abandoned-restore-serves

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** One backup was restored twice, and the node restarted on the first directory. It refused only the second restore's client, and acknowledged a new client's write.
- **Cause:** A point of a sibling timeline counted as a loss that this store had accepted.
- **Fix:** A timeline's first start accepts the loss of every other history. At any later start, another restore may have served meanwhile, so a single node then marks itself stale for a sibling's point. A group [refuses only that client](abandoned-group-restore-serves.md), as [a replaced group does](k57-client-of-copy-stops-original.md).
- **Options that lost:** Marking for every sibling stops each repeated restore as soon as a client of the first reconnects, which the manual lets run until after the restore. "No write since the restore" describes the current restore as well. Times in the timelines bring back [the clock's bugs](../timelines.md).
- **Regression:** A client of the abandoned restore could mark the current one stale [at each restart](old-client-stops-restarted-restore.md). One that first connects after a restart [still does so once](late-old-client-stops-restarted-restore.md).
- **Changed test:** The model in `timelines/ancestry.rs` expects the mark from an earlier restore that has served before.
- **Test:** `an_abandoned_restore_stops_serving_once_it_has_seen_the_current_one` in `end_to_end/fleet/timelines.rs`.
