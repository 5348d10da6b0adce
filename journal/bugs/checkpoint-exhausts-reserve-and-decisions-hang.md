# A checkpoint that outgrows the reserve deadlocks a full volume

Status: fixed
Scripts: storage/checkpoint-exhausts-reserve-and-decisions-hang

- **Found by:** a model tester, on a 256 MiB ext4 volume.
- **Symptom:** about 5,000 branches with 8 KB of keys and context each filled the volume between two checkpoints. After some of their commits, the next and `Recover` never returned, also after a restart.
- **Cause:** the reserve was sized by the previous checkpoint's length, but the next one holds every prepared branch. Its failed write took the whole reserve, and the partial file stayed.
- **Fix:** the node sums a bound for each prepared branch, which covers its place in a checkpoint or, after its commit, in the index. The reserve holds that for two checkpoints and a merge, less what the current checkpoint has, and a vote is admitted only if three times its bound is free. A replacement that lacks space deletes its partial file, and so does a start. On a full volume a checkpoint is also due once most of the current one is decided branches. The cost is three passes over a branch's keys on the request path, and about 750 bytes of reserve for each small branch in doubt.
  Twice the larger of the old and the expected length would be simpler. It was rejected because that need does not fall when the first checkpoint has taken its part, and the cleaner would then have no budget.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `branches_whose_keys_and_contexts_filled_the_volume_can_commit` and `a_file_replacement_that_lacks_space_frees_what_it_has_written`. The first passed on the old code until it held back checkpoints during the fill.
