# Some tests fail on an overloaded machine

Status: open
Rank: 4
Scripts: none

- **Found by:** two runs of the CI beside other work, at load averages of about 125 and 300 on 32 cores.
- **Symptom:** 6 and over 15 tests failed. Two logs show a leader that handed over because its CPU was slow, and three chaos runs a cleaner that got no turn. The others were mostly timeouts; their causes are inferred. `SlowStoreTest.bookingLocksNothingElsewhereWhileAStoreIsSilent` failed twice, and `KeyValueTest.threadsSharingAClientLoseNoUpdate` in both runs, with `ALREADY_DECIDED`. [changed-tests.md](../changed-tests.md) has the earlier cases.
- **Tried:** nothing yet.
- **Test:** None can exist, because the failures are those of other tests' real-time timeouts, which only the host's scheduler triggers, and differently in each run.
