# One control plane for one to five voters

## The problem

A store was a single node, a node with mirrors, or a group of exactly three that was born as a node with mirrors. The rules on which a group's promises depend were spread over eight files of async tasks. With one member down, a restart of another stopped the store, and three kinds of interrupted replacement needed the operator.

## The protocol

The names in capitals are the rules, as the code and the models call them. The fault model is unchanged: one disk at a time is old or damaged, until its member is admitted again.

### State

A directory stores a random **ID**, its **promise** (an epoch: a counter and a random half) and a **membership**. An emptied directory gets a new ID. Whether a process is **admitted** is in memory only (`VOLATILE_ADMISSION`), and ends if its log has no tip, except [for a discard](slow-follower.md#a-vote-without-a-copy) (`DISCARD_VOTE`).

A membership has a version (epoch, change count), its members (address, ID, and what the operator intends: voter, joining, learner or leaving), a voter set, and during a change the old voter set too. It is then **joint**, and each rule below must hold on both sides. A voter set has n IDs and a write quorum w: (1,1), (2,2), (3,2), (3,3), (4,3) or (5,3).

| Quorum | Of each side |
|---|---|
| Write, and read confirmation | w admitted voters with the leader's epoch, the leader among them |
| Election (`VOTER_ADMISSION`) | w admitted voters; or any clamp(n - w + 2, w, n), of which n - w + 1 have a tip |
| Witnesses | n - w + 1 voters, the leader among them, the subject not |

A confirmation needs a version of the leader's epoch, in which its sender is a voter, but not the latest version.

### Messages

There is one control message. At every tick, and at once after a change, each member sends a **heartbeat** to every other, and gets one as the reply. It shows only what is stored, a random process ID, and a tip that was read after the promise was stored. A reply shows a state later than its request, which is the only evidence of order. Heartbeats may be lost, repeated and reordered.

### Following

1. `MEMBERSHIP_GOSSIP`. A member that does not lead stores any later membership that it sees, from any sender, if that lists its ID or the sender is in its own membership. It also promises that version's epoch, unless it has promised a higher counter. This is the leader's fence, and tells a removed member of its removal. A version of another epoch needs a higher counter than the stored version's.
2. `SOLE_VOTER_FENCE`. It refuses a membership with a sole voter while its own (new) voter set has several, unless that membership shows that several voters became one, by rule 13 or 19, after its own version.
3. It accepts batches and files of its promised epoch only. A leader sends them only to a process that has shown a version of its epoch, and counts a stream only after that process has answered on it.

### Elections

4. `PRE_VOTE`. A voter of the new side, and of both if one has a sole voter, campaigns if the followers that have lost their leader would be an election quorum. No member campaigns while the headers of a damaged log show an acknowledged record that every intact log lacks. A candidate stores its own promise first (`OWN_PROMISE_FIRST`).
5. A follower votes if the *candidate's* membership has its ID as a voter, the counter exceeds its promise's (`SINGLE_VOTE`), and its own version is no later (`VERSION_CHECK`). It stores the promise and that membership. Its own membership may still call it a learner.
6. `VOTE_CONFIRMATION`. Only votes count that the same process has shown again, in reply to a heartbeat sent after the last vote arrived. That holds for two votes too.
7. The winner adopts its voters' latest log (`LOG_ADOPTION`), is admitted, stores the version (epoch, 0) (`VERSION_RENEWAL`), and serves once a write quorum has its first batch (`FIRST_BATCH`).
8. A leader never votes. It steps down first, and stays admitted if its log still has its synced tip.

### Readmission, of voters and learners alike

9. The leader sees an unadmitted process with its own epoch and version. Witnesses answer later heartbeats (`READMISSION_WITNESS`), and show no later promise (`WITNESS_PROMISE`). They need not be admitted, nor have stored that epoch, so [a stalled disk](bugs/shutdown-beside-unnoticed-stall-stops-store.md) does not matter.
10. The leader reads its *sent* tip after it has seen that process. Its heartbeats then name the process and the tip (`READMISSION_NONCE`). The process admits itself if it has that tip (`READMISSION_CATCH_UP`) or a later one of that epoch, and the same epoch and version. A new version starts this again.

### Membership changes

11. The leader stores each membership before it uses or sends it, and begins only changes that keep it a voter. To leave, it first transfers the leadership.
12. A change that leaves the voter set and w alone is one step. Any other goes through a joint membership (`JOINT_MEMBERSHIP`), and is never abandoned. A new leader inherits and finishes it. The next change may begin at once.
13. `RETAINED_LOG`. The leader reads its sent tip once the joint rule governs acknowledgements. The change ends when admitted write quorums of both sides show the joint version and that tip. The leader counts by its synced tip.
14. **Demotion.** A voter that has [lost its admission](demotion.md#only-with-evidence) and has been silent for 3 s, or at whose address another directory answers, leaves the voter set if every answering voter finds it silent too. w stays the majority of the intended voters, so a pair is never reduced.
15. **Promotion.** A demoted directory is a voter again as soon as it has stored the current version, admitted or not. A new ID is listed as a learner, at an address whose previous ID is in no voter set, and is promoted once it is admitted. A replacement swaps both in one joint change.
16. A leader lists only a directory that has no membership, or one with an ID in common with its own. An accepted loss gives a directory a new ID and no other members, so epochs of different timelines are never compared. A directory on another timeline is not listed either, because batches do not carry timelines. Nor is one that advertises another member's address, because [its name is outdated](bugs/outdated-name-reaches-other-member.md).

### One voter

17. A store without `log/replica` is a group of one. It elects itself, writes no state file and attaches no replicator. Until it has had another member, its ID follows from its store, timeline and last epoch.
18. `SOLE_VOTER_PEERS`. With `--peer`, the sole voter of the new side campaigns only while every listed peer answers, none has a later version, and none has a later tip unless one of the two lists the other. It lists them as joining, and acknowledges nothing until the change to several voters has ended. A process forgets `--peer` once it is admitted among several voters.
19. `remove-member --accept-split-brain-risk` makes a member without a leader a candidate, if it is in every write quorum (`FORCED_NECESSITY`). The operator vouches for its disk, as with `admit-member`.
    - Its quorum is n - w + 1 voters of each side (`FORCED_QUORUM`): itself, and others that are admitted (`FORCED_ADMISSION`). Outside a change, it is that quorum alone.
    - It confirms the votes, adopts their latest log (`FORCED_ADOPTION`) and renews the version, as any winner does, but serves nothing.
    - Once that quorum shows the renewed version (`FORCED_RENEWAL`), every other candidate needs its vote. It then stores a new ID as the sole voter.

### Processes

20. `SINGLE_PROCESS`. Only a process that has answered at a member's address is that member, and [a claim](single-process.md) ends the admission of any other.
21. `STOP_REQUEST`. A member announces its shutdown. If its next process would lack witnesses, the leader first [demotes the silent voters](demotion.md#a-demotion-before-a-shutdown), even if they may be admitted. That process needs the usual witnesses (`SHUTDOWN_WITNESS`).
22. `FIRST_MEMBERSHIP`. A directory without a store accepts only a membership that lists [a member at an address of its `--peer`](bugs/other-store-captures-empty-directory.md).

### Format 3

A group's member keeps its state, with (3,2). A node with mirrors becomes a voter set of all copies with w = n, so its first election needs every copy; an ordinary change then lowers w. A mirror has no voter set, so it votes but never campaigns. A restored backup has no membership, and joins as a new directory.

## The code

| Under `crates/xalog-replication/src/` | Job |
|---|---|
| `control.rs`, `control/` | The rules above, as `Machine::step(event) -> actions`, without I/O, clock or random source |
| `group.rs`, `group/` | The driver: ticks, heartbeats, state writes, adoption, and opening the directory in each role |
| `replicator.rs`, `session.rs` | The leader's data plane. It knows quorums only from the machine's `ReplicationPlan` |
| `follower.rs` | The follower's, which checks only the promised epoch |

The crate was to end smaller than `xalog-mirror` of 0d4ad8fc, and **it did not**. These are the lines of `src/` without tests:

| | Lines | Without comments and blank lines |
|---|---|---|
| `xalog-mirror` of 0d4ad8fc | 10,681 | 8,762 |
| This crate now | 11,661 | 9,513 |

The first row includes 931 lines of backups, which have moved to `xalog-backup`, so the comparison favors this crate. The rewrite alone did shrink it, from 9,866 lines to about 9,140. The wire encoding for rolling upgrades, degraded leaders, slow followers, damage by batch and the change feed came later. A search for items without a caller found none. A search for repeated runs of four lines found only imports, declarations and test setup. Making `Request` and `Response` protobuf types would save an estimated 300 lines, which does not close the gap, and was not built.

At the rewrite, the machine had about 2,400 lines, where the plan estimated 1,200 to 1,500. Commands, reports and the leader's timeouts are a third of it.

Later work has a place. A further reason for a transfer is one more `TransferCause`, as for [degraded leaders](degraded-leaders.md). For [commits without the leader's own sync](commit-path.md), rules 10 and 13 use the sent tip, and the leader counts only by its synced one (`LEADER_SYNC`, `JOINT_LEADER_SYNC`).

## Decisions

These were made by argument; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| One message that describes its sender | Requests to promise, vote, admit and witness, as before | Each had its own retries and its own guard against late copies. A description needs neither, and a new leader resumes any change from it. |
| Memberships spread by gossip | Only the leader sends them | If only a removed member has the end of a replacement, the others need its vote and cannot get it. Gossip also replaces the list of former members. |
| The operator's intention is in the membership | The command drives each step | Three bugs were replacements that a crash had interrupted. |
| A joint membership is never abandoned | Its author goes back | Only the author knows that the new side was never stored alone. The case that it would help, a survivor that dies during a demotion, stops the store a moment later anyway. |
| Two votes are confirmed too | Only more than two | One rule, for one round trip. Failover did not change measurably. |
| Control messages are declared in Rust with prost's derive | A `.proto` file | Generated types would need a second set and conversions, and no other language reads them. |
| A node with mirrors converts through an election of all copies | A conversion command | It needs no rule of its own. A node's image from before its first mirror is refused, though mirror mode caught it up. |

## Wrong guesses

| I assumed | Refuted by | Now |
|---|---|---|
| A growing sole voter may acknowledge once the membership is joint | Spin: a learner confirms before it has stored that, and the sole voter is rolled back | Rule 18 waits for the end, and a confirmation needs a stored vote |
| A member need distrust only a sole voter that it lists as a voter | The model's author: the image's member may have been demoted | Rule 2 distrusts any |
| Distrusting every sole voter costs nothing | The simulation: a learner that was paused during a change to one voter never followed again | The membership records that change's version |
| A disk with several voters needs no `--peer` | Spin and real processes: it learned of a later time with one voter from a removed member, and served old rows | `--peer` holds until the admission |
| A single node's image can rejoin under a new ID | A process test: of two voters, the other then waits for the old ID | The ID is derived |
| The store and the timeline suffice for that ID | Real processes: an image that had started alone won an election with its later epoch | The last epoch is part of it |
| The manifest has the last epoch, so a sole voter can choose the next before it opens the log | A process test with two quick restarts | The log chooses |
| A leader without a quorum should always step down | A process test: a put failed because the other of two voters took over 0.6 s to restart | A leader that every quorum needs waits |
| Comparing its fresh tip with the others' announced ones picks one candidate | The seeded test: in 4 of 9 elections two members campaigned | Each ranks itself by its announced tip |

## Tests and measurements

`control/tests/` runs seven machines with modelled disks, lost and late messages, failed writes, restarts, old and empty disks and membership changes. It asserts one acknowledged history and, unless a disk was emptied, recovery without the operator. CI runs 100 schedules in 3 s. Random schedules are weak on the rules for old disks. Of five mutations, they caught a missing adoption at seed 1 and an unadmitted majority at seed 116. A missing witness, an unadmitted confirmation and a joint membership that ends at once survived 1,000 schedules; fixed schedules catch them.

These runs shared a 32-core machine at a load average of about 70, with 2,000 bookings/s and a build without LTO, so they only rank. No booking failed, and every audit passed.

| Event | Longest interval without a commit |
|---|---|
| The leader of three is killed, format 3; 8 times | 455 to 544 ms |
| The same, now; 16 times | 442 to 540 ms |
| The leader of five is killed; 8 times | 398 to 530 ms |
| A follower is paused for 5 s, demoted and promoted; 5 times | At most 47 ms, which is the noise |
| At 500/s in a debug build: a survivor restarts beside a dead member; both are killed and restart | 0.2 s; 0.6 s. Format 3 stops |

The paused member voted again 101 to 190 ms after it resumed. From its demotion until then, the group had no failover. With a learner 70 ms away, the median latency of each second was 12 to 23 ms, against 6 to 13 before and 8 to 16 after; it shared the voters' disk.

A later check used e8805506 without LTO, on six cores of that machine at a load average of 40 to 80. It offered 2,000 bookings/s beside 5,000 prepared branches. No booking failed, and every audit passed. A proxy added 35 ms in each direction to a distant member. Those groups ran on tmpfs, so that the shared disk hid no network delay.

| Event | Result |
|---|---|
| The leader of three is killed, 10 times | 415 to 468 ms without a commit |
| The leader of five, 10 times | 412 to 463 ms; once 633 |
| Three periods of 9 s without a learner, alternating with three that had a distant one | A median of 0.91, 1.12 and 0.57 ms, against 0.99, 0.73 and 0.77. The p99 was 5.9 to 7.2 ms, against 6.4 to 6.6 |
| Two near voters have `--leader-priority 1`; the idle leader is killed 10 times | The distant voter never won |
| The leadership is transferred to the distant voter three times | It handed back after 2.1, 4.1 and 8.3 s, as its timeout doubles. The median was about 180 ms meanwhile, and about 1 ms otherwise |

An earlier run of the learner's comparison was useless: compilers shared its cores, and its medians ranged from 1 to 21 ms with or without the learner.
