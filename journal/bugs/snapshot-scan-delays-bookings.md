# A snapshot's scan delays bookings

Status: open

- **Found by:** a model, on real processes on an overloaded machine.
- **Symptom:** beside `xalog export` with 8 connections, the p99 of bookings on that store rose 4 to 9 times. The target is 1.5 times. No answer was wrong.
- **Cause:** unknown. It is not the prefetch. A scan has no lower priority than a booking, for the CPU or the disk. [The journal](../snapshots.md#first-measurements-no-target-is-met) has the runs.
- **Test:** none, because no test asserts a speed.
