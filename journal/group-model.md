# Checking the protocol for one to five voters

A model that wrote none of [the control plane](control-plane.md) wrote its Spin model, extended `recordcheck`, and read the state machine and its driver against the Spin model.

## The problem

`failover.pml` had three members built in, and one kind of change. The new protocol has learners, joint memberships, gossip and up to five voters. A C++ search with symmetry reduction, a step for each message and intact restarts needed 5.9 million states for five voters without any change. CI has three minutes.

## The Spin model

`crates/xalog-replication/model/group.pml` asserts that the acknowledged logs form one history, that no read is stale, that a counter has one leader, and that some disk has the acknowledged log unless one was emptied. A leader may start any planned change at any time, so one step covers demotion, promotion and the operator's commands.

These reductions make it fit. Each is an argument, not a checked result.

| Reduction | Why it hides no violation |
|---|---|
| The members are sorted after each step | No field holds a member's index. Sets of members are stored as bits in each member. |
| A leader gets every confirmation and witness at once | Each only enables steps, and the leader remembers it after its sender's restart. |
| A vote counts while its process has that promise | Confirmations after the last vote show that all were in force at that moment. |
| Most searches omit restarts with an intact disk | An admitted member can do all that an unadmitted one can. Four searches include them. |
| Most searches have one campaign for each counter | Equal counters only disable votes. Two searches repeat them. |
| A rollback takes one field back by one value | A series of them gives any image, and some that no disk ever had. |

The last three were added together. They took three voters with three epochs from 1,960,985 states to 114,034, and five voters from over 3.7 million to 82,692. `-DBFS` seemed the way to short counterexamples, but it stores the states within `atomic`: 25 million and unfinished, where the default search has 417,108. `-DREACH` and `./pan -i -m300` shorten one, and `./pan -S` prints it in plain steps.

### Results

Every search is exhaustive, and found no violation. (5,3) is five voters with a write quorum of three. A loss is an old or damaged disk, one at a time. With no second batch and two epochs, only the second leader writes, so such a search tests fencing and reads but not the survival of data.

| Voter sets | Members | Epochs; with a second batch | Losses | Also | States |
|---|---|---|---|---|---|
| **`check`** | | | | | |
| (3,2) | 3 | 3; 1 | Any | | 114,034 |
| (3,2) | 3 | 3; 1 | Any | Restarts, equal counters | 1,968,387 |
| (3,2) | 3 | 4; 2 | 0 | | 125,682 |
| (3,2) | 4 | 2; 1 | Any | An empty disk | 476,168 |
| (5,3) | 5 | 2; 1 | Any | | 82,692 |
| (5,3) | 5 | 2; 0 | 1 | Restarts | 402,016 |
| (3,2) (2,2) (3,2) | 3 | 2; 1 | Any | | 509,274 |
| (3,2) (2,2) (3,2) | 3 | 2; 0 | 1 | Restarts | 284,283 |
| (3,2) (2,2) (3,2) | 3 | 2; 0 | 1 | An empty disk | 401,571 |
| (5,3) (4,3) | 5 | 2; 0 | 1 | | 222,506 |
| (4,3) (3,3) (4,3) | 4 | 2; 0 | 1 | | 220,963 |
| (3,3) (5,3) | 5 | 2; 0 | 1 | | 121,227 |
| (1,1) (3,2) | 3 | 2; 1 | Any | | 22,369 |
| (1,1) (2,2) (3,2) | 3 | 2; 1 | Any | | 169,577 |
| (2,2) (1,1) (2,2) | 3 | 2; 1 | Any | | 75,099 |
| (2,2) (1,1) (2,2) | 2 | 2; 1 | 1 | No `--peer` | 1,686 |
| (3,2), one replaced | 4 | 2; 1 | Any | | 1,780,272 |
| (3,2) (2,2) (3,2) | 3 | 2; 1 | Any | A forced removal | 553,940 |
| (2,2) (3,2) | 3 | 3; 1 | 0 | A forced removal | 94,224 |
| **`check large`** | | | | | |
| (3,2) (2,2) | 3 | 3; 1 | 1 | A forced removal | 2,501,567 |
| (2,2) (3,2) (2,2) | 3 | 3; 1 | 1 | A forced removal | 16,281,416 |
| (2,2), one replaced | 3 | 3; 1 | 1 | A forced removal, restarts | 19,353,193 |
| (2,2) (1,1) | 3 | 3; 1 | Any | A forced removal | 73,418 |
| (5,3) (3,3) | 5 | 2; 1 | 0 | A forced removal | 528,440 |
| (3,3) (5,3) | 5 | 2; 1 | 0 | A forced removal | 745,775 |
| (3,2) | 3 | 4; 1 | Any | | 1,950,689 |
| (5,3) | 5 | 3; 1 | Any | | 7,323,032 |
| (3,2) (2,2) (3,2) | 3 | 3; 1 | Any | | 16,620,167 |
| (3,2) (2,2) (3,2) | 3 | 2; 1 | Any | An empty disk | 4,386,015 |
| (3,2) (2,2) (3,2) | 3 | 2; 1 | Any | Restarts, equal counters | 5,799,637 |
| (3,2) (2,2) (3,2) (2,2) (3,2) | 3 | 2; 1 | Any | | 4,573,960 |
| (1,1) (2,2) (3,2) | 3 | 3; 1 | Any | | 5,764,900 |
| (2,2) (1,1) (2,2) | 3 | 3; 1 | Any | | 1,982,728 |
| (3,3) (3,2) | 3 | 3; 1 | Any | | 776,367 |
| (3,2) (4,3) | 4 | 2; 1 | Any | | 1,047,237 |
| (3,2), two replaced in turn | 4 | 2; 0 | Any | | 1,363,029 |
| (3,2), two rival replacements | 4 | 4; 0 | 0 | | 10,053,114 |
| (5,3) (4,3) | 5 | 2; 1 | 1 | | 7,367,572 |
| (5,3) (3,3) | 5 | 2; 1 | 1 | | 6,356,691 |
| (5,3) (3,2) | 5 | 2; 1 | 1 | | 10,925,140 |
| (4,3) (5,3) | 5 | 2; 1 | 1 | | 6,424,780 |
| (3,3) (5,3) | 5 | 2; 1 | 1 | | 3,122,644 |
| (3,2) (5,3) | 5 | 2; 1 | 1 | | 11,673,372 |
| (5,3) (4,3) (3,3) (5,3) | 5 | 2; 0 | 1 | | 12,416,155 |
| (5,3), one replaced | 6 | 2; 0 | 1 | | 2,694,413 |

`check` takes six CPU-minutes in four processes, and `check large` 24 minutes in one. `check` also refutes 38 mutations, each within bounds in which the protocol passes. Except for `SINGLE_VOTE`, two leaders of one counter do not count as a refutation, because real epochs have a random half.

### What it omits

- Liveness, timing and `PRE_VOTE`. A search without mutations must only reach a state in which the last epoch serves with the last voter set.
- `OWN_PROMISE_FIRST` has no mutation, because a campaign begins with that promise in one step. Neither has gossip, which only enables steps.
- Changes that leave the voter set alone, and the conversion of format 3. Copies of a directory have [their own model](single-process.md).
- `admit-member`, except in two searches, in which the member's disk has lost nothing.
- A second forced removal, an old disk of its candidate, and any loss after its start. The removed member may keep running.
- A rollback of a sole voter before several voters have acknowledged a batch. Spin finds losses there, so a grown node's guarantee begins when its first change has ended.
- A removed member's old disk counts as the one loss for ever. An emptied disk loses its confirmations at once.

It permits more than the code in two places: a write quorum need not include the leader, and a follower confirms before it has stored that it votes.

## What the check found

All four are fixed, and all concern an old image with one voter. Neither Spin nor the review found a safety fault in the rules for several.

| Found by | Schedule | Fix |
|---|---|---|
| Spin | A grows. B confirms a batch before it has the joint membership. A is rolled back and elects itself, and B discards the batch. | `SOLE_VOTER_WAIT` |
| Reading | A is demoted, and returns with its first image and no `--peer`. Rule 2 protected only voter sets that had A. | It protects every set of several |
| Spin, then real processes | {A, B} removes B and adds C. A is rolled back to {A, B}, learns {A} from B, and serves old rows despite `--peer C`. | `SOLE_VOTER_JOINT_PEERS`, and `--peer` holds until the admission |
| Reading, then real processes | A's single-node image starts alone, and writes a batch of a later epoch. It rejoins with its old ID and wins the next election. The others refuse its log, so the store stops. | A node that has led alone has a new ID |

Reading also found that two emptied disks lowered the write quorum of five voters to two, which is fixed.

One case remains, without `--peer`. An image of a sole voter that had a learner keeps its ID, and serves old rows if it starts while the group is down. The others keep their records, but serve nothing while it runs.

## recordcheck

Each run drew from 25 kinds of fault, including power losses, partitions, pauses, old and empty disks, and the three membership commands. Up to three further faults overlapped with each. The number of voters varied by one in both directions. The build had no LTO, and the machine's load average was 40 to 180, so 12 clients made only 75 to 170 commits a second.

These runs had no anomaly. The last of those with two, three and five voters ran `48b0b3a4`, after all the fixes above.

| Voters | Runs | Seconds | Faults | Commits |
|---|---|---|---|---|
| 1 | 1 | 600 | 314 | 102,637 |
| 2 | 3 | 1,140 | 621 | 160,537 |
| 3 | 4 | 1,560 | 706 | 158,019 |
| 4 | 2 | 900 | 362 | 94,241 |
| 5 | 4 | 1,540 | 673 | 153,309 |

After the fixes for outdated names and forced removals, one more run of 300 s each with two, three and five voters had no anomaly, in 17,622, 16,329 and 15,658 commits of a debug build.

Seven other runs failed through faults of the checker. Each rule was corrected, and no timeout changed.

| Report | Cause | Now |
|---|---|---|
| `UnexpectedExit` with `EIO`, in the first three runs | Another test's mount namespace kept the volume shut down after a power loss | Each run has its own namespace |
| `NoProgress`, twice | A former directory returned after every member that it knew was replaced. Rule 16 refuses it. | Such an image is not restored |
| `NoProgress` | An image from before a directory stored its ID is an empty disk, which two voters do not tolerate | It counts as empty |
| `ChangeFailed` and `UnexpectedExit`, in one run | A sole voter was restarted with its replacement in `--peer`, and once started twice | Neither happens |

**The checker can fail.** With members admitted at their start, three voters lost an acknowledged position after 28 s. With a write quorum of two, five voters did after 68 s. Each of these runs drew from a few faults that were chosen for its bug.

It does not check refills longer than seconds, the time of a failover, `--leader-priority`, `--safe-to-stop`, forced removals or upgrades.
