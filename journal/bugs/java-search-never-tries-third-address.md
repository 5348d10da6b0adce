# After its first connection to a group, a Java client never reaches a name's third address while two are silent

Status: fixed
Scripts: streams/java-search-never-tries-third-address

**Found by:** a model tester, on real processes.

**Severity:** outage until the JVM restarts or an address answers.

**Trigger:** rare. The members' names have three addresses, and the first two drop packets. The first connection succeeds. Then the leader changes.

**Expected:** the client follows the leader. **Got:** every read fails after 3 s with "no member leads" and "no response" for each member.

**Runs:** 2 of 2. Control (one silent address) 0 of 1. **0.3.0:** fails with one silent address already, so the fix of 6b4bc76b is incomplete.

**Cause:** `ADDRESS_TIMEOUT_MILLIS` is a constant 1.5 s, and a later search ends after 3 s and closes its channels. Each search starts at the first address again. The Rust client divides its timeout by the address count.

**Fix:** a name's addresses share 3 s, as in the Rust client.

**Test:** `silentFirstAddressIsLeftBeforeTheHandshakeTimesOut` has one silent address; only the tester's script has two.
