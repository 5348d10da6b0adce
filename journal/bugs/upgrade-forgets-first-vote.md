# An upgraded group forgets its first vote after a fleet restore

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. No release had it.
- **Symptom:** Format 3 restores and checks two groups, which commit one booking and are upgraded at once. One store is then restored again, alone. `status --endpoints` exited with 0, although the booking was only on the other store.
- **Cause:** Format 3 kept the first vote in the manifest, which a follower got with the next checkpoint. Until then, a recovery found the vote in the log. [Timelines](../timelines.md) removed that step and its test, and converted only the manifest, so a follower that won the first election had not voted.
- **Fix:** A recovery that reads a prepare record from after a restore of format 3 records the vote in the manifest.
- **Option that lost:** Taking every checked store of format 3 for one that has voted is one line, but misses a store that voted without a check.
- **Test:** `crates/xalog-engine/tests/engine/first_vote.rs`.
