# A log that lacks an epoch releases its outcomes, and so splits a reported commit

Status: fixed
Scripts: coordinator/second-resolve-splits-commit (and the part of K13 about an old log without every node listed)

- **Found by:** a model tester.
- **Symptom:** After a lost log, `xalog resolve` ran with node B down, and again with its default endpoints. The second run never asked B, exited with 0, and released the commit on A. The next recovery took that release for a rollback.
- **Cause:** Earlier epochs were released once every store in the log had been scanned, although an old or new log does not know every store. The log also forgot an endpoint that had not answered.
- **Fix:** The log lists its last 1,000 epochs, and the endpoints that have not answered. Nothing below its first epoch is released. An old copy lacks the epochs in a gap between two of its own, so each epoch marks its leading gap on every store by releasing the first and the last ID of it. A gap with only the first mark has been used, and is never released. Cost: two new record kinds; one more sync before the first transaction of a run on each store; the unreleased outcomes of a lost epoch stay. Runs that left no mark were [a second bug](old-log-releases-unmarked-epoch.md), and the marks were [later removed](slow-clock-hides-lost-run.md).
- **Wrong guess:** the first version released the whole gap as its mark, before the scans. An existing test showed that this destroys the outcomes of an unmarked epoch. A conditional release in the node would need no marks, but changes a request that every client builds.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `recovery_that_omits_a_participant_keeps_the_outcomes_of_epochs_that_its_log_lacks` and `log_remembers_an_endpoint_that_has_not_answered`.
