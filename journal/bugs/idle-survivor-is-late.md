# After a zone fails, an idle surviving JVM can take 29 s to free the locks, beyond both documented bounds

Status: open
Rank: 3
Scripts: known/idle-survivor-is-late

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of those keys.

**Promise:** promise (a) (docs/java-client.md): 5 s, or "about 12 s more" in this case.

**Trigger:** rare. Two groups' leaders fall silent together with 200 fleets, one of which is committing. One idle JVM survives. The 200 fleets have their own connections but share one process, as in the project's own measurement.

**Expected:** the branches are decided within 5 s, and at worst 17 s.

**Got:** 9 of 18 trials exceeded 5 s; the longest took 15.0, 20.4 and 28.7 s.

**Runs:** each of 6 runs, of three trials, had one above 5 s, which is the script's limit. With one fleet in place of the 200 (`--control`), 6 trials took 2.4 to 3.0 s on the same busy machine.

**Cause:** clients/java/client/.../ScanBackoff.java, `tryStartScan`, scans an idle store in each round with a probability of 1/16. So 12 s is the mean of a geometric distribution, not a limit. Only the probe after 30 s (`FailureDetector.IDLE_CHECK_COUNT`) bounds it.

**Suggested fix:** count rounds instead of drawing each one, which makes 12 s a real limit. For 5 s, let the leader send a cheap heartbeat on each stream, and search when it stops.

**Test:** [`reproductions/known/idle-survivor-is-late`](../../reproductions/known/idle-survivor-is-late/run), which is expected to fail.

The promises:

- (a) Another fleet with a client of each store finishes a dead or paused JVM's one-sync commit within 5 s if all stores answer, or about 12 s later if a leader lost power with nearly all JVMs.
