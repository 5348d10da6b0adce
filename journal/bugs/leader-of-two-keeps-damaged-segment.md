# The leader of two voters keeps a damaged segment that its follower has cleaned

Status: open
Rank: 3
Scripts: none

- **Found by:** the group simulation, in seed 401309 of ca609678 with `may_have_damaged_tables` drawn at probability 1. It was the only such failure in about 16,000 seeds.
- **Symptom:** a voter with a damaged sealed segment takes the leadership by its `--leader-priority`. No follower supplies the batch, so its values are unreadable, and the follower gets no checkpoint. Commits continue, and nothing is lost. The log says to move the segment out and restart the leader.
- **With two damaged disks the store stops.** If the follower's log is damaged after its checkpoint too, it needs a file set, which the leader cannot send. `recordcheck -voters 2 -faults damage-every-copy` ended so in two of four runs of about 3 minutes. In the one whose data was kept, the follower had cleaned that segment, and still had it as `.history`, from which a repair does not read.
- **Cause:** probably that of [the fixed case](damage-in-segment-that-others-cleaned.md), where the follower has the records in other files. Its fix transfers the leadership only if the leader is safe to stop, which one of two voters never is.
- **Left to try:** damage to a sealed segment costs a follower no admission, so that transfer needs only a current successor. The priority must then not bring the leadership back before the next file transfer.
- **Test:** none.
