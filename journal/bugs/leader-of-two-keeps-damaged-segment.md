# The leader of two voters kept a damaged segment that its follower had cleaned

Status: fixed
Scripts: none

- **Found by:** the group simulation, in seed 401309 of ca609678 with `may_have_damaged_tables` drawn at probability 1. It was the only such failure in about 16,000 seeds.
- **Symptom:** a voter with a damaged sealed segment takes the leadership by its `--leader-priority`. No follower supplies the batch, so its values are unreadable, and the follower gets no checkpoint. Commits continue, and nothing is lost. The log says to move the segment out and restart the leader.
- **With two damaged disks the store stops.** If the follower's log is damaged after its checkpoint too, it needs a file set, which the leader cannot send. `recordcheck -voters 2 -faults damage-every-copy` ended so in two of four runs of about 3 minutes. In the one whose data was kept, the follower had cleaned that segment, and still had it as `.history`, from which a repair does not read.
- **Cause:** that of [the fixed case](damage-in-segment-that-others-cleaned.md), where the follower has the records in other files. Its fix transferred the leadership only if the leader was safe to stop, which one of two voters never is.
- **Fix:** A leader that is not safe to stop transfers the leadership too, to a current follower whose reply shows that it may have the records in another file. It stays if the only candidates are silent, or have the same damage. The transfer suspends its `--leader-priority`, so that the successor's file transfer replaces the segment first.
- **Cost:** One election for each such segment, and a preferred leader returns only after 2 minutes.
- **Test:** In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `the_other_of_two_voters_serves_the_rows_of_a_damaged_cleaner_output` and `the_preferred_of_two_voters_follows_until_its_damaged_cleaner_output_is_replaced`. They damage a cleaner output, which the follower lacks likewise. The run of `recordcheck` was not repeated.
