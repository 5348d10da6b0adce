# After an interrupted fleet restore, `serve` advised `accept-data-loss`, which skipped the cut's decisions

Status: fixed
Scripts: operator1/interrupted-fleet-restore-skips-decisions

- **Found by:** a model tester.
- **Symptom:** a restore was killed just after it had installed the copy. The store then served with the cut's branches in doubt, and a manager rolled back a committed one.
- **Cause:** the mark of an unfinished restore was written after the installation, and `serve` never read it, so it could also catch up from a mirror.
- **Fix:** the mark is part of the installed manifest, and `serve` refuses it too.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `a_fleet_restore_that_is_killed_at_any_step_cannot_serve_without_its_decisions`; `end_to_end/fleet/backup.rs`, `an_unfinished_restore_cannot_serve_and_resumes`.
