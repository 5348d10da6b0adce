# An old decision log releases the outcomes of a run that left no marks, and so splits its commit

Status: fixed
Scripts: clients2/old-log-releases-unmarked-epoch

- **Found by:** a model tester, on real processes, while checking the fix of [second-resolve-splits-commit](second-resolve-splits-commit.md).
- **Symptom:** The log is copied. The next run adds a node, and dies with a commit that only an old node has received. `xalog resolve` on the copy releases that commit, and a second one, with every endpoint, rolls the other branch back. Both exit with 0.
- **Cause:** A gap without a mark was taken for unused, but three kinds of run left none: those with `release_interval` unset, those of 0.2.0, and those whose start mark had failed. The last went on after `STORAGE_FULL`, or took an end mark for both marks.
- **Fix:** Every run marks, and no transaction uses a store before all start marks are durable there; recovery still goes on without them. The gap after the last epoch of an earlier release is never released. A new log now lists only its own epoch, so that it differs from those. Cost: two syncs in sequence before a run's first transaction on a store; one released range for good on each store of an upgraded coordinator, and two for each run without `release_interval`, of 250,000; a store that refuses the mark refuses that run's transactions until it accepts it.
- **Options that lost:** Asking the node whether a gap is empty needs no marks, but a new request. Rollbacks of unused XIDs as marks use no ranges, but a full store refuses them, and with them the deletes that would free it.
- **Replaced:** The marks missed two more kinds of run, and a log of 0.1.0 was taken to have every run of 0.1.0. A log now [releases no gap](slow-clock-hides-lost-run.md).
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`.
