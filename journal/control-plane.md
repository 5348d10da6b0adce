# One control plane for one to five voters

## The problem

A store was a single node, a node with mirrors, or a group of exactly three that was born as a node with mirrors. The rules on which a group's promises depend were spread over eight files of async tasks. With one member down, a restart of another stopped the store, and three kinds of interrupted replacement needed the operator.

## The protocol

The names in capitals are the rules, as the code and the models call them. The fault model is unchanged: one disk at a time is old or damaged, until its member is admitted again.

### State

A directory stores a random **ID**, its **promise** (an epoch: a counter and a random half) and a **membership**. An emptied directory gets a new ID. Whether a process is **admitted** is in memory only (`VOLATILE_ADMISSION`), and ends if its log has no tip.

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
3. It accepts batches and files of its promised epoch only. A leader sends them only to a process that has shown a version of its epoch.

### Elections

4. `PRE_VOTE`. A voter of the new side, and of both if one has a sole voter, campaigns if the followers that have lost their leader would be an election quorum. It stores its own promise first (`OWN_PROMISE_FIRST`).
5. A follower votes if the *candidate's* membership has its ID as a voter, the counter exceeds its promise's (`SINGLE_VOTE`), and its own version is no later (`VERSION_CHECK`). It stores the promise and that membership. Its own membership may still call it a learner.
6. `VOTE_CONFIRMATION`. Only votes count that the same process has shown again, in reply to a heartbeat sent after the last vote arrived. That holds for two votes too.
7. The winner adopts its voters' latest log (`LOG_ADOPTION`), is admitted, stores the version (epoch, 0) (`VERSION_RENEWAL`), and serves once a write quorum has its first batch (`FIRST_BATCH`).
8. A leader never votes. It steps down first, and stays admitted if its log still has its synced tip.

### Readmission, of voters and learners alike

9. The leader sees an unadmitted process with its own epoch and version. Witnesses show the same epoch and version, in replies to later heartbeats (`READMISSION_WITNESS`). They need not be admitted.
10. The leader reads its *sent* tip after it has seen that process. Its heartbeats then name the process and the tip (`READMISSION_NONCE`). The process admits itself if it has that tip (`READMISSION_CATCH_UP`), epoch and version. A new version starts this again.

### Membership changes

11. The leader stores each membership before it uses or sends it, and begins only changes that keep it a voter. To leave, it first transfers the leadership.
12. A change that leaves the voter set and w alone is one step. Any other goes through a joint membership (`JOINT_MEMBERSHIP`), and is never abandoned. A new leader inherits and finishes it. The next change may begin at once.
13. `RETAINED_LOG`. The leader reads its sent tip once the joint rule governs acknowledgements. The change ends when admitted write quorums of both sides show the joint version and that tip. The leader counts by its synced tip.
14. **Demotion.** A voter that has been silent for 3 s, or at whose address another directory answers, leaves the voter set if every answering voter finds it silent too. w stays the majority of the intended voters, so a pair is never reduced.
15. **Promotion.** A demoted directory is a voter again as soon as it has stored the current version, admitted or not. A new ID is listed as a learner, at an address whose previous ID is in no voter set, and is promoted once it is admitted. A replacement swaps both in one joint change.
16. A leader lists only a directory that has no membership, or one with an ID in common with its own. An accepted loss gives a directory a new ID and no other members, so epochs of different timelines are never compared. A directory on another timeline is not listed either, because batches do not carry timelines.

### One voter

17. A store without `log/replica` is a group of one. It elects itself, writes no state file and attaches no replicator.
18. `SOLE_VOTER_PEERS`. With `--peer`, a sole voter campaigns only while every listed peer answers, none has a later version, and none that it does not list has a later tip. It lists them as joining, and acknowledges nothing until the change to several voters has ended.
19. `remove-member --accept-split-brain-risk`, on a member without a leader that is in every write quorum, stores a new ID as the sole voter of a new epoch. It is outside the guarantees, like `admit-member`.

### Format 3

A group's member keeps its state, with (3,2). A node with mirrors becomes a voter set of all copies with w = n, so its first election needs every copy; an ordinary change then lowers w. A mirror has no voter set, so it votes but never campaigns. A restored backup has no membership, and joins as a new directory.
