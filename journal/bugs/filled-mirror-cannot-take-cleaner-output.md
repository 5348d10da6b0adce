# A store stops after its only mirror's volume is filled once during cleaning

Status: open
Rank: 3
Scripts: core15/filled-mirror-cannot-take-cleaner-output

- **Found by:** a model tester, in 3 of 3 runs with `xalog clean`. A plain overwrite load showed it with segments of 256 KiB and 1 MiB, and not with 4 MiB.
- **Symptom:** Another file takes the free space of the only mirror's volume once, while that mirror lacks more cleaner output than its reserve holds. It refuses every snapshot, and also batches once they have used half of the reserve. Reads and decisions then time out until space is freed. Nothing is lost.
- **Cause:** `CleaningBudget` lets the cleaner be ahead by an eighth of the mirror's last reported free space, but the reserve covers one pass. A snapshot stages every output before it frees a victim, and `SpaceGuard::check_space` refuses batches in favour of a snapshot that cannot fit.
- **A second case, only simulated:** With segments of 32 KiB, a fill directly after writes leaves deletes refused for good, even without `xalog clean`. The mirror has 12 KB left, and its snapshot needs 27 KB. The cause was not established. The node's cleaning floor omits the metadata that `ensure_log_space` requires, which is 16 KiB and 160 bytes for each file.
- **Test:** `rows_can_be_deleted_after_the_only_follower_is_filled_while_the_cleaner_is_ahead` and `rows_can_be_deleted_after_the_only_follower_is_filled_directly_after_writes` in `crates/xalog-simulation/tests/simulation/followers/space.rs`. The first is expected to fail, now on a group of two. The second passes there, although nothing was fixed.

## The attempt

The budget of an only mirror was limited to an eighth of its reserve. On real processes the cleaner was then 3.6 MB ahead of a paused mirror, and every delete, commit and read succeeded after the fill, in one run. It was not kept:

- Deletes still ended in 3 of 6 simulated cases, one of which is the second case above. With a quarter of the reserve, a commit hung again.
- The cleaner of every store with one mirror waits for a snapshot after about each pass, however much space is free. `xalog clean` of 200 MB in 4 MiB segments took 9.2 and 9.4 s instead of 1.9 and 2.1 s, with a development build on a loaded machine. The effect on sustained writes was not measured.
- `the_only_follower_keeps_its_copy_when_another_process_fills_its_volume` no longer reached the refused snapshot that it checks.

Not built: a reserve as large as the budget takes an eighth of the mirror's free space. Accepting batches while no snapshot can fit would only delay the stop.
