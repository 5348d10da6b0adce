# Failover

**Not built yet.** This entry has a model-checked protocol and a plan for the code. Today an operator promotes a mirror, which takes six manual steps. The goal is three symmetric members that serve again within 1 s.

## The protocol

A member stores its log, its promised epoch and a versioned membership. Whether it is *admitted* is in memory only, and every reply carries that flag.

1. **Pre-vote.** After an election timeout, a member asks the others. One that has also timed out agrees, reports its promise and membership, and stores nothing.
2. **Vote.** The candidate stores its own promise for a later epoch, then fences the others. It stores a later membership from the pre-vote only once that voter has promised. It needs two admitted members, or all three.
3. **Lead.** It adopts its voters' latest log, is admitted, renews the membership's version and writes the epoch's first batch.
4. **Serve.** A batch needs the local sync and one admitted follower. A read needs one admitted follower's confirmation of the epoch, requested after the read arrived.
5. **Readmit.** A restarted follower asks the third member, the *witness*, and then the leader. Both must have its epoch and membership version. It is admitted when it has the tip of the leader's reply. A new promise or membership restarts this.
6. **Transfer.** The target catches up and runs an election without the pre-vote.
7. **Replace.** The leader swaps one follower in one membership change, once the retained follower has its whole log. The empty directory *joins* (stores the membership) after that follower, while admitted, has stored the change. Step 5 follows. An emptied disk joins in the same way.

## The model

`crates/xalog-mirror/model/failover.pml` asserts that acknowledged batches form one history that some disk holds, that no read is stale, and that an epoch has one leader. One member at a time may have an old or empty disk, until it is admitted again. Every search below is exhaustive and found no violation.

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

The first five rows and the 22 mutations take 45 s in two processes, on a 32-core machine with a load average above 100.

The model omits:

- Liveness and timing. The pre-vote's assertion, that one follower's timeout deposes nobody, restates the rule and no more.
- Snapshot files, the cleaner, checkpoints, member IDs, and growing from one member to three.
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
| `RETAINED_LOG` | A batch is on A and B. D replaces B, and A is rolled back. All three members vote, and none has the batch. |

The model treats epochs with equal counters as equal, so many mutations first show as two leaders of one epoch. Real IDs have a random half. In a temporary variant with unique epochs, 10 of the 11 such mutations that I tried still broke the history or gave a stale read. `WITNESS_PROMISE` did not, within three epochs and two restarts. It costs nothing, so it stays.

### Wrong guesses

- The first plan took today's startup for a safe view change that needs only a failure detector. It is safe because it hears from every member. With two of three, the first table under "The code" lists what must change.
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

Files are in `xalog-mirror` unless a crate is named.

| Today | Change | Rule |
|---|---|---|
| `ReplicaState::is_admitted` is stored, and the node sends `Request::Admit` | A member keeps it in memory and asks by itself, with a nonce of its process. A changed VM generation ID clears it | `VOLATILE_ADMISSION`, `READMISSION_*` |
| `Response::Tip` has no flag | Votes and confirmations report admission | `*_ADMISSION` |
| `Startup::attempt_startup` on an old disk stores its epoch after it fences | Store `promised_epoch` first | `OWN_PROMISE_FIRST` |
| `Startup::plan_state` keeps the version of unchanged members | Always `(epoch, 0)`. `check_histories` then compares members, not versions | `VERSION_RENEWAL` |
| An empty `Mirror` accepts any `Fence` | It refuses candidates, and joins only through a leader | `EMPTY_ABSTENTION`, `JOIN_WITNESS` |
| `Request::DiscardCopy` | Clears admission, and counts as the one lost disk | `ATOMIC_INSTALLATION` |
| `Membership` lists mirrors only | It lists the leader too. New fields go after `own_epochs`, so old files open | |
| `History::find_mirror_conflict` never discards records | A follower discards an unacknowledged tail | Open, below |

**Election.** A new `election.rs` has no I/O, clock or random source of its own: `Election::handle_event(now, Event) -> Vec<Action>`.

| | Values |
|---|---|
| State | `Follower`, `PreCandidate`, `Candidate`, `Adopting`, `Leader`, `Transferring` |
| `Event` | `Tick`, `Request`, `Reply`, `StateStored`, `LogAdopted`, `TipAdvanced`, `DiskStalled`, `TransferRequested` |
| `Action` | `Send`, `StoreState`, `AdoptLog`, `StartLeading`, `StopLeading` |

A vote is sent only after `StateStored`, and its tip is read after appends have been fenced. A driver, `member.rs`, runs the actions with `ReplicaState::write`, `Startup::adopt_best_copy` and `MirrorSet`. `xalog-simulation` runs the same driver, with the mutations above as planted bugs.

Heartbeats need their own connection and must not take the mirror's state lock: today they wait between appends, every 500 ms with a timeout of 6 s. Unmeasured starting values are 50 ms and a random timeout of 300 to 450 ms. A leader whose sync stalls stops sending them. A leader that finds a failed candidate's later promise runs an election without a pre-vote. `LogError::Fenced` closes the engine and reopens the directory as a follower, instead of ending the process.

**Continuous replay.** In `xalog-engine`, `recovery.rs` splits `replay_tail` into a `Standby` that owns a `RecoveredState`, with `apply_batch` (today's `replay_record`) and `promote` (the rest of `assemble_node`). It applies each batch after `FollowerLog` has synced it, off the confirmation's path. It never flushes, compacts or cleans, so the files stay a physical copy. Each installed checkpoint starts a second `Standby`, which replaces the first when it reaches the tip; the first one's tables must stay until then. That bounds the memtable, at the cost of two of them. A diverged log rebuilds it. `lock_recovery.rs` restores locks at promotion, unless that proves too slow.

**`NOT_LEADER`.** `Phase` in `xalog-server` gains `Following`, and `ErrorCode` gains `NOT_LEADER`, with the leader's address and epoch. It means that the request had no effect, so a deposed leader fails its unconfirmed requests like a broken connection instead. `get_store_info` durably marks a store stale when it lacks the client's `known_point`. Checking the phase first is not enough, because a deposed leader may not know yet: the mark must wait for a confirmed round of `EpochRounds`.

**Clients.** `connection.rs` in `xalog-client`, `Connection.java` and `_client.py` take the members' addresses and follow the hint with the highest epoch. When the leader is silent, they ask the other members in parallel; the coordinator's `silence.rs` already detects that. Active branches are in memory only and are retried. Prepared ones survive, and decisions are resent. `FenceRegistry` is in memory too, so a recovering coordinator must fence the new leader as it would a restarted node.

## Open

- **Discarding a tail.** The model overwrites any lower-ranked log, and loses nothing within its failure model. [Two histories](two-histories.md) demands a proof, because operators leave that model. The proposal is to record each epoch's voters in its incarnation, and to discard a tail only if an election among the same members ended it. That is not modelled.
- **Growing and converting.** Going from one member, or from a node with mirrors, to three needs its own model. The plan is to use today's `add-mirror` rules, and to enable elections once all three have stored that.
