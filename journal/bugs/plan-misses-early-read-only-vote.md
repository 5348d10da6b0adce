# A plan misses an early read-only vote, and refuses `--commit`

Status: fixed
Scripts: followup/plan-misses-early-read-only-vote

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** An unmarked transaction's reader voted over a round before its writer. The plan said that the reader had not voted, and `restore --commit` exited with 2.
- **Cause:** Only a marked transaction's context says how far to read back for a read-only vote.
- **Fix:** The plan's decision is a rollback either way. Before `restore` refuses `--commit` for a missing vote, it assesses that transaction again from the bases on. Calling the missing vote inconclusive lost: under load it is usually after the cut, and `--commit` would then split the transaction.
- **Cost:** That restore reads the log of every store since its base.
- **Test:** `a_commit_flag_is_refused_only_if_the_whole_log_lacks_a_participants_vote` in `replication/archive/restore.rs`.
