# Deletes could be refused for good after the only follower's volume was filled

Status: fixed
Scripts: none

- **Found by:** a model, in simulation with 32 KiB segments. The test had begun to pass without a fix, because a new member's reserve has a surplus for its first minute.
- **Symptom:** Other files filled the only follower's volume directly after writes. Its reserve was then too small for any pass, and deletes stayed refused.
- **Cause:** The leader limited itself by the follower's last report, which comes once a second, and its batches used the reserve up meanwhile. Its estimate also omitted the metadata of an installation, which is 16 KiB and 160 bytes for each file.
- **Fix:** A follower that every commit needs refuses to open a segment once, if its space has fallen below both half of its last report and twice its reserve. The next session begins with a report. Every follower adds the metadata to its reserve, and the estimate subtracts it; that alone did not make the test pass.
- **Second cause:** [Another change](reserve-multiplies-at-each-failover.md) shifted the simulation, and the refusal returned at some times. There a report followed the fill at once, so the follower refused nothing. But only the leader's monitor turned a report into a limit on spare segments, and the log allocated five before its next run.
- **Second fix:** The report of a follower that every commit needs lowers that limit when it arrives. Only the monitor raises it. No fill at 405 further times ended in a lasting refusal.
- **What failed:** Lowering it at any follower's report. A new leader of five heard from a full follower first, and refused a write; the group simulation found that in seed 88.
- **Cost:** One reconnection of 100 ms after such a fall.
- **Test:** `rows_can_be_deleted_after_the_only_follower_is_filled_directly_after_writes` in `crates/xalog-simulation/tests/simulation/followers/space.rs`. It now waits until the surplus is gone, and fills the volume at 30 different times. `rows_can_be_deleted_after_a_fill_at_any_time_between_two_reports_of_the_only_follower` failed without the second fix.
