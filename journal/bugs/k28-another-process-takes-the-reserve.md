# A process that keeps filling the volume can take the reserve

Status: open
Rank: 3
Scripts: none (K28)

- **Found by:** a model's [tests on XFS](../file-systems.md).
- **Symptom:** the reserve falls a little with each use. Once too little is left, deletes are refused until the operator frees space. Nothing is lost.
- **Cause:** Linux cannot pass blocks from one file to another, so they are free between the truncation of the reserve and the write that needs them.
- **Fix:** only for the manifest of format 3, which is written twice a second under load and had widened the gap. It now overwrites a second file in place and exchanges the two. On XFS beside a process that wrote without pause, 60 commits in 33 s had cost 5,108 KiB of the reserve, and now cost none, in one run each. Skipping that write lost: [damage to the log's end](tail-damage-after-clean-stop.md) could hide acknowledged records again. Segments, tables and checkpoints still take new blocks. Only a reserve of whole files would close that gap, and tables and outputs have no size in advance; it was not built. A volume or a quota of the node's own avoids it.
- **It can fail a test:** `a_process_that_keeps_writing_to_a_full_volume_blocks_no_decision_or_delete` failed once on ext4, at a load average near 200. The reserve had 5.4 MiB left; passing runs end with 36 to 60. The test's writer tries every 10 ms, so it gets more attempts in each gap when the node waits for a CPU. It is no regression: in three concurrent runs each, the writer took 10, 24 and 16 MiB from `e8805506`, and 9, 14 and 16 MiB from a build with the client's name and the owner in votes.
- **A lack of CPU time alone does not reproduce that.** Beside five busy loops on its one core, the test took 181 s instead of 49, and the writer took 1 and 4 MiB. With the test and its node at `nice -20`, it took 0 and 6 MiB, so a priority is no remedy. The slow disk of the failed run is the remaining suspect.
- **Tried on removals:** in a trace, the writer took its blocks while the node freed a removed file 2 MiB at a time, which lasted up to 35 ms. Neither change below helped, in six concurrent runs each on ext4, so neither stayed. Two earlier runs each had suggested a gain.

  | Removal while the reserve is incomplete | MiB that the writer took |
  |---|---|
  | **In steps, then a refill** | 13, 15, 12, 15, 11, 9 |
  | In one call, then a refill | 16, 17, 15, 15, 8, 9 |
  | A refill after each step | 14, 15, 25, 16, 8, 8 |

- **Tried later:** Letting deletes use the first spare segment. The expected failure still failed: scattered deletes leave no segment wholly dead, and a pass has no room for its output. It would also take half of the space for decisions, and the reserve's tests no longer ended within two minutes.
- **The exchange and power losses:** 60 power losses under commits on ext4, 16 of them just after an exchange, lost nothing. XFS was only read: it logs the directory in the exchange's transaction, and the directory's sync forces that transaction before the next overwrite.
- **Test:** in `crates/xalog-engine/tests/engine/reserve.rs`: `decisions_within_a_segment_take_nothing_from_the_reserve`, and the expected failure `rows_can_be_deleted_after_another_process_has_taken_the_reserve`, which shows the effect and not the race.
