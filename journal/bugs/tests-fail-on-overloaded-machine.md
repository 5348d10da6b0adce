# Some tests fail on an overloaded machine

Status: open
Rank: 4
Scripts: none

- **Found by:** two runs of the CI beside other work, at load averages of about 125 and 300 on 32 cores.
- **Symptom:** 6 and over 15 tests failed. Two logs show a leader that handed over because its CPU was slow, and three chaos runs a cleaner that got no turn. The others were mostly timeouts; their causes are inferred. `SlowStoreTest.bookingLocksNothingElsewhereWhileAStoreIsSilent` failed twice, and `KeyValueTest.threadsSharingAClientLoseNoUpdate` in both runs, with `ALREADY_DECIDED`. [changed-tests.md](../changed-tests.md) has the earlier cases.
- **A third run,** at a load average of 180, failed four tests. In `a_group_tells_slow_followers_from_the_slow_disk_of_its_leader`, the followers stayed silent for so long that the leader stepped down; that test is unchanged.
- **Fixed:** the other three. A one-phase commit [gave up on its outcome during a failover](slow-failover-hides-one-phase-outcome.md). The expected failure of a missed growth raced with Python's background reconnection, which it now postpones. And `recordcheck` could not bind a proxy's port again, probably because a forked child still had the socket; it now waits for the port.
- **A fourth run,** at up to 366, failed `CrashRecoveryTest.narayanaTellsALostLogsProcessFromALaterOneWithItsId`, whose branch was rolled back before its vote, and `commit_that_a_process_with_a_copy_of_the_log_has_rolled_back_is_not_reported_as_complete`, whose commit got no answer in time. The load as their cause is inferred.
- **Test:** None can exist, because the failures are those of other tests' real-time timeouts, which only the host's scheduler triggers, and differently in each run.
