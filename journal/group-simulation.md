# Simulating groups of any size

## The problem

The group simulation had three members, and its only change was a replacement. It let the operator admit members after any replacement, and gave up on a seed if a disk was lost during one. [The new control plane](control-plane.md) has one to five voters, learners, joint memberships and demotion. Its models omit the data plane, and so do the tests of its state machine.

## The schedules

Each seed starts one to five voters with the real engine, log and replication on simulated disks. Eight rounds then mix faults with `add-member`, `remove-member` and `replace-member`. Half of the rounds follow one of 13 scripts, because chance rarely combines an image, a demotion and the right partition.

| Check | When |
|---|---|
| Every reply agrees with the reference model | Always |
| No epoch counter has two leaders, a successor has every acknowledged record, and a deposed leader answers nothing | At each election |
| A member that lost data is admitted only with what was acknowledged before the loss | At each poll |
| A crash has left no damage, which the leader would otherwise repair unnoticed | At each restart |
| The store commits, and every member keeps up in its intended role | Within 40 s of the end of the faults |
| An injected fault [justifies](changed-tests.md#the-group-simulation) each `OVERLOADED`, `STORAGE_FULL` and failed backup | Always |
| Each backup and the last leader's disk match the model, also after a rebuild | At the end |

The simulated operator acts only while a directory has lost its ID: it admits the intact members after 10 s, and forces a removal after 14 s. An old disk, a damaged one or an interrupted change gets no help.

No disk loses data while the removals in progress could leave one voter, or while a volume has been full. A sole voter has no second copy, and a full follower may discard its own.

## What it found

No run had a safety violation. Three bugs of liveness all involve a group that shrinks to one voter:

| Bug | Seeds | Fix |
|---|---|---|
| A learner that missed the change to one voter distrusted that voter for good | 2 of 506 | The membership records that change |
| A sole voter stopped committing after it had replaced a learner of its `--peer` | 1 of about 160 | First a special case for replacements; then the next fix, which covers both |
| A voter that restarted with `--peer` during a change from two voters to one never committed | 6 of about 2,500 | A sole voter waits only for the peers that it lists |

After these fixes, 26,072 schedules of 3,259 seeds passed. The previous simulation's liveness check looked only at the members' states. It would have missed the last two bugs, where every member looked healthy.

Two sets of failures were the simulation's own. It put the image from `xalog init` on another member's machine, which is refused as a copy; I first blamed a reused backup. And its operator distrusted a member that had already recovered from an earlier loss.

## Planted bugs

The patches of the mirrored simulation that changed shared code now run on groups, and each rule of the control plane has one. To compare them quickly, one build had all mutations behind an environment variable.

The `group-` patches are caught by random schedules, most within 50 seeds. `group-confirmation-precedes-local-sync` needed about 1,000. These survived 2,400 schedules, because a loss needs several coincidences, so each has a fixed schedule that checks the rule itself:

| Patch | The fixed schedule |
|---|---|
| `directed-second-vote-granted`, `-version-not-checked`, `-membership-lowers-promise` | Sends a member the heartbeats of a candidate |
| `directed-votes-not-confirmed` | Pauses one voter of five between its vote and the next one's |
| `directed-sole-voter-believed`, `-sole-voter-acknowledges-alone` | Starts an image with one voter |
| `directed-demotion-lowers-write-quorum` | Cuts off a third voter after two demotions |
| `directed-extent-not-recorded` | Cuts the power during a follower's write of several batches |
| `followers-only-copy-discarded` | Fills the volume of the only follower that answers |

`directed-promise-shown-before-write` was not tried on random schedules. A first patch for that rule, which requested votes before the write, was harmless: a heartbeat shows only the stored promise.

## The first run of every planted bug

All 153 patches of 0990952a were caught, in three parallel shards without the runs of the unpatched source. Six later ones were caught too, after one survivor showed that its test never reached the comparison of incarnations. The runs of the unpatched source followed, with 10,000 schedules each. `--feed` failed in seed 41, which was a real fault: [an idle successor counted as fast](degraded-leaders.md).

About 8,000 new seeds of `--group` then had no violation. Another 8,000 that all permit damaged tables and full volumes had three. In two, the winner of an election had [adopted a damaged table](changed-tests.md#two-faults-that-the-group-simulation-did-not-recognize), as designed. The third is [an open bug](bugs/leader-of-two-keeps-damaged-segment.md).
