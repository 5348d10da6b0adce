# A follower listed an incarnation twice, and the store then contradicted its own history

Status: fixed
Scripts: core1/repeated-incarnation-marks-store-stale

- **Found by:** a model tester, on real processes.
- **Symptom:** One bit flipped in a mirror's last batch, the first marker of an incarnation. After a catch-up and a
  promotion it had every record, but refused the other mirror, was marked stale, and could not restart.
- **Cause:** The manifest still listed the incarnation whose only batch was cut off, and appending that batch again
  added it a second time. The first entry then had no records.
- **Fix:** Before a follower appends, it durably forgets the incarnations after that of its tip. Skipping the duplicate
  alone would have kept a wrong entry if the new batches came from another incarnation.
- **Test:** `xalog-log/tests/log/follower.rs`:
  `an_incarnation_whose_marker_was_cut_off_is_listed_once_after_its_batches_arrive_again`.
