# A healthy follower discards its copy under load, and one failure then stops the group

Status: open, in part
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

- **Still open:** A follower whose snapshots take over 10 s is left behind like a failed one, and discards its copy. Waiting without a limit was built, and kept the copy at 150 ms. It lost: commits stayed at a tenth of their rate, and refusals had begun after 50 s, so one bad disk would stop the group. On volumes without room for two copies, the leader must choose between the two. Left to try: a rule of elections that lets a member vote while it replaces its copy.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `late_snapshots_interrupt_neither_of_two_followers`, `a_follower_with_slower_snapshots_than_the_other_keeps_its_copy`, and the expected failure `a_follower_whose_snapshots_take_over_ten_seconds_keeps_its_copy`.
