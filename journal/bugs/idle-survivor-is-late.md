# After a zone fails, an idle surviving JVM can take 29 s to free the locks, beyond both documented bounds

Status: fixed
Scripts: known/idle-survivor-is-late

- **Found by:** a model tester, on real processes.
- **Symptom:** Two leaders fell silent together with 200 fleets. The one idle survivor needed more than 5 s in 9 of 18 trials, and up to 28.7 s.
- **Cause:** Only a request detects a silent leader. An idle resolver scans in one round of 16, at random, and an idle stream was probed after 30 s.
- **Fix:** An idle stream to a group is probed after 1.5 s, and three trials then took 2.5 to 2.7 s. Counting rounds lost, because its limit is 12 s. A heartbeat from the leader would halve the messages, but nodes of 0.3.0 send none. Cost: one small request in 1.5 s on each idle stream to a group, so about 330 a second from 500 JVMs. Its CPU time was not measured; [earlier figures](../java-client-cpu.md#idle-connections) are for 30 s.
- **Test:** `FailureDetectorTest.idleStreamToAGroupIsProbedWithinTwoSecondsOfChecks`.
