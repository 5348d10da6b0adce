# A store of a restored fleet caught up from its surviving mirror, and left the cut

Status: fixed
Scripts: operator/fleet-restore-rolls-forward-from-mirror

- **Found by:** a model tester.
- **Symptom:** after the documented fleet restore, a store whose mirror had survived served every later commit, and the other stores served the cut. Every command exited with 0.
- **Cause:** a restore with no branch in doubt added no record. Its log was a prefix of the mirror's, so the startup took it for an old disk.
- **Fix:** the restore always writes one record of its own. The two histories then differ, and the existing check refuses the start until the mirror is emptied. Starting an incarnation above the accepted loss lost: it relies on the clock.
- **Test:** `end_to_end/fleet/cut.rs`, `a_restored_store_does_not_catch_up_from_a_mirror_that_has_later_commits`.
