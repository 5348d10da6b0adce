# Damage belongs to a batch

## The problem

A follower whose scrub found one damaged batch lost its tip, and so its admission and its vote. That was also the only trigger of its repair, which needed the leader's whole segment intact. So [one dead value that was damaged on every copy](bugs/scrub-of-damaged-value-stops-the-store.md) stopped the store.

## The rules

1. A follower loses its tip only if a replay from its checkpoint would not reach it: a header or a record after the checkpoint is damaged, that file is short, or the last batch has any damage. Other damage was harmless to elections for the hours before the scrub found it, so knowing of it changes no rule of the control plane.
2. Its heartbeats carry the number of damaged segments, for the operator, and a count of repair requests. When that changes, the leader starts a file transfer, in which the follower lists those segments as missing.
3. A request lasts for three transfers, so a segment that nobody can supply stops no checkpoint. It is repeated after a delay that doubles from 10 s to an hour. An adoption includes no repair, and a repair takes at most half of the spare space, so it causes no discard of the copy.
4. A receiver refuses a damaged segment once, which makes the leader repair it from any follower. After that it replaces each damaged batch with its own of the same header, **even if that is damaged too**, and refuses the file if it has none, unless the batch is [lost](#lost-batches). So a damaged batch replaces nothing, whoever wins an election.
5. A leader's repair continues past a batch that no follower supplies.
6. If the handshakes show that no write quorum has received such a batch, the leader steps down and opens its log without a tip.

## Options

These were decided by argument; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| Send the segment, and merge by batch | Overwrite single batches, as the leader does | That sends 64 MiB less, but cannot repair a missing or short file, or identify a sealed segment without a header. It would be a second write path on followers. |
| The request is in the heartbeat | A call to the leader | A description needs no retries, and reaches a new leader. |
| The repair of a head segment interrupts the appends for its installation | Keep the follower's later batches | Head segments differ in length between copies, so the follower's manifest may not fit the file. A full segment still arrives beside the appends. |
| Elections ignore damage | Prefer intact candidates | A leader repairs itself on demand, and most damage is unknown at an election. |
| A copy that lacks the batch refuses a damaged one | Accept it | The member would count, and the operator could remove the one with the intact batch. So only a lost batch is accepted. |

## Lost batches

A batch is *lost* if every member's answer to `ReadBatch` shows that it has no intact copy of the records. Silence and other errors show nothing.

| Answer | Counts for a head segment | For a sealed one |
|---|---|---|
| It is empty | Yes | Yes |
| It has read the segment, and found no intact batch there | Yes | Only if it has installed that segment from this leader. Otherwise it may have the victims |
| Its log ends earlier | Yes | No |

The leader names the offsets of lost batches in `WriteFile`, so a receiver accepts no other damage. The cleaner checks a lost batch as a single node does, and the leadership is not transferred for it. The evidence is in memory, and each repair of the segment renews it.

## A wrong guess

I took rule 1 to cost no liveness. But a former leader with a damaged value in a batch that it had sent to nobody has the latest log. It won every election and could send its log to no follower, where the scrub would have disqualified it before. A test of two voters showed the outage, and rule 6 ends it without waiting for a scrub.

`model/unreplicated.pml` checks rule 6 in Spin, for two, three and five voters and a learner, and refutes six mutations. Those of the evidence lose no record, because a member without a tip is not admitted; they cost a vote for an acknowledged batch. The model has one batch, atomic elections and no restart of another member.

`model/tail_repair.pml` checks [the repair without a leader](bugs/distinct-damage-blocks-start.md): it writes only the batch that the copy had there. The model came after the code, and found no fault in 86,146 states of three blocks and three incarnations. It refutes five mutations. Its first version took the batch from the other of two members, and so missed the mutation that leaves a replaced history after the log's end, which needs a third copy. It has no checkpoint, and does not check that the repair ends.

## Limits

- Two copies of one batch that are damaged in different values both stay as they are. No repair merges values, so the leader's damaged value is unreadable.
- A member forgets its damage at a restart, until its scrub reaches the segment again.
- An outdated member that lacks a damaged sealed segment may have its victims, so it refuses the segment until it is emptied or the segment is cleaned. An unreadable sector of the leader is never sent.

## Old segments

The scrub also tells the cleaner of each segment whose first batch has unbound checksums. An idle cleaner rewrites it if the volume has room for 32 segments of values, and the output would not slow new branches. That replaces the operator's loop over `clean --segment`. The scrub's 16 MiB/s paces the rewrite with no further timer, and nothing is stored. A scan of all first headers at each start, the alternative, costs 30,000 reads at 2 TB in stores that have no old segment. The effect on a loaded store's latency was not measured.

## Tests

`crates/xalog-simulation/tests/simulation/followers/repair_requests.rs` has the fixed schedules, and the `followers` tests catch three planted bugs in rules 1, 2 and 4. The group simulation requires each follower's repair before its next faults, but damages only one copy at a time.

On three real processes in a debug build, one live value was damaged on every copy, and another on two. All 658 puts of the next 75 s succeeded, the slowest in 48 ms, through three transfers of the leadership. The second value was repaired everywhere. After an overwrite and `clean --segment`, `verify` passed on each copy.

## Independent check

A model that wrote none of this changed one byte of a value in the segments of running members, with [the load and the final comparison of the upgrade check](rolling-upgrades.md#independent-check). In 14 runs nothing was lost, no answer was wrong, and `verify` passed on every copy at the end.

| Damaged copies | Faults | Result |
|---|---|---|
| One or two of three, or one of two | The leader was killed, and the next one paused | Every copy was repaired. While the only intact one of three was down, the read got `DATA_CORRUPTED` with the segment and the key |
| The same, in values of branches in doubt: 62 copies in 50 rounds | In each round the leader was killed or paused, or all members were killed. `finalize-upgrade` ran halfway | All 275 reads after the commits were right, and no damage remained after the next scrub |
| All three | The leader was killed, and the next one paused. In two runs a client first read the key in a loop for 40 s | Other keys kept committing. Reads of that key got `DATA_CORRUPTED`, or `UNAVAILABLE` during a transfer of the leadership. After the runbook's steps, a backup and its restore succeeded |

Without faults, a value that was damaged on all three caused three transfers in the first 61 s, and none in the next 74 s. Because a change of role resets a member's list of damaged segments, `xalog members` showed no error for 9 s between them.

Damaged headers and records, full volumes, learners and the rewrite of old segments were not tested.
