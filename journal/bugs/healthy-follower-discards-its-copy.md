# A healthy follower discards its copy under load, and one failure then stops the group

Status: fixed
Scripts: core7/healthy-follower-discards-its-copy

- **Found by:** a model tester, on real processes.
- **Symptom:** On equal volumes that are about 80% live, fast overwrites make a follower discard its copy. If the leader fails before that copy is whole again, the group waits for the leader. Nothing is lost.
- **Cause:** A follower whose snapshots were late refused batches at half of its free space. The leader went on with the other follower, and the catch-up then fitted only without the old copy.
- **Fix:** Only a store's only mirror refuses batches early. [The node limits itself](../mirror-space.md#a-smaller-or-a-filled-volume) by each current mirror that has about as much space as the best one, so near a full volume it waits for the later snapshot. It also broke its pins when only the mirrors lacked space, which failed the snapshot that it waited for. Without the limit, the script failed 2 of 4 runs; with it, 0 of 4. Waiting for every current mirror lost: the simulation showed one filled mirror refusing values that the other could take.
- **Second fix:** A full leader [left a slow follower behind](slow-follower-fills-leader.md) as soon as it exceeded its cleaning budget. It now gives each snapshot 10 s, and the cleaner's throttle slows the writes meanwhile. The table has one run each of 80 s, with a debug build on a shared machine with a load average of 50 to 70, on 400 MB volumes that are half live. Keeping the snapshot's pin on a full leader changed no result in the simulation.

  | Delay of one follower's syncs | Discards, before and after | Commits | `STORAGE_FULL` |
  |---|---|---|---|
  | 30 ms | 11, 0 | 7,085, 4,528 | 180, 0 |
  | 80 ms | 5, 0 | 6,266, 1,721 | 41, 0 |
  | 150 ms | 3, 2 | 7,981, 7,381 | 94, 445 |
  | 400 ms | 1, 1 | 9,034, 7,852 | 27, 36 |

- **What failed:** Waiting without a limit kept the copy at 150 ms, but commits stayed at a tenth of their rate, and refusals had begun after 50 s. On volumes without room for two copies, a leader must either wait or let the copy go.
- **Third fix:** The follower [votes while it replaces its copy](../slow-follower.md#a-vote-without-a-copy), so the group survives the leader's failure. Both earlier waits are removed.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `late_snapshots_interrupt_neither_of_two_followers`, `the_leader_may_fail_while_a_follower_replaces_its_copy` and `a_follower_with_slow_snapshots_and_no_room_for_two_copies_delays_no_write`.
