# Timelines instead of clocks

## The problem

An accepted loss set the epoch counter to the seconds since 2026. That number was the term, the time of the loss and, by a gap of 2^20, the sign of a foreign copy. Eight manifest properties held the rest, and batches carried none of them, so each needed replication of its own. Fourteen bugs came from those two choices, and four were open.

A fifteenth gave a wrong answer. With `libfaketime` on the binary of format 3, [a restore that ran an hour slow](bugs/slow-clock-passes-split-fleet.md) let a split fleet pass its check in both of two schedules, and one that ran 2 minutes fast failed a correct fleet.

## What a history point holds

| Option | Result |
|---|---|
| Keep the shape, with a tag of the timeline in the incarnation's random half | Rejected. Each bit of the tag doubles the chance that a reverted disk repeats an incarnation, and a tag cannot show descent. |
| The timeline and its parent | Rejected. A disk that was replaced two losses ago takes the point for a sibling's, and goes on serving. The planted bug `timeline-grandchild-ignored` is this design, and seed 0 finds it. |
| **The whole ancestry** | Chosen. It takes 8 bytes for each accepted loss, and none for a store that never had one. |

Only the handshake needs it. A marked vote's context and a conditional rollback ask whether the current timeline contains an incarnation, and the manifest answers that, so their bytes are unchanged. The Rust decision log has one new record, written when the ancestry changes. Java's log already stored the whole message.

A restored group can now have a lower incarnation than a logged point. Java's leader search took such a leader for a deposed one, so it now compares incarnations only within a timeline.

The design had every store mark itself stale for a descendant's point. A group does not, because an operator who forgets `--rehearsal` would [stop production](bugs/k57-client-of-copy-stops-original.md) again. As before, a replaced group that comes back refuses only the clients of its replacement.

## Where the timeline is stored

The design made it a row. It is in the manifest instead:

- Members must compare it before they have an engine or an index.
- `accept-data-loss` must work on a full volume and without an index. A row would need a recovery, and possibly a rebuild of 2 TB.
- It never changes while a store runs. It is part of a copy's identity, and members of different timelines refuse each other, so there is nothing to replicate.

The cost is that a backup from before a restore cannot seed a member of the restored group. Everything that does change at run time is a row: the others' timelines, the confirmation, the first vote, and now the stale mark of a single node too.

## The fleet check

The node is a register with compare-and-set, and a gate. The rules are one function without I/O, `plan_fleet_check`.

- **One round, or two.** With one, a check reads B, B votes with A, A is restored again, and the check reads the new A. B refuses the outdated request, but A has already opened. So every store first logs the timelines, and a second call opens them.
- **A row for the first vote.** The design dropped it. Then any repeated restore after a passed check means restoring the whole fleet, which the manual did not require. "Nothing was logged since" is no substitute, because a leader writes empty records. The row precedes the first prepare record in the same log, and costs each later vote one atomic load.
- **Waivers.** `accept-data-loss` after the others' restores used to exempt a store, and only clocks could say "after". Now the operator names the store. A loss that descends from the checked timeline needs no waiver, because descent proves the order.

## A missing branch on a restored store

`xalog transaction` and a fleet backup took "no branch" as evidence if the vote's time followed the loss's time. The design answered "unknown" unless the coordinator had named a timeline. No JTA manager does, so after one restore every later backup would have left all of its two-phase transactions to the operator, for good.

Instead every check logs each store's timeline on all the others, also outside a cut. A vote whose record follows that row follows the loss, and a commit follows every vote, so the loss took no commit of that transaction. Only votes from before the first check stay unknown.

The node's merging of a coordinator's released epochs compared an epoch's time with the loss's. It now merges only gaps after an epoch that has opened a session on the running process.

## Format 3

Decoding a manifest converts the old properties, so no other code knows them. The timeline's ID is the old `restore-time`, because the other stores' `earlier-restores` name it; it is only compared for equality. Points omit that timeline, as the logged points of format 3 do.

On real processes, the old binary's stores were upgraded after an accepted loss, and before the check, after the check and after the first vote of a fleet restore. One fleet was restored half by each binary. The old `restore` was killed at nine successive renames with `strace`, and the new one resumed it each time. Four of those manifests are test fixtures.

## Checks

Two seeded models run real engines with clocks that are up to a day apart, in about 2 s. They catch all 8 planted bugs by seed 2. The fleet model's first invariant was wrong: it forbade confirming a store beside one that had been restored again since its response. That store cannot vote, so the invariant now leaves it out.

## What remains

Siblings are not ordered. I argued that no rule without a clock or a third party could stop an abandoned restore, which was wrong: [one that has restarted](bugs/abandoned-restore-serves.md) can stop itself. [One that has kept running](bugs/running-abandoned-restore-serves.md) needs [a clock](dated-timelines.md).
