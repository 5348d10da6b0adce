# A snapshot replaced a follower's last head segment with a shorter one

Status: fixed
Scripts: replication/snapshot-shortens-follower-log, core1/read-error-lets-replaced-node-serve

- **Found by:** a model tester, on real processes.
- **Symptom:** a follower could not open its current head segment during a routine snapshot, or had lost the file. It took the snapshot's copy, which ends earlier, stayed admitted, and could win an election without 5 to 23 acknowledged commits.
- **Cause:** a file that did not open counted as absent, and the two guards against a shorter log applied only to an installation that discards the tail.
- **Fix:** one guard for every installation: the segment in which a snapshot ends is replaced only if the copy has never reached a later tip, and the reopened log must reach the previous tip. A copy that has lost a segment of its tail is marked as damaged at once, so it stops confirming into a deleted file. A lack of descriptors or memory fails the request.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_snapshot_does_not_replace_a_lost_head_segment_with_a_shorter_one`. My first version passed without the fix, because a preallocated segment's listed length revealed the loss. It needs a segment that arrived in a snapshot.

## The other sites in `xalog-mirror`

| A failed read or open of | Was taken for | Now |
|---|---|---|
| The log, while an interrupted installation completes | Damage, so the manifest was not merged. The next open succeeded, with a checkpoint whose segments were unlisted. | An error; the installation stays pending (`staging.rs`, `an_interrupted_installation_completes_after_failed_reads`) |
| The node's log after a mirror's tip | No confirmed batch, so a rolled-back mirror passed | The mirror is no witness |
| The directory or a segment, in the search for the last marker | No marker, so a tail could be discarded | An error in an intact copy. In a damaged one, a block that fails twice is part of the damage. |
| The identity, for `--store-id` | A match | The manifest decides, or the start fails |
| The checkpoint, for lack of descriptors | No index, so a snapshot had none | An error |
| The manifest or identity of a damaged copy, at each status | An empty copy, of any store | They are read once, when the damage is found |
| A chunk of a table, once | Damage, sent as zeros | The read is repeated first |

These stay, because the error only causes more copying or a refusal: `is_staged`, `has_content`, `measure_files`, `read_role`, and the choice between batches and a snapshot.
