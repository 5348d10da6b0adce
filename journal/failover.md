# Failover

Losing a machine took six manual steps. The goal was three symmetric members that serve again within 1 s. The protocol was model-checked first. [The control plane for one to five voters](control-plane.md) has since replaced its code, its replacements and its conversion.

## The protocol

A member stores its log, its promised epoch and a versioned membership. Whether it is *admitted* is in memory only, and every reply carries that flag.

1. **Pre-vote.** After an election timeout, a member asks the others. One that has also timed out agrees, reports its promise and membership, and stores nothing.
2. **Vote.** The candidate stores its own promise for a later epoch, then fences the others. It stores a later membership from the pre-vote only once that voter has promised. It needs two admitted members, or all three.
3. **Lead.** It adopts its voters' latest log, is admitted, renews the membership's version and writes the epoch's first batch.
4. **Serve.** A batch needs the local sync and one admitted follower. A read needs one admitted follower's confirmation of the epoch, requested after the read arrived.
5. **Readmit.** A restarted follower asks the third member, the *witness*, and then the leader. Both must have its epoch and membership version. It is admitted when it has the tip of the leader's reply. A new promise or membership restarts this.
6. **Transfer.** The target catches up, and the leader steps down, so the election needs no timeout.
7. **Replace.** The leader swaps one follower in one membership change, once the retained follower has its whole log. The empty directory *joins* (stores the membership) after that follower or the removed one, while admitted, has stored the change. Step 5 follows. An emptied disk joins in the same way.

## The model

[Another model](group-model.md) has replaced this one, which commit `0d4ad8fc` has.

`crates/xalog-replication/model/failover.pml` asserts that acknowledged batches form one history that some disk holds, that no read is stale, and that an epoch has one leader. One member at a time may have an old or empty disk, until it is admitted again. Every search below is exhaustive and found no violation.

| Epochs | Of these, with a second batch | Restarts | Replacements | States | Run by |
|---|---|---|---|---|---|
| 2 | 1 | Unlimited | 0 | 108,328 | `check` |
| 4 | 1 | 0 | 0 | 54,716 | `check` |
| 2 | 1 | 1 | 1 | 506,605 | `check` |
| 2 | 0 | 2 | 1 | 327,114 | `check` |
| 4 | 0 | 0 | 2 | 650,616 | `check` |
| 3 | 1 | Unlimited | 0 | 2,230,726 | `check 4 large` |
| 3 | 3 | 1 | 0 | 2,781,112 | `check 4 large` |
| 2 | 1 | 1 | 2 | 2,681,398 | `check 4 large` |
| 3 | 0 | 1 | 1 | 2,151,335 | `check 4 large` |
| 2 | 1 | 2 | 1 | 3,282,648 | `check 4 large` |
| 4 | 1 | 1 | 0 | 3,504,790 | `check 4 large` |
| 3 | 1 | 1 | 1 | 16,262,334 | One separate run |

The rows with a replacement have grown up to about sixfold since the removed follower [became a witness](bugs/k33-restart-during-replacement.md), and `check 4 large` still passes. The counts, and the separate run, also predate two other additions. One asserts that a discarded tail was never acknowledged by its writer, and multiplies the states by 1.9 to 2.6. The other starts from a node that has just made a group of its two mirrors (301,865 states, unlimited restarts). The six searches and 25 mutations take 51 s in two processes.

The model omits:

- Liveness and timing. The pre-vote's assertion, that one follower's timeout deposes nobody, restates the rule and no more.
- Snapshot files, the cleaner, checkpoints, and member IDs. A single node first gets two mirrors, which `membership.pml` covers.
- A virtual machine that reverts to a memory snapshot, which stays admitted.
- Some interleavings. A candidate's own promise and its first vote are one step, and so are the third vote and the confirmation of the second. A late fence carries its leader's latest membership. An old disk has the first or the current membership. Schedules with two replacements start with one.

## The rules that are necessary

Each is a `-DWITHOUT_` mutation, refuted within bounds in which the protocol passes. The schedules are shortened. A leads at first, and D and E are new members.

| Rule | Without it |
|---|---|
| `PRE_VOTE` | C misses heartbeats and deposes A. |
| `SINGLE_VOTE` | A member votes twice in one epoch, and both candidates lead. |
| `OWN_PROMISE_FIRST` | C votes for B and is rolled back. B has stored nothing, so it is a witness for A. C is readmitted, and then B wins. |
| `TRANSFER_PROMISE` | The transfer request counts as A's vote, although A has stored no promise. A votes again. |
| `VOTER_ADMISSION` | A votes for B, is rolled back, and elects C. |
| `VOTE_CONFIRMATION` | A removed member collects three votes so slowly that each voter is rolled back in turn. Those promises were never in force together. |
| `LOG_ADOPTION` | The lagging follower wins and overwrites acknowledged batches. |
| `FIRST_BATCH` | A leader acknowledges an adopted batch because two members have it. The third has a first batch of an intermediate epoch, which ranks higher, and wins next. |
| `APPEND_ADMISSION`, `READ_ADMISSION` | B and C have moved on. One is rolled back to A's epoch and confirms A's append or read. |
| `READ_CONFIRMATION` | A answers after its successor has acknowledged a batch. |
| `VOLATILE_ADMISSION` | An old disk restores the flag too. |
| `READMISSION_WITNESS` | The deposed A alone readmits a rolled-back member. |
| `WITNESS_PROMISE` | The witness has no later epoch but is still a candidate. It keeps the vote of the member that it readmits, and wins after a second rollback. |
| `READMISSION_CATCH_UP` | A batch is on A and B. B loses it and is readmitted without it; then A's disk is lost. |
| `READMISSION_NONCE` | A witness's reply to the previous process reaches the rolled-back one. |
| `ATOMIC_INSTALLATION` | An admitted member discards its diverged log to make room, and then votes with it empty. |
| `VERSION_CHECK` | The removed B wins C's vote, while A and D are a quorum too. |
| `VERSION_RENEWAL` | A alone stores {A, B, D}. Its successor C alone stores {B, C, E}, with a later version. A third leader completes A's change under A's version. C then wins with B, and D with A. |
| `EMPTY_ABSTENTION` | A alone lists D. C votes for B and is emptied. A wins with "all three": itself and two empty directories. |
| `JOIN_WITNESS` | B and C have moved on. C is rolled back and stores the deposed A's change, so D joins and is admitted. |
| `DISCARD_AFTER_ADOPTION` | A voter takes the candidate's log before the candidate has adopted the voter's. |
| `CONVERSION_READMISSION`, `MIRROR_PROCESS_CHECK` | A disk from before the conversion has a mirror's stored admission, and votes or confirms with it. |
| `RETAINED_LOG` | A batch is on A and B. D replaces B, and A is rolled back. All three members vote, and none has the batch. |

The model treats epochs with equal counters as equal, so many mutations first show as two leaders of one epoch. Real IDs have a random half. In a temporary variant with unique epochs, 10 of the 11 such mutations that I tried still broke the history or gave a stale read. `WITNESS_PROMISE` did not, within three epochs and two restarts. It costs nothing, so it stays.

### Wrong guesses

- The first plan took today's startup for a safe view change that needs only a failure detector. It is safe because it hears from every member. Two of three need the rules above.
- My witness only had "no later epoch", and the third vote needed no confirmation. Spin refuted both.
- I expected to need Raft's rule that one membership change completes before the next begins. Removing it broke nothing in the two rows with two replacements: a new member counts only after both others have stored the change. The model no longer has it. The command should still refuse, to keep two admitted members.
- With a separate step for every message, no search with a replacement had finished after 2 to 5 million states. Merging the steps named above made the table possible.

### The cost in availability

With one member down, a restart of another stops the store until the first returns. Raft would go on, because it trusts every disk. If the first is lost for good, the operator must accept the risk, since an intact disk and an old one give the same replies. So a rolling restart must wait for each readmission. Two followers that restart together are each other's witness, and three restarted members elect with all three votes.

## A Raft library, or etcd

Both were rejected by argument; neither was built.

**"A Raft library would need a second log" is overstated.** The storage traits of [raft-rs](https://docs.rs/raft/0.6.0/raft/storage/trait.Storage.html) and [openraft](https://docs.rs/openraft/0.9.0/openraft/storage/trait.RaftLogStorage.html) leave the log to the application. They need consecutive entries by index, of which a prefix may be compacted. Our uncleaned head could be that log, with a map from index to offset and a snapshot for the rest. Other reasons hold:

- The engine applies a record before it is replicated. raft-rs can apply before the local sync (`max_apply_unpersisted_log_limit`), but only after the commit. We would bypass the library's apply path, and still ship the cleaner's output and the index ourselves.
- Raft assumes that a disk keeps its votes and entries. etcd's implementation panics when it notices a shortened log. Readmission, which is the hard part, would have to filter the library's votes and confirmations.
- A node with one mirror needs today's protocol anyway, so there would be two.

**"etcd would add a service that all 40 stores depend on" holds for failover.** If followers still fenced by epoch, an outage of etcd would stop only elections. But etcd would replace only the choice of a candidate: fencing, adoption and readmission remain. Its leases also miss the goal. The minimum TTL is 1.5 election timeouts rounded up to whole seconds, [2 s by default](https://github.com/etcd-io/etcd/issues/14857), and expiry is [checked every 500 ms](https://github.com/etcd-io/etcd/issues/11746).

## The code

The leader is a node whose mirrors are the two followers, so sessions, snapshots, repair and adoption are shared with [`--mirror`](mirror-protocol.md).

| File in `group/` | Job |
|---|---|
| `election.rs` | When to start an election or step down: a state machine without I/O, on which no promise depends |
| `heartbeats.rs` | Its ticks and messages, on a thread and connections of their own |
| `campaign.rs` | Votes and adoption |
| `member.rs` | Opens the directory as a follower or as the leader, in turns |
| `readmission.rs`, `replacement.rs` | The leader's side of steps 5 and 7, and the conversion |

These decisions were made by argument; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| A new group starts as a node with mirrors, and enables elections once both count | A bootstrap protocol | Creating, growing and converting are one path, most of which existed. |
| A member is a directory ID, and an emptied disk is a replacement | A member is an address | A partitioned machine and its substitute under the same DNS name would each form a quorum. |
| A new directory catches up before it is listed | List it first | The old member counts during a copy of 2 TB. |
| The leader asks the witness, and `Admit` names the follower's process | The follower asks | The session already admits mirrors. |
| A session checks the process ID after it opens its stream | A flag in each confirmation | The path of appends is unchanged. |
| Every member sends heartbeats, which carry the pre-vote and the tip | Random timeouts | Both followers pick the same candidate, so there is no random delay and rarely an adoption. |
| Timeouts count the member's own ticks | A clock | A paused or starved member does not blame the leader. |
| A leader never votes; it steps down and reopens as a follower | Votes in both roles | One code path stores promises. The two followers are a quorum meanwhile. |
| A leader with a stalled sync steps down only if a follower has that batch and the followers are a quorum | Any slow sync | A disk that is slow for all would cause elections in a loop. |
| A directory that has followed the group discards its tail, unless its headers show that a discarded record was confirmed | Record each epoch's voters | A common member ID proves an unbroken chain of elections, because `accept-data-loss` makes a new ID. The check catches a wrong `admit-member`, except for fewer than 33 batches before a crash. |

**The VM generation ID** is not readable on Linux: the `vmgenid` driver only reseeds the kernel's generator, and its uevent was reverted. The [VMClock device](https://uapi-group.org/specifications/specs/vmclock/) has an equivalent counter. A member reads it before each reply to a peer and at each tick, and exits if it has changed. This is tested with a file in place of the device, not with a hypervisor. A restored leader runs for up to one tick. The systemd unit binds the device into its private `/dev`, allows it and makes it readable; that was checked against systemd's manual and with `systemd-analyze verify`, but not run.

## The simulation

`--group` runs the member code against the reference model, with crashes, I/O errors, pauses, stalled syncs, one-way and flapping links, old, empty and damaged disks, transfers and replacements. After the faults it requires three admitted members. Where a new directory was joining, it may first use `admit-member` on intact disks, and it accepts a stop if a disk was also lost during a replacement. 100,060 schedules passed after these fixes:

| Found | Cause |
|---|---|
| A second replacement under one leader never finished | The leader did not record that the first new member had joined. |
| Four members | A new member's disk was emptied, and it "replaced" the same old member again. |
| A new member was refused for good, twice in 40,000 schedules | It had an unconfirmed batch of a deposed leader, and only listed members could discard one. |
| The first leader exited when it was deposed | It had not yet noticed its own conversion. |

A test on real processes found another, which is safe and so passes the simulation: after a transfer, the old leader deposed its successor with a pre-vote that was a tick old.

It catches the nine `group-*` planted bugs. `JOIN_WITNESS` needed a scripted sequence of ten faults, and `READMISSION_CATCH_UP` an invariant of its own. Two more survived 12,000 schedules: the pre-vote repeats `VERSION_CHECK`, and a new member that has caught up almost replaces `RETAINED_LOG`. They are the `directed-*` planted bugs, which the fixed schedules of `group/directed_tests.rs` catch.

## Measurements

Three members and the load on one shared 32-core machine, in the test profile; the median sync afterwards was 0.9 ms. 32 clients commit in a closed loop, 2,300 to 5,500 times a second, with 5,000 branches prepared. Each figure is the longest interval without a commit.

| The leader | Load average about 85; 6 tries | About 130, beside other tests; 20 tries |
|---|---|---|
| Is killed | 429 to 494 ms | 434 to 669 ms |
| Is paused | 428 to 505 ms | 404 to 947 ms |
| Gets SIGTERM | 58 to 127 ms | 75 to 183 ms |
| Transfers | 84 to 115 ms | 101 to 223 ms |

A planned transfer missed its 100 ms here. It writes the state file four times in sequence, with two syncs each. With all three members and 16 spinning processes on one core, 60 s of that load caused no election.

## Open

- A vote needs a free block for the state file, so a member with a full volume cannot vote.
- If the leader restarts in the milliseconds between a replacement's first write and the new member's join, the group may need `admit-member`.
- A removed member keeps running as `joining` until the operator stops it.
