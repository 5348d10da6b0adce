# Four tests of the Java and Python clients fail on a loaded machine

Status: fixed
Scripts: none

- **Found by:** full CI runs beside other builds. The causes are from the logs and the code; none was reproduced on demand. Each is a fault of the test.

| Test | Cause | Replacement |
|---|---|---|
| `KeyValueTest.threadsSharingAClientLoseNoUpdate` | A waiting branch was rolled back well before its timeout. The node does that when a client has answered no ping for 2.5 s, and all tests of the JVM share one network thread. The error is retryable. The node is an unlikely cause: 730 branches of live clients that were idle for 3.3 s all survived | It repeats an increment after that error alone, at most once for each thread and 2 s, and still requires the exact count |
| `SlowStoreTest.bookingLocksNothingElsewhereWhileAStoreIsSilent` | A late response to the fleet's scan ends one store's silence, or makes the other silent too | The scans stop first |
| `UnlockedReadTest.readsOfOneStoreKeepAFleetSnapshotFromExpiring` | A stall exceeded the snapshot's timeout of 3 s | After an expiry it runs with 10 s and then 30 s. Without renewals, all three fail. `readAfterAQuarterOfTheTimeoutRenewsTheOtherStore` requires a timely renewal at 3 s |
| `test_timeout_error_of_a_signal_handler_reaches_the_caller` | The proxy took some earlier frames for the request, so the signal preceded the call | It waits for the request's key |

`NodeFixture` also waits until its node has recovered, which once took 9 s.

`NodeChannelTest.subscriberThatDoesNotReadStopsTheServerUntilItReads` failed later, once a subscription received 4 MiB ahead and merged what had arrived. Its limit of 100 sent responses grew by the 42 of that buffer, and it now counts and compares all 400 payloads across merged reads.
